package policy

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
)

// bitset is an immutable sparse set of IDs: its nonzero words, sorted by index.
type bitset []word

type word struct {
	index uint32
	bits  uint64
}

func newWord(id uint32) word { return word{id / 64, 1 << (id % 64)} }

// ids yields the IDs in w.
func (w word) ids() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for remaining := w.bits; remaining != 0; remaining &= remaining - 1 {
			if !yield(w.index*64 + uint32(bits.TrailingZeros64(remaining))) {
				return
			}
		}
	}
}

func compareWords(a, b word) int { return cmp.Compare(a.index, b.index) }

// toggle returns a copy of s with the membership of id inverted.
func (s bitset) toggle(id uint32) bitset {
	toggled := newWord(id)
	offset, found := slices.BinarySearchFunc(s, toggled, compareWords)
	suffix := s[offset:]
	if found {
		toggled.bits ^= suffix[0].bits
		suffix = suffix[1:]
	}
	if toggled.bits == 0 {
		return slices.Concat(s[:offset], suffix)
	}
	return slices.Concat(s[:offset], bitset{toggled}, suffix)
}

// intersect yields the nonzero words of the intersection of s and other.
func (s bitset) intersect(other bitset) iter.Seq[word] {
	return func(yield func(word) bool) {
		for i, j := 0, 0; i < len(s) && j < len(other); {
			switch a, b := s[i], other[j]; {
			case a.index < b.index:
				i++
			case a.index > b.index:
				j++
			default:
				if a.bits&b.bits != 0 && !yield(word{a.index, a.bits & b.bits}) {
					return
				}
				i++
				j++
			}
		}
	}
}

// mergeWords turns unordered nonzero words into their union, in place.
func mergeWords(words []word) bitset {
	slices.SortFunc(words, compareWords)
	merged := words[:0]
	for _, next := range words {
		if last := len(merged) - 1; last >= 0 && merged[last].index == next.index {
			merged[last].bits |= next.bits
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

func (s bitset) count() (count int) {
	for _, next := range s {
		count += bits.OnesCount64(next.bits)
	}
	return count
}

// list returns the IDs in ascending order.
func (s bitset) list() (ids []uint32) {
	for _, next := range s {
		ids = slices.AppendSeq(ids, next.ids())
	}
	return ids
}

// appendID adds id to the input of mergeWords. Ascending IDs share their words.
func appendID(words []word, id uint32) []word {
	added := newWord(id)
	if last := len(words) - 1; last >= 0 && words[last].index == added.index {
		words[last].bits |= added.bits
		return words
	}
	return append(words, added)
}

// subtract returns a copy of s without the members of other.
func (s bitset) subtract(other bitset) (remaining bitset) {
	for _, next := range s {
		if offset, found := slices.BinarySearchFunc(other, next, compareWords); found {
			next.bits &^= other[offset].bits
		}
		if next.bits != 0 {
			remaining = append(remaining, next)
		}
	}
	return remaining
}

const encodedWordSize = 12

// appendEncoded appends bytes that identify s.
func (s bitset) appendEncoded(buffer []byte) []byte {
	for _, next := range s {
		buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(buffer, next.index), next.bits)
	}
	return buffer
}
