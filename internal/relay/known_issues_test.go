package relay

import (
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

// recordingStream is an overlay connection that records its acknowledgment and the EOF of its output.
type recordingStream struct {
	net.Conn
	isAcknowledged, isComplete atomic.Bool
}

func (s *recordingStream) Acknowledge() { s.isAcknowledged.Store(true) }

func (s *recordingStream) CloseWrite() error {
	s.isComplete.Store(true)
	return s.Close()
}

// startSocketPipe relays between stream, whose other end is streamPeer, and socket, whose other end is socketPeer.
func startSocketPipe(t *testing.T) (stream *recordingStream, streamPeer net.Conn, socket, socketPeer *net.TCPConn) {
	if runtime.GOOS == "linux" {
		t.Skip("Linux reports the state of a socket; run `make test-wine`")
	}
	listener := listenLoopback(t)
	socket = mustSucceed(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	socketPeer = mustSucceed(listener.Accept()).(*net.TCPConn)
	stream = new(recordingStream)
	stream.Conn, streamPeer = net.Pipe()
	t.Cleanup(func() { _, _ = streamPeer.Close(), socketPeer.Close() })
	go func() { _ = Pipe(stream, socket, nil) }()
	return stream, streamPeer, socket, socketPeer
}

func TestKnownIssueUploadInSendQueueIsAcknowledgedOutsideLinux(t *testing.T) {
	const size = 200 << 10
	stream, client, socket, server := startSocketPipe(t)
	_, _ = socket.SetWriteBuffer(size), server.SetReadBuffer(size/8)
	mustSucceed(client.Write(make([]byte, size)))
	client.Close()
	time.Sleep(checkInterval)
	if !stream.isAcknowledged.Load() {
		t.Fatal("the known issue no longer shows")
	}
	// The reset discards the send queue, and leaves the server what had arrived.
	Abort(socket)
	receivedSize, err := io.Copy(io.Discard, server)
	if receivedSize == size {
		t.Fatalf("received_size=%d, expected that some data was still in the send queue", receivedSize)
	}
	t.Skipf("expected failure: size=%d was acknowledged, and the server got received_size=%d error=%v", size, receivedSize, err)
}

func TestKnownIssueWriteTimeoutCutsCompleteUploadOutsideLinux(t *testing.T) {
	stream, receiver, socket, sender := startSocketPipe(t)
	// The relay blocks on the first part, and the rest stays in its socket.
	mustSucceed(sender.Write([]byte("first")))
	mustSucceed(receiver.Read(make([]byte, 1)))
	mustSucceed(sender.Write([]byte(" and last")))
	_ = sender.CloseWrite()
	time.Sleep(2 * checkInterval)
	// The deadline fails the next write, as the timeout of a vanished sender does.
	_ = socket.SetWriteDeadline(time.Now())
	mustSucceed(receiver.Write([]byte("status")))
	time.Sleep(checkInterval + drainTimeout)
	data, _ := io.ReadAll(receiver)
	if stream.isComplete.Load() {
		t.Fatalf("the known issue no longer shows: data=%q", data)
	}
	t.Skipf("expected failure: the receiver got data=%q and no EOF", data)
}
