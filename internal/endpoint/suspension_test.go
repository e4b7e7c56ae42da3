package endpoint

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func newResumableNetwork(t *testing.T, config Config) *network {
	n := newNetwork(t, 1, config)
	n.listener.AdoptRanges(&wirev1.ServiceStatement{ResumeTimeoutMs: uint32(protocol.MaxResumeTimeout.Milliseconds())})
	return n
}

// endCircuit makes the client vanish, and has its ingress report that.
func (d *dial) endCircuit() {
	d.vanish()
	d.network.sendClosed(protocol.RouteFirst, d.label.Sequence, errUnknownCircuit)
}

func TestSuspendedStreamsHoldHalfOfMemoryLimit(t *testing.T) {
	const memoryLimit, busyCount = 256 << 10, 40
	n := newResumableNetwork(t, Config{MemoryLimit: memoryLimit})
	idleClient, idleHost := n.connect(DialOptions{})
	idleClient.endCircuit()
	for index := range busyCount {
		client := n.dialFrom(n.clients[index%len(n.clients)], DialOptions{})
		n.run(200 * time.Millisecond)
		client.endCircuit()
		must(n.accepted[index+1].Write(n.now, make([]byte, 16<<10)))
	}
	if n.run(15 * time.Second); n.listener.StreamCount() != busyCount+1 || n.host.budget.Used() <= memoryLimit/2 {
		t.Fatalf("stream_count=%d used=%d, expected that all streams get the default timeout, and exceed the bound",
			n.listener.StreamCount(), n.host.budget.Used())
	}
	n.run(protocol.ResumeTimeout)
	var heldSize int
	for _, host := range n.accepted {
		if !host.HasEnded() {
			heldSize += host.BufferedSize() + suspensionOverhead
		}
	}
	if heldSize > memoryLimit/2 || heldSize < memoryLimit/2-17<<10 {
		t.Errorf("held_size=%d, expected within one stream below %d", heldSize, memoryLimit/2)
	}
	if idleHost.HasEnded() {
		t.Errorf("the oldest and smallest stream was reset: %v", idleHost.Err())
	}
	if n.run(protocol.MaxResumeTimeout); n.host.budget.Used() != 0 || n.host.suspensions.callers.Len() != 0 || n.host.suspensions.timer.IsScheduled() {
		t.Errorf("used=%d caller_count=%d after the timeout, expected nothing", n.host.budget.Used(), n.host.suspensions.callers.Len())
	}
}

func TestCallerKeepsItsNewestSuspendedStreams(t *testing.T) {
	const excessCount = 10
	n := newResumableNetwork(t, Config{})
	for range maxSuspensionsPerCaller + excessCount {
		client := n.dial(DialOptions{})
		n.runUntil(time.Second, client.IsAccepted)
		client.endCircuit()
	}
	n.run(time.Minute)
	for index, host := range n.accepted {
		if host.HasEnded() != (index < excessCount) {
			t.Fatalf("stream index=%d has_ended=%t, expected that only the first %d end", index, host.HasEnded(), excessCount)
		}
	}
}

func TestResumedStreamIsNoLongerSuspended(t *testing.T) {
	n := newResumableNetwork(t, Config{})
	client, host := n.connect(DialOptions{})
	client.endCircuit()
	n.run(protocol.MaxResumeTimeout - time.Second)
	client.openCircuit()
	if n.run(time.Minute); !host.IsIdle() || n.host.suspensions.callers.Len() != 0 {
		t.Errorf("is_idle=%t error=%v caller_count=%d, expected an idle stream and no suspension", host.IsIdle(), host.Err(), n.host.suspensions.callers.Len())
	}
}

func TestUnconfirmedStreamIsNotSuspended(t *testing.T) {
	n := newResumableNetwork(t, Config{})
	n.accept = func(_ clock.Instant, incoming *Stream) { n.accepted = append(n.accepted, incoming) }
	client := n.dial(DialOptions{})
	n.run(time.Second)
	client.endCircuit()
	if n.run(protocol.ResumeTimeout + time.Second); !n.accepted[0].HasEnded() {
		t.Error("the host keeps a stream that no application has")
	}
}
