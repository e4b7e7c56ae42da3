package relay

import (
	"net"
	"runtime"
	"testing"
	"time"
)

// opaqueSocket hides the kernel's state of a socket, which only Linux reports.
type opaqueSocket struct{ *net.TCPConn }

// startPipeWithResetSource returns a Pipe's result and its receiver, who has a backlog from a sender that has reset its connection.
func startPipeWithResetSource(t *testing.T, isStateHidden bool) (result chan error, receiver net.Conn) {
	listener := listenLoopback(t)
	socket := mustSucceed(net.Dial("tcp", listener.Addr().String()))
	sender := mustSucceed(listener.Accept())
	if isStateHidden {
		socket = opaqueSocket{socket.(*net.TCPConn)}
	}
	stream := new(recordingStream)
	stream.Conn, receiver = net.Pipe()
	t.Cleanup(func() { _ = receiver.Close() })
	result = make(chan error, 1)
	go func() { result <- Pipe(socket, stream, nil) }()
	mustSucceed(sender.Write([]byte("first")))
	mustSucceed(receiver.Read(make([]byte, 1)))
	Abort(sender)
	return result, receiver
}

// See journal/bugs/blocked-upload-hides-vanished-client.md.
func TestKnownIssueBacklogHidesVanishedSenderOutsideLinux(t *testing.T) {
	t.Parallel()
	isLinux := runtime.GOOS == "linux"
	expectError := func(description string, result chan error) {
		select {
		case err := <-result:
			if err == nil {
				t.Fatalf("%s: Pipe = nil, expected an error", description)
			}
		case <-time.After(30 * time.Second):
			t.Fatalf("%s: Pipe has not returned", description)
		}
	}
	result, receiver := startPipeWithResetSource(t, isLinux)
	if isLinux {
		controlResult, _ := startPipeWithResetSource(t, false)
		expectError("with the socket's state", controlResult)
	}
	select {
	case err := <-result:
		t.Fatalf("the known issue no longer shows: Pipe = %v", err)
	case <-time.After(2 * checkInterval):
	}
	mustSucceed(receiver.Read(make([]byte, 4)))
	expectError("after the backlog was read", result)
	t.Skip("expected failure: the relay notices a sender's reset only once the receiver has read its backlog")
}
