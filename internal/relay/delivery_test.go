package relay

import (
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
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
func startSocketPipe(t *testing.T) (stream *recordingStream, streamPeer net.Conn, socket, socketPeer *net.TCPConn, result chan error) {
	if runtime.GOOS == "linux" {
		t.Skip("Linux reports the state of a socket; run `make test-wine`")
	}
	listener := listenLoopback(t)
	socket = mustSucceed(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	socketPeer = mustSucceed(listener.Accept()).(*net.TCPConn)
	stream = new(recordingStream)
	stream.Conn, streamPeer = net.Pipe()
	t.Cleanup(func() { _, _ = streamPeer.Close(), socketPeer.Close() })
	result = make(chan error, 1)
	go func() { result <- runPipe(stream, socket) }()
	return stream, streamPeer, socket, socketPeer, result
}

func TestUploadInSendQueueIsNotAcknowledgedOutsideLinux(t *testing.T) {
	const size = 200 << 10
	stream, client, socket, server, result := startSocketPipe(t)
	_, _ = socket.SetWriteBuffer(size), server.SetReadBuffer(size/8)
	mustSucceed(client.Write(make([]byte, size)))
	client.Close()
	time.Sleep(checkInterval)
	// The reset discards the send queue, and leaves the server what had arrived.
	Abort(socket)
	receivedSize, _ := io.Copy(io.Discard, server)
	t.Logf("Pipe = %v", <-result)
	if receivedSize == size || stream.isAcknowledged.Load() {
		t.Errorf("received_size=%d is_acknowledged=%t, expected less than size=%d and no acknowledgment", receivedSize, stream.isAcknowledged.Load(), size)
	}
}

func TestDeliveredUploadIsAcknowledgedIfQueryWorksOutsideLinux(t *testing.T) {
	stream, client, _, server, result := startSocketPipe(t)
	mustSucceed(client.Write([]byte("upload")))
	mustSucceed(io.ReadFull(server, make([]byte, len("upload"))))
	_ = server.CloseWrite()
	t.Logf("Pipe = %v", <-result)
	if err := checkDeliveryQuery(queryDelivery); stream.isAcknowledged.Load() != (err == nil) {
		t.Errorf("is_acknowledged=%t with the query's error=%v", stream.isAcknowledged.Load(), err)
	}
}

func TestCompleteUploadOutlivesWriteTimeoutOutsideLinux(t *testing.T) {
	stream, receiver, socket, sender, _ := startSocketPipe(t)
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
	if data, _ := io.ReadAll(receiver); string(data) != "irst and last" || !stream.isComplete.Load() {
		t.Errorf("data=%q is_complete=%t, expected the whole upload and EOF", data, stream.isComplete.Load())
	}
}

func TestBacklogDoesNotHideResetOutsideLinux(t *testing.T) {
	stream, receiver, _, sender, result := startSocketPipe(t)
	mustSucceed(sender.Write([]byte("first")))
	mustSucceed(receiver.Read(make([]byte, 1)))
	Abort(sender)
	select {
	case err := <-result:
		if err == nil || stream.isComplete.Load() {
			t.Errorf("Pipe = %v is_complete=%t, expected an error and no EOF", err, stream.isComplete.Load())
		}
	case <-time.After(30 * time.Second):
		t.Error("Pipe has not returned")
	}
}

func TestResetIsNotEOFOutsideLinux(t *testing.T) {
	stream, receiver, _, sender, result := startSocketPipe(t)
	mustSucceed(sender.Write([]byte("first")))
	mustSucceed(receiver.Read(make([]byte, 1)))
	mustSucceed(sender.Write([]byte(" and second")))
	Abort(sender)
	time.Sleep(watchDelay)
	_, _ = io.Copy(io.Discard, receiver)
	if err := <-result; err == nil || stream.isComplete.Load() {
		t.Errorf("Pipe = %v is_complete=%t, expected an error and no EOF", err, stream.isComplete.Load())
	}
}

// interruptedStream is an overlay connection that calls afterRead once it has yielded its only byte.
type interruptedStream struct {
	recordingStream
	afterRead func()
}

func (*interruptedStream) Watch(func(*transport.Batch, bool)) {}

func (s *interruptedStream) TryRead(*transport.Batch, []byte) (int, error) {
	s.afterRead()
	return 1, nil
}

func TestDataBetweenReadAndWriteIsNotAcknowledged(t *testing.T) {
	socket, socketPeer := net.Pipe()
	defer socketPeer.Close()
	stream, checked := new(interruptedStream), make(chan struct{})
	p := newPipe(stream, socket)
	stream.afterRead = func() {
		go func() {
			defer close(checked)
			p.second.acknowledgeIfDelivered()
		}()
		select {
		case <-checked:
		case <-time.After(watchDelay):
		}
	}
	p.first.input.tryHandle = nil
	p.first.input.watch(func() {})
	p.first.input.readBatch(nil)
	defer p.first.input.buffer.release()
	if <-checked; stream.isAcknowledged.Load() {
		t.Error("the pipe has acknowledged a byte that it has not written")
	}
}
