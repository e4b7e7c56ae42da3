package routing

import (
	"math/rand/v2"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxHintCount bounds each list of hints. Later entries are ignored.
const maxHintCount = 64

// Path lists routers, ingress first. It is a value, so that a dial allocates
// none. The zero Path means that there is no path.
type Path struct {
	routers     [circuit.MaxPathLength]uint32
	length      int
	RoundTripUs uint32
}

// Routers aliases p.
func (p *Path) Routers() []uint32 { return p.routers[:p.length] }

// IsEmpty reports whether p is the zero Path.
func (p *Path) IsEmpty() bool { return p.length == 0 }

// constraints restricts the hops of a path.
type constraints struct {
	avoidLinks []*wirev1.Link
	// disjointFrom holds paths with the same ends, whose inner routers and direct link are excluded.
	disjointFrom [2][]uint32
}

func (c *constraints) allowsHop(from, to uint32) bool {
	for _, link := range c.avoidLinks {
		if link.From == from && link.To == to || link.From == to && link.To == from {
			return false
		}
	}
	for _, path := range c.disjointFrom {
		if len(path) == 2 && path[0] == from && path[1] == to || len(path) > 2 && slices.Contains(path[1:len(path)-1], to) {
			return false
		}
	}
	return true
}

// attachment is one way in which an end of a path reaches the core. A transit router attaches to itself.
type attachment struct {
	coreIndex   int
	roundTripUs uint32
}

type endpoint struct {
	node *node
	// id, region and isTransit repeat node, so that a cached endpoint need not load it.
	id          ids.Router
	region      int
	isTransit   bool
	count       int
	attachments [maxUplinkCount]attachment
}

// pathFinder finds paths between one ingress and one egress.
type pathFinder struct {
	graph           *graph
	ingress, egress endpoint
}

func (g *graph) attachEndpoint(end *endpoint, router *node, reachable *reachability) {
	end.node, end.id, end.region, end.isTransit, end.count = router, router.id, router.region, router.coreIndex >= 0, 0
	if end.isTransit {
		end.attachments[0], end.count = attachment{coreIndex: router.coreIndex}, 1
		return
	}
	for _, link := range reachable.uplinks {
		if coreIndex, found := g.coreIndex[link.transit]; found {
			end.attachments[end.count] = attachment{coreIndex, link.roundTripUs}
			end.count++
		}
	}
}

func (f *pathFinder) allowsEntry(entry attachment, limits *constraints) bool {
	return f.ingress.isTransit || limits.allowsHop(uint32(f.ingress.id), uint32(f.graph.transits[entry.coreIndex].id))
}

func (f *pathFinder) allowsExit(exit attachment, limits *constraints) bool {
	if f.egress.isTransit {
		return true
	}
	transit := uint32(f.graph.transits[exit.coreIndex].id)
	// The first check covers the exit as an inner router, whichever hop leads to it.
	return limits.allowsHop(0, transit) && limits.allowsHop(transit, uint32(f.egress.id))
}

// findPath compares the precomputed core path of each pair of attachments. It
// searches the core only if limits excludes all of those.
func (f *pathFinder) findPath(limits *constraints) Path {
	if f.ingress.node == f.egress.node {
		return Path{routers: [circuit.MaxPathLength]uint32{uint32(f.ingress.id)}, length: 1}
	}
	var exitBuffer [maxUplinkCount]attachment
	exits := exitBuffer[:0]
	for _, exit := range f.egress.attachments[:f.egress.count] {
		if f.allowsExit(exit, limits) {
			exits = append(exits, exit)
		}
	}
	var best Path
	bestCost, excluded := int64(infiniteCost), false
	for _, entry := range f.ingress.attachments[:f.ingress.count] {
		if !f.allowsEntry(entry, limits) {
			continue
		}
		entryCost := int64(entry.roundTripUs) + f.graph.transits[entry.coreIndex].cost
		for _, exit := range exits {
			cost := entryCost + f.graph.readCore(entry.coreIndex, exit.coreIndex).cost + int64(exit.roundTripUs)
			if cost >= bestCost {
				continue
			}
			if cost += rand.Int64N(jitterUs); cost >= bestCost {
				continue
			}
			if path := f.buildPath(entry, exit, nil, limits); path.IsEmpty() {
				excluded = true
			} else {
				best, bestCost = path, cost
			}
		}
	}
	if best.IsEmpty() && excluded {
		return f.searchCore(exits, limits)
	}
	return best
}

// buildPath follows successors, or the shortest path if that is nil. It
// returns no path if limits excludes a hop or the path is too long.
func (f *pathFinder) buildPath(entry, exit attachment, successors []int, limits *constraints) Path {
	path := Path{RoundTripUs: entry.roundTripUs + exit.roundTripUs}
	routers := path.routers[:0]
	if !f.ingress.isTransit {
		routers = append(routers, uint32(f.ingress.id))
	}
	routers = append(routers, uint32(f.graph.transits[entry.coreIndex].id))
	for current := entry.coreIndex; current != exit.coreIndex; {
		next := int(f.graph.readCore(current, exit.coreIndex).next)
		if successors != nil {
			next = successors[current]
		}
		nextID := uint32(f.graph.transits[next].id)
		if len(routers) == circuit.MaxPathLength-1 || !limits.allowsHop(routers[len(routers)-1], nextID) {
			return Path{}
		}
		path.RoundTripUs += uint32(f.graph.readCore(current, next).linkRoundTripUs)
		routers, current = append(routers, nextID), next
	}
	if !f.egress.isTransit {
		routers = append(routers, uint32(f.egress.id))
	}
	path.length = len(routers)
	return path
}

// searchCore runs Dijkstra's algorithm backward from exits.
func (f *pathFinder) searchCore(exits []attachment, limits *constraints) Path {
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
			if roundTripUs >= 0 && cost < costs[i] && limits.allowsHop(uint32(transit.id), uint32(transits[nearest].id)) {
				costs[i], successors[i], exitOf[i] = cost, nearest, exitOf[nearest]
			}
		}
	}
	var best Path
	bestCost := int64(infiniteCost)
	for _, entry := range f.ingress.attachments[:f.ingress.count] {
		if cost := costs[entry.coreIndex] + int64(entry.roundTripUs); cost < bestCost && f.allowsEntry(entry, limits) {
			best, bestCost = f.buildPath(entry, exitOf[entry.coreIndex], successors, limits), cost
		}
	}
	return best
}

// findBackup returns a path that shares no inner router with primary, nor with avoided if possible.
func (f *pathFinder) findBackup(primary, avoided []uint32, avoidLinks []*wirev1.Link) Path {
	if len(primary) == 1 {
		return Path{}
	}
	backup := f.findPath(&constraints{avoidLinks: avoidLinks, disjointFrom: [2][]uint32{primary, avoided}})
	if backup.IsEmpty() && avoided != nil {
		if backup = f.findPath(&constraints{avoidLinks: avoidLinks, disjointFrom: [2][]uint32{primary}}); slices.Equal(backup.Routers(), avoided) {
			return Path{}
		}
	}
	return backup
}

// Reroute returns new paths for a circuit on current, which must pass
// circuit.CheckPath. With keepPath, only backup can be non-empty.
func (n *Network) Reroute(current []uint32, keepPath bool, avoidLinks []*wirev1.Link) (primary, backup Path) {
	finder := pathFinder{graph: n.graph.Load()}
	ingress, egress := finder.graph.nodes[ids.Router(current[0])], finder.graph.nodes[ids.Router(current[len(current)-1])]
	if ingress == nil || egress == nil || ingress == egress {
		return Path{}, Path{}
	}
	finder.graph.attachEndpoint(&finder.ingress, ingress, ingress.state.reachability.Load())
	finder.graph.attachEndpoint(&finder.egress, egress, egress.state.reachability.Load())
	avoidLinks = limitHints(avoidLinks)
	if keepPath {
		return Path{}, finder.findBackup(current, nil, avoidLinks)
	}
	// The failure may be anywhere on current, so a disjoint path is the most likely to work.
	for _, limits := range [...]constraints{{avoidLinks: avoidLinks, disjointFrom: [2][]uint32{current}}, {avoidLinks: avoidLinks}, {}} {
		if primary = finder.findPath(&limits); !primary.IsEmpty() && !slices.Equal(primary.Routers(), current) {
			return primary, finder.findBackup(primary.Routers(), current, avoidLinks)
		}
	}
	return Path{}, Path{}
}

func limitHints[T any](hints []T) []T { return hints[:min(len(hints), maxHintCount)] }
