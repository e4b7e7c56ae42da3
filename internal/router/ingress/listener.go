package ingress

import (
	"math"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// retainedRank and unreachableRank are added to the rank of a listener that a controller, or this ingress, does not hear.
	retainedRank    = 1 << 23
	unreachableRank = 1 << 24
	// unusableRank is the rank of a listener that takes no new stream.
	unusableRank = math.MaxUint32
)

// terminator is what controllers have said about one egress of a listener.
type terminator struct {
	egress ids.Router
	// pass is nil if the host may not use the egress.
	pass []byte
	// tag and nameHash are as in TicketEgress.
	tag      uint64
	nameHash uint32
	// isLost says that the egress has failed, or has withdrawn the listener.
	isLost bool
}

// listener is one host's listener, as seen from this ingress.
type listener struct {
	*environment
	binding                    ids.Binding
	service                    *service
	host                       ids.Identity
	hostKeyPrefix              uint64
	terminatorID, hostNameHash uint32
	// index and expiryMs are those of the answer that issued statement.
	index     uint64
	expiryMs  int64
	statement []byte
	// terminators is in the order of routes.key.
	terminators []terminator
	// rank, weight and routes are from the last answer that listed the listener.
	rank, weight uint32
	routes       *routeEntry
	// acknowledgedStatement is the requestID of the last serviceStatement that the listener has got.
	acknowledgedStatement uint64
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
	circuits  []*circuit
	monitor   listenerMonitor
	// learnedPath is protocol.RouteLearned. It is offered to devices until learnedUntil.
	learnedPath  protocol.Path
	learnedUntil clock.Instant
	// load is nil unless the host or a router on the way is overloaded.
	load          *listenerLoad
	congestion    congestionScore
	lastOpen      openOutcome
	minAnswerTime answerMinimum
	// closes is nil unless the listener has a Closed to acknowledge.
	closes *closeQueue
}

func (l *listener) hasCircuits() bool   { return len(l.circuits) > 0 }
func (l *listener) isUnreachable() bool { return l.monitor.state != listenerReachable }

// isOffline reports whether no controller knows the listener to be online.
func (l *listener) isOffline() bool { return !l.isListed || l.isRetained }

// isOffered reports whether the ticket lists the listener, it has not expired, it has a route, and its host is not blocked.
func (l *listener) isOffered() bool {
	hasRoute := l.routes.routes[0].path.Len()+l.routes.routes[1].path.Len() > 0
	return l.isListed && hasRoute && l.service.cache.nowMs < l.expiryMs && !l.pool.IsBlocked(l.host)
}

// computeRank changes a listener's rank by what the ingress observes, and never its permission.
func (l *listener) computeRank() uint32 {
	switch {
	case l.weight == 0 || !l.isOffered() || l.isUnreachable() && l.isRetained:
		return unusableRank
	case l.isUnreachable():
		return l.rank + unreachableRank
	case l.isRetained:
		return l.rank + retainedRank
	}
	return l.rank
}

// hasEgress reports whether a ticket has named the last router of path. Any edge
// router can send a frame in the listener's name, so only these may end its circuits.
func (l *listener) hasEgress(path protocol.Path) bool { return l.findTerminator(path) >= 0 }

// findTerminator returns the index of the terminator at the last router of path, or -1.
func (l *listener) findTerminator(path protocol.Path) int {
	return slices.IndexFunc(l.terminators, func(each terminator) bool { return each.egress == path.Destination() })
}

// listPaths returns both routes, and the path that the listener last chose for itself. Any of them may be empty.
func (l *listener) listPaths() [3]protocol.Path {
	return [...]protocol.Path{l.routes.routes[0].path, l.routes.routes[1].path, l.learnedPath}
}

func (l *listener) newAccess(index uint64) *wirev1.Access {
	return &wirev1.Access{ServiceId: uint32(l.service.id), HostId: uint32(l.host), HostKeyPrefix: l.hostKeyPrefix, TerminatorId: l.terminatorID, Index: index}
}

// announceRoutes tells a listener with circuits of new routes. Otherwise a host whose
// streams are idle would learn them only from a controller, or from an audit on an old route.
func (l *listener) announceRoutes(now clock.Instant) {
	message := &wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_AuditReply{AuditReply: &wirev1.AuditReply{Routes: l.routes.encodeRoutes()}}}
	for _, current := range l.routes.routes {
		l.sendMessage(now, protocol.FlagBackground, protocol.Header{Path: current.path, Binding: l.binding}, message)
	}
}

// locateIfOmitted asks for a ticket that must list the listener if it is online, in the name of a device that has a circuit to it.
func (l *listener) locateIfOmitted(now clock.Instant) {
	if !l.isOmitted || l.isLocating || !l.hasCircuits() {
		return
	}
	l.isLocating = true
	client := l.circuits[l.Random.IntN(len(l.circuits))].client
	request := client.newDialRequest(dialKey{service: l.service.id, binding: l.binding, token: client.session.token})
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

func (l *listener) abortCircuits(now clock.Instant, reason *apiv1.Error) {
	for _, each := range slices.Clone(l.circuits) {
		each.abort(now, reason)
	}
}

func (l *listener) deleteIfUnused(now clock.Instant) {
	if !l.isListed && !l.hasCircuits() && l.closes == nil && !l.isDeleted() {
		cache := l.service.cache
		delete(cache.listeners, l.binding)
		if cache.listenerCounts[l.host]--; cache.listenerCounts[l.host] == 0 {
			delete(cache.listenerCounts, l.host)
		}
		l.routes.release(l)
		l.Timers.Cancel(&l.monitor.timer)
		if l.isUnreachable() {
			l.service.setUnreachable(l, false, true)
		}
		// The ticket that removes the listener may still be being stored.
		l.runAt(now, l.releaseOpens)
	}
}

func (l *listener) isDeleted() bool { return l.service.cache.listeners[l.binding] != l }
