package ingress

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// answerMargin is the least time beyond the round trip that a listener or an egress may take to answer.
	answerMargin = 50 * time.Millisecond
	// Each false alarm doubles a listener's margin, up to maxMarginShift times, until marginPenaltyTTL after the last.
	maxMarginShift   = 4
	marginPenaltyTTL = 20 * time.Second
	// maxProbeInterval bounds the time between two checks of an unreachable listener.
	maxProbeInterval = 3 * time.Second
	// The circuits of a listener that no controller knows to be online close after it has
	// been listenerExited for exitedTimeout, or unreachable for offlineTimeout.
	exitedTimeout  = 3 * time.Second
	offlineTimeout = 15 * time.Second
	// offlineSpread separates the deadlines of listeners that failed together, since the reports of their closes would delay logins.
	offlineSpread = 4 * time.Second
)

// reachability is what the ingress has observed of a listener. Without a frame from the listener it only rises.
//
//	listenerReachable --a probe is overdue--> listenerSilent --> listenerCutOff --> listenerExited
//	any --a frame arrives--> listenerReachable
type reachability uint8

const (
	listenerReachable reachability = iota
	// listenerSilent means that an egress answers, or that the ingress's own line may be the cause.
	listenerSilent
	// listenerCutOff means that each egress is silent or lacks the listener.
	listenerCutOff
	// listenerExited means that each egress lacks the listener.
	listenerExited
)

// listenerMonitor finds out whether a listener is reachable, once for all devices.
type listenerMonitor struct {
	state     reachability
	changedAt clock.Instant
	// timer runs checkListener. It is scheduled while an answer is awaited, and while the listener is unreachable.
	timer clock.Timer
	// firstProbeAt and lastProbeAt are when the probes left that no frame has followed, or 0.
	firstProbeAt, lastProbeAt clock.Instant
	// absentAt holds, for each route, when its egress last answered NoListener.
	absentAt    [2]clock.Instant
	marginShift uint8
	penalizedAt clock.Instant
	// heldOpens wait for the result of a probe.
	heldOpens []heldOpen
}

// heldOpen names an entry of Client.waitingOpens.
type heldOpen struct {
	client  *Client
	channel uint64
}

func (m *listenerMonitor) computeTimeout(now clock.Instant, roundTrip time.Duration) time.Duration {
	if now.Sub(m.penalizedAt) >= marginPenaltyTTL {
		return roundTrip*9/8 + answerMargin
	}
	return roundTrip*9/8 + answerMargin<<m.marginShift
}

func (l *listener) computeProbeTimeout(now clock.Instant) time.Duration {
	return l.monitor.computeTimeout(now, l.routes.findLongestRoundTrip())
}

// isOffline reports whether no controller knows the listener to be online.
func (l *listener) isOffline() bool { return !l.isListed || l.isRetained }

// awaitListener records that a frame left which the listener must answer.
func (t *Ingress) awaitListener(now clock.Instant, target *listener) {
	if monitor := &target.monitor; !monitor.timer.IsScheduled() {
		t.Timers.Schedule(&monitor.timer, now.Add(monitor.computeTimeout(now, target.routes.findBestRoundTrip(now))))
	}
}

// probeListener tests the listener, its egresses and this router's links at once, unless a probe is not yet overdue.
// Without credit it leaves that to the timer, or to the probes of the routes, which all listeners of lost egresses share.
func (t *Ingress) probeListener(now clock.Instant, target *listener) {
	monitor, timeout := &target.monitor, target.computeProbeTimeout(now)
	if monitor.lastProbeAt != 0 && now.Sub(monitor.lastProbeAt) < timeout {
		return
	}
	t.Timers.Schedule(&monitor.timer, now.Add(timeout))
	hasLostEgresses := target.isRetained && max(target.routes.routes[0].receivedAt, target.routes.routes[1].receivedAt) < target.offlineAt
	isAwaited := !hasLostEgresses && (monitor.state == listenerReachable || target.isOffline() || t.hasWatchers(target.service))
	if !t.allowsProbe(now, isAwaited) {
		if hasLostEgresses {
			t.probeRoute(now, target.routes, 0)
			t.probeRoute(now, target.routes, 1)
			monitor.firstProbeAt, monitor.lastProbeAt = cmp.Or(monitor.firstProbeAt, now), now
		}
		return
	}
	monitor.lastProbeAt = now
	if monitor.firstProbeAt == 0 {
		monitor.firstProbeAt = now
		t.links.ProbeLinks(now)
	}
	if t.links.IsCutOff() {
		t.useDirectLinks(now, target.routes)
	}
	for _, path := range target.listPaths() {
		t.sendProbe(now, protocol.Header{Path: path, Binding: target.binding})
	}
	if monitor.state < listenerCutOff && !target.isRetained {
		for index, current := range target.routes.routes {
			t.probeRoute(now, target.routes, index)
			if current.path.Len() > 2 && current.firstHopAnsweredAt < monitor.firstProbeAt {
				t.sendRouteProbe(now, target.routes, current.path.Prefix(2))
			}
		}
	}
}

// reprobeListener follows news that may end the listener's silence, such as a new route.
func (t *Ingress) reprobeListener(now clock.Instant, target *listener) {
	if target.monitor.firstProbeAt != 0 && target.monitor.lastProbeAt != now {
		target.monitor.lastProbeAt = 0
		t.probeListener(now, target)
	}
}

// checkListener is the monitor's timer.
func (t *Ingress) checkListener(now clock.Instant, target *listener) {
	monitor := &target.monitor
	if monitor.firstProbeAt == 0 {
		t.probeListener(now, target)
		return
	}
	// The answer may wait in this router's own input.
	if graceEnd := monitor.firstProbeAt.Add(t.Timers.Lateness.Grace(now)); now < graceEnd {
		t.Timers.Schedule(&monitor.timer, min(graceEnd, now.Add(maxProbeInterval/8)))
		return
	}
	if monitor.state == listenerReachable && t.links.MarkSilentLinks(now) {
		t.suspectEgresses(now, monitor.firstProbeAt)
	}
	t.setReachability(now, target, max(monitor.state, t.classifySilence(now, target)))
	closeAt, reason := target.findCloseDeadline()
	if now >= closeAt {
		t.abandonListener(now, target, reason)
		closeAt = clock.Never
	}
	if t.listeners[target.binding] != target {
		return
	}
	// A controller announces the return of an offline listener, so only waiting devices and the end of its circuits need a probe.
	silence := now.Sub(monitor.firstProbeAt)
	isAwaited := (target.circuitCount > 0 && t.hasWatchers(target.service) || target.closes != nil) && now.Sub(monitor.lastProbeAt) >= silence/2
	if !target.isOffline() || isAwaited || now.Add(maxProbeInterval) >= closeAt && now.Sub(monitor.lastProbeAt) >= time.Second {
		t.probeListener(now, target)
	}
	interval := max(target.computeProbeTimeout(now), min(silence/2, maxProbeInterval))
	t.Timers.Schedule(&monitor.timer, min(now.Add(interval), closeAt))
}

// findCloseDeadline returns when the circuits of an unreachable listener close, or clock.Never.
func (l *listener) findCloseDeadline() (clock.Instant, *apiv1.Error) {
	switch {
	case !l.isOffline() || l.circuitCount == 0:
		return clock.Never, nil
	case l.monitor.state == listenerExited:
		reason := newError(apierror.NoTerminator, "the listener left its routers %s ago", exitedTimeout)
		reason.Reason = apiv1.ErrorReason_ERROR_REASON_HOST_CLOSED
		return l.monitor.changedAt.Add(exitedTimeout), reason
	}
	// After CIRCUIT_LOST the client would wait as long again for the same listener.
	timeout := offlineTimeout + time.Duration(uint64(l.binding)%uint64(offlineSpread))
	return max(l.monitor.firstProbeAt, l.offlineAt).Add(timeout), newError(apierror.NoTerminator, "the listener has been offline for over %s", offlineTimeout)
}

// classifySilence explains an overdue probe. A silent egress counts only if the first transit router of some route answers.
func (t *Ingress) classifySilence(now clock.Instant, target *listener) reachability {
	state, hasWorkingLink, unexplained := listenerExited, false, listenerSilent
	if target.isRetained {
		// A controller has found every egress lost.
		unexplained = listenerCutOff
	}
	for index := range target.routes.routes {
		current := &target.routes.routes[index]
		switch {
		case current.path.Len() == 0:
		case target.monitor.absentAt[index] >= target.monitor.firstProbeAt:
			hasWorkingLink = true
		case current.isSilent(now, target.monitor.computeTimeout(now, current.roundTrip)):
			state = listenerCutOff
			hasWorkingLink = hasWorkingLink || current.firstHopAnsweredAt >= target.monitor.firstProbeAt
		default:
			return unexplained
		}
	}
	if !hasWorkingLink {
		return unexplained
	}
	return state
}

// recordAbsence handles a NoListener from the egress of the route with index.
func (t *Ingress) recordAbsence(now clock.Instant, target *listener, index int) {
	monitor := &target.monitor
	monitor.absentAt[index] = now
	if monitor.firstProbeAt == 0 {
		// An earlier answer proves nothing, since a listener replies on one route only.
		if monitor.absentAt[1-index] != 0 || target.routes.routes[1-index].path.Len() == 0 {
			t.probeListener(now, target)
		}
	} else if t.classifySilence(now, target) == listenerExited {
		t.setReachability(now, target, listenerExited)
	}
}

// recordArrival records a frame from the listener, and returns the index of the route with path, or -1.
func (t *Ingress) recordArrival(now clock.Instant, source *listener, path protocol.Path) int {
	monitor := &source.monitor
	index := source.routes.findPath(path)
	if index >= 0 {
		monitor.absentAt[index] = 0
		source.routes.routes[index].receivedAt = now
		source.routes.routes[index].downUntil = 0
	}
	if monitor.firstProbeAt != 0 && len(monitor.heldOpens) == 0 && !source.isRetained && monitor.state <= listenerSilent {
		if now.Sub(monitor.penalizedAt) >= marginPenaltyTTL {
			monitor.marginShift = 0
		}
		monitor.marginShift = min(monitor.marginShift+1, maxMarginShift)
		monitor.penalizedAt = now
	}
	source.isRetained = false
	t.clearSuspicion(now, source.routes)
	monitor.firstProbeAt, monitor.lastProbeAt = 0, 0
	t.Timers.Cancel(&monitor.timer)
	t.setReachability(now, source, listenerReachable)
	return index
}

// setReachability tells the devices that wait for the listener, and releases its held opens.
func (t *Ingress) setReachability(now clock.Instant, target *listener, state reachability) {
	monitor := &target.monitor
	if previous := monitor.state; state != previous {
		monitor.state, monitor.changedAt = state, now
		t.announceReachability(target, previous)
		if state == listenerReachable {
			t.resumeCloses(now, target)
		} else if previous == listenerReachable && t.findBestRank(target.service) >= unreachableRank {
			t.tickets.requestAlternatives(now, target.service)
		}
	}
	t.releaseOpens(now, target)
}

// shouldHoldOpen reports whether early data must wait for a probe, so that it can still go to another listener.
func (t *Ingress) shouldHoldOpen(target *listener) bool {
	return target.routes.isSuspect && !target.isRetained && slices.ContainsFunc(target.service.listeners, func(other *listener) bool {
		return other != target && t.rankListener(other) < unreachableRank
	})
}

func (t *Ingress) holdOpen(now clock.Instant, client *Client, target *listener, open *waitingOpen) {
	client.addWaitingOpen(open)
	target.monitor.heldOpens = append(target.monitor.heldOpens, heldOpen{client, open.header.Channel})
	t.probeListener(now, target)
}

func (t *Ingress) releaseOpens(now clock.Instant, target *listener) {
	held := target.monitor.heldOpens
	target.monitor.heldOpens = nil
	for _, each := range held {
		if open := each.client.takeWaitingOpen(each.channel); open != nil {
			t.handleOpen(now, each.client, open.flags, &open.header, open.segment)
		}
	}
}

func (t *Ingress) abandonListener(now clock.Instant, gone *listener, reason *apiv1.Error) {
	for _, lost := range t.circuits.Select(func(c *circuit) bool { return c.listener == gone }) {
		t.closeTowardClient(now, lost, reason)
	}
}
