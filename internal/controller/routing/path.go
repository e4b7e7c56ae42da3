package routing

import (
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

type path struct {
	// routers starts with the ingress.
	routers     []*routerView
	roundTripUs uint32
	cost        int64
}

func (p *path) egress() *routerView { return p.routers[len(p.routers)-1] }

// listInner returns the routers between the ends.
func (p *path) listInner() []*routerView { return p.routers[1:max(1, len(p.routers)-1)] }

// sharesRegion reports whether both paths cross transit routers of one region.
func (p *path) sharesRegion(other *path) bool {
	return slices.ContainsFunc(p.listInner(), func(first *routerView) bool {
		return slices.ContainsFunc(other.listInner(), func(second *routerView) bool { return first.region == second.region })
	})
}

// isUnconfirmed reports whether the egress is suspect, or is only retained.
func (p *path) isUnconfirmed() bool {
	return !p.egress().isLive() || p.egress().usesLastUplinks && len(p.routers) > 1
}

func (p *path) hasWorseEgressThan(other *path) bool {
	return p.isUnconfirmed() && !other.isUnconfirmed() || p.egress().isSlow && !other.egress().isSlow
}

func comparePaths(a, b *path) int {
	return cmp.Or(ordered.CompareBools(a.isUnconfirmed(), b.isUnconfirmed()), cmp.Compare(a.cost, b.cost))
}

// pathSearch selects the best path from one ingress to one egress.
type pathSearch struct {
	ingress, egress *routerView
	allows          hopFilter
	exits           []attachment

	// last is the last transit router of best, or nil.
	last *step
	best path
}

// findPath compares the shortest core path of each pair of attachments. It searches the core only if
// allows excludes all of those. It returns nil if there is no path, or if either end is nil.
func (f *routeFinder) findPath(egress *routerView, allows hopFilter) *path {
	if f.ingress == nil || egress == nil {
		return nil
	}
	if f.ingress.id == egress.id {
		return &path{routers: []*routerView{egress}, cost: computeEgressCost(egress)}
	}
	search := pathSearch{ingress: f.ingress, egress: egress, allows: allows, best: path{cost: infiniteCost}}
	search.exits = slices.DeleteFunc(f.graph.attach(egress), func(exit attachment) bool { return exit.id != egress.id && !allows(exit.routerView, egress) })
	entries := slices.DeleteFunc(slices.Clone(f.entries), func(entry attachment) bool { return entry.id != f.ingress.id && !allows(f.ingress, entry.routerView) })
	for _, entry := range entries {
		search.compareExits(entry.readTree(), entry)
	}
	if search.last == nil && len(entries) > 0 && len(search.exits) > 0 {
		search.compareExits(f.graph.search(entries, allows), attachment{})
	}
	if search.last == nil {
		return nil
	}
	routers := append(make([]*routerView, 0, 4), egress)
	for current := search.last; current != nil; current = current.previous {
		routers = append(routers, current.router)
	}
	routers = slices.CompactFunc(append(routers, f.ingress), func(a, b *routerView) bool { return a.id == b.id })
	slices.Reverse(routers)
	return &path{routers, search.best.roundTripUs, search.best.cost + computeEgressCost(egress)}
}

func computeEgressCost(egress *routerView) int64 {
	switch {
	case egress.isDraining:
		return drainingCostUs
	case egress.isSlow:
		return slowCostUs
	}
	return 0
}

// compareExits considers the path of paths to each exit, after the link of entry.
func (s *pathSearch) compareExits(paths tree, entry attachment) {
	for _, exit := range s.exits {
		last := &paths[exit.index]
		cost := last.cost + entry.computeLinkCost() + exit.computeLinkCost()
		if cost >= s.best.cost {
			continue
		}
		if cost += s.computeJitter(last); last.first.region != exit.region {
			cost += crossingCostUs
		}
		if cost < s.best.cost && s.allowsCorePath(last) {
			s.last, s.best = last, path{cost: cost, roundTripUs: entry.roundTripUs + last.roundTripUs + exit.roundTripUs}
		}
	}
}

// computeJitter is the same at every controller and for every refresh, so a route moves only for a reason.
func (s *pathSearch) computeJitter(last *step) int64 {
	ends := protocol.HashCircuit(uint64(s.ingress.id)<<32 | uint64(s.egress.id))
	return int64(protocol.HashCircuit(ends^(uint64(last.first.id)<<32|uint64(last.router.id))) % jitterUs)
}

func (s *pathSearch) allowsCorePath(last *step) bool {
	length := 2
	for ; last != nil; last = last.previous {
		if last.previous != nil && !s.allows(last.previous.router, last.router) {
			return false
		}
		if last.router.id != s.ingress.id && last.router.id != s.egress.id {
			length++
		}
	}
	return length <= protocol.MaxPathLength
}
