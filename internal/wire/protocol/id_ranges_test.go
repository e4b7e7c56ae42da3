package protocol

import (
	"math"
	"slices"
	"testing"
)

func TestIDRangesHoldExactlyTheirIDs(t *testing.T) {
	members := []uint32{1, 2, 3, 5, 8, 9, 11, 13, math.MaxUint32}
	parts := EncodeIDRanges(members, 2)
	if len(parts) != 3 {
		t.Errorf("parts = %v, expected 3", parts)
	}
	for offset := range uint32(20) {
		id := offset - 3
		if isFound := slices.ContainsFunc(parts, func(part []uint32) bool { return DecodeIDRanges(part).Contains(id) }); isFound != slices.Contains(members, id) {
			t.Errorf("Contains(%d) = %t", id, isFound)
		}
	}
}
