package apiclient

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// The probes are real, and the late answers are given.
func TestSlowControllerAnswersItsProbeLast(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		_, identityFile := startFakes(t, 2)
		c := openClient(t, identityFile)
		connectAll(c)
		endpoints := c.pool.listEndpoints()
		slow, healthy := endpoints[0], endpoints[1]
		for index := range time.Duration(8) {
			sentAt := clock.ReadProcessClock().Add(time.Hour + index*time.Second)
			slow.speed.recordProbe(&probeAnswer{sentAt: sentAt, receivedAt: sentAt.Add(500 * time.Millisecond)}, 0)
		}
		now := clock.ReadProcessClock()
		healthy.lastReceived.Store(int64(now))
		slow.lastReceived.Store(int64(now))
		if slow.canSkipProbe(readPolicy) {
			t.Error("a request goes to the slow controller without a probe of the others")
		}
		results := make(chan probeResult, 1)
		probeExcept(endpoints, healthy, results)
		if result := <-results; result.err != nil || clock.ReadProcessClock().Sub(now) < slowHandicap {
			t.Errorf("the slow controller's probe ended with error = %v before slow_handicap=%s", result.err, slowHandicap)
		}
		healthy.lastReceived.Store(0)
		if handicap := slow.selectHandicap(endpoints); handicap != 0 {
			t.Errorf("handicap = %s with no other controller, expected none", handicap)
		}
	})
}

func TestControllerThatHasStalledIsNotAwaitedPastTheDeadline(t *testing.T) {
	now := clock.Instant(time.Hour)
	e := new(endpoint)
	e.lastReceived.Store(int64(now))
	for _, hasStalled := range []bool{false, true} {
		// A monitor that has just started sends no probe.
		running := &silenceMonitor{endpoint: e, startedAt: now, hasStalled: hasStalled}
		request := &failover[struct{}]{policy: writePolicy, running: []*silenceMonitor{running}, attemptCount: 1, deadline: now, checkedAt: now}
		if isOverdue := request.isOverdue(now); isOverdue != hasStalled {
			t.Errorf("has_stalled=%t: isOverdue = %t", hasStalled, isOverdue)
		}
	}
}
