package dialer

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/score"
)

// selectListener draws by weight among the best listeners that excluded does not hold, or returns nil.
func (t *target) selectListener(now clock.Instant, excluded []uint64) (selected *offeredListener) {
	var totalWeight uint64
	var bestRank uint32
	for _, candidate := range t.offered {
		if !t.isUsable(candidate) || slices.Contains(excluded, candidate.Binding) {
			continue
		}
		rank := candidate.Rank
		if share := t.computeReturnShare(now, candidate); share < 1 && t.dialer.Random.Float64() >= share {
			rank = candidate.AvoidedRank
		}
		if selected == nil || rank < bestRank {
			totalWeight, bestRank = 0, rank
		} else if rank > bestRank {
			continue
		}
		totalWeight += uint64(candidate.Weight)
		if t.dialer.Random.Uint64N(totalWeight) < uint64(candidate.Weight) {
			selected = candidate
		}
	}
	return selected
}

// computeReturnShare returns the share of the dials that take listener at its Rank. The others take it at its AvoidedRank.
func (t *target) computeReturnShare(now clock.Instant, listener *offeredListener) float64 {
	if listener.AvoidedRank == 0 {
		return 1
	}
	return score.ComputeReturnShare(time.Duration(listener.ReturnElapsedMs)*time.Millisecond + now.Sub(t.offeredAt))
}

// hasBetterListener reports whether the ingress would refuse listener for its rank.
func (t *target) hasBetterListener(now clock.Instant, listener *offeredListener) bool {
	return slices.ContainsFunc(t.offered, func(other *offeredListener) bool {
		isBetter := other.Rank < listener.Rank && t.isUsable(other)
		return isBetter && (other.AvoidedRank < listener.Rank || t.computeReturnShare(now, other) == 1)
	})
}
