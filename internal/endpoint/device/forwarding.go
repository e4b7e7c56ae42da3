package device

import (
	"cmp"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// stallTimeout is how long an ingress may pass on nothing while an answer is overdue. It is long,
// because a host that is only slow looks the same, and the streams that move add to its load.
const stallTimeout = 2 * time.Second

// forwardingCheck finds a router that is heard, and yet carries nothing.
type forwardingCheck struct {
	// pingedAt is when the device asked whether the router hears it, with no answer since, or 0.
	pingedAt clock.Instant
	// forwardedAt is when the router last passed on a segment, or another router's notice.
	forwardedAt clock.Instant
	// stalledUntil is when the verdict that the router passes nothing on expires, or 0.
	stalledUntil clock.Instant
}

// isForwarding is false for a router that has no link, does not hear the device, or has stalled all its streams.
func (a *Attachment) isForwarding(now clock.Instant) bool {
	return !a.isIsolated && !a.hasLostPing(now) && a.machine.hasReached(now, a.forwarding.stalledUntil)
}

// hasLostPing leaves a silent router to the detector.
func (a *Attachment) hasLostPing(now clock.Instant) bool {
	m := a.machine
	pingedAt := a.forwarding.pingedAt
	if pingedAt == 0 || a.isSuspect {
		return false
	}
	return m.hasReached(now, pingedAt.Add(a.computePingTimeout()))
}

func (a *Attachment) computePingTimeout() time.Duration {
	return 4 * a.detector.Latency.Timeout(connectStagger)
}

// recordForwarding records that something has arrived for the channel from beyond its ingress.
func (c *Channel) recordForwarding(now clock.Instant) {
	c.overdueAt = 0
	c.attachment.forwarding.forwardedAt = now
	c.attachment.forwarding.stalledUntil = 0
}

// checkForwarding runs whenever an answer is overdue. Only a device that has another router gains from it.
func (c *Channel) checkForwarding(now clock.Instant) {
	a := c.attachment
	m := a.machine
	check := &a.forwarding
	if len(m.selection.routers) < 2 {
		return
	}
	if check.pingedAt == 0 && now.Sub(a.pingedAt) >= connectStagger {
		check.pingedAt = now
		a.sendPing(now)
		m.wakeBy(now.Add(a.computePingTimeout()))
	}
	c.overdueAt = cmp.Or(c.overdueAt, now)
	hasTimedOut := now.Sub(c.overdueAt) >= stallTimeout
	if hasTimedOut && check.forwardedAt < c.overdueAt && now >= m.selection.returnAt && c.remote.isOnline() {
		check.stalledUntil = now.Add(lingerTime)
		m.invalidate(now)
	}
}

// isOnline is false once an offer has shown that the listener, and not the ingress, has failed.
func (r *remote) isOnline() bool {
	listener := r.target.findOffered(r.binding)
	return r.absentAt == 0 && (listener == nil || !listener.isRetained)
}

// delayReturn runs when the device leaves previous. Only using a stalled router shows whether it has recovered.
func (m *Machine) delayReturn(now clock.Instant, previous *Attachment) {
	s := &m.selection
	if now >= previous.forwarding.stalledUntil {
		return
	}
	if now.Sub(s.returnAt) >= forbiddenTime {
		s.returnBackoff.Reset()
	}
	s.returnBackoff.Min = maxRetryDelay
	s.returnBackoff.Max = forbiddenTime
	s.returnAt = now.Add(s.returnBackoff.Next(m.config.Random))
}
