package routerapi

import (
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// BuildNeighborUpdate returns a transaction that commits the nearest regions of each region, if this controller
// leads and the previous call has found an improvement too. Otherwise it is empty. Calls must not overlap.
func (g *Gateway) BuildNeighborUpdate() *apiv1.Transaction {
	var proposed []*apiv1.RegionNeighbors
	if state := g.ReadState(); g.isLeader(&state) && state.Snapshot.ActiveRevision() >= store.Revision3 {
		proposed = g.network.ProposeRegionNeighbors(state.Snapshot)
	}
	// The two proposals need not be equal: regions that are about equally near swap ranks at each measurement.
	isConfirmed := proposed != nil && g.hasProposedNeighbors
	if g.hasProposedNeighbors = proposed != nil && !isConfirmed; !isConfirmed {
		return store.Put()
	}
	return store.Put(&apiv1.ClusterSettings{RegionNeighbors: proposed})
}
