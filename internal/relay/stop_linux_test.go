package relay

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
)

// stoppingConn records the kind of its reset.
type stoppingConn struct {
	*fakeConn
	isAbortedAfterDelivery atomic.Bool
}

func (c *stoppingConn) AbortAfterDelivery() { c.isAbortedAfterDelivery.Store(true) }

// Write returns at once for no data, as a stream does.
func (c *stoppingConn) Write(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	return c.fakeConn.Write(data)
}

func TestStopClaimsDeliveryOnlyIfServerHasAllData(t *testing.T) {
	for _, isServerReading := range []bool{true, false} {
		listener := listenLoopback(t)
		_ = mustSucceed(listener.(*net.TCPListener).SyscallConn()).Control(func(socket uintptr) {
			_ = syscall.SetsockoptInt(int(socket), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 2<<10)
		})
		backend := mustSucceed(NewBackend(Options{Target: listener.Addr().String()}))
		client, inner := net.Pipe()
		incoming := &stoppingConn{fakeConn: &fakeConn{Conn: inner, network: "tcp", answers: make(chan error, 1)}}
		ctx, stop := context.WithCancel(t.Context())
		var serving sync.WaitGroup
		serving.Go(func() { _ = runServe(ctx, backend, incoming) })
		server := mustSucceed(listener.Accept())
		defer server.Close()
		if isServerReading {
			// The reply acknowledges the request. The empty write returns once the pipe has finished with the first.
			mustSucceed(io.WriteString(client, "request"))
			mustSucceed(io.ReadFull(server, make([]byte, len("request"))))
			mustSucceed(io.WriteString(server, "reply"))
			mustSucceed(io.ReadFull(client, make([]byte, len("reply"))))
			mustSucceed(client.Write(nil))
		} else {
			// The first write exceeds the server's window, and is in the relay's socket once the second has returned.
			mustSucceed(client.Write(make([]byte, 12<<10)))
			mustSucceed(client.Write(nil))
		}
		stop()
		serving.Wait()
		if isClaimed := incoming.isAbortedAfterDelivery.Load(); isClaimed != isServerReading {
			t.Errorf("is_server_reading=%t: is_claimed=%t", isServerReading, isClaimed)
		}
	}
}
