package endpoint

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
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
