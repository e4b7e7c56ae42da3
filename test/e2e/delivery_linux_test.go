package e2e

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/sdk"
	"github.com/wirrin-logistics/holdfast/test/launcher"
)

const (
	// readSize is read first, so that the windows grow. stalledSize then exceeds the receiver's buffer, and fits in the relay.
	readSize    = 1 << 20
	stalledSize = 200 << 10
)

func limitReceiveBuffer(_, _ string, rawConn syscall.RawConn) error {
	return rawConn.Control(func(descriptor uintptr) {
		_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 32<<10)
	})
}

func (c *cluster) openClient(identity string) *sdk.Client {
	client, err := sdk.Open(c.t.Context(), c.resolveIdentity(identity))
	requireNoError(c.t, err)
	c.t.Cleanup(func() { client.Close() })
	return client
}

// checkShutdownAwaitsReceiver sends to a stalled receiver through the process relay, which is then stopped if shouldStop.
func checkShutdownAwaitsReceiver(t *testing.T, client *sdk.Client, sender, receiver net.Conn, relay *launcher.Process, shouldStop bool) {
	defer receiver.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	result := make(chan error, 1)
	go func() {
		_, err := sender.Write(make([]byte, readSize+stalledSize))
		result <- errors.Join(err, sender.Close(), client.Shutdown(ctx))
	}()
	_, err := io.ReadFull(receiver, make([]byte, readSize))
	requireNoError(t, err)
	select {
	case err := <-result:
		t.Fatalf("Shutdown = %v while the receiver lacks data", err)
	case <-time.After(2 * time.Second):
	}
	if shouldStop {
		relay.Stop()
		if err := <-result; !errors.Is(err, sdk.ErrReset) {
			t.Errorf("Shutdown = %v, expected ErrReset", err)
		}
		return
	}
	if size, err := io.Copy(io.Discard, receiver); errors.Join(err, <-result) != nil || size != stalledSize {
		t.Errorf("Copy = %d, %v; expected %d bytes, EOF and a successful Shutdown", size, err, stalledSize)
	}
}

func TestRelayConfirmsOnlyDeliveredData(t *testing.T) {
	t.Parallel()
	for name, shouldStop := range map[string]bool{"stops": true, "delivers": false} {
		t.Run("host "+name, func(t *testing.T) {
			t.Parallel()
			c := startDevCluster(t)
			target, err := (&net.ListenConfig{Control: limitReceiveBuffer}).Listen(t.Context(), "tcp", "127.0.0.1:0")
			requireNoError(t, err)
			defer target.Close()
			host, client := c.startHost(target.Addr().String(), "--health-interval=0", "--drain-timeout=0s"), c.openClient("scanner")
			var sender net.Conn
			waitUntil(t, convergenceTimeout, "the dial succeeds", func() (err error) {
				sender, err = client.Dial(t.Context(), "wms")
				return err
			})
			receiver, err := target.Accept()
			requireNoError(t, err)
			checkShutdownAwaitsReceiver(t, client, sender, receiver, host, shouldStop)
		})
		t.Run("proxy "+name, func(t *testing.T) {
			t.Parallel()
			c := startDevCluster(t)
			client, address := c.openClient("server"), c.ports.NextAddress()
			var listener *sdk.Listener
			waitUntil(t, convergenceTimeout, "the service is bound", func() (err error) {
				listener, err = client.Listen(t.Context(), "wms")
				return err
			})
			proxy := c.startBackground("proxy", "proxy", "--identity", c.resolveIdentity("scanner"), "--service", "wms", "--listen", address)
			probe := c.openClient("scanner")
			waitUntil(t, convergenceTimeout, "the service can be dialed", func() error {
				conn, err := probe.Dial(t.Context(), "wms")
				if err != nil {
					return err
				}
				accepted, err := listener.Accept()
				return errors.Join(err, conn.Close(), accepted.Close())
			})
			var receiver net.Conn
			waitUntil(t, convergenceTimeout, "the proxy listens", func() (err error) {
				receiver, err = (&net.Dialer{Control: limitReceiveBuffer}).Dial("tcp", address)
				return err
			})
			defer time.AfterFunc(2*time.Minute, func() { listener.Close() }).Stop()
			sender, err := listener.Accept()
			requireNoError(t, err)
			checkShutdownAwaitsReceiver(t, client, sender, receiver, proxy, shouldStop)
		})
	}
}
