package device

import (
	"cmp"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// stallTimeout is how long an ingress may pass on nothing while an answer is overdue. It is long,
	// because a host that is only slow looks the same, and the streams that move add to its load.
	stallTimeout = 2 * time.Second
	// The clients that a saturated router holds back leave it at uniform times up to maxSpillDelay, so that no more go than must.
	maxSpillDelay = 12 * time.Second
)

// isHealthy reports whether a counts toward the routers that the device needs.
// A router that is in use may lose its controllers, because its cache still serves.
func (a *Attachment) isHealthy(now clock.Instant) bool {
	isSilent := a.isSuspect && (a.isAwaited || (a.channels.Len()+a.bindingCount > 0 && now >= a.suspectAt.Add(holdDownInterval)))
	return a.state == stateReady && !isSilent && !a.isDismissed(now) && a.isForwarding(now) && (a.hasController() || (a.isInUse() && !a.needsController))
}

// computeHealthDeadline returns the next time at which isHealthy may change with no input, or clock.Never.
func (a *Attachment) computeHealthDeadline(now clock.Instant) clock.Instant {
	deadline := clock.Never
	for _, each := range [...]clock.Instant{a.suspectAt.Add(holdDownInterval), a.computePongDeadline(), a.avoidedUntil, a.router.forbidden.backgroundAt} {
		if each > now {
			deadline = min(deadline, each)
		}
	}
	return deadline
}

func (a *Attachment) hasController() bool { return a.welcome.GetHasController() }

// isDismissed reports whether an operator has told the device to leave the router.
func (a *Attachment) isDismissed(now clock.Instant) bool {
	return a.welcome.GetDraining() || a.router.isForbidden(now)
}

// computePongDeadline returns when an unanswered ping shows that a router which is heard does not hear the device, or clock.Never.
func (a *Attachment) computePongDeadline() clock.Instant {
	if a.pingID == 0 || a.isSuspect {
		return clock.Never
	}
	return max(a.pingedAt, a.healthyAt).Add(4 * a.detector.Latency.Timeout(replyMargin))
}

// isForwarding is false for a router that has no link, does not hear the device, or is avoided.
func (a *Attachment) isForwarding(now clock.Instant) bool {
	return !a.welcome.GetIsIsolated() && now < a.computePongDeadline() && now >= a.avoidedUntil
}

func (a *Attachment) isInUse() bool {
	s := &a.machine.selection
	return a == s.ingress || a == s.standby || a.channels.Len() > 0 || a.bindingCount > 0
}

// avoid makes the device prefer any other router for duration.
func (a *Attachment) avoid(now clock.Instant, duration time.Duration) {
	a.avoidedUntil = now.Add(duration)
	a.machine.invalidate(now)
}

// applyLoad keeps a client from leaving a working ingress for a saturated router.
func (a *Attachment) applyLoad(now clock.Instant) {
	m := a.machine
	if s := &m.selection; a != s.ingress && a.load.IsActive(now) && m.listeners.Len() == 0 && s.hasWorkingIngress(now) {
		a.avoid(now, m.drawDuration(maxRetryDelay, 0.5, 1))
		a.healthyAt, a.hasOffered = a.avoidedUntil, false
	}
}

// recordDeferral runs when the router's level holds back a dial. If every router is saturated, the device looks ever more rarely.
func (a *Attachment) recordDeferral(now clock.Instant) {
	delay := a.machine.drawDuration(maxSpillDelay, 1.0/6, 1)
	if a.saturatedAt == 0 {
		a.saturatedAt, a.spillAt = now, now.Add(delay)
	} else if now >= a.spillAt {
		a.spillAt = now.Add(delay + min(2*now.Sub(a.saturatedAt), forbiddenTime))
		a.avoid(now, lingerTime)
	}
}

// recordForwarding records that something has arrived for the channel from beyond its ingress.
func (c *Channel) recordForwarding(now clock.Instant) {
	c.overdueAt = 0
	c.attachment.forwardedAt, c.attachment.checksRepaidAt = now, 0
}

// checkForwarding finds a router that is heard and yet carries nothing, or does not hear the device.
// It runs whenever an answer is overdue. Only a device that has another router gains from it.
func (c *Channel) checkForwarding(now clock.Instant) {
	a := c.attachment
	m := a.machine
	if len(m.selection.routers) < 2 {
		return
	}
	if a.pingID == 0 && now >= max(a.pingedAt.Add(replyMargin), a.computeNextCheckTime()) {
		a.sendPing(now)
		m.wakeBy(a.computePongDeadline())
	}
	c.overdueAt = cmp.Or(c.overdueAt, now)
	// Silence is left to the detector.
	hasTimedOut := !a.isSuspect && now.Sub(max(c.overdueAt, a.healthyAt)) >= stallTimeout
	if hasTimedOut && a.forwardedAt < c.overdueAt && now >= m.selection.nextStallAt && c.remote.isOnline() {
		a.avoid(now, lingerTime)
	}
}

// isOnline is false once an offer has shown that the listener, and not the ingress, has failed.
func (r *remote) isOnline() bool {
	listener := r.target.findOffered(r.binding)
	return r.absentAt == 0 && (listener == nil || !listener.isRetained)
}
