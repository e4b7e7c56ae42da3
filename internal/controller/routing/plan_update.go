package routing

import (
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// planUpdate derives a Plan from an earlier one.
type planUpdate struct {
	*Plan
	previous *Plan
	owner    persistent.Owner
	// addedTransits and removedTransitIDs hold the changes of the candidates for uplinks. One with a new region is in both.
	addedTransits     []*apiv1.Router
	removedTransitIDs map[uint32]bool
}

// Update returns the plan of snapshot, which must not be older than that of p. The cost is in proportion to the edits
// between the two. Only a new or removed transit router, or a change of region_neighbors, costs a pass over the edge routers.
func (p *Plan) Update(snapshot *store.Snapshot) *Plan {
	u := planUpdate{Plan: new(*p), previous: p, owner: persistent.NewOwner(), removedTransitIDs: map[uint32]bool{}}
	u.index, u.topology, u.controllers = ComputePlanIndex(snapshot), snapshot.Topology(), snapshot.ControllerInfos()
	u.commonVersion = max(snapshot.EpochStartIndex(), snapshot.Version(apiv1.Kind_KIND_CONTROLLER), snapshot.Version(apiv1.Kind_KIND_CLUSTER_SETTINGS))
	u.neighbors = indexNeighbors(snapshot.Settings().GetRegionNeighbors())
	changedIDs := u.topology.Routers.ListChangedIDs(&p.topology.Routers)
	u.updateTransits(changedIDs)
	if len(u.addedTransits)+len(u.removedTransitIDs) > 0 || !maps.EqualFunc(u.neighbors, p.neighbors, slices.Equal) {
		u.updateUnchangedEdges()
	}
	for _, id := range changedIDs {
		u.updateUplinks(id)
	}
	u.updateTerminators()
	return u.Plan
}

func indexNeighbors(regions []*apiv1.RegionNeighbors) map[string][]string {
	neighbors := make(map[string][]string, len(regions))
	for _, each := range regions {
		neighbors[each.Region] = each.Neighbors
	}
	return neighbors
}

func (u *planUpdate) touchRouters(routerIDs ...uint32) {
	for _, id := range routerIDs {
		u.touches.Set(u.owner, id, touch{ids.Router(id), u.index})
	}
}

func isEnrolledTransit(router *apiv1.Router) bool { return router.GetTransit() && isEnrolled(router) }

func (u *planUpdate) updateTransits(changedIDs []uint32) {
	changed := map[uint32]*apiv1.Router{}
	for _, id := range changedIDs {
		before, after := u.previous.topology.Routers.Get(id), u.topology.Routers.Get(id)
		wasTransit, isTransit := isEnrolledTransit(before), isEnrolledTransit(after)
		if wasTransit || isTransit {
			changed[id] = after
			u.touchRouters(u.previous.downlinks.Get(id)...)
		}
		isSameCandidate := wasTransit == isTransit && before.GetRegion() == after.GetRegion()
		if wasTransit && !isSameCandidate {
			u.removedTransitIDs[id] = true
		}
		if isTransit && !isSameCandidate {
			u.addedTransits = append(u.addedTransits, after)
		}
	}
	if len(changed) == 0 {
		return
	}
	u.transits = slices.DeleteFunc(slices.Clone(u.transits), func(router *apiv1.Router) bool {
		_, isChanged := changed[router.Id]
		return isChanged
	})
	u.transits = slices.DeleteFunc(slices.AppendSeq(u.transits, maps.Values(changed)), func(router *apiv1.Router) bool { return !isEnrolledTransit(router) })
	slices.SortFunc(u.transits, compareRouterIDs)
	u.transitGroups, u.drainingIDs = groupByRegion(u.transits), nil
	for _, router := range u.transits {
		if u.touchRouters(router.Id); router.GetDraining() {
			u.drainingIDs = append(u.drainingIDs, router.Id)
		}
	}
}

func (u *planUpdate) updateUnchangedEdges() {
	for id, edge := range u.topology.Routers.Entries() {
		if !edge.Transit && edge == u.previous.topology.Routers.Get(id) && u.mayHaveOtherUplinks(edge) {
			u.updateUplinks(id)
		}
	}
}

func (u *planUpdate) mayHaveOtherUplinks(edge *apiv1.Router) bool {
	uplinks, neighbors := u.previous.listUplinks(edge.Id), u.neighbors[edge.Region]
	hasLostUplink := slices.ContainsFunc(uplinks, func(id uint32) bool { return u.removedTransitIDs[id] })
	if hasLostUplink || !slices.Equal(neighbors, u.previous.neighbors[edge.Region]) {
		return true
	}
	if len(edge.UplinkIds) > 0 {
		return slices.ContainsFunc(u.addedTransits, func(added *apiv1.Router) bool { return slices.Contains(edge.UplinkIds, added.Id) })
	}
	return slices.ContainsFunc(u.addedTransits, func(added *apiv1.Router) bool { return u.mayReplaceUplink(edge, uplinks, added) })
}

// mayReplaceUplink is false only if added loses against uplinks, and so against all transit routers.
func (u *planUpdate) mayReplaceUplink(edge *apiv1.Router, uplinks []uint32, added *apiv1.Router) bool {
	neighbors := u.neighbors[edge.Region]
	rival := newUplinkCandidate(edge, added, rankRegion(edge, neighbors, added.Region))
	regionalCount, beatsAny := 0, false
	for _, id := range uplinks {
		transit := u.topology.Routers.Get(id)
		isBeaten := compareUplinkCandidates(rival, newUplinkCandidate(edge, transit, rankRegion(edge, neighbors, transit.Region))) < 0
		if beatsAny = beatsAny || isBeaten; transit.Region == added.Region && !isBeaten {
			regionalCount++
		}
	}
	if regionalCount >= regionalUplinkCount {
		// Only the smallest sets of uplinks have a third one in a region.
		return len(uplinks) <= minUplinkCount
	}
	return beatsAny || len(uplinks) < regionalUplinkCount*uplinkRegionCount
}

// computeUplinks returns nil unless router is an edge router.
func (u *planUpdate) computeUplinks(router *apiv1.Router) []uint32 {
	switch {
	case router == nil || router.Transit:
		return nil
	case len(router.UplinkIds) == 0:
		return selectUplinks(router, u.neighbors[router.Region], u.transitGroups)
	}
	listed := slices.Compact(slices.Sorted(slices.Values(router.UplinkIds)))
	return slices.DeleteFunc(listed, func(id uint32) bool { return !isEnrolledTransit(u.topology.Routers.Get(id)) })
}

// updateUplinks must be called at most once for a router, which may have been deleted.
func (u *planUpdate) updateUplinks(id uint32) {
	router, previousUplinks := u.topology.Routers.Get(id), u.previous.listUplinks(id)
	uplinks := u.computeUplinks(router)
	for _, transitID := range previousUplinks {
		u.downlinks.Remove(u.owner, transitID, id)
	}
	for _, transitID := range uplinks {
		if isEnrolled(router) {
			u.downlinks.Add(u.owner, transitID, id)
		}
	}
	if u.uplinks.Set(u.owner, id, nil); len(uplinks) > 0 {
		u.uplinks.Set(u.owner, id, &uplinks)
	}
	u.touchRouters(id)
	u.touchRouters(previousUplinks...)
	u.touchRouters(uplinks...)
}

func (u *planUpdate) updateTerminators() {
	previous := &u.previous.topology
	for _, id := range u.topology.Terminators.ListChangedIDs(&previous.Terminators) {
		if before := previous.Terminators.Get(id); before != nil {
			u.routerTerminators.Remove(u.owner, before.RouterId, id)
			u.serviceTerminators.Remove(u.owner, before.ServiceId, id)
			u.touchRouters(before.RouterId)
		}
		if after := u.topology.Terminators.Get(id); after != nil {
			u.routerTerminators.Add(u.owner, after.RouterId, id)
			u.serviceTerminators.Add(u.owner, after.ServiceId, id)
			u.touchRouters(after.RouterId)
		}
	}
	for service := range u.topology.Services.NotSharedWith(&previous.Services) {
		for _, id := range u.serviceTerminators.Get(service.Id) {
			u.touchRouters(u.topology.Terminators.Get(id).RouterId)
		}
	}
}
