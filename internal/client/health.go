package client

import (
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

// attachmentState is the stage of a connection, and then its health. A greater state serves the device better.
//
//	stateConnecting --TCP--> stateHandshaking --TLS, Welcome--> a ready state <--updateState--> any other
//	any --disconnect--> stateClosed
type attachmentState uint8

const (
	stateClosed attachmentState = iota
	stateConnecting
	stateHandshaking
	// stateSilent is the first ready state. The router does not answer, and something depends on it.
	stateSilent
	// stateUnusable is that of a router that policy forbids, or that does not hold the session and has no controller to confirm it.
	stateUnusable
	// stateIsolated is that of a router that has no link, or does not hear the device.
	stateIsolated
	// stateDegraded is that of a router that is dismissed, or has failed a request for want of a controller.
	stateDegraded
	// stateAvoided is that of a router that seems stalled or saturated.
	stateAvoided
	// stateHealthy counts toward the routers that the device needs. One in use may lose its controllers, because its cache still serves.
	stateHealthy
)

func (a *Attachment) isReady() bool   { return a.state >= stateSilent }
func (a *Attachment) isHealthy() bool { return a.state == stateHealthy }

// hasController reports whether the router reaches a controller whose lease allows what the device needs next. A bind needs none.
func (a *Attachment) hasController() bool {
	m := a.machine
	isLeaseExpired := a.welcome.GetIsDialLeaseExpired() || a.welcome.GetIsLoginLeaseExpired() && !m.hasToken()
	return a.welcome.GetHasController() && (!isLeaseExpired || m.isHost() && !m.needsSessionNow())
}

// lacksSession reports whether the router has said that no controller has confirmed the session.
func (a *Attachment) lacksSession() bool {
	return a.welcome.HasSession != nil && !a.welcome.GetHasSession()
}

// checkStandbySession follows each Welcome. A router also lacks the session briefly while a controller checks it again.
func (a *Attachment) checkStandbySession(now clock.Instant) {
	m := a.machine
	switch {
	case !a.lacksSession():
		a.sessionMissingAt, a.isSessionRefused = 0, false
	case a != m.selection.standby || !a.hasController() || !m.hasToken():
		a.sessionMissingAt = 0
	case a.sessionMissingAt == 0:
		a.sessionMissingAt = now
	case !a.isSessionRefused && now.Sub(a.sessionMissingAt) >= closeTimeout:
		a.isSessionRefused, a.router.sessionRefusedAt = true, now
		m.directory.scheduleSearch(m, now)
	}
}

// mayServeFromCache reports whether the router may be of use without a controller.
func (a *Attachment) mayServeFromCache() bool {
	return a.welcome.GetHasSession() && !a.machine.isHost() || a.bindingCount > 0 || a.isInUse() && (!a.lacksSession() || !a.needsController)
}

// isDismissed reports whether an operator or the application has told the device to leave the router.
func (a *Attachment) isDismissed() bool {
	return a.welcome.GetDraining() || a.router.isForbidden() || a.router.rank == unlistedRank
}

func (a *Attachment) isInUse() bool {
	return a == a.machine.selection.ingress || a == a.machine.selection.standby || a.channels.Len()+a.bindingCount > 0
}

// updateState brings a ready attachment's state and ping settings up to date, and runs reconcile when the state may change with no input.
func (a *Attachment) updateState(now clock.Instant) {
	m := a.machine
	previous := a.state
	a.recordReceipt(now, a.conn.LastReceived())
	if keepaliveMs, isWatching := m.selectPingSettings(); keepaliveMs != a.ping.KeepaliveMs || isWatching != a.ping.Watch {
		a.sendPing(now)
	}
	switch {
	case a.isSuspect() && (a.isAwaited || a.channels.Len()+a.bindingCount > 0 && m.pollDeadline(now, a.suspectAt.Add(holdDownInterval))):
		a.state = stateSilent
	case a.router.isForbidden() || !a.hasController() && !a.mayServeFromCache():
		a.state = stateUnusable
	case a.welcome.GetIsIsolated() || a.pingID != 0 && !a.isSuspect() && m.pollDeadline(now, a.computePongDeadline()):
		a.state = stateIsolated
	case a.isDismissed() || a.needsController && !a.hasController():
		a.state = stateDegraded
	case !m.pollDeadline(now, a.avoidedUntil):
		a.state = stateAvoided
	default:
		a.state = stateHealthy
	}
	m.listeners.isStale = m.listeners.isStale || a.state != previous
	// expireProhibitions depends on the states, and has run before this.
	m.isDirty = m.isDirty || previous >= stateAvoided && a.router.isImpaired()
}

// computePongDeadline returns when an unanswered ping shows that a router which is heard does not hear the device.
func (a *Attachment) computePongDeadline() clock.Instant {
	return max(a.pingedAt, a.recoveredAt).Add(4 * a.detector.Latency.Timeout(replyMargin))
}

// avoid makes the device prefer any healthy router for duration.
func (a *Attachment) avoid(now clock.Instant, duration time.Duration) {
	a.avoidedUntil = now.Add(duration)
	a.hasOffered = false
	a.machine.invalidate(now)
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

// checkForwarding finds a router that is heard and yet carries nothing, or does not hear the device. It runs whenever
// an answer has been overdue since overdueAt. Only a device that has another router gains from it.
func (a *Attachment) checkForwarding(now, overdueAt clock.Instant, isListenerOnline bool) {
	s := &a.machine.selection
	if len(s.routers) < 2 {
		return
	}
	if a.pingID == 0 && now >= max(a.pingedAt.Add(replyMargin), a.computeNextCheckTime()) {
		a.sendPing(now)
		a.machine.wakeBy(a.computePongDeadline())
	}
	// Silence is left to the detector.
	hasTimedOut := !a.isSuspect() && now.Sub(max(overdueAt, a.recoveredAt)) >= stallTimeout
	if hasTimedOut && a.forwardedAt < overdueAt && now >= s.nextStallAt && isListenerOnline {
		a.avoid(now, lingerTime)
	}
}
