package routing

import (
	"cmp"
	"math"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// An edge router has regionalUplinkCount uplinks in each of uplinkRegionCount regions, and at least minUplinkCount in all.
	regionalUplinkCount = 2
	uplinkRegionCount   = 3
	minUplinkCount      = 3
)

// areLinked reports whether two transit routers have a link.
func areLinked(a, b *apiv1.Router) bool {
	isInMesh := len(a.UplinkIds) == 0 && len(b.UplinkIds) == 0
	return isInMesh || slices.Contains(a.UplinkIds, b.Id) || slices.Contains(b.UplinkIds, a.Id)
}

// uplinkCandidate is a transit router as one edge router ranks it. Less is better.
type uplinkCandidate struct {
	*apiv1.Router
	regionRank int
	score      uint64
}

func newUplinkCandidate(edge, transit *apiv1.Router, regionRank int) uplinkCandidate {
	return uplinkCandidate{transit, regionRank, protocol.HashCircuit(uint64(edge.Id)<<32|uint64(transit.Id)) >> 1}
}

func compareUplinkCandidates(a, b uplinkCandidate) int {
	return cmp.Or(cmp.Compare(a.regionRank, b.regionRank), cmp.Compare(a.score, b.score))
}

// rankRegion orders the region of edge, then its neighbors, then all other regions alike.
func rankRegion(edge *apiv1.Router, neighbors []string, region string) int {
	if region == edge.Region {
		return -1
	}
	if index := slices.Index(neighbors, region); index >= 0 {
		return index
	}
	return math.MaxInt
}

// listUplinkCandidates returns the best minUplinkCount of each group, the best first. The routers of a group share a region.
// It uses rendezvous hashing, so that adding or removing a transit router moves few links of other routers.
func listUplinkCandidates(edge *apiv1.Router, neighbors []string, groups [][]*apiv1.Router) []uplinkCandidate {
	candidates := make([]uplinkCandidate, 0, minUplinkCount*len(groups)+1)
	for _, group := range groups {
		first, regionRank := len(candidates), rankRegion(edge, neighbors, group[0].Region)
		for _, transit := range group {
			added := newUplinkCandidate(edge, transit, regionRank)
			position := len(candidates)
			for position > first && added.score < candidates[position-1].score {
				position--
			}
			if position < first+minUplinkCount {
				candidates = slices.Insert(candidates, position, added)
				candidates = candidates[:min(len(candidates), first+minUplinkCount)]
			}
		}
	}
	slices.SortFunc(candidates, compareUplinkCandidates)
	return candidates
}

// selectUplinks spreads the links of edge over its own region and the nearest others. The arguments are those of listUplinkCandidates.
func selectUplinks(edge *apiv1.Router, neighbors []string, groups [][]*apiv1.Router) []uint32 {
	var spares []uint32
	uplinks, regionalCounts := make([]uint32, 0, regionalUplinkCount*uplinkRegionCount), map[string]int{}
	for _, each := range listUplinkCandidates(edge, neighbors, groups) {
		count, isChosen := regionalCounts[each.Region]
		if count < regionalUplinkCount && (isChosen || len(regionalCounts) < uplinkRegionCount) {
			regionalCounts[each.Region]++
			uplinks = append(uplinks, each.Id)
		} else if len(uplinks)+len(spares) < minUplinkCount {
			spares = append(spares, each.Id)
		}
	}
	return append(uplinks, spares[:min(len(spares), max(0, minUplinkCount-len(uplinks)))]...)
}

// groupByRegion returns the groups of listUplinkCandidates.
func groupByRegion(transits []*apiv1.Router) (groups [][]*apiv1.Router) {
	indexes := map[string]int{}
	for _, transit := range transits {
		index, isKnown := indexes[transit.Region]
		if !isKnown {
			index, indexes[transit.Region], groups = len(groups), len(groups), append(groups, nil)
		}
		groups[index] = append(groups[index], transit)
	}
	return groups
}
