package ingress

import (
	"math"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// retainedRank and unreachableRank are added to the rank of a listener that a controller, or this ingress, does not hear.
	retainedRank    = 1 << 23
	unreachableRank = 1 << 24
	// unusableRank is the rank of a listener that takes no new stream.
	unusableRank = math.MaxUint32
)

// listener is one host's listener, as seen from this ingress.
type listener struct {
	binding       ids.Binding
	service       *service
	host          ids.Identity
	hostKeyPrefix uint64
	terminatorID  uint32
	permission
	// rank, weight and routes are from the last answer that listed the listener.
	rank, weight uint32
	routes       *routeEntry
	// acknowledgedStatement is the requestID of the last serviceStatement that the listener has got.
	acknowledgedStatement uint64
	// isListed says that the service's current ticket lists the listener.
	isListed bool
	// isRetained says that a controller has found every egress lost, and that no frame has arrived since.
	isRetained   bool
	circuitCount int
	// offlineAt is when isOffline last became true.
	offlineAt clock.Instant
	monitor   listenerMonitor
	// learnedPath is protocol.RouteLearned. It is offered to devices until learnedUntil.
	learnedPath  protocol.Path
	learnedUntil clock.Instant
	// load is nil unless the host or a router on the way is overloaded.
	load       *listenerLoad
	congestion congestionScore
	// minAnswerTime is the shortest time from an open to its first answer, or 0.
	minAnswerTime time.Duration
	// closes is nil unless the listener has a Closed to acknowledge.
	closes *closeQueue
}

func (t *Ingress) deleteListenerIfUnused(now clock.Instant, target *listener) {
	if !target.isListed && target.circuitCount == 0 && target.closes == nil && t.listeners[target.binding] == target {
		delete(t.listeners, target.binding)
		t.releaseRoutes(target.routes, target)
		t.forgetReachability(now, target)
	}
}

// findListener returns the listener with binding if the ticket lists it, it has not expired, it has a route, and its host is not blocked.
func (t *Ingress) findListener(cached *service, binding ids.Binding) *listener {
	found := t.listeners[binding]
	if found == nil || found.service != cached || !t.isOffered(found) {
		return nil
	}
	return found
}

func (t *Ingress) isOffered(target *listener) bool {
	hasRoute := target.routes.routes[0].path.Len()+target.routes.routes[1].path.Len() > 0
	return target.isListed && hasRoute && t.tickets.nowMs < target.expiryMs && !t.pool.IsBlocked(target.host)
}

// hasEgress reports whether a ticket has named the last router of path. Any edge
// router can send a frame in the listener's name, so only these may end its circuits.
func (l *listener) hasEgress(path protocol.Path) bool {
	return slices.Contains(l.routes.key[:], path.Destination())
}

func (l *listener) findPass(egress ids.Router) []byte {
	if index := slices.Index(l.routes.key[:], egress); index >= 0 {
		return l.passes[index]
	}
	return nil
}

// rankListener changes a listener's rank by what the ingress observes, and never its permission.
func (t *Ingress) rankListener(target *listener) uint32 {
	isUnreachable := target.monitor.state != listenerReachable
	switch {
	case target.weight == 0 || !t.isOffered(target) || isUnreachable && target.isRetained:
		return unusableRank
	case isUnreachable:
		return target.rank + unreachableRank
	case target.isRetained:
		return target.rank + retainedRank
	}
	return target.rank
}

func (t *Ingress) findBestRank(cached *service) uint32 {
	best := uint32(unusableRank)
	for _, candidate := range cached.listeners {
		best = min(best, t.rankListener(candidate))
	}
	return best
}
