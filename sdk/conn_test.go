package sdk_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/net/nettest"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/sim/faultnet"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

func (c *cluster) connectPair(device *sdk.Client, listener *sdk.Listener) (dialed, accepted *sdk.Conn) {
	c.Helper()
	dialed, err := device.Dial(c.newContext(), "echo")
	requireNoError(c, err)
	conn, err := listener.Accept()
	requireNoError(c, err)
	return dialed, conn.(*sdk.Conn)
}

func TestConnConformance(t *testing.T) {
	c := startCluster(t, clusterOptions{plainTCP: true})
	listener, device := c.listen("host", "edge-3", "edge-4"), c.newClient("device", sdk.WithRouters("edge-1"))
	for _, direction := range []string{"dialed first", "accepted first"} {
		t.Run(direction, func(t *testing.T) {
			nettest.TestConn(t, func() (first, second net.Conn, stop func(), err error) {
				first, second = c.connectPair(device, listener)
				if direction == "accepted first" {
					first, second = second, first
				}
				return first, second, func() { _, _ = first.Close(), second.Close() }, nil
			})
		})
	}
	c.WaitUntil("every circuit is closed", func() bool { return c.Routers["edge-1"].Stats().CircuitCount == 0 })
}

func TestConnEndings(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	listener, device := c.listen("host", "edge-3"), c.newClient("device", sdk.WithRouters("edge-1"))

	dialed, accepted := c.connectPair(device, listener)
	// Routes follow measured round trips, so in a busy process one may cross both transit routers.
	route := dialed.Route()
	hasExpectedEnds := route.Ingress == "edge-1" && c.findRouterName(dialed, 0) == "edge-1" && c.findRouterName(dialed, -1) == "edge-3"
	if accepted.PeerName() != "device" || !hasExpectedEnds || len(route.Path) < 3 || len(route.Path) > 2+len(transitNames) {
		t.Errorf("peer=%q route=%+v, expected device and a path from edge-1 through transit routers to edge-3", accepted.PeerName(), route)
	}
	_, _ = dialed.Write([]byte("request"))
	requireNoError(t, dialed.CloseWrite())
	if data, err := io.ReadAll(accepted); string(data) != "request" || err != nil {
		t.Errorf("before a half-close: data=%q error=%v", data, err)
	}
	_, _ = accepted.Write([]byte("partial"))
	c.expectData(dialed, "partial")
	requireNoError(t, accepted.Abort())
	if _, err := io.ReadAll(dialed); !errors.Is(err, sdk.ErrReset) || dialed.Err() == nil {
		t.Errorf("after Abort: read error=%v Err=%v, expected ErrReset", err, dialed.Err())
	}

	dialed, accepted = c.connectPair(device, listener)
	payload := bytes.Repeat([]byte("x"), 1<<20)
	shutDown := make(chan error)
	go func() {
		_, err := dialed.Write(payload)
		shutDown <- errors.Join(err, dialed.Close(), device.Shutdown(c.newContext()))
	}()
	if data, err := io.ReadAll(accepted); !bytes.Equal(data, payload) || err != nil {
		t.Errorf("after Shutdown: size=%d error=%v, expected %d and EOF", len(data), err, len(payload))
	}
	requireNoError(t, <-shutDown)
	if _, err := device.Dial(c.newContext(), "echo"); !errors.Is(err, sdk.ErrClosed) {
		t.Errorf("Dial on a closed client: error=%v", err)
	}

	dialed, _ = c.connectPair(c.newClient("device"), listener)
	c.ApplyTransaction(&apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_POLICY, Name: "dial"}}})
	requireNoError(t, dialed.SetDeadline(time.Now().Add(testTimeout)))
	if _, err := io.ReadAll(dialed); !errors.Is(err, sdk.ErrReset) || !errors.Is(err, sdk.ErrPermissionDenied) {
		t.Errorf("after revocation: error=%v, expected ErrReset and ErrPermissionDenied", err)
	}
}

func TestDialErrors(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	device := c.newClient("device")
	expectError := func(operation string, err, expected error) {
		t.Helper()
		if !errors.Is(err, expected) || errors.Is(err, sdk.ErrOutcomeUnknown) {
			t.Errorf("%s: error=%v, expected %v", operation, err, expected)
		}
	}
	_, err := device.DialEarly(c.newContext(), "secret", []byte("x"))
	expectError("forbidden dial", err, sdk.ErrPermissionDenied)
	_, err = device.Listen(c.newContext(), "echo")
	expectError("forbidden bind", err, sdk.ErrPermissionDenied)
	_, err = device.DialEarly(c.newContext(), "echo", make([]byte, sdk.MaxEarlyDataSize+1))
	expectError("oversized early data", err, sdk.ErrInvalidArgument)
	_, err = c.newClient("host", sdk.WithRouters("edge-9")).Listen(c.newContext(), "echo")
	expectError("unknown router", err, sdk.ErrNotFound)

	_, err = device.Dial(c.newContext(), "echo")
	expectError("no host", err, sdk.ErrNoTerminator)
	if errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("no host: error=%v, expected it before the deadline", err)
	}

	// A service that has just lost its host is worth waiting for.
	requireNoError(t, c.listen("host").Close())
	c.WaitUntil("a dial waits for its deadline", func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_, err = device.Dial(ctx, "echo")
		return errors.Is(err, sdk.ErrNoTerminator) && errors.Is(err, context.DeadlineExceeded)
	})

	dialed := make(chan error)
	go func() {
		_, err := device.DialEarly(c.newContext(), "echo", make([]byte, sdk.MaxEarlyDataSize))
		dialed <- err
	}()
	listener := c.listen("host")
	requireNoError(t, <-dialed)
	accepted, err := listener.Accept()
	requireNoError(t, err)
	c.expectData(accepted, string(make([]byte, sdk.MaxEarlyDataSize)))
}

func setPrecedence(host string, precedence apiv1.Precedence) *apiv1.Transaction {
	return store.Put(&apiv1.HostSettings{Name: host, Service: "echo", Host: host, Precedence: precedence})
}

func TestEarlyDataMovesAfterRejection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{plainTCP: true})
	target, err := net.Listen("tcp", c.Host+":0")
	requireNoError(t, err)
	c.ApplyTransaction(store.Put(&apiv1.Terminator{
		Name: "hosted", Service: "echo", Router: "edge-2", Target: target.Addr().String(), Precedence: apiv1.Precedence_PRECEDENCE_PREFERRED,
	}))
	c.WaitForOnlineTerminator()
	device := c.newClient("device", sdk.WithRouters("edge-1"))
	conn, err := device.Dial(c.newContext(), "echo")
	requireNoError(t, err)
	if host := conn.Route().HostID; host != 0 {
		t.Fatalf("host_id=%d, expected the router's own terminator", host)
	}
	requireNoError(t, target.Close())
	server := c.startEchoServer("host", "edge-3")
	c.dialEcho(device)
	if count := server.acceptCount.Load(); count != 1 {
		t.Errorf("accept_count=%d, expected 1", count)
	}
}

func TestUnansweredEarlyDataStaysWithItsHost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	c.ApplyTransaction(setPrecedence("other-host", apiv1.Precedence_PRECEDENCE_STANDBY))
	c.startEchoServer("host", "edge-3", "edge-4")
	device := c.newClient("device", sdk.WithRouters("edge-1"))
	c.dialEcho(device)
	standby := c.startEchoServer("other-host", "edge-2")
	c.addFault(faultnet.Cut, "host", 0)

	plainDial := make(chan error)
	go func() {
		_, err := device.Dial(c.newContext(), "echo")
		plainDial <- err
	}()
	// The routers withdraw the silent host after 3 s.
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	if _, err := device.DialEarly(ctx, "echo", []byte("pay once")); !errors.Is(err, sdk.ErrOutcomeUnknown) {
		t.Errorf("error=%v, expected ErrOutcomeUnknown", err)
	}
	requireNoError(t, <-plainDial)
	if count := standby.acceptCount.Load(); count != 1 {
		t.Errorf("the standby accepted %d connections, expected only the one without early data", count)
	}
}

func TestMemoryLimitBoundsUnreadData(t *testing.T) {
	t.Parallel()
	const limit = 32 << 10
	c := startCluster(t, clusterOptions{plainTCP: true})
	listener, err := c.newClient("host", sdk.WithMemoryLimit(limit)).Listen(c.newContext(), "echo")
	requireNoError(t, err)
	dialed, accepted := c.connectPair(c.newClient("device", sdk.WithMemoryLimit(limit)), listener)
	requireNoError(t, dialed.SetWriteDeadline(time.Now().Add(time.Second)))
	sent := make([]byte, 1<<20)
	count, err := dialed.Write(sent)
	if count == 0 || count > 2*limit || err == nil {
		t.Fatalf("count=%d error=%v, expected a timeout within the limits of both ends", count, err)
	}
	c.expectData(accepted, string(sent[:count]))
}
