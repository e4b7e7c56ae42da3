package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// epochShift converts a log index to its cluster epoch.
const epochShift = 40

type outcome uint8

const (
	refused outcome = iota
	unknown
	acknowledged
)

// transaction merges the attempts that carry one value.
type transaction struct {
	value   uint64
	keys    []uint32
	outcome outcome
	// start is the first attempt's. end and index are the first acknowledgment's.
	start, end    time.Duration
	index         uint64
	regionDurable bool
	// firstRead is the earliest end of a read that showed the value, or history.Forever.
	firstRead time.Duration
	// lastReadEpoch is the greatest cluster epoch of such a read.
	lastReadEpoch uint64
	// losable means that a forced recovery was entitled to discard the transaction.
	losable bool
}

func (t *transaction) isDurable() bool { return t.outcome == acknowledged && !t.losable }

type transactions struct {
	byValue map[uint64]*transaction
	// durableByKey is sorted by index.
	durableByKey map[uint32][]*transaction
}

// classifyOutcome tells whether a write with code may have applied.
func classifyOutcome(code apierror.Code) outcome {
	switch code {
	case 0:
		return acknowledged
	case apierror.OutcomeUnknown, apierror.Unavailable, apierror.Internal:
		return unknown
	}
	return refused
}

func newTransactions(recorded *history.History) *transactions {
	result := &transactions{byValue: map[uint64]*transaction{}, durableByKey: map[uint32][]*transaction{}}
	for _, write := range recorded.Writes {
		merged := result.byValue[write.Value]
		if merged == nil {
			merged = &transaction{value: write.Value, keys: write.Keys, start: write.Start, end: history.Forever, firstRead: history.Forever}
			result.byValue[write.Value] = merged
		}
		merged.start, merged.outcome = min(merged.start, write.Start), max(merged.outcome, classifyOutcome(write.Code))
		if write.Code == 0 && write.End < merged.end {
			merged.end, merged.index, merged.regionDurable = write.End, write.Index, write.RegionDurable
		}
	}
	for _, read := range recorded.Reads {
		for _, entry := range read.Entries {
			if merged := result.byValue[entry.Value]; merged != nil {
				merged.firstRead, merged.lastReadEpoch = min(merged.firstRead, read.End), max(merged.lastReadEpoch, read.Index>>epochShift)
			}
		}
	}
	result.markLosable(recorded)
	for _, merged := range result.byValue {
		if merged.isDurable() {
			for _, key := range merged.keys {
				result.durableByKey[key] = append(result.durableByKey[key], merged)
			}
		}
	}
	for _, list := range result.durableByKey {
		slices.SortFunc(list, func(a, b *transaction) int { return cmp.Compare(a.index, b.index) })
	}
	return result
}

// markLosable applies the one exception to P1. After the loss of one region, a
// forced recovery may lose only a write that was not acknowledged as region durable.
func (t *transactions) markLosable(recorded *history.History) {
	for _, recovery := range recorded.Faults {
		if recovery.Kind != history.FaultRecover {
			continue
		}
		lostRegions := map[string]bool{}
		for _, controller := range recorded.Run().Controllers {
			if !slices.Contains(recovery.Controllers, controller.ID) {
				lostRegions[controller.Region] = true
			}
		}
		for _, merged := range t.byValue {
			survived := merged.lastReadEpoch > merged.index>>epochShift && merged.outcome == acknowledged
			if merged.start < recovery.Start+recorded.Run().Skew && !survived && (!merged.regionDurable || len(lostRegions) > 1) {
				merged.losable = true
			}
		}
	}
}

// findMissing returns a durable transaction at or below index that entry
// should show in place of its older value, or nil.
func (t *transactions) findMissing(entry history.Entry, index uint64, skew time.Duration) *transaction {
	list := t.durableByKey[entry.Key]
	count := sort.Search(len(list), func(position int) bool { return list[position].index > index })
	if count == 0 || !t.isOlder(entry.Value, list[count-1], skew) {
		return nil
	}
	return list[count-1]
}

// isOlder reports whether value certainly precedes later in the log.
func (t *transactions) isOlder(value uint64, later *transaction, skew time.Duration) bool {
	earlier := t.byValue[value]
	switch {
	case value == 0:
		return true
	case earlier == nil || earlier == later:
		return false
	case earlier.outcome == acknowledged && later.outcome == acknowledged:
		return earlier.index < later.index
	}
	return min(earlier.end, earlier.firstRead)+skew < later.start
}
