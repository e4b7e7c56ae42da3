package routing

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Ten regions lie on a line, 10 ms apart. Routers 1 to 20 are transit, and router N is in region (N-1)%10.
func TestUplinksFollowCommittedRoundTrips(t *testing.T) {
	const regionCount, transitCount, routerCount = 10, 20, 120
	var regions []string
	for index := range routerCount {
		regions = append(regions, fmt.Sprint("g", index%regionCount))
	}
	n := newTestNetwork(t, transitCount, regions...)
	computeDistance := func(a, b uint32) uint32 {
		return max((a-1)%regionCount, (b-1)%regionCount) - min((a-1)%regionCount, (b-1)%regionCount)
	}
	measureMesh := func(computeRoundTripUs func(a, b uint32) uint32) {
		for a := uint32(1); a <= transitCount; a++ {
			for b := a + 1; b <= transitCount; b++ {
				n.addLinks(a, computeRoundTripUs(a, b), b)
			}
		}
	}
	countDistantUplinks := func() (count int) {
		for id := uint32(transitCount + 1); id <= routerCount; id++ {
			peers := n.BuildRouterConfig(n.UpdatePlan(n.store.Current()), ids.Router(id)).Peers
			if len(peers) != 6 {
				t.Fatalf("router %d has uplinks %v, expected six", id, peers)
			}
			for _, peer := range peers {
				if computeDistance(id, peer.Id) > 2 {
					count++
				}
			}
		}
		return count
	}
	measureMesh(func(a, b uint32) uint32 { return 1000 + 10_000*computeDistance(a, b) })
	if countDistantUplinks() == 0 {
		t.Fatal("uplinks followed measurements that are not committed")
	}
	n.put(&apiv1.ClusterSettings{ClusterId: "test", RegionNeighbors: n.ProposeRegionNeighbors(n.store.Current())})
	if count := countDistantUplinks(); count != 0 {
		t.Errorf("%d uplinks go beyond the two nearest regions", count)
	}

	// Region 2 becomes slightly nearer to region 0 than region 1 is, and region 3 slightly nearer than that.
	n.addLinks(1, 10_500, 3)
	n.addLinks(1, 10_000, 4)
	if proposed := n.ProposeRegionNeighbors(n.store.Current()); proposed != nil {
		t.Errorf("a gain of 1 ms proposed %v", proposed)
	}
	n.addLinks(1, 2000, 9)
	if proposed := n.ProposeRegionNeighbors(n.store.Current()); len(proposed) != regionCount || !slices.Equal(proposed[0].Neighbors, []string{"g8", "g3"}) {
		t.Errorf("a new short line proposed %v, expected g8 and g3 for g0", proposed)
	}

	measureMesh(func(a, b uint32) uint32 { return 1000 + 10_000*computeDistance(a, b) })
	for id := uint32(1); id <= transitCount; id++ {
		if computeDistance(id, 5) == 0 {
			n.reporters[id].Disconnect()
		}
		n.reportLink(id, &wirev1.LinkState{PeerId: 5})
		n.reportLink(id, &wirev1.LinkState{PeerId: 15})
	}
	if proposed := n.ProposeRegionNeighbors(n.store.Current()); proposed != nil {
		t.Errorf("the loss of region 4 proposed %v", proposed)
	}
}
