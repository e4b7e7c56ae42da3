package feed

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestCoverHoldsEveryID(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		members := []uint32{math.MaxUint32}
		for range 40 {
			members = append(members, 1+random.Uint32N(100))
		}
		var ranges idRanges
		for _, id := range members {
			ranges = ranges.appendID(id)
		}
		maxCount := []int{1, 5, 100}[seed%3]
		covered := decodeRanges(ranges.cover(maxCount).encode())
		if len(covered) > maxCount || maxCount == 5 && len(covered) < maxCount {
			t.Fatalf("seed=%d: range_count=%d, expected %d", seed, len(covered), maxCount)
		}
		for id := range uint32(102) {
			isExact := maxCount > len(members)
			if isMember := slices.Contains(members, id); covered.contains(id) != isMember && (isMember || isExact) {
				t.Fatalf("seed=%d: id=%d has is_member=%t, but ranges=%v", seed, id, isMember, covered)
			}
		}
		if !covered.contains(math.MaxUint32) {
			t.Fatalf("seed=%d: ranges=%v lack the greatest ID", seed, covered)
		}
	}
}
