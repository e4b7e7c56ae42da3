package ingress

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// answerMargin is the least time beyond the round trip that a listener or an egress may take to answer.
	answerMargin = 50 * time.Millisecond
	// lateAnswerMargin replaces it while the listener is known to answer late.
	lateAnswerMargin = 800 * time.Millisecond
	// maxProbeInterval bounds the time between two checks of an unreachable listener.
	maxProbeInterval = 3 * time.Second
	// The circuits of a listener that no controller knows to be online close exitedTimeout
	// after its host has exited, or after it has been unreachable for offlineTimeout.
	exitedTimeout  = 3 * time.Second
	offlineTimeout = 15 * time.Second
	// offlineSpread separates the deadlines of listeners that failed together, since the reports of their closes would delay logins.
	offlineSpread = 4 * time.Second
	// idleWarningDelay is how long a listener is unreachable before the devices of its idle circuits are told, so that they can try another router.
	idleWarningDelay = 3 * time.Second
	// checkPeriod is the period of the instants that the checks of lost listeners share.
	checkPeriod = time.Second
)

// reachability is what the ingress has observed of a listener. Only an unanswered probe raises it, never
// a controller's report, because devices send nothing to a listener that is not reachable.
//
//	listenerReachable --a probe is overdue--> listenerSilent --> listenerCutOff --> listenerAbsent
//	any --a frame arrives--> listenerReachable
type reachability uint8

const (
	listenerReachable reachability = iota
	// listenerSilent means that an egress answers, or that the ingress's own line may be the cause.
	listenerSilent
	// listenerCutOff means that each egress is silent or lacks the listener.
	listenerCutOff
	// listenerAbsent means that each egress lacks the listener.
	listenerAbsent
)

// listenerMonitor finds out whether a listener is reachable, once for all devices.
type listenerMonitor struct {
	state     reachability
	changedAt clock.Instant
	// timer runs checkReachability. It is scheduled while an answer is awaited, and while the listener is unreachable and not dormant.
	timer clock.Timer
	// firstProbeAt and lastProbeAt are when the probes left that no frame has followed, or 0.
	firstProbeAt, lastProbeAt clock.Instant
	// isProbed says that one of them was for the listener. Otherwise the probes of its routes stand in.
	isProbed bool
	// isAwaited says that a frame has left since the last arrival which the listener must answer.
	isAwaited bool
	// alternativesProbedAt is when a silence last caused a probe of the service's other listeners.
	alternativesProbedAt clock.Instant
	// absentAt holds, for each route, when its egress last answered NoListener.
	absentAt [2]clock.Instant
	// isExitReported holds NoListener.has_exited of those answers.
	isExitReported [2]bool
	// nextCountAt is as in liveness.Tolerance.RecordLateAnswer.
	nextCountAt clock.Instant
	// heldOpens wait for the result of a probe.
	heldOpens []func(now clock.Instant)
}

// computeTimeout returns the time after which an answer is overdue. roundTrip ends at the egress.
func (l *listener) computeTimeout(now clock.Instant, roundTrip time.Duration) time.Duration {
	return l.computeUsualTimeout(now, roundTrip) + l.tolerance.Grace(now)
}

// computeUsualTimeout is computeTimeout while few answers are late.
func (l *listener) computeUsualTimeout(now clock.Instant, roundTrip time.Duration) time.Duration {
	margin := answerMargin
	if !l.isRetained && l.isKnownLate(now) {
		margin = lateAnswerMargin
	} else if l.transitCredit.limits(now, l) {
		margin = sharedQueueMargin
	}
	return (roundTrip+l.findHostRoundTrip())*9/8 + margin
}

// awaitAnswer records that a frame left which the listener must answer.
func (l *listener) awaitAnswer(now clock.Instant) {
	l.monitor.isAwaited = true
	if !l.monitor.timer.IsScheduled() {
		// Whole milliseconds keep the listeners that one burst awaits in step, so that their notices to a device share a write.
		dueAt := now.Add(l.computeTimeout(now, l.routes.findBestRoundTrip(now)))
		l.Timers.Schedule(&l.monitor.timer, clock.Instant(time.Duration(dueAt).Round(time.Millisecond)))
	}
}

// probe tests the listener, its egresses and this router's links at once, unless a probe is not yet overdue.
// Without credit it leaves that to the timer, or to the probes of the routes, which all listeners of lost egresses share.
// It leaves out pendingPaths.
func (l *listener) probe(now clock.Instant, pendingPaths ...protocol.Path) {
	monitor := &l.monitor
	entry := l.routes
	timeout := l.computeTimeout(now, l.routes.findLongestRoundTrip())
	if monitor.lastProbeAt != 0 && now.Sub(monitor.lastProbeAt) < timeout {
		// The timer of an unreachable listener may be up to maxProbeInterval away.
		if len(monitor.heldOpens) > 0 {
			l.Timers.ScheduleBy(&monitor.timer, monitor.lastProbeAt.Add(timeout))
		}
		return
	}
	l.Timers.Schedule(&monitor.timer, now.Add(timeout))
	hasLostEgresses := l.isRetained && max(entry.routes[0].receivedAt, entry.routes[1].receivedAt) < l.offlineAt
	hasCredit := l.allowsProbe(now, !hasLostEgresses && l.isProbeAwaited())
	if !hasCredit && !hasLostEgresses {
		return
	}
	if monitor.firstProbeAt == 0 && hasCredit {
		l.links.ProbeLinks(now)
	}
	monitor.firstProbeAt, monitor.lastProbeAt = cmp.Or(monitor.firstProbeAt, now), now
	if hasCredit {
		monitor.isProbed = true
		entry.useDirectLinks(now)
		for _, path := range l.listPaths() {
			if !slices.Contains(pendingPaths, path) {
				l.sendProbe(now, protocol.Header{Path: path, Binding: l.binding})
			}
		}
	}
	isUnexplained := monitor.state < listenerCutOff && !l.isRetained
	for index, current := range entry.routes {
		if isUnexplained || !hasCredit {
			entry.probeRoute(now, index)
		}
		if isUnexplained && current.path.Len() > 2 && current.probe.firstHopAnsweredAt < monitor.firstProbeAt {
			entry.sendProbe(now, current.path.Prefix(2))
			if now.Sub(current.probe.firstHopSentAt) > routeProbeTimeout {
				entry.routes[index].probe.firstHopSentAt = now
			}
		}
	}
}

// isProbeAwaited reports whether a device, or the end of a circuit, waits for the result of a probe.
// A controller's report alone must not spend the credit with which paused streams are restarted.
func (l *listener) isProbeAwaited() bool {
	if l.isUnreachable() {
		return l.isOffline() || l.service.watchers.Len() > 0
	}
	return !l.isRetained || l.monitor.isAwaited || len(l.monitor.heldOpens) > 0
}

// areRoutesSilent reports whether each route lacks its first link, or has left a probe unanswered.
func (l *listener) areRoutesSilent(now clock.Instant) bool {
	return !slices.ContainsFunc(l.routes.routes[:], func(each route) bool {
		return l.canSend(each.path) && !each.isSilent(now, l.computeTimeout(now, each.roundTrip))
	})
}

// discardRouteProbes forgets a silence that only the probes of the routes were to show, because they have not.
func (l *listener) discardRouteProbes(now clock.Instant) {
	if monitor := &l.monitor; monitor.firstProbeAt != 0 && !monitor.isProbed {
		monitor.firstProbeAt, monitor.lastProbeAt = 0, 0
		if l.isUnreachable() {
			l.setReachability(now, listenerReachable)
		}
		l.probe(now)
	}
}

// probeIfUnused tests a listener that no frame is testing, unless credit is short.
func (l *listener) probeIfUnused(now clock.Instant) {
	if l.monitor.firstProbeAt == 0 && !l.monitor.timer.IsScheduled() && l.allowsProbe(now, false) {
		l.probe(now)
	}
}

// reprobe follows news that may end the silence of a listener that is online, such as a new route.
// unchangedPaths get no second probe while their first may still be answered.
func (l *listener) reprobe(now clock.Instant, unchangedPaths ...protocol.Path) {
	if !l.isOffline() && l.monitor.firstProbeAt != 0 && l.monitor.lastProbeAt != now {
		if !l.monitor.isProbed || now.Sub(l.monitor.lastProbeAt) >= l.computeTimeout(now, l.routes.findLongestRoundTrip()) {
			unchangedPaths = nil
		}
		l.monitor.lastProbeAt = 0
		l.probe(now, unchangedPaths...)
	}
}

// checkReachability is the monitor's timer.
func (l *listener) checkReachability(now clock.Instant) {
	monitor := &l.monitor
	if monitor.firstProbeAt == 0 {
		l.probe(now)
		return
	}
	// The answer may wait in this router's own input.
	if graceEnd := monitor.firstProbeAt.Add(l.Timers.Lateness.Grace(now)); now < graceEnd {
		l.Timers.Schedule(&monitor.timer, min(graceEnd, now.Add(maxProbeInterval/8)))
		return
	}
	if !l.isUnreachable() && !monitor.isProbed && !l.areRoutesSilent(now) {
		l.discardRouteProbes(now)
		return
	}
	if !l.isUnreachable() && l.links.MarkSilentLinks(now) {
		l.routes.table.suspectEgresses(now, monitor.firstProbeAt)
	}
	l.setReachability(now, max(monitor.state, l.classifySilence(now)))
	l.locateIfOmitted(now)
	closeAt, newReason := l.findCloseDeadline()
	if now >= closeAt {
		reason := newReason()
		for _, lost := range slices.Clone(l.circuits) {
			lost.closeTowardClient(now, reason)
		}
		closeAt = clock.Never
	}
	if l.isDormant() || l.isDeleted() {
		return
	}
	// A controller announces the return of an offline listener, so only waiting devices and the end of its circuits need a probe.
	silence := now.Sub(monitor.firstProbeAt)
	if silence >= protocol.HeartbeatInterval && monitor.alternativesProbedAt < monitor.firstProbeAt && l.hasCircuits() {
		// If the others do not answer either, devices suspect the ingress.
		monitor.alternativesProbedAt = now
		for _, other := range l.service.listeners {
			other.probeIfUnused(now)
		}
	}
	if silence >= idleWarningDelay {
		for _, each := range l.circuits {
			l.service.warnClient(each.client)
		}
	}
	isAwaited := (l.hasCircuits() && l.service.watchers.Len() > 0 || l.closes != nil) && now.Sub(monitor.lastProbeAt) >= silence/2
	if !l.isOffline() || isAwaited || now.Add(maxProbeInterval) >= closeAt && now.Sub(monitor.lastProbeAt) >= time.Second {
		l.probe(now)
	}
	interval := max(l.computeTimeout(now, l.routes.findLongestRoundTrip()), min(silence/2, maxProbeInterval))
	l.Timers.Schedule(&monitor.timer, min(l.alignCheck(now, interval), closeAt))
}

// alignCheck returns the time of the next check, which is at most interval away. The listeners of a lost region then share
// a wake-up, and their notices to a device share a write. Each router has its own phase, so that hosts get no burst.
func (l *listener) alignCheck(now clock.Instant, interval time.Duration) clock.Instant {
	dueAt := now.Add(interval)
	if !l.isRetained || interval < checkPeriod {
		return dueAt
	}
	const phaseStep = 618 * time.Millisecond
	return dueAt.Add(-(time.Duration(dueAt) + time.Duration(l.Self)*phaseStep) % checkPeriod)
}

// isDormant reports whether a check can change nothing. A controller's announcement or an open restarts the timer.
func (l *listener) isDormant() bool {
	isUsed := l.hasCircuits() || l.closes != nil
	return l.isRetained && l.monitor.state >= listenerCutOff && !isUsed
}

// findCloseDeadline returns when the circuits of an unreachable listener close, or clock.Never.
func (l *listener) findCloseDeadline() (closeAt clock.Instant, newReason func() *apiv1.Error) {
	switch {
	case l.hasCircuits() && l.hasExited() && (l.isOffline() && !l.isOmitted || l.host != 0 && !l.pool.IsAvailable()):
		return l.monitor.changedAt.Add(exitedTimeout), newExitedError
	case !l.isOffline() || !l.hasCircuits() || l.isOmitted || l.service.isAbsenceUnproven():
		return clock.Never, nil
	}
	// After CIRCUIT_LOST the client would wait as long again for the same listener.
	timeout := offlineTimeout + time.Duration(uint64(l.binding)%uint64(offlineSpread))
	return max(l.monitor.firstProbeAt, l.offlineAt).Add(timeout), newOfflineError
}

func newExitedError() *apiv1.Error {
	reason := newError(apierror.NoTerminator, "the listener left its routers %s ago", exitedTimeout)
	reason.Reason = apiv1.ErrorReason_ERROR_REASON_HOST_CLOSED
	return reason
}

func newOfflineError() *apiv1.Error {
	return newError(apierror.NoTerminator, "the listener has been offline for over %s", offlineTimeout)
}

// hasExited reports whether each egress has seen the host's own close. A router that lacks its own listener needs no other proof.
func (l *listener) hasExited() bool {
	for index, current := range l.routes.routes {
		if current.path.Len() > 0 && l.host != 0 && (l.monitor.absentAt[index] == 0 || !l.monitor.isExitReported[index]) {
			return false
		}
	}
	// Without a route no egress has said anything.
	return l.monitor.state == listenerAbsent && (l.host == 0 || l.hasRoute())
}

// classifySilence explains an overdue probe. A silent egress counts only if the first
// transit router of some route answers, or a controller has found every egress lost.
func (l *listener) classifySilence(now clock.Instant) reachability {
	state, hasWorkingLink, isExplained := listenerAbsent, false, true
	for index := range l.routes.routes {
		switch current := &l.routes.routes[index]; {
		case current.path.Len() == 0:
		case l.monitor.absentAt[index] >= l.monitor.firstProbeAt:
			hasWorkingLink = true
		case current.isSilent(now, l.computeTimeout(now, current.roundTrip)):
			state = listenerCutOff
			hasWorkingLink = hasWorkingLink || current.probe.firstHopAnsweredAt >= l.monitor.firstProbeAt
		default:
			isExplained = false
		}
	}
	switch {
	case isExplained && hasWorkingLink:
		return state
	case l.isRetained:
		return listenerCutOff
	}
	return listenerSilent
}

// hasEgressAnswered reports whether a frame has arrived from egress since the first unanswered probe of the listener.
func (l *listener) hasEgressAnswered(egress ids.Router) bool {
	return slices.ContainsFunc(l.routes.routes[:], func(each route) bool {
		return each.path.Len() > 0 && each.path.Destination() == egress && each.receivedAt >= l.monitor.firstProbeAt
	})
}

// recordAbsence handles a NoListener from the egress of the route with index.
func (l *listener) recordAbsence(now clock.Instant, index int, hasExited bool) {
	l.monitor.absentAt[index], l.monitor.isExitReported[index] = now, hasExited
	l.routes.routes[index].receivedAt = now
	if l.isListed {
		l.service.locateHost(now)
	}
	if l.monitor.firstProbeAt == 0 {
		// An earlier answer proves nothing, since a listener replies on one route only.
		if l.monitor.absentAt[1-index] != 0 || l.routes.routes[1-index].path.Len() == 0 {
			l.probe(now)
		}
	} else if l.classifySilence(now) == listenerAbsent {
		l.setReachability(now, listenerAbsent)
	}
	// This route is intact, so useSpareRoutes would leave the listener without one.
	if !l.pool.IsAvailable() {
		l.routes.replaceBrokenRoutes(now)
	}
}

// recordArrival records a frame from the listener, and returns the index of the route with path, or -1.
func (l *listener) recordArrival(now clock.Instant, flags protocol.Flags, path protocol.Path) int {
	monitor := &l.monitor
	index := l.routes.findPath(path)
	// A background frame waits at each hop, and often leaves with the answer to a probe. It says nothing about a failure meanwhile.
	mayPrecede := func(probedAt clock.Instant) bool {
		return flags&protocol.FlagBackground != 0 && probedAt != 0 && now.Sub(probedAt) < time.Duration(path.Len())*protocol.MaxBackgroundDelay
	}
	if index >= 0 && !mayPrecede(l.routes.routes[index].probe.sentAt) {
		l.routes.routes[index].receivedAt = now
		l.routes.routes[index].downUntil = 0
		l.routes.clearSuspicion(now)
	}
	// Nor is it the answer to an open or a repair.
	isAnswerPending := monitor.isAwaited && !l.isUnreachable()
	if mayPrecede(monitor.firstProbeAt) || isAnswerPending && flags&protocol.FlagBackground != 0 {
		return index
	}
	if index >= 0 {
		monitor.absentAt[index] = 0
		l.reportSilentRoute(now, 1-index)
	} else {
		l.routes.clearSuspicion(now)
	}
	if isLate := monitor.state == listenerSilent && !l.isRetained; isLate {
		l.recordLateAnswer(now)
	}
	l.isRetained = false
	monitor.firstProbeAt, monitor.lastProbeAt = 0, 0
	monitor.isProbed, monitor.isAwaited = false, false
	l.Timers.Cancel(&monitor.timer)
	l.setReachability(now, listenerReachable)
	return index
}

// reportSilentRoute precedes the end of a silence on the other route. If the route with index has left its probe
// unanswered, it may have lost the replies to the opens that preceded the silence, so their devices are told.
func (l *listener) reportSilentRoute(now clock.Instant, index int) {
	tested := &l.routes.routes[index]
	if l.monitor.firstProbeAt == 0 || !tested.isSilent(now, l.computeTimeout(now, tested.roundTrip)) {
		return
	}
	for _, each := range l.circuits {
		if each.isAwaited && !each.isRouted && each.openedAt < l.monitor.firstProbeAt {
			each.reportRouteFailure(index)
		}
	}
}

// setReachability tells the devices that wait for the listener, and releases its held opens.
func (l *listener) setReachability(now clock.Instant, state reachability) {
	if previous := l.monitor.state; state != previous {
		l.monitor.state, l.monitor.changedAt = state, now
		// Devices do not distinguish listenerCutOff from listenerAbsent.
		if min(previous, state) < listenerCutOff {
			l.service.setUnreachable(now, l, l.isUnreachable(), false)
		}
		l.service.giveUpOpens()
		if state == listenerReachable {
			l.resumeCloses(now)
		} else if previous == listenerReachable && l.service.findBestRank() >= unreachableRank {
			l.service.requestAlternatives(now)
		}
	}
	l.releaseOpens(now)
}

// shouldHoldOpens reports whether early data must wait for a probe, so that it can still go to another listener,
// or the dial can end with a definite error. An egress that only restarts returns within protocol.EgressRetention.
func (l *listener) shouldHoldOpens(now clock.Instant) bool {
	if l.isRetained {
		return now.Sub(l.offlineAt) >= protocol.EgressRetention
	}
	return l.routes.isSuspect && slices.ContainsFunc(l.service.listeners, func(other *listener) bool {
		return other != l && other.computeRank() < unreachableRank
	})
}

func (l *listener) releaseOpens(now clock.Instant) {
	held := l.monitor.heldOpens
	l.monitor.heldOpens = nil
	for _, release := range held {
		release(now)
	}
}

// shouldGiveUpOpens reports whether a dial gains from OUTCOME_UNKNOWN. An egress that answers may have restarted, and
// the host is about to bind again. A listener behind the same silent egresses is no alternative.
func (l *listener) shouldGiveUpOpens() bool {
	hasAnsweringEgress := max(l.monitor.absentAt[0], l.monitor.absentAt[1]) >= l.monitor.firstProbeAt
	return l.monitor.state >= listenerCutOff && (!hasAnsweringEgress || l.isOffline()) && slices.ContainsFunc(l.service.listeners, func(other *listener) bool {
		return other.computeRank() < retainedRank && (other.routes != l.routes || l.monitor.state == listenerAbsent)
	})
}

// giveUpOpens tells each device whose open is unanswered that both routes have failed, if shouldGiveUpOpens.
// It covers every unreachable listener, since a change of one may give the others an alternative.
func (s *service) giveUpOpens() {
	for _, lost := range s.unreachable {
		if lost.shouldGiveUpOpens() {
			for _, each := range lost.circuits {
				if each.isAwaited && !each.isRouted {
					each.isAwaited = false
					each.reportRouteFailure(int(protocol.RouteBoth))
				}
			}
		}
	}
}
