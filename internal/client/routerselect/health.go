package routerselect

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// stallTimeout is how long an ingress may pass on nothing while an answer is overdue. It is long,
	// because a host that is only slow looks the same, and the streams that move add to its load.
	stallTimeout = 2 * time.Second
	// The clients that a saturated router holds back leave it at uniform times up to maxSpillDelay, so that no more go
	// than must.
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
	// stateUnusable is that of a router that policy forbids, or that does not hold the session and has no controller to
	// confirm it.
	stateUnusable
	// stateIsolated is that of a router that has no link, or does not hear the device.
	stateIsolated
	// stateDegraded is that of a router that is dismissed, or lacks a controller that the device needs.
	stateDegraded
	// stateAvoided is that of a router that seems stalled or saturated, or is slow while another may be faster.
	stateAvoided
	// stateHealthy counts toward the routers that the device needs. One in use may lose its controllers, because its
	// cache still serves.
	stateHealthy
)

// IsReady reports whether the router has answered the first ping, and the connection is still open.
func (a *Attachment) IsReady() bool { return a.state >= stateSilent }

// IsHealthy reports whether the router counts toward those that the device needs.
func (a *Attachment) IsHealthy() bool { return a.state == stateHealthy }

// IsClosed reports whether the connection, or the attempt, has ended.
func (a *Attachment) IsClosed() bool { return a.state == stateClosed }

// IsCutOff reports whether the router can carry no stream of the device to another router.
func (a *Attachment) IsCutOff() bool { return a.state <= stateIsolated }

// hasController reports whether the router reaches a controller whose lease allows what the device needs next. A bind
// needs none.
func (a *Attachment) hasController() bool {
	s := a.selector
	isLeaseExpired := a.welcome.GetIsDialLeaseExpired() || a.welcome.GetIsLoginLeaseExpired() && !s.needs.HasToken()
	return a.welcome.GetHasController() && (!isLeaseExpired || s.needs.IsHost() && !s.needs.NeedsSessionNow())
}

// lacksSession reports whether the router has said that it could not serve the session without a controller.
func (a *Attachment) lacksSession() bool {
	return a.welcome.HasSession != nil && !a.welcome.GetHasSession()
}

// checkStandbySession follows each Welcome. A router also lacks the session briefly while a controller checks it again.
func (a *Attachment) checkStandbySession(now clock.Instant) {
	s := a.selector
	switch {
	case !a.lacksSession():
		a.sessionMissingAt, a.isSessionRefused = 0, false
	case a != s.standby || !a.hasController() || !s.needs.HasToken():
		a.sessionMissingAt = 0
	case a.sessionMissingAt == 0:
		a.sessionMissingAt = now
	case !a.isSessionRefused && now.Sub(a.sessionMissingAt) >= protocol.DeviceCloseTimeout:
		a.isSessionRefused, a.router.sessionRefusedAt = true, now
		s.directory.scheduleSearch(s, now)
	}
}

// mayServeFromCache reports whether the router may be of use without a controller.
func (a *Attachment) mayServeFromCache() bool {
	return a.welcome.GetHasSession() && !a.selector.needs.IsHost() || a.BindingCount > 0 || a.IsInUse() && (!a.lacksSession() || !a.needsController)
}

// IsDismissed reports whether an operator or the application has told the device to leave the router.
func (a *Attachment) IsDismissed() bool {
	return a.welcome.GetDraining() || a.router.isForbidden() || a.router.rank == unlistedRank
}

// IsInUse reports whether the connection is the ingress or the standby, or has a circuit or a binding.
func (a *Attachment) IsInUse() bool {
	return a == a.selector.ingress || a == a.selector.standby || a.CircuitCount+a.BindingCount > 0
}

// updateState brings a ready attachment's state and ping settings up to date, and runs reconcile when the state may
// change with no input.
func (a *Attachment) updateState(now clock.Instant) {
	s := a.selector
	previous := a.state
	a.RecordReceipt(now, a.conn.LastReceived())
	a.announceSettings(now)
	a.sendDueProbe(now)
	switch {
	case a.IsSuspect() && (a.isAwaited || a.CircuitCount+a.BindingCount > 0 && s.PollDeadline(now, a.suspectAt.Add(holdDownInterval))):
		a.state = stateSilent
	case a.router.isForbidden() || !a.hasController() && !a.mayServeFromCache():
		a.state = stateUnusable
	case a.welcome.GetIsIsolated() || a.pingID != 0 && !a.IsSuspect() && s.PollDeadline(now, a.computePongDeadline()):
		a.state = stateIsolated
	case a.IsDismissed() || a.lacksNeededController(now):
		a.state = stateDegraded
	case a.shouldBeAvoided(now):
		a.state = stateAvoided
	default:
		a.state = stateHealthy
	}
	s.reportChange(a.state != previous)
	// expireProhibitions depends on the states, and has run before this.
	if previous >= stateAvoided && a.router.isImpaired() {
		s.RepeatStep()
	}
}

// lacksNeededController reports whether the router has no controller, and a request has failed for want of one.
// What has failed at the ingress would fail at every such router, so none of them replaces an ingress that otherwise works.
func (a *Attachment) lacksNeededController(now clock.Instant) bool {
	if a.hasController() {
		return false
	}
	ingress := a.selector.ingress
	return a.needsController || ingress != nil && ingress.needsController && !ingress.IsDismissed() && !ingress.shouldBeAvoided(now)
}

func (a *Attachment) shouldBeAvoided(now clock.Instant) bool {
	return !a.selector.PollDeadline(now, a.avoidedUntil) || a.isOutperformed(now)
}

// computePongDeadline returns when an unanswered ping shows that a router which is heard does not hear the device.
func (a *Attachment) computePongDeadline() clock.Instant {
	return max(a.pingedAt, a.recoveredAt).Add(4 * a.detector.Latency.Timeout(ReplyMargin))
}

// avoid makes the device prefer any healthy router for duration.
func (a *Attachment) avoid(now clock.Instant, duration time.Duration) {
	a.avoidedUntil = now.Add(duration)
	a.hasOffered = false
	a.selector.Invalidate(now)
}

// RecordDeferral runs when the router's level holds back a dial. If every router is saturated, the device looks ever
// more rarely.
func (a *Attachment) RecordDeferral(now clock.Instant) {
	delay := a.selector.DrawDuration(maxSpillDelay, 1.0/6, 1)
	if a.saturatedAt == 0 {
		a.saturatedAt, a.spillAt = now, now.Add(delay)
	} else if now >= a.spillAt {
		a.spillAt = now.Add(delay + min(2*now.Sub(a.saturatedAt), forbiddenTime))
		a.avoid(now, LingerTime)
	}
}

// RecordAcceptance follows a dial that a host has accepted through the router.
func (a *Attachment) RecordAcceptance(now clock.Instant) {
	if !a.load.IsActive(now) {
		a.saturatedAt = 0
	}
}

// RecordForwarding records that something has arrived for a circuit from beyond the router.
func (a *Attachment) RecordForwarding(now clock.Instant) { a.forwardedAt, a.checksRepaidAt = now, 0 }

// RecordRoutedFrame records that something has arrived for a listener from beyond the router.
func (a *Attachment) RecordRoutedFrame() { a.checksRepaidAt = 0 }

// RecordAnswer follows the first answer on a new circuit through the router.
func (a *Attachment) RecordAnswer() { a.selector.forgetRefusals(a.router) }

// RecordLogin follows a login through the router, which policy therefore permits.
func (a *Attachment) RecordLogin() { a.router.forbiddenAt = 0 }

// RecordBind follows a bind through the router, which policy therefore permits.
func (a *Attachment) RecordBind() { a.needsController, a.router.forbiddenAt = false, 0 }

// RecordMissingBeacon follows a Welcome without the beacon that a login needs.
func (a *Attachment) RecordMissingBeacon() { a.needsController = true }

// CheckForwarding finds a router that is heard and yet carries nothing, or does not hear the device. It runs whenever
// an answer has been overdue since overdueAt. Only a device that has another router gains from it.
func (a *Attachment) CheckForwarding(now, overdueAt clock.Instant, isListenerOnline bool) {
	s := a.selector
	if len(s.routers) < 2 {
		return
	}
	if a.pingID == 0 && now >= max(a.pingedAt.Add(ReplyMargin), a.computeNextCheckTime()) {
		a.sendPing(now)
		a.selector.WakeBy(a.computePongDeadline())
	}
	// Silence is left to the detector.
	hasTimedOut := !a.IsSuspect() && now.Sub(max(overdueAt, a.recoveredAt)) >= stallTimeout
	if hasTimedOut && a.forwardedAt < overdueAt && now >= s.nextStallAt && isListenerOnline {
		a.avoid(now, LingerTime)
	}
}

// FindAdmissionTimeout returns the time within which an overloaded router answers or refuses new work, or 0 if it has no level.
// A ping costs it half as much as a connect, so pings for the work in its queue would keep that queue from draining.
func (a *Attachment) FindAdmissionTimeout(now clock.Instant) time.Duration {
	if a.load.IsActive(now) {
		return overload.RefusalTimeout
	}
	return 0
}

// handleLoad records the level of the router. The dialer keeps those of the listeners.
func (a *Attachment) handleLoad(now clock.Instant, load *wirev1.Load) {
	s := a.selector
	if load.GetBinding() == 0 {
		a.load.Update(now, load, s.Random)
	}
	// A client does not leave a working ingress for a saturated router.
	if a != s.ingress && a.load.IsActive(now) && !s.needs.IsHost() {
		a.avoid(now, s.DrawDuration(reconcile.MaxRetryDelay, 0.5, 1))
	}
}
