package routing

import (
	"maps"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestUplinksSurviveLossOfRegionAndOneMoreRouter(t *testing.T) {
	for _, transitCounts := range [][]int{{3, 3}, {8, 2, 2}, {3, 1, 1}, {0, 4, 4, 4}, {20, 20, 20, 20, 20}} {
		var transits []*apiv1.Router
		for region, count := range transitCounts {
			for range count {
				transits = append(transits, newRouter(uint32(len(transits)+1), string(rune('a'+region)), true))
			}
		}
		linkCounts := map[uint32]int{}
		for id := uint32(1000); id < 3000; id++ {
			uplinks, regionalCounts := selectUplinks(newRouter(id, "a", false), nil, groupByRegion(transits)), map[string]int{}
			for _, uplink := range uplinks {
				regionalCounts[transits[uplink-1].Region]++
				linkCounts[uplink]++
			}
			survivorCount := len(uplinks) - slices.Max(slices.Collect(maps.Values(regionalCounts)))
			if survivorCount < 2 || len(uplinks) > 6 || regionalCounts["a"] != min(2, transitCounts[0]) {
				t.Fatalf("transit_counts=%v: router %d has uplinks %v, expected two outside any one region", transitCounts, id, regionalCounts)
			}
		}
		if len(linkCounts) != len(transits) {
			t.Errorf("transit_counts=%v: %d of %d transit routers have links", transitCounts, len(linkCounts), len(transits))
		}
	}
}

// newRegionalNetwork has the planned links of 12 transit routers and 12 edge routers in three regions.
func newRegionalNetwork(t *testing.T) (n *testNetwork, regions []string) {
	regions = slices.Repeat([]string{"east", "central", "west"}, 8)
	positionsUs := map[string]int{"east": 0, "central": 30_000, "west": 70_000}
	n = newTestNetwork(t, 12, regions...)
	plan := n.UpdatePlan(n.store.Current())
	for index, region := range regions {
		for _, peer := range n.BuildRouterConfig(plan, ids.Router(index+1)).Peers {
			distanceUs := positionsUs[region] - positionsUs[regions[peer.Id-1]]
			n.addLinks(uint32(index+1), uint32(max(3000, distanceUs, -distanceUs)), peer.Id)
		}
	}
	return n, regions
}

func TestRoutesOfAnEntryShareNoRegion(t *testing.T) {
	n, regions := newRegionalNetwork(t)
	for ingress := uint32(13); ingress <= 24; ingress++ {
		for first := uint32(13); first <= 21; first++ {
			for _, second := range []uint32{0, first + 3} {
				if ingress == first || ingress == second {
					continue
				}
				routes := n.findRoutes(ingress, first, second, nil)
				var crossed [2][]string
				for index, route := range routes {
					for _, id := range route[1 : len(route)-1] {
						crossed[index] = append(crossed[index], regions[id-1])
					}
				}
				isShared := slices.ContainsFunc(crossed[0], func(region string) bool { return slices.Contains(crossed[1], region) })
				isLocal := regions[ingress-1] == regions[first-1]
				if isShared || isLocal && slices.ContainsFunc(crossed[0], func(region string) bool { return region != regions[first-1] }) {
					t.Errorf("routes %v cross the regions %v, expected none in common and no detour of the first", routes, crossed)
				}
			}
		}
	}
}

func TestSecondRouteAvoidsDrainingRegion(t *testing.T) {
	n, regions := newRegionalNetwork(t)
	isDraining := true
	for id := uint32(1); id <= 12; id++ {
		if drained := newRouter(id, regions[id-1], true); drained.Region != "east" {
			drained.Draining = &isDraining
			n.put(drained)
		}
	}
	for _, route := range n.findRoutes(13, 16, 19, nil) {
		if slices.ContainsFunc(route, func(id uint32) bool { return regions[id-1] != "east" }) {
			t.Errorf("route %v crosses a draining router, although the east has two uplinks", route)
		}
	}
}
