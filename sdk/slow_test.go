package sdk_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// slowNetwork is a device's line. Its connections share one uplink with an unbounded queue.
type slowNetwork struct {
	transport.TCP
	lookupTime, roundTrip time.Duration
	// byteTime is the time that a byte occupies the uplink.
	byteTime time.Duration

	mutex  sync.Mutex
	freeAt time.Time
	// dialed lists the address of each dial.
	dialed []string
}

func (n *slowNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.mutex.Lock()
	n.dialed = append(n.dialed, address)
	n.mutex.Unlock()
	select {
	case <-time.After(n.lookupTime + n.roundTrip):
	case <-ctx.Done():
	}
	conn, err := n.TCP.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &slowConn{Conn: conn, network: n}, nil
}

type slowConn struct {
	net.Conn
	network *slowNetwork
	// lastDelivered is closed once the last packet has reached Conn. network.mutex guards it.
	lastDelivered chan struct{}
}

func (c *slowConn) Write(data []byte) (int, error) {
	n := c.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for packet := range slices.Chunk(bytes.Clone(data), 1448) {
		n.freeAt = time.Now().Add(max(0, time.Until(n.freeAt)) + time.Duration(len(packet))*n.byteTime)
		previous := c.lastDelivered
		delivered := make(chan struct{})
		c.lastDelivered = delivered
		time.AfterFunc(time.Until(n.freeAt)+n.roundTrip, func() {
			if previous != nil {
				<-previous
			}
			_, _ = c.Conn.Write(packet)
			close(delivered)
		})
	}
	return len(data), nil
}

func (c *cluster) newSlowClient(name string, network *slowNetwork, routers ...string) *sdk.Client {
	created := testcluster.NewClient(c, c.issueDeviceCredentials(name), sdk.WithNetwork(network), sdk.WithRouters(routers...), sdk.WithLogger(c.Logger))
	c.Cleanup(func() { _ = created.Close() })
	return created
}

func TestDeviceConnectsOnASlowNetwork(t *testing.T) {
	t.Parallel()
	for name, network := range map[string]*slowNetwork{
		"round trip of 2 s":        {roundTrip: 2 * time.Second},
		"silent first name server": {lookupTime: 5100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{plainTCP: true})
			server := c.startEchoServer("host", "edge-3", "edge-4")
			c.dialEcho(c.newSlowClient("device", network, "edge-1"))
			if count := server.acceptCount.Load(); count != 1 {
				t.Errorf("accept_count=%d, expected 1", count)
			}
		})
	}
}

func TestHostKeepsItsRoutersOnAThinUplink(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{plainTCP: true})
	network := &slowNetwork{roundTrip: 100 * time.Millisecond, byteTime: time.Second / (64_000 / 8)}
	listener, err := c.newSlowClient("host", network, "edge-3", "edge-4").Listen(c.newContext(), "echo")
	requireNoError(t, err)
	// The file takes longer than protocol.CloseTimeout.
	file := bytes.Repeat([]byte("0123456789abcdef"), 4<<10)
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = conn.Write(file)
			_ = conn.Close()
		}
	}()
	conn, err := c.newClient("device", sdk.WithRouters("edge-1")).Dial(c.newContext(), "echo")
	requireNoError(t, err)
	requireNoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	received, err := io.ReadAll(conn)
	if !bytes.Equal(received, file) || err != nil {
		t.Errorf("size=%d error=%v, expected the file's %d bytes", len(received), err, len(file))
	}
	network.mutex.Lock()
	defer network.mutex.Unlock()
	for _, name := range []string{"edge-3", "edge-4"} {
		first := slices.Index(network.dialed, c.ResolveAddress(name))
		if first < 0 || slices.Contains(network.dialed[first+1:], c.ResolveAddress(name)) {
			t.Errorf("dialed %v, expected one dial of %s at %s", network.dialed, name, c.ResolveAddress(name))
		}
	}
}
