package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const oldLink = "holdfast-link/1"

func checkNamesBothVersions(t *testing.T, text string) {
	t.Helper()
	if !strings.Contains(text, oldLink) || !strings.Contains(text, protocol.Link) {
		t.Errorf("got %q, expected it to name %s and %s", text, oldLink, protocol.Link)
	}
}

func TestOldServerIsRefusedByName(t *testing.T) {
	address, _ := startServer(t, newServerConfig(t, oldLink))
	_, err := DialTLS(t.Context(), TCP{}, address, newClientConfig(protocol.Link))
	if !errors.Is(err, ErrProtocolVersion) {
		t.Fatalf("DialTLS returned %v, expected %v", err, ErrProtocolVersion)
	}
	checkNamesBothVersions(t, err.Error())
}

// logLines receives each line of a log.
type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func TestOldClientIsRefusedByName(t *testing.T) {
	lines := make(logLines, 1)
	config := newServerConfig(t, protocol.Edge, protocol.Link)
	address, _ := startServer(t, LogVersionMismatches(config, slog.New(slog.NewTextHandler(lines, nil))))
	if _, err := DialTLS(t.Context(), TCP{}, address, newClientConfig(oldLink)); err == nil {
		t.Fatal("the handshake succeeded")
	}
	checkNamesBothVersions(t, <-lines)
}

// slowNetwork connects after a name lookup, to a server that sends slowly.
type slowNetwork struct {
	Network
	serverConfig           *tls.Config
	lookupTime, packetTime time.Duration
}

// slowConn sends 100 bytes each packetTime.
type slowConn struct {
	net.Conn
	packetTime time.Duration
}

func (c slowConn) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); offset += 100 {
		time.Sleep(c.packetTime)
		if _, err := c.Conn.Write(data[offset:min(offset+100, len(data))]); err != nil {
			return offset, err
		}
	}
	return len(data), nil
}

func (n slowNetwork) Dial(ctx context.Context, _ string) (net.Conn, error) {
	time.Sleep(n.lookupTime)
	client, server := net.Pipe()
	go func() {
		defer server.Close()
		_ = tls.Server(slowConn{server, n.packetTime}, n.serverConfig).Handshake()
	}()
	return client, ctx.Err()
}

func TestHandshakeDeadlineFollowsProgress(t *testing.T) {
	config := newServerConfig(t, protocol.Link)
	config.CurvePreferences = []tls.CurveID{tls.X25519}
	for name, testCase := range map[string]struct {
		lookupTime, packetTime time.Duration
		expectedError          error
	}{
		"two silent name servers": {lookupTime: 10*time.Second + time.Millisecond},
		"slow but steady":         {packetTime: HandshakeTimeout / 3},
		"silent":                  {packetTime: HandshakeTimeout + time.Second, expectedError: os.ErrDeadlineExceeded},
		"never complete":          {packetTime: HandshakeTimeout - time.Second, expectedError: context.DeadlineExceeded},
	} {
		runVirtual(t, func(t *testing.T) {
			start := time.Now()
			network := slowNetwork{serverConfig: config, lookupTime: testCase.lookupTime, packetTime: testCase.packetTime}
			_, err := DialTLS(t.Context(), network, "server:1", newClientConfig(protocol.Link))
			if elapsed := time.Since(start); !errors.Is(err, testCase.expectedError) || elapsed < HandshakeTimeout {
				t.Errorf("%s: DialTLS returned %v after %s, expected %v after at least %s", name, err, elapsed, testCase.expectedError, HandshakeTimeout)
			}
			time.Sleep(time.Minute)
		})
	}
}
