package ingress

import (
	"math"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// silentRank is added to the rank of a listener that leaves opens unanswered.
	silentRank = 1 << 24
	// unusableRank is the rank of a listener that takes no new stream.
	unusableRank = math.MaxUint32
	// silenceMargin is how long beyond its round trip a listener may take to answer.
	silenceMargin = 150 * time.Millisecond
	// The circuits of a listener close after exitedTimeout in which every egress
	// reports it absent, or after offlineTimeout of silence once no ticket lists it.
	exitedTimeout  = 3 * time.Second
	offlineTimeout = 15 * time.Second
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
	// awaitedSince is when the oldest open, repair or probe left that nothing has followed, or 0.
	awaitedSince clock.Instant
	// absentSince holds, for each route, since when its egress has answered only NoListener, or 0.
	absentSince [2]clock.Instant
	// refreshedAt is when the listener last caused a refresh of the ticket.
	refreshedAt clock.Instant
	// learnedPath is protocol.RouteLearned. It is offered to devices until learnedUntil.
	learnedPath  protocol.Path
	learnedUntil clock.Instant
	// load is nil unless the host or a router on the way is overloaded.
	load *listenerLoad
	// inquiry is nil unless the ingress waits for an Acknowledgment.
	inquiry *inquiry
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
		stored.absentSince = [2]clock.Instant{}
		if previous != nil {
			t.releaseRoutes(previous, stored)
			t.announceRoutes(now, stored)
		}
	}
	stored.service = owner
	stored.rank = min(listed.Rank, silentRank-1)
	stored.weight = listed.Weight
	stored.statement = listed.Statement
	stored.isListed = true
	stored.isRetained = listed.IsRetained
	return stored
}

// unlistListener probes a listener that has circuits: it may be draining, or gone.
func (t *Ingress) unlistListener(now clock.Instant, removed *listener) {
	removed.isListed = false
	removed.statement = nil
	if removed.circuitCount > 0 {
		t.startInquiry(now, removed)
	}
	t.deleteListenerIfUnused(removed)
}

func (t *Ingress) deleteListenerIfUnused(target *listener) {
	if !target.isListed && target.circuitCount == 0 && target.inquiry == nil && t.listeners[target.binding] == target {
		delete(t.listeners, target.binding)
		t.releaseRoutes(target.routes, target)
	}
}

// findListener returns the listener with binding if the ticket lists it, it has a route, and its host is not blocked.
func (t *Ingress) findListener(cached *service, binding ids.Binding) *listener {
	found := t.listeners[binding]
	if found == nil || found.service != cached || !t.isReachable(found) {
		return nil
	}
	return found
}

func (t *Ingress) isReachable(target *listener) bool {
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

// findAbsentSince returns since when every route's egress has reported the listener absent, or 0.
func (l *listener) findAbsentSince() (since clock.Instant) {
	for index, absentSince := range l.absentSince {
		if l.routes.routes[index].path.Len() > 0 && absentSince == 0 {
			return 0
		}
		since = max(since, absentSince)
	}
	return since
}

func (l *listener) computeAnswerTimeout() time.Duration {
	return l.routes.findLongestRoundTrip()*3/2 + silenceMargin
}

// rankListener also starts to probe a listener that it finds silent, since no open will test it.
func (t *Ingress) rankListener(now clock.Instant, target *listener) uint32 {
	if target.weight == 0 || !t.isReachable(target) {
		return unusableRank
	}
	isOverdue := target.awaitedSince != 0 && now.Sub(target.awaitedSince) > target.computeAnswerTimeout()
	if !isOverdue && target.findAbsentSince() == 0 {
		return target.rank
	}
	t.startInquiry(now, target)
	return target.rank + silentRank
}

func (t *Ingress) findBestRank(now clock.Instant, cached *service) uint32 {
	best := uint32(unusableRank)
	for _, candidate := range cached.listeners {
		best = min(best, t.rankListener(now, candidate))
	}
	return best
}

// awaitListener records that a frame left which the listener must answer.
func (t *Ingress) awaitListener(now clock.Instant, target *listener) {
	if target.awaitedSince == 0 {
		target.awaitedSince = now
	} else if now.Sub(target.awaitedSince) > target.computeAnswerTimeout() {
		t.refreshTicket(now, target)
	}
}

// recordArrival records a frame from the listener, and returns the index of the route with path, or -1.
func (t *Ingress) recordArrival(now clock.Instant, source *listener, path protocol.Path) int {
	source.awaitedSince = 0
	source.isRetained = false
	index := source.routes.findPath(path)
	if index < 0 {
		source.absentSince = [2]clock.Instant{}
		return index
	}
	source.absentSince[index] = 0
	source.routes.routes[index].receivedAt = now
	source.routes.routes[index].suspectedAt = 0
	source.routes.routes[index].downUntil = 0
	return index
}

// refreshTicket asks for the ticket of a listener that seems to have moved, in
// case no controller announces that. Each listener causes at most one request a heartbeat.
func (t *Ingress) refreshTicket(now clock.Instant, cause *listener) {
	if now.Sub(cause.refreshedAt) >= protocol.HeartbeatInterval {
		cause.refreshedAt = now
		t.ticketRefreshes.Add(cause.service, now)
	}
}
