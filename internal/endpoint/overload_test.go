package endpoint

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

func TestSkippedHandshakeIsRepeated(t *testing.T) {
	var n *network
	isShortOfCPU := true
	n = newNetwork(t, 1, Config{Offload: func(work func(), done func(clock.Instant)) {
		if !isShortOfCPU {
			work()
		}
		n.schedule(10*time.Millisecond, func() { done(n.now) })
	}})
	client := n.dial(DialOptions{EarlyData: []byte("request")})
	if n.run(time.Second); len(n.accepted) != 0 || client.HasEnded() || n.host.usage != (usage{}) {
		t.Fatalf("accepted_count=%d error=%v usage=%+v, expected a waiting dial for which the host holds nothing", len(n.accepted), client.endError, n.host.usage)
	}
	isShortOfCPU = false
	if n.run(3 * time.Second); len(n.accepted) != 1 || n.readAll(n.accepted[0]) != "request" {
		t.Errorf("accepted_count=%d, expected one stream with its early data", len(n.accepted))
	}
}

func TestHostWaitsForASlowClientWhoseIngressIsInContact(t *testing.T) {
	for _, stallDuration := range []time.Duration{slowClientLimit - time.Minute, slowClientLimit + time.Minute} {
		n := newNetwork(t, 1, Config{})
		client, host := n.connect(DialOptions{})
		n.run(time.Minute)
		// A full queue also starves the background class.
		n.intercept = func(frame *testFrame) bool {
			return frame.header.Kind == protocol.KindMessage && frame.flags&protocol.FlagBackground == 0
		}
		must(host.Write(n.now, []byte("push")))
		n.run(stallDuration)
		n.intercept = nil
		n.run(5 * time.Second)
		isDelivered := !host.HasEnded() && n.readAll(client.Stream) == "push"
		if expected := stallDuration < slowClientLimit; isDelivered != expected {
			t.Errorf("stall_duration=%s: is_delivered=%t error=%v, expected %t", stallDuration, isDelivered, host.Err(), expected)
		}
	}
}

func TestHeldOpenIsRepeatedOnlyWhenItMayHaveBeenDropped(t *testing.T) {
	const wait = maxOffloadWait - 100*time.Millisecond
	var n *network
	n = newNetwork(t, 1, Config{Offload: func(work func(), done func(clock.Instant)) {
		work()
		n.schedule(wait, func() { done(n.now) })
	}})
	frames := n.capture()
	client := n.dial(DialOptions{EarlyData: []byte("request")})
	n.run(wait)
	// The first repetition draws the notice. Each open takes two routes.
	if openCount := len(slices.DeleteFunc(*frames, func(frame testFrame) bool { return frame.header.Kind != protocol.KindOpen })); openCount != 4 {
		t.Errorf("open_count=%d, expected 4", openCount)
	}
	if n.run(time.Second); len(n.accepted) != 1 || client.HasEnded() {
		t.Errorf("accepted_count=%d error=%v, expected one stream", len(n.accepted), client.endError)
	}
}

func TestOneStallDoesNotDelayLaterRepairsAsLong(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	n.run(time.Second)
	// Both processes stop for 20 s while the data is on its way.
	must(client.Write(n.now, getContent(0, 4<<10)))
	n.intercept = func(frame *testFrame) bool {
		held := *frame
		n.schedule(20*time.Second, func() { n.deliver(held) })
		return false
	}
	n.run(time.Second)
	n.intercept = nil
	n.run(20 * time.Second)
	n.readAll(host)
	n.setRouteDown(protocol.RouteFirst, true)
	must(client.Write(n.now, []byte("request")))
	if elapsed := n.runUntil(time.Minute, host.IsReadable); elapsed > 6*time.Second {
		t.Errorf("the repair took %s, expected at most 6s", elapsed)
	}
}
