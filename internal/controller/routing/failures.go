package routing

import (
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
	// aliveUntil is when routerView.isAlive last became false.
	aliveUntil clock.Instant
	// linkLostAt is when a neighbor last lost its link to the router, or 0.
	linkLostAt clock.Instant
	// retainedUntil is when tickets stop listing the terminators of a router that died or restarted, or 0.
	retainedUntil clock.Instant
	isSuspect     bool
	// isLossAnnounced is cleared when the router is alive again.
	isLossAnnounced bool
}

// clearSuspicion follows a handshake, which only a live router completes.
func (f *failure) clearSuspicion() {
	f.linkLostAt = 0
	f.isSuspect = false
}

// noteLinkChange records that the link from reporter to peerID has come up or gone down.
func (n *Network) noteLinkChange(reporter *routerState, peerID ids.Router, isUp bool) {
	switch peer := n.findRouter(peerID); {
	case peer == nil:
	case isUp:
		peer.failure.clearSuspicion()
	default:
		n.lostLinks[newLinkKey(reporter.id, peerID)] = struct{}{}
		peer.failure.linkLostAt = n.readClock()
		n.timedRouters.add(peer)
	}
}

// listEdgePeers returns the edge routers among the links of router.
func (n *Network) listEdgePeers(router *routerState) []*routerState {
	return slices.DeleteFunc(n.listNeighbors(router), func(peer *routerState) bool {
		return peer.isTransit || !router.isTransit || !hasKey(router.links, peer.id)
	})
}

// noteLoss announces the end of router's current incarnation, once. lastHeardAt is 0 if the controller does not know when it failed.
func (n *Network) noteLoss(router *routerState, lastHeardAt clock.Instant) {
	if router.failure.isLossAnnounced || router.incarnation == 0 {
		return
	}
	router.failure.isLossAnnounced = true
	n.invalidateServices(router)
	lost := &wirev1.RouterIncarnation{RouterId: uint32(router.id), Incarnation: uint64(router.incarnation)}
	now, aliveUntil := n.readClock(), router.failure.aliveUntil
	if router.view.Load().isAlive {
		aliveUntil = now
	}
	// If neighbors vouched for the router any longer, the silence began with a failure of the control connection, and not of the router.
	if lastHeardAt != 0 && aliveUntil.Sub(lastHeardAt) <= suspicionTimeout {
		lost.SilenceMs = uint32(min(max(0, now.Sub(lastHeardAt)), protocol.AuditTimeout).Milliseconds())
	}
	n.notices.LostRouters = append(n.notices.LostRouters, lost)
	if router.isTransit {
		n.notices.AvoidedRouters = append(n.notices.AvoidedRouters, uint32(router.id))
	}
}

// setIncarnation handles a restart, if incarnation is new. The hosts of the previous process are expected to bind again.
func (n *Network) setIncarnation(router *routerState, incarnation ids.Incarnation) {
	if router.incarnation == incarnation {
		return
	}
	n.noteLoss(router, router.failure.lastHeardAt)
	router.incarnation, router.reportedVersion, router.hasReported = incarnation, 0, false
	router.failure.isLossAnnounced = false
	if router.view.Load().isAlive {
		n.retainTerminators(router)
	}
	for _, announced := range router.terminators {
		announced.isOrphaned = true
	}
	n.invalidateServices(router)
	n.removeTerminators(router, func(announced *terminator) bool {
		return announced.listener.Host == 0 || router.failure.retainedUntil == 0
	})
	n.replaceLinks(router, nil, false)
}

func (n *Network) retainTerminators(router *routerState) {
	now := n.readClock()
	router.failure.retainedUntil = now.Add(protocol.EgressRetention)
	n.timedRouters.add(router)
	for key := range router.terminators {
		n.findService(key.service).lostAt = now
	}
}

// propagateLiveness follows a change of isAlive or isSuspect.
func (n *Network) propagateLiveness(router *routerState, previous, next *routerView) {
	n.invalidateServices(router)
	if next.isAlive && !previous.isAlive {
		router.failure.isLossAnnounced = false
	}
	if !router.isTransit {
		return
	}
	if next.isLive() {
		n.notices.HasNewLinks = true
	} else if next.isSuspect && !previous.isSuspect {
		n.notices.AvoidedRouters = append(n.notices.AvoidedRouters, uint32(router.id))
	}
	for _, peer := range n.listEdgePeers(router) {
		n.refreshRouter(peer)
	}
}

func (f *failure) hasTimeout() bool { return f.linkLostAt != 0 || f.retainedUntil != 0 }

func (n *Network) checkTimeouts(now clock.Instant) {
	for index := 0; index < len(n.timedRouters); index++ {
		router := n.timedRouters[index]
		if router.failure.hasTimeout() {
			n.checkRouterTimeouts(router, now)
		}
		if n.timedRouters[index] != router {
			// The check has added a router with a lesser ID.
			index, _ = n.timedRouters.search(router.id)
		}
	}
	n.timedRouters = slices.DeleteFunc(n.timedRouters, func(router *routerState) bool { return !router.failure.hasTimeout() })
}

// checkRouterTimeouts applies the passage of time to the evidence against router.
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
		n.removeTerminators(router, func(announced *terminator) bool { return announced.isOrphaned })
	}
	if hasRetentionEnded || evidence.isSuspect != wasSuspect {
		n.refreshRouter(router)
	}
	if evidence.isSuspect && !router.view.Load().isAlive {
		n.noteLoss(router, lastHeardAt)
	}
	if evidence.isSuspect && !wasSuspect {
		// If its edge routers failed with it, nobody else can report that.
		for _, peer := range n.listEdgePeers(router) {
			n.noteLinkChange(router, peer.id, false)
		}
	}
}

// CollectChanges applies the passage of time, and returns the changes of presence since the last
// call, or nil. Routes and tickets already reflect them. Calls must not overlap.
func (n *Network) CollectChanges(state *decision.State) *wirev1.Changes {
	now := n.readClock()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.checkTimeouts(now)
	n.recheckRevokedHosts(state)
	for id, service := range n.watchedServices {
		n.recordRevokedHosts(state, service)
		isEmpty := len(service.listeners) == 0
		if isEmpty && now.Sub(service.changedAt) <= hostReturnTimeout {
			continue
		}
		if delete(n.watchedServices, id); isEmpty {
			n.services.Delete(id)
		}
	}
	n.advanceWarmUp(state, now)
	n.publishSlowLinks()
	changes := n.notices
	n.notices = &wirev1.Changes{}
	for _, key := range slices.SortedFunc(maps.Keys(n.lostLinks), compareLinkKeys) {
		if n.readRouter(key.first).isLive() && n.readRouter(key.second).isLive() {
			changes.LostLinks = append(changes.LostLinks, &wirev1.Link{From: uint32(key.first), To: uint32(key.second)})
		}
	}
	clear(n.lostLinks)
	if n.IsWarmingUp() {
		// A partial view would make every router ask for routes that are worse than its own.
		n.notices.HasNewLinks, changes.HasNewLinks = changes.HasNewLinks, false
	} else {
		changes.Presence = n.collectRecords(now, state)
	}
	if changes.SizeVT() == 0 {
		return nil
	}
	return changes
}
