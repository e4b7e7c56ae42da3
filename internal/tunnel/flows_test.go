package tunnel

import (
	"context"
	"io"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

// flowFixture has flows whose dial takes dialDuration. The far end returns all that it has received when it gets "echo".
type flowFixture struct {
	Flows
	dialDuration         time.Duration
	isOffline            atomic.Bool
	dialCount, openCount atomic.Int64
	replies              chan string
}

func newFlowFixture(dialDuration time.Duration) *flowFixture {
	f := &flowFixture{dialDuration: dialDuration, replies: make(chan string, 16)}
	f.Logger = discardLogger
	f.FindRoute = func(FlowKey) (address.Route, bool) { return address.Route{}, true }
	f.Reply = func(_ FlowKey, payload []byte) { f.replies <- string(payload) }
	f.Dial = func(context.Context, string, address.Route) (net.Conn, error) {
		f.dialCount.Add(1)
		time.Sleep(f.dialDuration)
		if f.isOffline.Load() {
			return nil, apierror.NoTerminator
		}
		near, far := net.Pipe()
		f.openCount.Add(1)
		go func() {
			defer f.openCount.Add(-1)
			var datagrams []string
			buffer := make([]byte, 16)
			for {
				byteCount, err := far.Read(buffer)
				if err != nil {
					return
				}
				if datagrams = append(datagrams, string(buffer[:byteCount])); datagrams[len(datagrams)-1] == "echo" {
					for _, datagram := range datagrams {
						_, _ = io.WriteString(far, datagram)
					}
					datagrams = nil
				}
			}
		}()
		return near, nil
	}
	return f
}

func (f *flowFixture) send(t *testing.T, port int, payload string) bool {
	return f.Send(t.Context(), FlowKey{Source: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(port))}, []byte(payload))
}

func (f *flowFixture) requireReplies(t *testing.T, expected ...string) {
	t.Helper()
	synctest.Wait()
	var actual []string
	for len(f.replies) > 0 {
		actual = append(actual, <-f.replies)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("replies = %q, expected %q", actual, expected)
	}
}

func TestFlowDropsStaleDatagramsAndKeepsOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFlowFixture(3 * time.Second)
		f.send(t, 1, "stale")
		f.send(t, 2, "echo")
		time.Sleep(2500 * time.Millisecond)
		f.send(t, 1, "first")
		f.send(t, 1, "second")
		time.Sleep(time.Second)
		// A flow's only datagram is sent however long the dial took.
		f.requireReplies(t, "echo")
		f.send(t, 1, "echo")
		f.requireReplies(t, "first", "second", "echo")
	})
}

func TestFlowEndsOnlyWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFlowFixture(0)
		for range 3 {
			f.send(t, 1, "one way")
			time.Sleep(flowIdleTimeout - time.Second)
		}
		if f.dialCount.Load() != 1 || f.openCount.Load() != 1 {
			t.Errorf("dial_count=%d open_count=%d, expected one flow", f.dialCount.Load(), f.openCount.Load())
		}
		time.Sleep(2 * time.Second)
		if f.openCount.Load() != 0 {
			t.Error("the idle flow is still open")
		}
	})
}

func TestRefusedFlowDialsOnceASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFlowFixture(0)
		f.isOffline.Store(true)
		refusedCount := 0
		for range 250 {
			if !f.send(t, 1, "lost") {
				refusedCount++
			}
			time.Sleep(10 * time.Millisecond)
		}
		if f.dialCount.Load() != 3 || refusedCount != 247 {
			t.Errorf("dial_count=%d refused_count=%d, expected 3 and 247", f.dialCount.Load(), refusedCount)
		}
		f.isOffline.Store(false)
		time.Sleep(refusalDuration)
		f.send(t, 1, "echo")
		f.requireReplies(t, "echo")
	})
}

func TestNewFlowReplacesLeastRecentlyUsed(t *testing.T) {
	f := &Flows{Logger: discardLogger, FindRoute: func(FlowKey) (address.Route, bool) { return address.Route{}, true }}
	f.Dial = func(ctx context.Context, _ string, _ address.Route) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	newKey := func(port int) FlowKey { return FlowKey{Source: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(port))} }
	f.limit = 3
	for _, port := range []int{1, 2, 3, 1, 4} {
		f.Send(t.Context(), newKey(port), nil)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, hasSecond := f.table.Get(newKey(2)); f.table.Len() != 3 || hasSecond {
		t.Errorf("flows = %v, expected ports 1, 3 and 4", maps.Collect(f.table.All()))
	}
}
