package routing

import (
	"cmp"
	"slices"
	"sync"
	"unique"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// routerChunkSize bounds the routers that are configured or described in one hold of Network.mutex.
const routerChunkSize = 64

// UpdatePlan returns a plan that is at least as recent as snapshot. The network has adopted its routers.
func (n *Network) UpdatePlan(snapshot *store.Snapshot) *Plan {
	index := ComputePlanIndex(snapshot)
	if current := n.plan.Load(); current.index >= index {
		return current
	}
	n.planMutex.Lock()
	defer n.planMutex.Unlock()
	previous := n.plan.Load()
	if previous.index >= index {
		return previous
	}
	next := previous.Update(snapshot)
	for chunk := range slices.Chunk(next.listTouchedRouters(previous), routerChunkSize) {
		n.configureRouters(next, chunk)
	}
	n.plan.Store(next)
	return next
}

func (n *Network) configureRouters(plan *Plan, routerIDs []ids.Router) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	routers, owner := *n.routers.Load(), persistent.NewOwner()
	var changed, removed []*routerState
	for _, id := range routerIDs {
		router, committed := routers.Get(uint32(id)), plan.topology.Routers.Get(uint32(id))
		switch {
		case committed == nil && router != nil:
			routers.Set(owner, uint32(id), nil)
			n.removeRouter(router)
			removed = append(removed, router)
		case committed == nil:
		case router == nil || !router.committed.EqualVT(committed):
			router = n.configureRouter(router, committed, plan.listPlannedUplinks(committed))
			routers.Set(owner, uint32(id), router)
			changed = append(changed, router)
		case !slices.Equal(router.plannedUplinks, plan.listPlannedUplinks(committed)):
			router.plannedUplinks = plan.listPlannedUplinks(committed)
			n.refreshRouter(router)
		}
	}
	n.routers.Store(&routers)
	// Updates depend on each other, so a fixed order makes the same reports cause the same notices.
	for _, router := range changed {
		n.refreshRouter(router)
		n.indexRouter(router)
	}
	for _, router := range slices.Concat(changed, removed) {
		for _, peer := range n.listNeighbors(router) {
			n.refreshPeer(peer, router)
		}
	}
}

func (n *Network) removeRouter(router *routerState) {
	n.removeTerminators(router, func(*terminator) bool { return true })
	n.noteLoss(router, 0)
	router.reporter, router.isReporting = nil, false
	n.setTransit(router, false)
	n.timedRouters.remove(router)
	n.directory.Delete(router.id)
	for peerID := range router.links {
		n.linkReporters.remove(peerID, router.id)
	}
}

// setTransit keeps transitRouters, and the graph that is built from it.
func (n *Network) setTransit(router *routerState, isTransit bool) {
	if isTransit || router.isTransit {
		n.graph.Store(nil)
	}
	if isTransit {
		n.transitRouters.add(router)
	} else {
		n.transitRouters.remove(router)
	}
}

// configureRouter returns a new router if router is nil.
func (n *Network) configureRouter(router *routerState, committed *apiv1.Router, plannedUplinks []uint32) *routerState {
	config := routerConfig{
		id: ids.Router(committed.Id), region: unique.Make(committed.Region), isTransit: committed.Transit, isDraining: committed.GetDraining(),
		nameHash: protocol.HashName(committed.Name), regionHash: protocol.HashName(committed.Region), plannedUplinks: plannedUplinks,
	}
	config.readPassKey = sync.OnceValues(func() (*token.PassKey, error) {
		return token.DerivePassKey(n.credentials.ExchangeKey(), committed.ExchangeKey, n.credentials.ClusterID)
	})
	if router == nil {
		router = &routerState{routerConfig: config, terminators: map[terminatorKey]*terminator{}}
		router.view.Store(router.newView())
	}
	wasUsable, isUsable := router.isTransit && !router.isDraining, config.isTransit && !config.isDraining
	if wasUsable && !isUsable {
		n.notices.AvoidedRouters = append(n.notices.AvoidedRouters, committed.Id)
	}
	n.notices.HasNewLinks = n.notices.HasNewLinks || isUsable && !wasUsable
	n.invalidateServices(router)
	n.setTransit(router, config.isTransit)
	router.routerConfig, router.committed = config, committed
	return router
}

// routerSet is sorted by ID.
type routerSet []*routerState

// search returns the index of the first router whose ID is at least id.
func (s routerSet) search(id ids.Router) (index int, isFound bool) {
	return slices.BinarySearchFunc(s, id, func(router *routerState, id ids.Router) int { return cmp.Compare(router.id, id) })
}

func (s *routerSet) add(router *routerState) {
	if index, isFound := s.search(router.id); !isFound {
		*s = slices.Insert(*s, index, router)
	}
}

func (s *routerSet) remove(router *routerState) {
	if index, isFound := s.search(router.id); isFound {
		*s = slices.Delete(*s, index, index+1)
	}
}
