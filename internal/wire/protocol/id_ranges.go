package protocol

import "slices"

// EncodeIDRanges returns the form that the lists of a PermissionSet have, in parts of at most maxRangeCount ranges. ascending has no duplicate.
func EncodeIDRanges(ascending []uint32, maxRangeCount int) (parts [][]uint32) {
	var part []uint32
	var end uint32
	for _, id := range ascending {
		switch {
		case len(part) > 0 && id == end:
			part[len(part)-1]++
		case len(part) == 2*maxRangeCount:
			parts, part = append(parts, part), []uint32{id, 1}
		default:
			part = append(part, id-end, 1)
		}
		end = id + 1
	}
	if len(part) > 0 {
		parts = append(parts, part)
	}
	return parts
}

// IDRanges holds the start and the exclusive end of each range, in ascending order.
type IDRanges []uint64

// DecodeIDRanges decodes one part of EncodeIDRanges.
func DecodeIDRanges(encoded []uint32) IDRanges {
	bounds := make(IDRanges, len(encoded)&^1)
	var bound uint64
	for index := range bounds {
		bound += uint64(encoded[index])
		bounds[index] = bound
	}
	return bounds
}

// Contains reports whether a range has id.
func (r IDRanges) Contains(id uint32) bool {
	boundCount, _ := slices.BinarySearch(r, uint64(id)+1)
	return boundCount%2 == 1
}
