package sdk_test

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	"github.com/wirrin-logistics/holdfast/sdk"
)

func TestShutdownReportsUndeliveredData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	device := c.newClient("device")
	dialed, accepted := c.connectPair(device, c.listen("host"))
	queueBlockedData(t, dialed)
	requireNoError(t, dialed.Close())
	time.AfterFunc(time.Second, func() { _ = accepted.Abort() })
	if err := device.Shutdown(c.newContext()); !errors.Is(err, sdk.ErrReset) {
		t.Errorf("error=%v, expected ErrReset", err)
	}
}

// queueBlockedData writes until the window of a peer that reads nothing is full, and returns the size written.
func queueBlockedData(t *testing.T, conn *sdk.Conn) int {
	t.Helper()
	requireNoError(t, conn.SetWriteDeadline(time.Now().Add(time.Second)))
	size, err := conn.Write(make([]byte, 16<<20))
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("error=%v, expected the write to block", err)
	}
	return size
}

func TestShutdownDeliversHalfClosedConnection(t *testing.T) {
	for _, sender := range []string{"device", "host"} {
		t.Run(sender, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{})
			clients := map[string]*sdk.Client{"device": c.newClient("device"), "host": c.newClient("host")}
			listener, err := clients["host"].Listen(c.newContext(), "echo")
			requireNoError(t, err)
			source, destination := c.connectPair(clients["device"], listener)
			if sender == "host" {
				source, destination = destination, source
			}
			size := queueBlockedData(t, source)
			requireNoError(t, source.CloseWrite())
			result := make(chan error, 1)
			go func() { result <- clients[sender].Shutdown(c.newContext()) }()
			time.Sleep(200 * time.Millisecond)
			if data, err := io.ReadAll(destination); err != nil || len(data) != size {
				t.Errorf("read size=%d error=%v, expected size=%d and EOF", len(data), err, size)
			}
			requireNoError(t, <-result)
		})
	}
}

func TestShutdownReportsDataOfOpenConnection(t *testing.T) {
	for name, isSent := range map[string]bool{"sent": true, "queued": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{})
			device := c.newClient("device")
			dialed, accepted := c.connectPair(device, c.listen("host"))
			if isSent {
				_, err := dialed.Write([]byte("upload"))
				requireNoError(t, errors.Join(err, accepted.WaitReadable()))
			} else {
				queueBlockedData(t, dialed)
			}
			if err := device.Shutdown(c.newContext()); !errors.Is(err, sdk.ErrReset) || errors.Is(err, sdk.ErrOutcomeUnknown) != isSent {
				t.Errorf("error=%v, expected ErrReset with is_outcome_unknown=%t", err, isSent)
			}
		})
	}
}

func TestUploadInAcceptQueueIsNotConfirmed(t *testing.T) {
	for name, isAccepted := range map[string]bool{"Accept": true, "Listener.Close": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{})
			device, listener := c.newClient("device"), c.listen("host")
			dialed, err := device.DialEarly(c.newContext(), "echo", []byte("upload"))
			requireNoError(t, err)
			requireNoError(t, dialed.Close())
			// The end of the stream arrives meanwhile.
			time.Sleep(500 * time.Millisecond)
			expected := sdk.ErrReset
			if isAccepted {
				accepted, err := listener.Accept()
				requireNoError(t, err)
				defer c.expectData(accepted, "upload")
				expected = nil
			}
			requireNoError(t, listener.Close())
			if err := device.Shutdown(c.newContext()); !errors.Is(err, expected) {
				t.Errorf("Shutdown: error=%v, expected %v", err, expected)
			}
		})
	}
}

// countingNetwork counts the open sockets of a client.
type countingNetwork struct {
	transport.Network
	openCount atomic.Int32
}

type countedConn struct {
	net.Conn
	recordClose func()
}

func (n *countingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	n.openCount.Add(1)
	return countedConn{conn, sync.OnceFunc(func() { n.openCount.Add(-1) })}, nil
}

// Write is slow, so that Shutdown finds frames in the queue.
func (c countedConn) Write(data []byte) (int, error) {
	time.Sleep(20 * time.Millisecond)
	return c.Conn.Write(data)
}

func (c countedConn) Close() error {
	c.recordClose()
	return c.Conn.Close()
}

func TestShutdownFlushesItsRouterConnections(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	network := &countingNetwork{Network: c.newNetwork("device")}
	device := testcluster.NewClient(c, c.issueDeviceCredentials("device"), sdk.WithNetwork(network), sdk.WithRouters("edge-1"))
	c.connectPair(device, c.listen("host"))
	requireNoError(t, device.Shutdown(c.newContext()))
	if count := network.openCount.Load(); count != 0 {
		t.Errorf("socket_count=%d after Shutdown, expected 0: an exit would lose their frames", count)
	}
}

func TestAbandonedListenLeavesNoTerminator(t *testing.T) {
	t.Parallel()
	const roundTrip = 100 * time.Millisecond
	c := startCluster(t, clusterOptions{roundTrip: roundTrip})
	host, device := c.newClient("host", sdk.WithRouters("edge-2")), c.newClient("device", sdk.WithRouters("edge-1"))
	requireNoError(t, errors.Join(host.Connect(c.newContext()), device.Connect(c.newContext())))
	// The context ends while the router waits for the controller's decision.
	listenContext, cancelListen := context.WithTimeout(t.Context(), roundTrip/3)
	defer cancelListen()
	if _, err := host.Listen(listenContext, "echo"); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("Listen: error=%v, expected the context's", err)
	}
	time.Sleep(5 * roundTrip)
	c.WaitUntil("the service has no terminator", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := device.Dial(ctx, "echo")
		return errors.Is(err, sdk.ErrNoTerminator)
	})
}

func TestCloseEndsTheGoroutinesOfAClient(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	listener := c.listen("host")
	hasGoroutine := func() bool {
		var profile strings.Builder
		requireNoError(t, pprof.Lookup("goroutine").WriteTo(&profile, 1))
		return strings.Contains(profile.String(), t.Name()+"-device")
	}
	var device *sdk.Client
	// A goroutine inherits the labels of the one that starts it.
	pprof.Do(t.Context(), pprof.Labels("owner", t.Name()+"-device"), func(context.Context) {
		device = c.newClient("device")
		c.connectPair(device, listener)
	})
	if !hasGoroutine() {
		t.Fatal("the open client has no labelled goroutine")
	}
	requireNoError(t, device.Close())
	c.WaitUntil("the closed client has no goroutine", func() bool { return !hasGoroutine() })
}

func TestNewRefusesAnInvalidIdentity(t *testing.T) {
	if _, err := sdk.New([]byte("not an identity file")); !errors.Is(err, sdk.ErrInvalidArgument) {
		t.Errorf("error=%v, expected ErrInvalidArgument", err)
	}
}
