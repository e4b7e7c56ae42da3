package routing

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Measurements differ between controllers, and plans must not. So one controller commits which regions
// are near each other, and only committed neighbors move an uplink.

// Other neighbors replace the committed ones if they save a share of 1/minSavingDivisor of the round trips, and minSavingUs more.
const (
	minSavingDivisor = 5
	minSavingUs      = 2000
)

// regionRoundTrips holds the least round trip from a router of one region to a transit router of each other region.
type regionRoundTrips map[string]uint32

func (n *Network) measureRegions() map[string]regionRoundTrips {
	measured := map[string]regionRoundTrips{}
	for router := range n.routers.Load().All() {
		view := router.view.Load()
		if !view.isLive() || view.usesLastUplinks {
			continue
		}
		roundTrips := measured[view.region.Value()]
		if roundTrips == nil {
			roundTrips = regionRoundTrips{}
			measured[view.region.Value()] = roundTrips
		}
		for _, link := range view.uplinks {
			// A link that has just come up reports no round trip.
			if peer := n.readRouter(link.transit); peer.isLive() && peer.region != view.region && link.roundTripUs != 0 {
				roundTrips[peer.region.Value()] = min(cmp.Or(roundTrips[peer.region.Value()], maxRoundTripUs), link.roundTripUs)
			}
		}
	}
	return measured
}

// ProposeRegionNeighbors returns a ClusterSettings.region_neighbors that is clearly better than that of snapshot, or nil.
func (n *Network) ProposeRegionNeighbors(snapshot *store.Snapshot) (proposed []*apiv1.RegionNeighbors) {
	plan, hasTransit := n.UpdatePlan(snapshot), map[string]bool{}
	if len(plan.transitGroups) <= uplinkRegionCount || n.IsWarmingUp() {
		return nil
	}
	for _, group := range plan.transitGroups {
		hasTransit[group[0].Region] = true
	}
	neighbors, measured := maps.Clone(plan.neighbors), n.measureRegions()
	usedRegions := map[string]bool{}
	for router := range plan.topology.Routers.All() {
		usedRegions[router.Region] = true
	}
	maps.DeleteFunc(neighbors, func(region string, _ []string) bool { return !usedRegions[region] })
	isImproved := false
	for _, region := range slices.Sorted(maps.Keys(measured)) {
		if better := measured[region].findBetterNeighbors(region, neighbors[region], hasTransit); better != nil {
			if neighbors[region] != nil || len(neighbors) < store.MaxRegionNeighborsCount {
				neighbors[region], isImproved = better, true
			}
		}
	}
	if !isImproved {
		return nil
	}
	for _, region := range slices.Sorted(maps.Keys(neighbors)) {
		proposed = append(proposed, &apiv1.RegionNeighbors{Region: region, Neighbors: neighbors[region]})
	}
	return proposed
}

// findBetterNeighbors returns nil to keep committed. It does so while one of those is unreachable, so that an outage moves no link.
func (r regionRoundTrips) findBetterNeighbors(region string, committed []string, hasTransit map[string]bool) []string {
	// Without transit routers a region measures only where it has uplinks, so it must not narrow those before it has measured all.
	count, requiredCount := uplinkRegionCount, len(hasTransit)
	if hasTransit[region] {
		count, requiredCount = uplinkRegionCount-1, uplinkRegionCount-1
	}
	committed = slices.DeleteFunc(slices.Clone(committed), func(neighbor string) bool { return !hasTransit[neighbor] })
	if len(r) < requiredCount || slices.ContainsFunc(committed, func(neighbor string) bool { return r[neighbor] == 0 }) {
		return nil
	}
	nearest := slices.SortedFunc(maps.Keys(r), func(a, b string) int { return cmp.Or(cmp.Compare(r[a], r[b]), cmp.Compare(a, b)) })[:count]
	if len(committed) < count {
		return nearest
	}
	if committedUs := r.sumRoundTrips(committed[:count]); r.sumRoundTrips(nearest)+committedUs/minSavingDivisor+minSavingUs < committedUs {
		return nearest
	}
	return nil
}

func (r regionRoundTrips) sumRoundTrips(regions []string) (sumUs uint32) {
	for _, region := range regions {
		sumUs += r[region]
	}
	return sumUs
}
