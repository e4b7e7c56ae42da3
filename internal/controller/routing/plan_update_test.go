package routing

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const randomRouterCount, randomRegionCount = 60, 6

// drawEdit returns a transaction that changes a router, a terminator, a service or region_neighbors. It may be invalid.
func drawEdit(random *rand.Rand) *apiv1.Transaction {
	drawName := func(prefix string, count int) string { return fmt.Sprint(prefix, 1+random.IntN(count)) }
	deleteObject := func(kind apiv1.Kind, name string) *apiv1.Transaction {
		return &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: kind, Name: name}}}
	}
	switch random.IntN(16) {
	case 0, 1:
		return deleteObject(apiv1.Kind_KIND_ROUTER, drawName("r", randomRouterCount))
	case 2:
		return deleteObject(apiv1.Kind_KIND_SERVICE, drawName("s", 4))
	case 3:
		return store.Put(&apiv1.Service{Name: drawName("s", 4), Addresses: []string{drawName("host.example.n", 1000) + "x"}, Ports: []string{"tcp/80"}})
	case 4, 5:
		return store.Put(&apiv1.Terminator{Name: drawName("t", 9), Service: drawName("s", 4), Router: drawName("r", randomRouterCount), Target: drawName("target:", 9)})
	case 6:
		neighbors := &apiv1.RegionNeighbors{Region: drawName("g", randomRegionCount), Neighbors: []string{drawName("g", randomRegionCount), drawName("g", randomRegionCount)}}
		return store.Put(&apiv1.ClusterSettings{ClusterId: "test", RegionNeighbors: []*apiv1.RegionNeighbors{neighbors}})
	}
	router := &apiv1.Router{Name: drawName("r", randomRouterCount), Region: drawName("g", randomRegionCount), Transit: random.IntN(4) == 0, Draining: new(random.IntN(20) == 0)}
	if random.IntN(4) > 0 {
		router.PublicKey = newKey(random.Uint32())
		router.ExchangeKey = router.PublicKey
	}
	if !router.Transit && random.IntN(3) == 0 {
		router.Uplinks = []string{drawName("r", randomRouterCount)}
	}
	return store.Put(router)
}

func TestIncrementalPlanEqualsPlanFromScratch(t *testing.T) {
	for seed := range uint64(8) {
		n, random, appliedCount := newTestNetwork(t, 0), rand.New(rand.NewPCG(seed, 0)), 0
		for step := range 300 {
			previous := n.UpdatePlan(n.store.Current())
			for range 1 + random.IntN(3) {
				if n.commit(drawEdit(random)) == nil {
					appliedCount++
				}
			}
			snapshot := n.store.Current()
			incremental, scratch := n.UpdatePlan(snapshot), new(Plan).Update(snapshot)
			changed, isAll := incremental.ListChangedRouters(previous)
			for id := range ids.Router(snapshot.LastID(apiv1.Kind_KIND_ROUTER) + 1) {
				config := incremental.buildConfig(id)
				if expected := scratch.buildConfig(id); !config.EqualVT(expected) {
					t.Fatalf("seed=%d step=%d router=%d: config = %v, expected %v", seed, step, id, config, expected)
				}
				if !isAll && !slices.Contains(changed, id) && !config.EqualVT(previous.buildConfig(id)) {
					t.Fatalf("seed=%d step=%d: the configuration of router %d has changed, and is not among %v", seed, step, id, changed)
				}
				committed, view := snapshot.Router(id), n.readRouter(id)
				if (committed == nil) != (view == nil) || view != nil && !slices.Equal(view.plannedUplinks, scratch.listPlannedUplinks(committed)) {
					t.Fatalf("seed=%d step=%d: the network has view %+v of router %v", seed, step, view, committed)
				}
			}
		}
		if appliedCount < 300 {
			t.Errorf("seed=%d: applied_count=%d, expected most edits to be valid", seed, appliedCount)
		}
	}
}

// Controllers of v0.4.1 sort all transit routers in this way, and both releases plan side by side during an upgrade.
func TestUplinkCandidatesAreTheBestOfAFullSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		var transits []*apiv1.Router
		regionCount := 1 + random.IntN(6)
		for id := range uint32(random.IntN(30)) {
			transits = append(transits, newRouter(id+1, fmt.Sprint(random.IntN(regionCount)), true))
		}
		edge := newRouter(100+random.Uint32N(1000), fmt.Sprint(random.IntN(regionCount+1)), false)
		computeScore := func(transit *apiv1.Router) uint64 {
			return protocol.HashCircuit(uint64(edge.Id)<<32|uint64(transit.Id)) >> 1
		}
		var expected, spares []uint32
		regionalCounts := map[string]int{}
		for _, each := range slices.SortedFunc(slices.Values(transits), func(a, b *apiv1.Router) int {
			return cmp.Or(ordered.CompareBools(a.Region != edge.Region, b.Region != edge.Region), cmp.Compare(computeScore(a), computeScore(b)))
		}) {
			if count, isChosen := regionalCounts[each.Region]; count < 2 && (isChosen || len(regionalCounts) < 3) {
				regionalCounts[each.Region]++
				expected = append(expected, each.Id)
			} else {
				spares = append(spares, each.Id)
			}
		}
		expected = append(expected, spares[:min(len(spares), max(0, 3-len(expected)))]...)
		if uplinks := selectUplinks(edge, nil, groupByRegion(transits)); !slices.Equal(uplinks, expected) {
			t.Fatalf("edge=%v: uplinks = %v, expected %v", edge, uplinks, expected)
		}
	}
}

func TestIncrementalUplinksEqualAScanOfAllLinks(t *testing.T) {
	const routerCount, transitCount = 14, 6
	for seed := range uint64(20) {
		n, random := newTestNetwork(t, transitCount, slices.Repeat([]string{"east"}, routerCount)...), rand.New(rand.NewPCG(seed, 0))
		for step := range 400 {
			id := 1 + random.Uint32N(routerCount)
			link := &wirev1.LinkState{PeerId: 1 + random.Uint32N(routerCount+1), Up: random.IntN(5) > 0, RoundTripUs: random.Uint32N(3), PeerIncarnation: testIncarnation}
			switch action := random.IntN(100); {
			case n.findRouter(ids.Router(id)) == nil:
			case action < 1:
				n.check(n.commit(&apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_ROUTER, Name: fmt.Sprint("r", id)}}}))
				n.UpdatePlan(n.store.Current())
			case action < 5:
				n.put(newRouter(id, "east", random.IntN(2) == 0))
			case action < 10:
				n.reporters[id].Disconnect()
			case action < 16:
				n.connect(id, testIncarnation+random.Uint64N(5)/4)
			default:
				n.check(n.reporters[id].ReportLinks(&wirev1.LinkReport{Full: action < 20, Links: []*wirev1.LinkState{link}}))
			}
			for router := range n.routers.Load().All() {
				var expected []uplink
				for peer := range n.routers.Load().All() {
					if link, isUp := describeUplink(router, peer); isUp && peer.isTransit {
						expected = append(expected, link)
					}
				}
				if view := router.view.Load(); !view.usesLastUplinks && len(expected) <= maxUplinkCount && !slices.Equal(view.uplinks, expected) {
					t.Fatalf("seed=%d step=%d router=%d: uplinks = %v, expected %v", seed, step, router.id, view.uplinks, expected)
				}
			}
		}
	}
}

// newEnrolledFleet has routerCount routers in three regions, 1.5% of them transit. None is connected.
func newEnrolledFleet(t testing.TB, routerCount uint32) *testNetwork {
	n := newTestNetwork(t, 0)
	var routers []proto.Message
	for id := uint32(1); id <= routerCount; id++ {
		routers = append(routers, newRouter(id, fmt.Sprint("g", id%3), id <= routerCount*3/200))
	}
	n.put(routers...)
	return n
}

func TestNewEdgeRouterTouchesOnlyItselfAndItsUplinks(t *testing.T) {
	n := newEnrolledFleet(t, 2000)
	previous := n.UpdatePlan(n.store.Current())
	n.put(newRouter(2001, "g0", false))
	if changed, isAll := n.UpdatePlan(n.store.Current()).ListChangedRouters(previous); isAll || len(changed) != 1+regionalUplinkCount*uplinkRegionCount {
		t.Errorf("changed = %v, is_all = %t, expected the router and its six uplinks", changed, isAll)
	}
}

func BenchmarkAddRouter(b *testing.B) {
	for _, isTransit := range []bool{false, true} {
		b.Run(fmt.Sprint("transit=", isTransit), func(b *testing.B) {
			n := newEnrolledFleet(b, 40_000)
			for id := uint32(40_001); b.Loop(); id++ {
				n.put(newRouter(id, "g0", isTransit))
			}
		})
	}
}
