package ingress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/discovery"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// listenerPresence is what controllers have said about whether a listener is online, and how it ranks.
type listenerPresence struct {
	// settings holds at settingsIndex. It is nil for the defaults.
	settings      *wirev1.ListenerSettings
	settingsIndex uint64
	// rank, weight and hedgeGroup are from the last rankListeners.
	rank, weight, hedgeGroup uint32
	// isListed says that the service's current ticket lists the listener.
	isListed bool
	// isOmitted says that the ticket may lack the listener only for want of room. isLocating says that a controller is being asked.
	isOmitted, isLocating bool
	// disabledAt is when weight last became 0.
	disabledAt clock.Instant
	// isRetained says that a controller has found every egress lost, and that no frame has arrived since.
	isRetained bool
	// offlineAt is when isOffline last became true.
	offlineAt clock.Instant
}

// isOffline reports whether no controller knows the listener to be online.
func (p *listenerPresence) isOffline() bool { return !p.isListed || p.isRetained }

// isOffered reports whether the ticket lists the listener, it has not expired, it has a route, and its host is not blocked.
func (l *listener) isOffered() bool {
	return l.isListed && l.hasRoute() && l.service.cache.nowMs < l.expiryMs && !l.pool.IsBlocked(l.host)
}

func (l *listener) hasRoute() bool {
	return l.routes.routes[0].path.Len()+l.routes.routes[1].path.Len() > 0
}

func (l *listener) hasOnlyOfflineRecords() bool {
	return !slices.ContainsFunc(l.terminators, func(each terminator) bool { return !discovery.IsOffline(each.record) })
}

// setRecord retains a listener that has no other egress, and restores it with the first that returns.
func (l *listener) setRecord(now clock.Instant, index int, record *discovery.Record) {
	previous := l.terminators[index].record
	if l.terminators[index].record = record; discovery.IsOffline(previous) != discovery.IsOffline(record) {
		l.terminators[index].changedAt = now
		l.setListing(now, true, l.hasOnlyOfflineRecords())
	}
}

// setListing applies what a ticket or an announcement says about the listener.
func (l *listener) setListing(now clock.Instant, isListed, isRetained bool) {
	if l.isListed == isListed && l.isRetained == isRetained {
		return
	}
	isSurplus := isListed && l.isSurplus()
	l.isListed, l.isRetained = isListed, isRetained
	l.service.outdateOffers()
	if !l.isOffline() {
		if l.routes.routes[0].hasFailed() || l.routes.routes[1].hasFailed() {
			l.routes.requestRoutes(now)
		}
		l.reprobe(now)
	} else if l.offlineAt = now; l.hasCircuits() && l.monitor.firstProbeAt == 0 {
		// It may be draining, or gone.
		l.probe(now)
	} else if isRetained && l.monitor.firstProbeAt != 0 && l.monitor.state < listenerCutOff {
		// lateAnswerMargin no longer applies.
		l.Timers.ScheduleBy(&l.monitor.timer, max(now, l.monitor.firstProbeAt.Add(l.routes.findLongestRoundTrip()+answerMargin)))
	}
	delete(l.service.missingAt, l.binding)
	if l.service.giveUpOpens(); isSurplus {
		return
	}
	if l.service.watchers.Len() > 0 && (!l.isOffline() || l.service.findBestRank() >= unreachableRank) {
		l.service.notifyClients(true, l.service.watchers.Values()...)
	} else if l.isUnreachable() && now.Sub(l.monitor.firstProbeAt) >= idleWarningDelay {
		// The devices of its idle circuits would otherwise each ask another router about it.
		l.service.notifyClients(false, l.service.watchers.Values()...)
	}
}

// isSurplus reports whether no watcher can be waiting for the listing of l: it is new, no stream has asked for a
// binding that the ticket lacks, and another listener takes dials. The holders of offers still get an OfferOutdated.
func (l *listener) isSurplus() bool {
	isKnown := l.isListed || l.hasCircuits() || l.isUnreachable()
	if isKnown || len(l.service.missingAt) > 0 {
		return false
	}
	return slices.ContainsFunc(l.service.listeners, func(other *listener) bool { return other != l && other.computeRank() < retainedRank })
}

// locateIfOmitted asks for a ticket that must list the listener if it is online, in the name of a device that has a circuit to it.
func (l *listener) locateIfOmitted(now clock.Instant) {
	if !l.isOmitted || l.isLocating || !l.hasCircuits() {
		return
	}
	l.isLocating = true
	client := l.circuits[l.Random.IntN(len(l.circuits))].client
	request := client.newDialRequest(dialKey{service: l.service.id, host: l.service.host, binding: l.binding, token: client.session.token})
	requestedAt := now
	l.pool.Call(now, controllers.Call{
		Need: controllers.NeedDial, MinIndex: request.MinIndex, Device: client.device,
		Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Dial{Dial: request}},
		Finish: func(now clock.Instant, answer *wirev1.ControllerMessage) {
			l.isLocating = false
			if reply := answer.GetDial(); reply.GetTicket() != nil {
				l.service.cache.storeDialReply(now, requestedAt, request, reply)
				l.isOmitted = false
			} else if apierror.Code(answer.GetError().GetCode()) == apierror.NoTerminator {
				l.isOmitted = false
			}
		},
	})
}
