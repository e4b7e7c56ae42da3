package transport

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// wrappedConn hides a connection's type, so that it is read without its descriptor.
type wrappedConn struct{ net.Conn }

func TestReadFramesContinuesAChunkAtAnyByte(t *testing.T) {
	for name, wrap := range map[string]func(net.Conn) net.Conn{
		"descriptor": func(conn net.Conn) net.Conn { return conn },
		"net.Conn":   func(conn net.Conn) net.Conn { return wrappedConn{conn} },
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := TCP{}.Listen("127.0.0.1:0")
			mustSucceed(t, err)
			defer listener.Close()
			peer, err := TCP{IsDirect: true}.Dial(t.Context(), listener.Addr().String())
			mustSucceed(t, err)
			accepted, err := listener.Accept()
			mustSucceed(t, err)

			var encoded buffer
			copy(appendChunk(&encoded, chunkHeader{frameType: 1, lane: 1, size: 3}), "fra")
			appendChunk(&encoded, chunkHeader{frameType: 1})
			clear(appendChunk(&encoded, chunkHeader{frameType: frameHop, size: acknowledgmentSize}))
			copy(appendChunk(&encoded, chunkHeader{frameType: 1, size: 5}), "whole")
			copy(appendChunk(&encoded, chunkHeader{frameType: 1, lane: 1, isLast: true, size: 5}), "gment")
			var received string
			ended := make(chan error)
			go func() {
				ended <- NewConn(wrap(accepted), Limits{MaxFrameSize: 100}).ReadFrames(func(frame Frame) error {
					received += "[" + string(frame.Payload) + "]"
					return nil
				})
			}()
			for index := range encoded.bytes {
				_, err := peer.Write(encoded.bytes[index:][:1])
				mustSucceed(t, err)
				time.Sleep(time.Millisecond)
			}
			mustSucceed(t, peer.Close())
			if err, expected := <-ended, "[][whole][fragment]"; !errors.Is(err, io.EOF) || received != expected {
				t.Errorf("received %q and %v, expected %q and EOF", received, err, expected)
			}
		})
	}
}

func TestConnectionsEchoUntilAHandlerFails(t *testing.T) {
	const frameCount = 500
	limits := Limits{MaxFrameSize: 1 << 20, MaxQueueSize: 256 << 20}
	address, accepted := startServer(t, newServerConfig(t, protocol.Link))
	secured, err := DialTLS(t.Context(), TCP{}, address, newClientConfig(protocol.Link))
	mustSucceed(t, err)
	client, server := NewConn(secured, limits), NewConn(<-accepted, limits)
	sent, expected := rand.NewChaCha8([32]byte{}), rand.NewChaCha8([32]byte{})
	for index := range frameCount {
		mustSucceed(t, client.Send(nil, protocol.Flow{}, 1, 0, generateFrame(sent, index)))
	}
	serverEnded := make(chan error, 1)
	go func() {
		serverEnded <- server.ReadFrames(func(frame Frame) error {
			return server.Send(server.ReaderBatch(), protocol.Flow{}, frame.Type, 0, frame.Payload)
		})
	}()
	errComplete := errors.New("every frame has returned")
	receivedCount := 0
	err = client.ReadFrames(func(frame Frame) error {
		if !bytes.Equal(frame.Payload, generateFrame(expected, receivedCount)) {
			t.Errorf("frame %d differs from the one that was sent", receivedCount)
		}
		if receivedCount++; receivedCount == frameCount {
			return errComplete
		}
		return nil
	})
	if !errors.Is(err, errComplete) {
		t.Errorf("the client ended with %v, expected %v", err, errComplete)
	}
	if received := client.reader.receivedCount.Load(); client.TransferredSize() < int64(received)*3/2 {
		t.Errorf("transferred_size=%d, expected about twice received=%d", client.TransferredSize(), received)
	}
	if err := <-serverEnded; err == nil {
		t.Error("the server ended without an error")
	}
}
