package device

import (
	"testing"
	"time"
)

func TestOwnLatenessDelaysSuspicion(t *testing.T) {
	const grace = 2 * time.Second
	n := newTestNetwork(t, lan, lan, lan)
	host := n.startHost("edge-3")
	device := n.newDevice(nil, "edge-1", "edge-2")
	stream := device.dial().Stream()
	n.timers.MeasureGrace = func() time.Duration { return grace }
	n.setState(n.routers[0], routerFrozen)
	// Both the stream's timeout and the router's have the grace.
	n.schedule(2*grace-100*time.Millisecond, func() {
		if stats := device.Stats(); stats.ConnectionAttempts != 1 {
			t.Errorf("stats=%+v within the grace, expected no second connection", stats)
		}
	})
	if elapsed := n.transfer(stream, host.accepted[0]); elapsed < 2*grace || elapsed > 2*grace+time.Second {
		t.Errorf("the transfer took %s, expected a move soon after %s", elapsed, 2*grace)
	}
}
