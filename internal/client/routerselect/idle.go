package routerselect

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// Each ping wakes a radio. An idle device has no stream, and hosts no service whose clients choose among hosts,
// so nobody waits for it to notice a failure: it pings only as often as a NAT needs. Its next stream checks its routers at once.

const (
	// hostKeepalive replaces protocol.DeviceKeepalive for a host that is not idle.
	hostKeepalive = 2 * time.Second
	// idleDelay is how long after the start of its last stream a device is not idle. A busy one so announces no change between streams.
	idleDelay = protocol.DeviceKeepalive / 2
	// periodicIdleDelay replaces idleDelay for a device whose streams start more often than it would ping.
	// Idleness would save it few packets, and most of its dials after a router's failure would wait for the probe's timeout.
	periodicIdleDelay = 2 * protocol.IdleKeepalive
	// idleAnswerTimeout is how long a connection that has been idle may leave the ping of a new stream unanswered.
	idleAnswerTimeout = time.Second
	// natTimeoutTTL is how long a device remembers that the way to a router drops idle connections.
	natTimeoutTTL = 6 * time.Hour
)

// natTimeout is what a device has learned of the middleboxes on the way to one router.
type natTimeout struct {
	// lostAt is when a connection last failed at its first ping after lostSilence, or 0.
	lostAt      clock.Instant
	lostSilence time.Duration
	// lossCount counts such failures that a new connection has followed at once, since a ping was last answered after as long.
	lossCount int
	// keepalive replaces protocol.IdleKeepalive until expiresAt.
	keepalive time.Duration
	expiresAt clock.Instant
}

// recordLoss follows the failure of a.
func (n *natTimeout) recordLoss(now clock.Instant, a *Attachment) {
	if a.wasPingedAfterIdleness() && a.selector.wokeAt <= a.detector.ReceivedAt() {
		n.lostAt, n.lostSilence = now, a.silenceBeforePing
	}
}

// recordConnection halves the keepalive after the second loss. One may be a restart of the router, or a new address of the device.
func (n *natTimeout) recordConnection(now clock.Instant) {
	if n.lostAt == 0 || now.Sub(n.lostAt) >= LingerTime {
		return
	}
	if n.lostAt, n.lossCount = 0, n.lossCount+1; n.lossCount > 1 {
		*n = natTimeout{keepalive: max(n.lostSilence/2, protocol.DeviceKeepalive), expiresAt: now.Add(natTimeoutTTL)}
	}
}

// recordAnswer follows the answer to a ping after silence.
func (n *natTimeout) recordAnswer(silence time.Duration) {
	if silence >= n.lostSilence*4/5 {
		n.lossCount = 0
	}
}

// wasPingedAfterIdleness reports whether the newest ping is unanswered, and has ended a silence that only an idle device allows.
func (a *Attachment) wasPingedAfterIdleness() bool {
	return a.pingID != 0 && a.silenceBeforePing > protocol.DeviceKeepalive+protocol.KeepaliveGrace/3
}

// RecordStream follows the start of a dial, or of a stream at a listener.
func (s *Selector) RecordStream(now clock.Instant) {
	if now >= s.activeUntil {
		s.Invalidate(now)
	}
	s.activeUntil = max(s.activeUntil, now.Add(idleDelay))
	if interval := now.Sub(s.burstStartedAt); s.burstStartedAt == 0 || interval >= protocol.DeviceKeepalive {
		if s.burstStartedAt != 0 && interval < protocol.IdleKeepalive {
			s.activeUntil = now.Add(periodicIdleDelay)
		}
		s.burstStartedAt = now
	}
}

// selectKeepalive returns the longest silence that the device should now announce to the router.
func (a *Attachment) selectKeepalive(now clock.Instant) time.Duration {
	s := a.selector
	hasCircuit := findFunc(s.attachments, func(other *Attachment) bool { return other.CircuitCount > 0 }) != nil
	switch nat := &a.router.natTimeout; {
	case s.needs.IsActiveHost():
		return hostKeepalive
	case hasCircuit || now < s.activeUntil || s.needs.NeedsSessionNow():
		return protocol.DeviceKeepalive
	case now < nat.expiresAt:
		return nat.keepalive
	}
	return protocol.IdleKeepalive
}

// computeKeepalive returns the longest silence that the router allows after the newest ping.
func (a *Attachment) computeKeepalive() time.Duration {
	limit := max(time.Duration(a.welcome.GetMaxKeepaliveMs())*time.Millisecond, protocol.DeviceKeepalive)
	return min(time.Duration(a.ping.KeepaliveMs)*time.Millisecond, limit)
}

// announceSettings pings a router that must know of a shorter keepalive or of a subscription. The next ping announces a longer one.
func (a *Attachment) announceSettings(now clock.Instant) {
	s := a.selector
	if a.selectKeepalive(now) >= a.computeKeepalive() && s.needs.WatchesViews() == a.ping.Watch {
		return
	}
	if a.sendPing(now); !a.wasPingedAfterIdleness() {
		return
	}
	// The router may have failed long ago, or the device's address may have changed.
	a.detector.RecordProbe(now)
	a.scheduleTimer()
	a.replaceAt = now.Add(a.detector.Latency.Timeout(idleAnswerTimeout) + s.Timers.Lateness.Grace(now))
	s.WakeBy(a.replaceAt)
}

// alignIdlePings follows a ping, and advances those of the other idle connections, so that all share one wake-up of the radio.
func (s *Selector) alignIdlePings(now clock.Instant) {
	for _, a := range s.attachments {
		if !a.IsReady() {
			continue
		}
		if keepalive := a.computeKeepalive(); keepalive > protocol.DeviceKeepalive && now.Sub(a.pingedAt) >= keepalive/3 {
			a.detector.Expect(now)
			a.scheduleTimer()
		}
	}
}
