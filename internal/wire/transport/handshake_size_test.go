package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// readCountingConn counts the bytes that were read from it.
type readCountingConn struct {
	net.Conn
	readSize int
}

func (c *readCountingConn) Read(output []byte) (int, error) {
	size, err := c.Conn.Read(output)
	c.readSize += size
	return size, err
}

func TestHandshakeInputIsBounded(t *testing.T) {
	for chainSize, expectedError := range map[int]error{24 << 10: nil, 240 << 10: errHandshakeTooLarge} {
		runVirtual(t, func(t *testing.T) {
			serverConfig, clientConfig := newServerConfig(t, protocol.Link), newClientConfig(protocol.Link)
			serverConfig.ClientAuth = tls.RequestClientCert
			chain := serverConfig.Certificates[0]
			chain.Certificate = slices.Repeat(chain.Certificate, chainSize/len(chain.Certificate[0]))
			clientConfig.Certificates = []tls.Certificate{chain}
			client, server := net.Pipe()
			defer server.Close()
			go func() { _, _ = io.Copy(io.Discard, tls.Client(client, clientConfig)) }()
			counter := &readCountingConn{Conn: server}
			if _, err := runHandshake(t.Context(), &socket{Conn: counter}, serverConfig, tls.Server); !errors.Is(err, expectedError) || counter.readSize > maxHandshakeSize {
				t.Errorf("chain_size=%d: read_size=%d error=%v, expected at most %d and %v", chainSize, counter.readSize, err, maxHandshakeSize, expectedError)
			}
		})
	}
}
