package feed

import (
	"cmp"
	"math"
	"slices"
)

// idRange holds the IDs from start, and before end.
type idRange struct{ start, end uint64 }

// idRanges is a set of IDs, once its ranges are ascending and disjoint.
type idRanges []idRange

// everyID holds the IDs of all objects.
var everyID = idRanges{{1, math.MaxUint32 + 1}}

func decodeRanges(encoded []uint32) idRanges {
	ranges := make(idRanges, len(encoded)/2)
	var end uint64
	for index := range ranges {
		start := end + uint64(encoded[2*index])
		end = start + uint64(encoded[2*index+1])
		ranges[index] = idRange{start, end}
	}
	return ranges
}

// encode returns pairs of a distance from the end of the previous range and a length.
func (r idRanges) encode() (encoded []uint32) {
	var end uint64
	for _, next := range r {
		encoded = append(encoded, uint32(next.start-end), uint32(next.end-next.start))
		end = next.end
	}
	return encoded
}

// appendID extends the last range if id follows it.
func (r idRanges) appendID(id uint32) idRanges {
	if last := len(r) - 1; last >= 0 && r[last].end == uint64(id) {
		r[last].end++
		return r
	}
	return append(r, idRange{uint64(id), uint64(id) + 1})
}

func (r idRanges) contains(id uint32) bool {
	index, _ := slices.BinarySearchFunc(r, uint64(id)+1, func(each idRange, end uint64) int { return cmp.Compare(each.end, end) })
	return index < len(r) && r[index].start <= uint64(id)
}

// cover returns the smallest superset of r that has at most maxCount ranges. r may be unordered, and is overwritten.
func (r idRanges) cover(maxCount int) idRanges {
	slices.SortFunc(r, func(a, b idRange) int { return cmp.Compare(a.start, b.start) })
	r = r.joinRanges(func(int64) bool { return false })
	if len(r) <= maxCount {
		return r
	}
	gaps := make([]int64, len(r)-1)
	for index := range gaps {
		gaps[index] = int64(r[index+1].start - r[index].end)
	}
	slices.Sort(gaps)
	joinCount := len(r) - maxCount
	maxGap := gaps[joinCount-1]
	tieCount := joinCount - slices.Index(gaps, maxGap)
	return r.joinRanges(func(gap int64) bool {
		if gap == maxGap {
			tieCount--
			return tieCount >= 0
		}
		return gap < maxGap
	})
}

// joinRanges joins the ascending ranges that touch or overlap, and those whose gap isJoined selects.
func (r idRanges) joinRanges(isJoined func(gap int64) bool) idRanges {
	joined := r[:0]
	for _, next := range r {
		last := len(joined) - 1
		if last >= 0 && (next.start <= joined[last].end || isJoined(int64(next.start-joined[last].end))) {
			joined[last].end = max(joined[last].end, next.end)
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}
