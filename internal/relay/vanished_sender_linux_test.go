package relay

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// stalledStream is one end of a net.Pipe, and so an overlay connection whose window is closed until its peer reads.
type stalledStream struct {
	net.Conn
	isAborted, isComplete atomic.Bool
}

func (c *stalledStream) Abort() error {
	c.isAborted.Store(true)
	return nil
}

func (c *stalledStream) CloseWrite() error {
	c.isComplete.Store(!c.isAborted.Load())
	return c.Close()
}

func waitForSocketState(socket net.Conn, expected uint8) {
	for state := uint8(0); state != expected; time.Sleep(10 * time.Millisecond) {
		controlSocket(socket, func(descriptor int) {
			state = mustSucceed(unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)).State
		})
	}
}

// dropIncomingPackets makes socket answer nothing, as if its machine had left the network.
func dropIncomingPackets(t *testing.T, socket net.Conn) {
	controlSocket(socket, func(descriptor int) {
		program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		if err := unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program); err != nil {
			t.Fatal(err)
		}
	})
}

func TestCompleteUploadOutlivesVanishedSender(t *testing.T) {
	t.Parallel()
	for name, waitAndSendStatus := range map[string]func(socket, receiver net.Conn){
		"status is not acknowledged": func(socket, receiver net.Conn) {
			mustSucceed(receiver.Write([]byte("status")))
			for getOutputState(socket) != OutputPending {
				time.Sleep(10 * time.Millisecond)
			}
			for getOutputState(socket) == OutputPending {
				time.Sleep(10 * time.Millisecond)
			}
		},
		"status follows the keepalive's timeout": func(socket, receiver net.Conn) {
			waitForSocketState(socket, unix.BPF_TCP_CLOSE)
			mustSucceed(receiver.Write([]byte("status")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			socket, sender := connectServer(t)
			near, receiver := net.Pipe()
			defer receiver.Close()
			stream, result := &stalledStream{Conn: near}, make(chan error, 1)
			go func() { result <- runPipe(socket, stream) }()
			// The relay blocks on the first part, and the rest stays in its socket.
			mustSucceed(sender.Write([]byte("first")))
			mustSucceed(receiver.Read(make([]byte, 1)))
			time.Sleep(2 * checkInterval)
			mustSucceed(sender.Write([]byte(" and last")))
			_ = sender.CloseWrite()
			waitForSocketState(sender, unix.BPF_TCP_FIN_WAIT2)
			dropIncomingPackets(t, sender)
			_ = sender.SetKeepAlive(false)
			waitAndSendStatus(socket, receiver)
			time.Sleep(checkInterval + drainTimeout)
			data := mustSucceed(io.ReadAll(receiver))
			t.Logf("Pipe = %v", <-result)
			if string(data) != "irst and last" || !stream.isComplete.Load() {
				t.Errorf("data=%q is_complete=%t, expected the whole upload and EOF", data, stream.isComplete.Load())
			}
		})
	}
}
