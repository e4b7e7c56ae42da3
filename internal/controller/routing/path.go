package routing

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// path lists routers, ingress first. The zero path means that there is none.
type path struct {
	routers     [protocol.MaxPathLength]uint32
	length      int
	roundTripUs uint32
	cost        int64
	// isUnconfirmed means that the egress is suspect, or is only retained.
	isUnconfirmed bool
}

// listRouters aliases p.
func (p *path) listRouters() []uint32 { return p.routers[:p.length] }

func (p *path) egress() ids.Router { return ids.Router(p.routers[p.length-1]) }

func (p *path) isEmpty() bool { return p.length == 0 }

func (p *path) newRoute() *wirev1.Route {
	return &wirev1.Route{Routers: slices.Clone(p.listRouters()), RoundTripUs: p.roundTripUs}
}

// constraints restricts the hops of a path.
type constraints struct {
	avoidRouters []uint32
	// disjointFrom is a path with the same ends, whose inner routers and direct link are excluded.
	disjointFrom []uint32
	// avoidRegions excludes the transit routers of these regions. Unless it is empty, draining and suspect ones are excluded too.
	avoidRegions []int32
}

func (c *constraints) allowsTransit(transit transitRouter) bool {
	return len(c.avoidRegions) == 0 || transit.cost == hopCostUs && !slices.Contains(c.avoidRegions, transit.region)
}

func (c *constraints) allowsHop(from, to uint32) bool {
	other := c.disjointFrom
	sharesLink := len(other) == 2 && other[0] == from && other[1] == to
	sharesRouter := len(other) > 2 && slices.Contains(other[1:len(other)-1], to)
	return !sharesLink && !sharesRouter && !slices.Contains(c.avoidRouters, to)
}

// attachment is one way in which an end of a path reaches the core. A transit router attaches to itself.
type attachment struct {
	coreIndex   int
	roundTripUs uint32
}

type endpoint struct {
	*node
	count       int
	attachments [maxUplinkCount]attachment
}

func (e *endpoint) isTransit() bool { return e.coreIndex >= 0 }

// pathFinder finds paths between one ingress and one egress.
type pathFinder struct {
	graph   *graph
	ingress *endpoint
	egress  endpoint
}

func (g *graph) attachEndpoint(router *node, uplinks []uplink) endpoint {
	end := endpoint{node: router}
	if end.isTransit() {
		end.attachments[0] = attachment{coreIndex: router.coreIndex}
		end.count = 1
		return end
	}
	for _, link := range uplinks {
		if coreIndex, found := g.coreIndex[link.transit]; found {
			end.attachments[end.count] = attachment{coreIndex, link.roundTripUs}
			end.count++
		}
	}
	return end
}

// computeJitter is the same at every controller and for every refresh, so a route moves only for a reason.
func (f *pathFinder) computeJitter(entry, exit attachment) int64 {
	ends := protocol.HashCircuit(uint64(f.ingress.id)<<32 | uint64(f.egress.id))
	transits := uint64(f.graph.transits[entry.coreIndex].id)<<32 | uint64(f.graph.transits[exit.coreIndex].id)
	return int64(protocol.HashCircuit(ends^transits) % jitterUs)
}

func (f *pathFinder) allowsEntry(entry attachment, limits *constraints) bool {
	return f.ingress.isTransit() || f.allowsCoreHop(uint32(f.ingress.id), entry.coreIndex, limits)
}

// allowsCoreHop reports whether a path may go from a router to the transit router with coreIndex.
func (f *pathFinder) allowsCoreHop(from uint32, coreIndex int, limits *constraints) bool {
	transit := f.graph.transits[coreIndex]
	return (transit.id == f.egress.id || limits.allowsTransit(transit)) && limits.allowsHop(from, uint32(transit.id))
}

func (f *pathFinder) allowsExit(exit attachment, limits *constraints) bool {
	if f.egress.isTransit() {
		return true
	}
	// The first check covers the exit as an inner router, whichever hop leads to it.
	return f.allowsCoreHop(0, exit.coreIndex, limits) && limits.allowsHop(uint32(f.graph.transits[exit.coreIndex].id), uint32(f.egress.id))
}

// findPath compares the precomputed core path of each pair of attachments. It
// searches the core only if limits excludes all of those.
func (f *pathFinder) findPath(limits *constraints) path {
	if f.ingress.node == f.egress.node {
		return path{routers: [protocol.MaxPathLength]uint32{uint32(f.ingress.id)}, length: 1}
	}
	var exitBuffer [maxUplinkCount]attachment
	exits := exitBuffer[:0]
	for _, exit := range f.egress.attachments[:f.egress.count] {
		if f.allowsExit(exit, limits) {
			exits = append(exits, exit)
		}
	}
	var best path
	bestCost, excluded := int64(infiniteCost), false
	for _, entry := range f.ingress.attachments[:f.ingress.count] {
		if !f.allowsEntry(entry, limits) {
			continue
		}
		entryCost := int64(entry.roundTripUs) + f.graph.transits[entry.coreIndex].cost
		for _, exit := range exits {
			cost := entryCost + f.graph.readCore(entry.coreIndex, exit.coreIndex).cost + int64(exit.roundTripUs)
			if f.graph.transits[entry.coreIndex].region != f.graph.transits[exit.coreIndex].region {
				cost += crossingCostUs
			}
			if cost >= bestCost {
				continue
			}
			if cost += f.computeJitter(entry, exit); cost >= bestCost {
				continue
			}
			if built := f.buildPath(entry, exit, nil, limits); built.isEmpty() {
				excluded = true
			} else {
				best, bestCost = built, cost
			}
		}
	}
	if best.isEmpty() && excluded {
		return f.searchCore(exits, limits)
	}
	best.cost = bestCost
	return best
}

// buildPath follows successors, or the shortest path if that is nil. It
// returns no path if limits excludes a hop or the path is too long.
func (f *pathFinder) buildPath(entry, exit attachment, successors []int, limits *constraints) path {
	built := path{roundTripUs: entry.roundTripUs + exit.roundTripUs}
	routers := built.routers[:0]
	if !f.ingress.isTransit() {
		routers = append(routers, uint32(f.ingress.id))
	}
	routers = append(routers, uint32(f.graph.transits[entry.coreIndex].id))
	for current := entry.coreIndex; current != exit.coreIndex; {
		next := int(f.graph.readCore(current, exit.coreIndex).next)
		if successors != nil {
			next = successors[current]
		}
		nextID := uint32(f.graph.transits[next].id)
		if len(routers) == protocol.MaxPathLength-1 || !f.allowsCoreHop(routers[len(routers)-1], next, limits) {
			return path{}
		}
		built.roundTripUs += uint32(f.graph.readCore(current, next).linkRoundTripUs)
		routers, current = append(routers, nextID), next
	}
	if !f.egress.isTransit() {
		routers = append(routers, uint32(f.egress.id))
	}
	built.length = len(routers)
	return built
}

// searchCore runs Dijkstra's algorithm backward from exits.
func (f *pathFinder) searchCore(exits []attachment, limits *constraints) path {
	transits := f.graph.transits
	costs := slices.Repeat([]int64{infiniteCost}, len(transits))
	successors, settled := make([]int, len(transits)), make([]bool, len(transits))
	exitOf := make([]attachment, len(transits))
	for _, exit := range exits {
		costs[exit.coreIndex] = int64(exit.roundTripUs) + transits[exit.coreIndex].cost
		exitOf[exit.coreIndex] = exit
	}
	for {
		nearest := -1
		for i, cost := range costs {
			if !settled[i] && cost < infiniteCost && (nearest < 0 || cost < costs[nearest]) {
				nearest = i
			}
		}
		if nearest < 0 {
			break
		}
		settled[nearest] = true
		for i, transit := range transits {
			roundTripUs := f.graph.readCore(nearest, i).linkRoundTripUs
			cost := costs[nearest] + int64(roundTripUs) + transit.cost
			if roundTripUs >= 0 && cost < costs[i] && f.allowsCoreHop(uint32(transit.id), nearest, limits) {
				costs[i], successors[i], exitOf[i] = cost, nearest, exitOf[nearest]
			}
		}
	}
	var best path
	bestCost := int64(infiniteCost)
	for _, entry := range f.ingress.attachments[:f.ingress.count] {
		if cost := costs[entry.coreIndex] + int64(entry.roundTripUs); cost < bestCost && f.allowsEntry(entry, limits) {
			best, bestCost = f.buildPath(entry, exitOf[entry.coreIndex], successors, limits), cost
		}
	}
	best.cost = bestCost
	return best
}
