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
	// prefix says that the numbers from 1 to it are in the set, so that streams that arrive in order need no range.
	prefix uint32
	// others is nil until a number arrives out of order.
	others *rangeList
}

// Contains reports whether number is in the set.
func (s *NumberSet) Contains(number uint32) bool {
	return (number > 0 && number <= s.prefix) || (s.others != nil && s.others.contains(number))
}

// Add adds number.
func (s *NumberSet) Add(number uint32) {
	switch {
	case s.Contains(number):
	case s.others != nil:
		s.others.add(number)
	case number > 0 && number-1 == s.prefix:
		s.prefix = number
	default:
		s.others = &rangeList{{number, number}}
	}
}

// rangeList is ascending, and no two entries touch.
type rangeList []numberRange

// numberRange includes both ends.
type numberRange struct{ first, last uint32 }

// findRange returns the index of the first range that ends at or after number.
func (l *rangeList) findRange(number uint32) int {
	return sort.Search(len(*l), func(index int) bool { return (*l)[index].last >= number })
}

func (l *rangeList) contains(number uint32) bool {
	index := l.findRange(number)
	return index < len(*l) && (*l)[index].first <= number
}

// add adds a number that is not in the list.
func (l *rangeList) add(number uint32) {
	index := l.findRange(number)
	*l = slices.Insert(*l, index, numberRange{number, number})
	if index+1 < len(*l) && (*l)[index+1].first == number+1 {
		l.mergeWithNext(index)
	}
	if index > 0 && (*l)[index-1].last+1 == number {
		l.mergeWithNext(index - 1)
	}
	if len(*l) > maxRangeCount {
		l.mergeWithNext(0)
	}
}

func (l *rangeList) mergeWithNext(index int) {
	(*l)[index].last = (*l)[index+1].last
	*l = slices.Delete(*l, index+1, index+2)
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
