package routing

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// OverdueSilence is the silence after which a router's heartbeat is late.
	OverdueSilence = protocol.HeartbeatInterval * 5 / 4
	// suspicionTimeout is how long one lost link counts against a silent router. By then every
	// neighbor of a failed router has closed its link.
	suspicionTimeout = 2 * protocol.CloseTimeout
	// hostReturnTimeout is how long a dial may usefully wait for a service that has lost its listeners.
	hostReturnTimeout = 10 * time.Second
)

// failure is the evidence that a router has failed. A controller's own lost connection is no
// evidence, because the controller may be the one that is cut off.
type failure struct {
	// lastHeardAt is when the last control connection last received a byte. It is set when that ends.
	lastHeardAt clock.Instant
	// linkLostAt is when a neighbor last lost its link to the router, or 0.
	linkLostAt clock.Instant
	// retainedUntil is when tickets stop listing the terminators of a router that died or restarted, or 0.
	retainedUntil clock.Instant
	isSuspect     bool
	// isLossAnnounced is cleared when the router is alive again.
	isLossAnnounced bool
}

// notices accumulates what the next CollectChanges returns.
type notices struct {
	services map[ids.Service]struct{}
	// withdrawn holds the protocol.HashTerminator of the terminators that each service has lost.
	withdrawn      map[ids.Service][]uint64
	lostRouters    []*wirev1.RouterIncarnation
	avoidedRouters []uint32
	lostLinks      map[linkKey]struct{}
	hasNewLinks    bool
}

func newNotices() notices {
	return notices{services: map[ids.Service]struct{}{}, withdrawn: map[ids.Service][]uint64{}, lostLinks: map[linkKey]struct{}{}}
}

func (n *Network) noteLinkLoss(reporter *routerState, peerID ids.Router) {
	if peer := n.routers[peerID]; peer != nil {
		n.notices.lostLinks[newLinkKey(reporter.id, peerID)] = struct{}{}
		peer.failure.linkLostAt = n.options.ReadClock()
		n.watched[peer] = struct{}{}
	}
}

// noteNewLink clears any suspicion, because the peer has completed a handshake.
func (n *Network) noteNewLink(peerID ids.Router) {
	if peer := n.routers[peerID]; peer != nil {
		peer.failure.linkLostAt = 0
		peer.failure.isSuspect = false
	}
}

// noteLoss announces the end of router's current incarnation, once.
func (n *Network) noteLoss(router *routerState) {
	if router.failure.isLossAnnounced || router.incarnation == 0 {
		return
	}
	router.failure.isLossAnnounced = true
	n.notices.lostRouters = append(n.notices.lostRouters, &wirev1.RouterIncarnation{RouterId: uint32(router.id), Incarnation: uint64(router.incarnation)})
	if router.transit {
		n.notices.avoidedRouters = append(n.notices.avoidedRouters, uint32(router.id))
	}
}

// replaceIncarnation handles a restart. The hosts of the previous process are expected to bind again.
func (n *Network) replaceIncarnation(router *routerState, incarnation ids.Incarnation) {
	n.noteLoss(router)
	router.incarnation = incarnation
	router.failure.isLossAnnounced = false
	if router.reachability.Load().alive {
		n.retainTerminators(router)
	}
	for key, announced := range router.terminators {
		announced.isOrphaned = true
		if key.host == 0 || router.failure.retainedUntil == 0 {
			n.removeTerminator(router, key)
		}
	}
	n.invalidateServices(router)
	n.dropLastLinks(router)
}

func (n *Network) retainTerminators(router *routerState) {
	now := n.options.ReadClock()
	router.failure.retainedUntil = now.Add(protocol.EgressRetention)
	n.watched[router] = struct{}{}
	for key := range router.terminators {
		n.listenerLostAt[key.service] = now
	}
}

// propagateLiveness follows a change of alive or isSuspect.
func (n *Network) propagateLiveness(router *routerState, previous, next *reachability) {
	n.presenceVersion.Add(1)
	n.invalidateServices(router)
	if next.alive && !previous.alive {
		router.failure.isLossAnnounced = false
	}
	if !router.transit {
		return
	}
	n.coreStale.Store(true)
	if next.isLive() {
		n.notices.hasNewLinks = true
	} else if next.isSuspect && !previous.isSuspect {
		n.notices.avoidedRouters = append(n.notices.avoidedRouters, uint32(router.id))
	}
	for _, peerID := range sortRouterIDs(router.lastLinks) {
		if peer := n.routers[peerID]; peer != nil && !peer.transit {
			n.refreshRouter(peer)
		}
	}
}

// checkRouterTimeouts applies the passage of time to a watched router.
func (n *Network) checkRouterTimeouts(router *routerState, now clock.Instant) {
	evidence := &router.failure
	lastHeardAt := evidence.lastHeardAt
	if router.reporter != nil {
		lastHeardAt = router.reporter.readLastHeard()
	}
	if evidence.linkLostAt < lastHeardAt || now.Sub(evidence.linkLostAt) > suspicionTimeout {
		evidence.linkLostAt = 0
	}
	isSilent := router.reporter == nil || now.Sub(lastHeardAt) > OverdueSilence
	wasSuspect := evidence.isSuspect
	evidence.isSuspect = isSilent && evidence.linkLostAt != 0
	hasRetentionEnded := evidence.retainedUntil != 0 && now >= evidence.retainedUntil
	if hasRetentionEnded {
		evidence.retainedUntil = 0
		n.invalidateServices(router)
		for key, announced := range router.terminators {
			if announced.isOrphaned {
				n.removeTerminator(router, key)
			}
		}
	}
	if hasRetentionEnded || evidence.isSuspect != wasSuspect {
		n.refreshRouter(router)
	}
	if evidence.isSuspect && !router.reachability.Load().alive && !evidence.isLossAnnounced {
		n.noteLoss(router)
	}
	if evidence.isSuspect && !wasSuspect {
		n.noteEdgeLinkLosses(router)
	}
	if evidence.linkLostAt == 0 && evidence.retainedUntil == 0 {
		delete(n.watched, router)
	}
}

// noteEdgeLinkLosses counts a suspect router's links against its edge routers. If they failed with it, nobody else can report that.
func (n *Network) noteEdgeLinkLosses(suspect *routerState) {
	for _, links := range [...]map[ids.Router]linkReport{suspect.links, suspect.lastLinks} {
		for _, peerID := range sortRouterIDs(links) {
			if peer := n.routers[peerID]; peer != nil && !peer.transit {
				n.noteLinkLoss(suspect, peerID)
			}
		}
	}
}

// CollectChanges applies the passage of time, and returns the changes of presence since the last
// call, or nil. Routes and tickets already reflect them. Calls must not overlap.
func (n *Network) CollectChanges(state *decision.State) *wirev1.Changes {
	now := n.options.ReadClock()
	n.mutex.Lock()
	n.advanceWarmUp(state, now)
	for _, router := range slices.SortedFunc(maps.Keys(n.watched), func(a, b *routerState) int { return cmp.Compare(a.id, b.id) }) {
		n.checkRouterTimeouts(router, now)
	}
	maps.DeleteFunc(n.listenerLostAt, func(_ ids.Service, lostAt clock.Instant) bool { return now.Sub(lostAt) > hostReturnTimeout })
	excluding := slices.Collect(maps.Keys(n.excluding))
	n.mutex.Unlock()
	for _, service := range excluding {
		n.readSelection(n.graph.Load(), state, service)
	}

	n.mutex.Lock()
	collected := n.notices
	n.notices = newNotices()
	if n.IsWarmingUp() {
		// A digest of a partial view would make every router ask for a ticket that is worse than its own.
		n.notices.services, collected.services = collected.services, nil
		n.notices.hasNewLinks, collected.hasNewLinks = collected.hasNewLinks, false
	}
	changes := &wirev1.Changes{LostRouters: collected.lostRouters, AvoidedRouters: collected.avoidedRouters, HasNewLinks: collected.hasNewLinks}
	for key := range collected.lostLinks {
		if n.isLive(key.first) && n.isLive(key.second) {
			changes.LostLinks = append(changes.LostLinks, &wirev1.Link{From: uint32(key.first), To: uint32(key.second)})
		}
	}
	n.mutex.Unlock()
	// A build that another goroutine has started must finish first, so refreshGraph is not enough.
	n.graphMutex.Lock()
	if n.coreStale.Load() {
		n.publishGraph(n.graph.Load())
	}
	n.graphMutex.Unlock()
	for _, service := range slices.Sorted(maps.Keys(collected.services)) {
		changes.Presence = append(changes.Presence, n.describeChange(state, service, collected.withdrawn[service]))
	}
	if changes.SizeVT() == 0 {
		return nil
	}
	return changes
}

// HasDeadlines reports whether the passage of time alone may soon change what CollectChanges returns.
func (n *Network) HasDeadlines() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.watched) > 0 || n.IsWarmingUp()
}

func (n *Network) isLive(id ids.Router) bool {
	router := n.routers[id]
	return router != nil && router.reachability.Load().isLive()
}
