package ingress

import (
	"math"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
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
	// The next five fields are from the last ticket that listed the listener.
	rank, weight uint32
	statement    []byte
	routes       *routeEntry
	// passes are in the order of routes.key.
	passes [2][]byte
	// acknowledgedStatement is the requestID of the last serviceStatement that the listener has got.
	acknowledgedStatement uint64
	// isListed says that the service's current ticket lists the listener.
	isListed bool
	// isRetained says that the ticket knows no live egress, and that no frame has arrived since.
	isRetained   bool
	circuitCount int
	// offlineAt is when isOffline last became true.
	offlineAt clock.Instant
	monitor   listenerMonitor
	// refreshedAt is when the listener last caused a refresh of the ticket.
	refreshedAt clock.Instant
	// learnedPath is protocol.RouteLearned. It is offered to devices until learnedUntil.
	learnedPath  protocol.Path
	learnedUntil clock.Instant
	// load is nil unless the host or a router on the way is overloaded.
	load *listenerLoad
	// closes is nil unless the listener has a Closed to acknowledge.
	closes *closeQueue
}

// storeListener returns nil for an entry that is invalid.
func (t *Ingress) storeListener(now clock.Instant, owner *service, listed *wirev1.TicketListener) *listener {
	stored := t.listeners[ids.Binding(listed.Binding)]
	if len(listed.Egresses) == 0 || stored != nil && stored.service.id != owner.id {
		return nil
	}
	if stored == nil {
		stored = &listener{
			binding: ids.Binding(listed.Binding), host: ids.Identity(listed.HostId),
			hostKeyPrefix: listed.HostKeyPrefix, terminatorID: listed.TerminatorId, refreshedAt: -clock.Instant(protocol.HeartbeatInterval),
		}
		stored.monitor.timer.Fire = func(now clock.Instant) { t.checkListener(now, stored) }
		t.listeners[stored.binding] = stored
	}
	var key routeKey
	stored.passes = [2][]byte{}
	for index, egress := range listed.Egresses[:min(len(listed.Egresses), len(key))] {
		key[index] = ids.Router(egress.RouterId)
		stored.passes[index] = egress.Pass
	}
	if previous := stored.routes; previous == nil || previous.key != key {
		stored.routes = t.acquireRoutes(key, stored)
		stored.monitor.absentAt = [2]clock.Instant{}
		if previous != nil {
			t.releaseRoutes(previous, stored)
			t.announceRoutes(now, stored)
		}
	}
	stored.service = owner
	stored.rank = min(listed.Rank, retainedRank-1)
	stored.weight = listed.Weight
	stored.statement = listed.Statement
	hasChanged := !stored.isListed || stored.isRetained != listed.IsRetained
	stored.isListed = true
	stored.isRetained = listed.IsRetained
	if hasChanged {
		t.handleListingChange(now, stored)
	}
	return stored
}

func (t *Ingress) unlistListener(now clock.Instant, removed *listener) {
	removed.isListed = false
	removed.statement = nil
	t.handleListingChange(now, removed)
	t.deleteListenerIfUnused(now, removed)
}

func (t *Ingress) deleteListenerIfUnused(now clock.Instant, target *listener) {
	if !target.isListed && target.circuitCount == 0 && target.closes == nil && t.listeners[target.binding] == target {
		delete(t.listeners, target.binding)
		t.releaseRoutes(target.routes, target)
		t.forgetReachability(now, target)
	}
}

// findListener returns the listener with binding if the ticket lists it, it has a route, and its host is not blocked.
func (t *Ingress) findListener(cached *service, binding ids.Binding) *listener {
	found := t.listeners[binding]
	if found == nil || found.service != cached || !t.isOffered(found) {
		return nil
	}
	return found
}

func (t *Ingress) isOffered(target *listener) bool {
	hasRoute := target.routes.routes[0].path.Len()+target.routes.routes[1].path.Len() > 0
	return target.isListed && hasRoute && !t.pool.IsBlocked(target.host)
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

// refreshTicket asks for the ticket of a listener that seems to have moved, in
// case no controller announces that. Each listener causes at most one request a heartbeat.
func (t *Ingress) refreshTicket(now clock.Instant, cause *listener) {
	if now.Sub(cause.refreshedAt) >= protocol.HeartbeatInterval {
		cause.refreshedAt = now
		t.ticketRefreshes.Add(cause.service, now)
	}
}
