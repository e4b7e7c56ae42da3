package endpoint

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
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

func TestOwnLatenessCausesNoProbe(t *testing.T) {
	const grace = time.Second
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	n.run(time.Second)
	n.timers.MeasureGrace = func() time.Duration { return grace }
	n.setRouteDown(0, true)
	n.setRouteDown(1, true)
	frames := n.capture()
	must(client.Write(n.now, []byte("request")))
	if n.run(grace - time.Millisecond); len(*frames) != 1 {
		t.Errorf("frame_count=%d within the grace, expected 1", len(*frames))
	}
	n.setRouteDown(0, false)
	n.setRouteDown(1, false)
	if n.run(grace); n.readAll(host) != "request" {
		t.Error("the stream did not repair the loss after the grace")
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

func TestOwnLatenessEndsNoStream(t *testing.T) {
	const grace = 2 * time.Minute
	for name, start := range map[string]func(n *network, client *dial, host *Stream){
		"no audit is answered": func(*network, *dial, *Stream) {},
		"no ping is answered": func(n *network, client *dial, host *Stream) {
			must(client.Write(n.now, []byte("request")))
			must(host.Write(n.now, []byte("push")))
		},
		"the client does not resume": func(n *network, client *dial, _ *Stream) {
			n.intercept = nil
			n.sendClosed(protocol.RouteFirst, client.label.Sequence, apierror.New(apierror.CircuitLost, "gone"))
		},
	} {
		n := newNetwork(t, 1, Config{})
		client, host := n.connect(DialOptions{})
		n.run(time.Minute)
		n.intercept = func(*testFrame) bool { return false }
		start(n, client, host)
		n.run(10 * time.Second)
		n.timers.MeasureGrace = func() time.Duration { return grace }
		if n.run(grace - 10*time.Second); host.HasEnded() || client.HasEnded() {
			t.Errorf("%s: errors %v and %v within the grace, expected none", name, host.Err(), client.Err())
		}
		if n.run(grace); !host.HasEnded() {
			t.Errorf("%s: the host's stream outlasts its limit and the grace", name)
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
	n.timers.MeasureGrace = func() time.Duration { return time.Minute }
	n.intercept = func(frame *testFrame) bool {
		held := *frame
		n.schedule(20*time.Second, func() { n.deliver(held) })
		return false
	}
	n.run(time.Second)
	n.intercept = nil
	n.run(20 * time.Second)
	n.timers.MeasureGrace = nil
	n.readAll(host)
	n.setRouteDown(protocol.RouteFirst, true)
	must(client.Write(n.now, []byte("request")))
	if elapsed := n.runUntil(time.Minute, host.IsReadable); elapsed > 6*time.Second {
		t.Errorf("the repair took %s, expected at most 6s", elapsed)
	}
}
