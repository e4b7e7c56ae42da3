package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"
)

func listenLoopback(t *testing.T) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func dialListener(t *testing.T, listener net.Listener) *net.TCPConn {
	t.Helper()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
	return conn.(*net.TCPConn)
}

// startPipe returns the outer ends of two TCP connections that Pipe joins.
func startPipe(t *testing.T) (client, server *net.TCPConn, result <-chan error) {
	t.Helper()
	listener := listenLoopback(t)
	defer listener.Close()
	var outer [2]*net.TCPConn
	var inner [2]net.Conn
	for index := range outer {
		outer[index] = dialListener(t, listener)
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		inner[index] = conn
	}
	results := make(chan error, 1)
	go func() { results <- runPipe(inner[0], inner[1]) }()
	return outer[0], outer[1], results
}

func TestPipePropagatesHalfClose(t *testing.T) {
	client, server, result := startPipe(t)
	for _, direction := range [][2]*net.TCPConn{{client, server}, {server, client}} {
		_, _ = direction[0].Write([]byte("payload"))
		_ = direction[0].CloseWrite()
		if received, err := io.ReadAll(direction[1]); err != nil || string(received) != "payload" {
			t.Fatalf("ReadAll = %q, %v; expected payload and EOF", received, err)
		}
	}
	if err := <-result; err != nil {
		t.Errorf("Pipe = %v, expected nil", err)
	}
}

func TestPipeDeliversDataQueuedAtClose(t *testing.T) {
	const payloadSize = 256 << 10
	client, server, result := startPipe(t)
	_ = client.CloseWrite()
	_, _ = server.Write(make([]byte, payloadSize))
	_ = server.CloseWrite()
	// The client reads only now, so the payload exceeds its receive window when Pipe closes.
	select {
	case err := <-result:
		if err != nil {
			t.Errorf("Pipe = %v, expected nil", err)
		}
	case <-time.After(time.Second):
	}
	if byteCount, err := io.Copy(io.Discard, client); err != nil || byteCount != payloadSize {
		t.Errorf("Copy = %d, %v; expected %d bytes and EOF", byteCount, err, payloadSize)
	}
}

func TestPipePropagatesReset(t *testing.T) {
	client, server, result := startPipe(t)
	Abort(server)
	if _, err := io.ReadAll(client); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("ReadAll error = %v, expected ECONNRESET", err)
	}
	if err := <-result; err == nil {
		t.Error("Pipe = nil, expected an error")
	}
}

// runPipe returns the result of StartPipe.
func runPipe(a, b net.Conn) error {
	result := make(chan error, 1)
	StartPipe(context.Background(), a, b, nil, func(err error) { result <- err })
	return <-result
}

// copyAfterFailedWrite writes data to socket until that fails, and returns what then ends the copying of its input to destination.
func copyAfterFailedWrite(socket, destination net.Conn, data []byte) error {
	p := newPipe(socket, destination)
	p.monitor.start(&p.first, &p.second)
	p.monitor.stop()
	for p.first.write(data) == nil {
	}
	p.first.input.run(nil)
	return p.first.copyError
}

func TestResetConsumedByWriteIsNotEOF(t *testing.T) {
	listener := listenLoopback(t)
	socket := dialListener(t, listener)
	peer, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	Abort(peer)
	if err := copyAfterFailedWrite(socket, dialListener(t, listener), []byte{0}); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("error = %v, expected ECONNRESET", err)
	}
}

// fillUntilBlocked writes until a write has made no progress for 200 ms.
func fillUntilBlocked(conn net.Conn) {
	for {
		_ = conn.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		if byteCount, _ := conn.Write(make([]byte, 1<<20)); byteCount == 0 {
			_ = conn.SetWriteDeadline(time.Now().Add(20 * time.Second))
			return
		}
	}
}

func requireWritesFail(t *testing.T, conn net.Conn) {
	t.Helper()
	var err error
	for err == nil {
		_, err = conn.Write(make([]byte, 1<<20))
	}
	if !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.EPIPE) {
		t.Errorf("Write error = %v, expected a reset", err)
	}
}

func TestPipeResetsServerWhenClientDiesWithBothDirectionsFull(t *testing.T) {
	client, server, _ := startPipe(t)
	fillUntilBlocked(client)
	fillUntilBlocked(server)
	Abort(client)
	requireWritesFail(t, server)
}

func TestBlockedStreamsShareLimitedLargeBuffers(t *testing.T) {
	totalSize := 0
	for range 4 * maxLargeBuffers {
		buffer := &readBuffer{isStream: true, isBulk: true}
		totalSize += len(buffer.acquire())
		defer buffer.release()
	}
	if limit := maxLargeBuffers * (bufferSize + 4*smallBufferSize); totalSize > limit {
		t.Errorf("streams hold %d bytes, expected at most %d", totalSize, limit)
	}
	var datagrams readBuffer
	defer datagrams.release()
	if size := len(datagrams.acquire()); size != bufferSize {
		t.Errorf("a datagram's buffer has %d bytes, expected %d", size, bufferSize)
	}
}
