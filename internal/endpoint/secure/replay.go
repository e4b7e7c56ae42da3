package secure

import (
	"slices"
	"sort"
)

// maxRangeCount bounds a NumberSet. An overloaded ingress admits the opens of a burst out of order, and a merged gap would fail those that wait.
const maxRangeCount = 1024

// NumberSet records stream numbers as ranges. When it is full it adds the numbers
// between its two lowest ranges, so it may hold too many but never too few.
type NumberSet struct {
	// prefix says that the numbers from 1 to it are in the set, so that streams that arrive in order need no range.
	prefix uint32
	// others is nil until a number arrives out of order. It is ascending, and no two entries touch.
	others *[]numberRange
}

// Contains reports whether number is in the set.
func (s *NumberSet) Contains(number uint32) bool {
	includesNumber := func(each numberRange) bool { return each.first <= number && number <= each.last }
	return includesNumber(numberRange{1, s.prefix}) || (s.others != nil && slices.ContainsFunc(*s.others, includesNumber))
}

// Add adds number.
func (s *NumberSet) Add(number uint32) {
	switch {
	case s.Contains(number):
	case s.others != nil:
		*s.others = addToRanges(*s.others, number)
	case number > 0 && number-1 == s.prefix:
		s.prefix = number
	default:
		s.others = &[]numberRange{{number, number}}
	}
}

// numberRange includes both ends.
type numberRange struct{ first, last uint32 }

// addToRanges adds a number that no range includes.
func addToRanges(ranges []numberRange, number uint32) []numberRange {
	ranges = slices.Insert(ranges, sort.Search(len(ranges), func(index int) bool { return ranges[index].first > number }), numberRange{number, number})
	for index := len(ranges) - 1; index > 0; index-- {
		if ranges[index-1].last+1 == ranges[index].first || (index == 1 && len(ranges) > maxRangeCount) {
			ranges[index-1].last = ranges[index].last
			ranges = slices.Delete(ranges, index, index+1)
		}
	}
	return ranges
}
