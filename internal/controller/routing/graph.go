package routing

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/score"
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
	// slowCostUs is the longest detour that a path takes to avoid a slow router or link.
	slowCostUs = int64(score.MaxDelay / time.Microsecond)
	// infiniteCost can be added to itself without overflow.
	infiniteCost = math.MaxInt64 / 4
)

// isLastResort reports whether paths should cross the router only if there is no other way.
func (r *routerView) isLastResort() bool { return r.isDraining || r.isSuspect }

// graph is the core: the transit routers and their links. It is immutable, and computes each shortest
// path on first use. A change of an edge link rebuilds nothing.
type graph struct {
	transits []*transit
	byID     map[ids.Router]*transit
	// distances holds the cost from a region to each one that it reaches, in multiples of jitterUs.
	distances map[[2]region]int64
}

type transit struct {
	*routerView
	// index is in graph.transits, and in each tree.
	index int
	links []attachment
	// readTree returns the shortest paths from this router.
	readTree func() tree
}

// attachment is a link to a transit router. A transit router at the end of a path attaches to itself.
type attachment struct {
	*transit
	roundTripUs uint32
	// isLinkSlow is about the link alone, and routerView.isSlow about the transit router.
	isLinkSlow bool
}

// tree holds the last step of the best path to each transit router.
type tree []step

type step struct {
	router *routerView
	// previous is nil at the first router of the path.
	previous *step
	first    *routerView
	// cost sums the round trips and the cost of each transit router. It is infiniteCost if there is no path.
	cost        int64
	roundTripUs uint32
	isFinal     bool
}

// hopFilter reports whether a path may go from one router to another.
type hopFilter func(from, to *routerView) bool

func allowAll(_, _ *routerView) bool { return true }

func (n *Network) readGraph() *graph {
	build := n.graph.Load()
	if build == nil {
		build = n.prepareGraph()
	}
	return (*build)()
}

// prepareGraph holds the mutex only to read the views, so that no report waits for the build.
func (n *Network) prepareGraph() *func() *graph {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.graph.Load() == nil {
		views := make([]*routerView, len(n.transitRouters))
		for index, router := range n.transitRouters {
			views[index] = router.view.Load()
		}
		n.graph.Store(new(sync.OnceValue(func() *graph { return newGraph(views) })))
	}
	return n.graph.Load()
}

func newGraph(routers []*routerView) *graph {
	g := &graph{byID: map[ids.Router]*transit{}, distances: map[[2]region]int64{}}
	byRegion := map[region][]attachment{}
	for index, router := range routers {
		added := &transit{routerView: router, index: index}
		added.readTree = sync.OnceValue(func() tree { return g.search([]attachment{{transit: added}}, allowAll) })
		byRegion[added.region] = append(byRegion[added.region], attachment{transit: added})
		g.transits = append(g.transits, added)
		g.byID[added.id] = added
	}
	for _, router := range g.transits {
		router.links = g.listLinks(router.routerView)
	}
	// The distance of two regions is that of their closest pair of transit routers.
	for from, sources := range byRegion {
		for _, last := range slices.DeleteFunc(g.search(sources, allowAll), func(last step) bool { return last.router == nil }) {
			g.distances[[2]region{from, last.router.region}] = min(g.findDistance(from, last.router.region), (last.cost-hopCostUs)/jitterUs*jitterUs)
		}
	}
	return g
}

func (g *graph) listLinks(router *routerView) []attachment {
	links := make([]attachment, 0, len(router.uplinks))
	for _, link := range router.uplinks {
		if peer := g.byID[link.transit]; peer != nil {
			links = append(links, attachment{peer, link.roundTripUs, link.isSlow})
		}
	}
	return links
}

// attach returns the ways in which the end of a path reaches the core.
func (g *graph) attach(router *routerView) []attachment {
	if self := g.byID[router.id]; self != nil {
		return []attachment{{transit: self}}
	}
	return g.listLinks(router)
}

// search runs Dijkstra's algorithm from all of sources at once.
func (g *graph) search(sources []attachment, allows hopFilter) tree {
	steps := slices.Repeat(tree{{cost: infiniteCost}}, len(g.transits))
	for _, source := range sources {
		steps[source.index] = step{router: source.routerView, first: source.routerView, cost: source.computeCost(), roundTripUs: source.roundTripUs}
	}
	for {
		nearest, leastCost := -1, int64(infiniteCost)
		for index := range steps {
			if !steps[index].isFinal && steps[index].cost < leastCost {
				nearest, leastCost = index, steps[index].cost
			}
		}
		if nearest < 0 {
			return steps
		}
		from := &steps[nearest]
		from.isFinal = true
		for _, link := range g.transits[nearest].links {
			if cost := from.cost + link.computeCost(); cost < steps[link.index].cost && allows(from.router, link.routerView) {
				steps[link.index] = step{router: link.routerView, previous: from, first: from.first, cost: cost, roundTripUs: from.roundTripUs + link.roundTripUs}
			}
		}
	}
}

// computeCost returns the cost of the link, and of passing through its transit router.
func (a attachment) computeCost() int64 {
	cost := a.computeLinkCost() + hopCostUs
	if a.isLastResort() {
		cost += drainingCostUs
	}
	if a.isSlow {
		cost += slowCostUs
	}
	return cost
}

func (a attachment) computeLinkCost() int64 {
	if a.isLinkSlow {
		return int64(a.roundTripUs) + slowCostUs
	}
	return int64(a.roundTripUs)
}

func (g *graph) findDistance(from, to region) int64 {
	if from == to {
		return 0
	}
	return cmp.Or(g.distances[[2]region{from, to}], maxRoundTripUs)
}
