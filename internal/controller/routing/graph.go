package routing

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Costs are in microseconds of round trip.
const (
	// hopCostUs exceeds jitterUs, so that jitter never adds a hop.
	hopCostUs = 10_000
	// jitterUs is the greatest of the hashed costs that spread routes over paths of similar latency.
	jitterUs = 5_000
	// crossingCostUs favors a path whose transit routers are all in one region, which leaves the others to the second route.
	crossingCostUs = hopCostUs
	// drainingCostUs makes a draining or suspect router the last resort.
	drainingCostUs = 2 * maxRoundTripUs
	// infiniteCost can be added to itself without overflow.
	infiniteCost = math.MaxInt64 / 4
)

type node struct {
	state    *routerState
	id       ids.Router
	region   int
	draining bool
	// coreIndex is -1 unless the router is a transit router.
	coreIndex int
	// passKey is derived from exchangeKey on first use.
	passKey     atomic.Pointer[token.PassKey]
	exchangeKey []byte
}

// transitRouter is small and stored by value, so that the core's routers stay in the cache.
type transitRouter struct {
	id     ids.Router
	region int32
	// cost is that of passing through the router.
	cost int64
}

func newTransitRouter(router *node) transitRouter {
	transit := transitRouter{id: router.id, region: int32(router.region), cost: hopCostUs}
	if router.draining || router.state.reachability.Load().isSuspect {
		transit.cost += drainingCostUs
	}
	return transit
}

// coreEntry describes one ordered pair of transit routers.
type coreEntry struct {
	// cost is that of the shortest path: its round trips, and the transit cost of each router but the first.
	cost int64
	// next is the core index of the second router of that path.
	next int32
	// linkRoundTripUs is -1 if the two have no link.
	linkRoundTripUs int32
}

// regionDistances is a square matrix of costs, in multiples of jitterUs.
type regionDistances struct {
	count int
	costs []int64
}

func (d *regionDistances) findCost(from, to int) int64 { return d.costs[from*d.count+to] }

// graph is immutable. Only the transit core has shortest paths, so a change of
// an edge link rebuilds nothing.
type graph struct {
	nodes     map[ids.Router]*node
	transits  []transitRouter
	coreIndex map[ids.Router]int
	core      []coreEntry
	// regions keeps its address for as long as the nodes and its content stay the same.
	regions *regionDistances
}

// newGraph returns a graph that lacks core until withLinks.
func newGraph(configs []*apiv1.Router, routers map[ids.Router]*routerState) *graph {
	layout := &graph{nodes: make(map[ids.Router]*node, len(configs)), coreIndex: map[ids.Router]int{}}
	regionIndexes := map[string]int{}
	for _, config := range configs {
		if _, found := regionIndexes[config.Region]; !found {
			regionIndexes[config.Region] = len(regionIndexes)
		}
		id := ids.Router(config.Id)
		added := &node{state: routers[id], id: id, region: regionIndexes[config.Region], draining: config.GetDraining(), coreIndex: -1, exchangeKey: config.ExchangeKey}
		if config.Transit {
			added.coreIndex = len(layout.transits)
			layout.coreIndex[id] = added.coreIndex
			layout.transits = append(layout.transits, newTransitRouter(added))
		}
		layout.nodes[id] = added
	}
	layout.regions = &regionDistances{count: len(regionIndexes)}
	return layout
}

func (g *graph) readCore(from, to int) *coreEntry { return &g.core[from*len(g.transits)+to] }

// withLinks returns a copy of g with the shortest paths over links, by Floyd-Warshall.
func (g *graph) withLinks(links map[linkKey]uint32) *graph {
	result, count := *g, len(g.transits)
	result.transits = make([]transitRouter, count)
	for i, transit := range g.transits {
		result.transits[i] = newTransitRouter(g.nodes[transit.id])
	}
	result.core = slices.Repeat([]coreEntry{{cost: infiniteCost, linkRoundTripUs: -1}}, count*count)
	for i := range count {
		result.readCore(i, i).cost = 0
	}
	for key, roundTripUs := range links {
		first, second := g.coreIndex[key.first], g.coreIndex[key.second]
		for _, ends := range [2][2]int{{first, second}, {second, first}} {
			cost := int64(roundTripUs) + result.transits[ends[1]].cost
			*result.readCore(ends[0], ends[1]) = coreEntry{cost: cost, next: int32(ends[1]), linkRoundTripUs: int32(roundTripUs)}
		}
	}
	for via := range count {
		viaRow := result.core[via*count:][:count]
		for from := range count {
			row := result.core[from*count:][:count]
			toVia := row[via]
			for to := range row {
				if cost := toVia.cost + viaRow[to].cost; cost < row[to].cost {
					row[to].cost, row[to].next = cost, toVia.next
				}
			}
		}
	}
	if costs := result.computeRegionCosts(); !slices.Equal(costs, g.regions.costs) {
		result.regions = &regionDistances{count: g.regions.count, costs: costs}
	}
	return &result
}

// computeRegionCosts takes the closest pair of transit routers of two regions as their distance.
func (g *graph) computeRegionCosts() []int64 {
	count := g.regions.count
	costs := slices.Repeat([]int64{maxRoundTripUs}, count*count)
	for region := range count {
		costs[region*count+region] = 0
	}
	for fromIndex, from := range g.transits {
		for toIndex, to := range g.transits {
			cost := &costs[int(from.region)*count+int(to.region)]
			*cost = min(*cost, g.readCore(fromIndex, toIndex).cost/jitterUs*jitterUs)
		}
	}
	return costs
}
