package sdk_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/sim/faultnet"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

func (c *cluster) drainRouter(name string) {
	c.ApplyTransaction(store.Put(&apiv1.Router{Name: name, Region: "east", Uplinks: transitNames, Draining: new(true)}))
}

// recoveryBound is below every keepalive and audit, so only the failover itself can meet it. The
// seeded simulation asserts the exact times. The longest fault here lasts 4 s.
const recoveryBound = 7 * time.Second

func (c *cluster) expectRecovery(description string, elapsed time.Duration) {
	c.Helper()
	if c.Logf("%s: %s", description, elapsed); elapsed > recoveryBound {
		c.Errorf("%s: %s, expected at most %s", description, elapsed, recoveryBound)
	}
}

// expectStream reads expected and EOF, and returns the longest wait for data. Each wait has a timeout
// and the whole has none, since that would assert a throughput.
func (c *cluster) expectStream(conn *sdk.Conn, expected []byte) (longestGap time.Duration) {
	c.Helper()
	buffer := make([]byte, 64<<10)
	for offset := 0; ; {
		start := time.Now()
		requireNoError(c, conn.SetDeadline(start.Add(testTimeout)))
		size, err := conn.Read(buffer)
		longestGap = max(longestGap, time.Since(start))
		if !bytes.HasPrefix(expected[offset:], buffer[:size]) {
			c.Fatalf("wrong data at offset=%d", offset)
		}
		if offset += size; errors.Is(err, io.EOF) && offset == len(expected) {
			return longestGap
		} else if err != nil {
			c.Fatalf("received %d of %d bytes, error=%v", offset, len(expected), err)
		}
	}
}

// TestStreamsSurviveFaults injects one fault while data flows in both directions
// of one stream and another stream is idle.
func TestStreamsSurviveFaults(t *testing.T) {
	t.Parallel()
	sent := make([]byte, 12<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	for name, inject := range map[string]func(*cluster, *sdk.Client, *sdk.Conn){
		"ingress killed": func(c *cluster, _ *sdk.Client, _ *sdk.Conn) { c.killNode("edge-1") },
		"ingress silent": func(c *cluster, _ *sdk.Client, _ *sdk.Conn) { c.addFault(faultnet.Cut, "edge-1", 0) },
		"egress killed":  func(c *cluster, _ *sdk.Client, conn *sdk.Conn) { c.killNode(c.findRouterName(conn, -1)) },
		"egress silent": func(c *cluster, _ *sdk.Client, conn *sdk.Conn) {
			c.addFault(faultnet.Cut, c.findRouterName(conn, -1), 0)
		},
		"transit killed": func(c *cluster, _ *sdk.Client, conn *sdk.Conn) { c.killNode(c.findRouterName(conn, 1)) },
		"both egresses restarted": func(c *cluster, _ *sdk.Client, _ *sdk.Conn) {
			c.killNode("edge-3")
			c.killNode("edge-4")
			time.Sleep(time.Second)
			c.startRouter("edge-3")
		},
		"host paused": func(c *cluster, _ *sdk.Client, _ *sdk.Conn) { c.addFault(faultnet.Pause, "host", 4*time.Second) },
		"ingress paused with no controller": func(c *cluster, _ *sdk.Client, _ *sdk.Conn) {
			c.StopControllers(0)
			c.addFault(faultnet.Pause, "edge-1", 2*time.Second)
		},
		"roaming": func(c *cluster, device *sdk.Client, conn *sdk.Conn) {
			for _, router := range []string{"edge-2", "edge-1", "edge-2"} {
				requireNoError(c, device.Roam(c.newContext(), router))
				c.WaitUntil("the stream enters through "+router, func() bool { return conn.Route().Ingress == router })
			}
			c.WaitUntil("edge-1 has no circuit", func() bool { return c.Routers["edge-1"].Stats().CircuitCount == 0 })
		},
		"ingress drained": func(c *cluster, _ *sdk.Client, conn *sdk.Conn) {
			c.drainRouter("edge-1")
			c.WaitUntil("the stream enters through edge-2", func() bool { return conn.Route().Ingress == "edge-2" })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{roundTrip: 2 * time.Millisecond})
			server := c.startEchoServer("host", "edge-3", "edge-4")
			device := c.newClient("device", sdk.WithRouters("edge-1", "edge-2"))
			requireNoError(t, device.Roam(c.newContext(), "edge-1"))
			busy, idle := c.dialEcho(device), c.dialEcho(device)

			go func() {
				_, _ = busy.Write(sent)
				_ = busy.CloseWrite()
			}()
			c.expectData(busy, string(sent[:100_000]))
			inject(c, device, busy)
			c.expectRecovery("longest gap of the busy stream", c.expectStream(busy, sent[100_000:]))
			start := time.Now()
			requireNoError(t, idle.SetDeadline(start.Add(testTimeout)))
			_, _ = idle.Write([]byte("still open"))
			c.expectData(idle, "still open")
			c.expectRecovery("first echo of the idle stream", time.Since(start))
			if count := server.acceptCount.Load(); count != 2 {
				t.Errorf("accept_count=%d, expected 2", count)
			}
		})
	}
}

// TestIdleReaderResumes covers a client that has nothing to send, and so sees no stall.
func TestIdleReaderResumes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	dialed, accepted := c.connectPair(c.newClient("device", sdk.WithRouters("edge-1")), c.listen("host", "edge-3", "edge-4"))
	c.addFault(faultnet.Cut, c.findRouterName(dialed, -1), 0)
	start := time.Now()
	_, _ = accepted.Write([]byte("push"))
	c.expectData(dialed, "push")
	c.expectRecovery("first message", time.Since(start))
}

func TestEgressFailsDuringOpen(t *testing.T) {
	t.Parallel()
	for name, isKilled := range map[string]bool{"killed": true, "silent": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const dialCount = 40
			c := startCluster(t, clusterOptions{roundTrip: 10 * time.Millisecond})
			server := c.startEchoServer("host", "edge-3", "edge-4")
			device := c.newClient("device", sdk.WithRouters("edge-1"))
			egress := c.findRouterName(c.dialEcho(device), -1)
			durations := make(chan time.Duration, dialCount)
			for index := range dialCount {
				go func() {
					start := time.Now()
					defer func() { durations <- time.Since(start) }()
					reply := make([]byte, 1)
					conn, err := device.DialEarly(c.newContext(), "echo", []byte{byte(index)})
					if err == nil {
						_, err = conn.Read(reply)
					}
					if err != nil || reply[0] != byte(index) {
						t.Errorf("dial=%d: reply=%v error=%v", index, reply, err)
					}
				}()
				time.Sleep(2 * time.Millisecond)
				if index == dialCount*3/4 && isKilled {
					c.killNode(egress)
				} else if index == dialCount*3/4 {
					c.addFault(faultnet.Cut, egress, 0)
				}
			}
			var slowest time.Duration
			for range dialCount {
				slowest = max(slowest, <-durations)
			}
			c.expectRecovery("slowest first byte", slowest)
			if count := server.acceptCount.Load(); count != dialCount+1 {
				t.Errorf("accept_count=%d, expected %d", count, dialCount+1)
			}
		})
	}
}

func TestListenerFollowsRouters(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	server := c.startEchoServer("host", "edge-2", "edge-3", "edge-4")
	device := c.newClient("device", sdk.WithRouters("edge-1"))
	expectRouters := func(names ...string) {
		t.Helper()
		start := time.Now()
		c.WaitUntil("the listener is bound through the expected routers", func() bool { return slices.Equal(server.Routers(), names) })
		t.Logf("bound through %v after %s", names, time.Since(start))
		c.dialEcho(device)
	}
	expectRouters("edge-2", "edge-3")
	c.killNode("edge-2")
	expectRouters("edge-3", "edge-4")
	c.startRouter("edge-2")
	expectRouters("edge-2", "edge-3")
	c.drainRouter("edge-3")
	expectRouters("edge-2", "edge-4")

	open := c.dialEcho(device)
	requireNoError(t, server.Close())
	c.WaitUntil("the listener is unbound", func() bool { return len(server.Routers()) == 0 })
	_, _ = open.Write([]byte("after Close"))
	c.expectData(open, "after Close")
}
