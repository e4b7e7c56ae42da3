package routerselect

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// After a suspend the device may have another address, and its sockets then report nothing. The timeouts of
// keepalive.go are too long for that, because they suit a router that is paused, to which a new connection gains nothing.

// minSleepDuration is the shortest sleep that the Selector reacts to. A process that is only short of CPU must not reconnect.
const minSleepDuration = protocol.DeviceCloseTimeout

// HandleWake reports that the process has not run for at least sleepDuration. Each connection
// is replaced at once if its router has given it up by now, and otherwise unless it answers a ping.
func (s *Selector) HandleWake(now clock.Instant, sleepDuration time.Duration) {
	if sleepDuration < minSleepDuration || len(s.routers) == 0 {
		return
	}
	s.wokeAt = now
	for _, a := range slices.Clone(s.attachments) {
		if !a.IsReady() || sleepDuration > a.computeKeepalive()+protocol.KeepaliveGrace {
			a.Disconnect(now, nil)
			continue
		}
		a.sendPing(now)
		// Without a token the streams could not resume.
		if a.CircuitCount == 0 || s.needs.HasToken() {
			a.replaceAt = now.Add(a.detector.Latency.Timeout(ReplyMargin))
		}
	}
	for _, r := range s.routers {
		r.retry.Reset()
	}
	s.attemptAt = now
	s.Invalidate(now)
}

// replaceUnanswered closes the connections that have not answered in time after a sleep or idleness.
func (s *Selector) replaceUnanswered(now clock.Instant) {
	for _, a := range slices.Backward(s.attachments) {
		if a.replaceAt != 0 && s.PollDeadline(now, a.replaceAt) {
			a.router.natTimeout.recordLoss(now, a)
			a.Disconnect(now, nil)
			s.attemptAt = now
		}
	}
}

// hasLeftAtWake reports whether a sleep has ended the previous ingress's connection. A host may have written meanwhile.
func (s *Selector) hasLeftAtWake() bool { return s.wokeAt != 0 && s.leftAt.Sub(s.wokeAt) < time.Second }
