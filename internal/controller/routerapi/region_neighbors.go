package routerapi

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// BuildNeighborUpdate returns a transaction that commits the nearest regions of each region, if this controller
// leads and the previous call has found the same improvement. Otherwise it is empty. Calls must not overlap.
func (g *Gateway) BuildNeighborUpdate() *apiv1.Transaction {
	state, previous := g.ReadState(), g.proposedNeighbors
	if g.proposedNeighbors = nil; g.isLeader(&state) && state.Snapshot.ActiveRevision() >= store.Revision3 {
		g.proposedNeighbors = g.network.ProposeRegionNeighbors(state.Snapshot)
	}
	if previous == nil || !slices.EqualFunc(previous, g.proposedNeighbors, (*apiv1.RegionNeighbors).EqualVT) {
		return store.Put()
	}
	return store.Put(&apiv1.ClusterSettings{RegionNeighbors: previous})
}
