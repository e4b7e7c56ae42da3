package secure

import (
	"slices"
	"sort"
)

// maxRangeCount bounds a NumberSet.
const maxRangeCount = 256

// NumberSet records stream numbers as ranges. When it is full it adds the numbers
// between its two lowest ranges, so it may hold too many but never too few.
type NumberSet struct {
	// ranges is ascending, and no two entries touch.
	ranges []numberRange
}

// numberRange includes both ends.
type numberRange struct{ first, last uint32 }

// findRange returns the index of the first range that ends at or after number.
func (s *NumberSet) findRange(number uint32) int {
	return sort.Search(len(s.ranges), func(index int) bool { return s.ranges[index].last >= number })
}

// Contains reports whether number is in the set.
func (s *NumberSet) Contains(number uint32) bool {
	index := s.findRange(number)
	return index < len(s.ranges) && s.ranges[index].first <= number
}

// Add adds number.
func (s *NumberSet) Add(number uint32) {
	if s.Contains(number) {
		return
	}
	index := s.findRange(number)
	s.ranges = slices.Insert(s.ranges, index, numberRange{number, number})
	if index+1 < len(s.ranges) && s.ranges[index+1].first == number+1 {
		s.mergeWithNext(index)
	}
	if index > 0 && s.ranges[index-1].last+1 == number {
		s.mergeWithNext(index - 1)
	}
	if len(s.ranges) > maxRangeCount {
		s.mergeWithNext(0)
	}
}

func (s *NumberSet) mergeWithNext(index int) {
	s.ranges[index].last = s.ranges[index+1].last
	s.ranges = slices.Delete(s.ranges, index+1, index+2)
}

// ReplayWindow admits each datagram's counter at most once.
type ReplayWindow struct {
	highest uint64
	// seen has bit n set if highest-n was admitted.
	seen uint64
}

// Admit records counter, and reports whether it is new and within 64 of the highest.
func (w *ReplayWindow) Admit(counter uint64) bool {
	if counter > w.highest {
		w.seen <<= counter - w.highest
		w.highest = counter
	}
	bit := uint64(1) << (w.highest - counter)
	isNew := bit != 0 && w.seen&bit == 0
	w.seen |= bit
	return isNew
}
