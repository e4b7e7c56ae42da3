package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// registerOperation is a read or a write of one key, which took effect in [start, end].
type registerOperation struct {
	isWrite    bool
	value      uint64
	start, end time.Duration
}

// zone sums up the write of one value and the reads that showed it.
type zone struct {
	value               uint64
	firstEnd, lastStart time.Duration
	// writeStart is history.Forever if nothing wrote the value.
	writeStart time.Duration
}

// checkLinearizability judges each key's writes and linearizable reads.
// Atomicity across keys is a rule of its own.
func (a *Analysis) checkLinearizability(rule *Rule) {
	byKey := a.collectOperations()
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		rule.EventCount += len(byKey[key])
		if err := checkRegister(byKey[key]); err != nil {
			rule.addViolation("key %d: %v", key, err)
		}
	}
}

// checkRegister returns nil if operations have a legal order. Values are unique
// and the first is 0, so it needs no search, and takes O(n log n): an order exists
// unless a read precedes its write, or each of two values has an operation that
// precedes one of the other's (Gibbons and Korach, "Testing Shared Memories").
func checkRegister(operations []registerOperation) error {
	byValue := map[uint64]zone{0: {firstEnd: -history.Forever, lastStart: -history.Forever, writeStart: -history.Forever}}
	for _, operation := range operations {
		current, exists := byValue[operation.value]
		if !exists {
			current = zone{value: operation.value, firstEnd: history.Forever, lastStart: -history.Forever, writeStart: history.Forever}
		}
		current.firstEnd = min(current.firstEnd, operation.end)
		current.lastStart = max(current.lastStart, operation.start)
		if operation.isWrite {
			current.writeStart = operation.start
		}
		byValue[operation.value] = current
	}
	zones := slices.SortedFunc(maps.Values(byValue), func(a, b zone) int {
		return cmp.Or(cmp.Compare(a.firstEnd, b.firstEnd), cmp.Compare(a.value, b.value))
	})
	// latest[i] is the zone of zones[:i+1] with the greatest lastStart.
	latest := slices.Clone(zones)
	for index, current := range zones {
		if current.firstEnd < current.writeStart {
			return fmt.Errorf("value %d was read at %s, before any write of it", current.value, current.firstEnd)
		}
		precedingCount := sort.Search(index, func(other int) bool { return zones[other].firstEnd >= current.lastStart })
		if precedingCount > 0 && current.firstEnd < latest[precedingCount-1].lastStart {
			other := latest[precedingCount-1]
			return fmt.Errorf("value %d was current by %s and again at %s, and value %d by %s and at %s",
				other.value, other.firstEnd, other.lastStart, current.value, current.firstEnd, current.lastStart)
		}
		if index > 0 && latest[index-1].lastStart > current.lastStart {
			latest[index] = latest[index-1]
		}
	}
	return nil
}

// collectOperations leaves out writes that may never have applied and that no
// read showed, and writes that a recovery may have discarded, with their
// reads. Values are unique, so neither omission makes a legal history illegal.
func (a *Analysis) collectOperations() map[uint32][]registerOperation {
	byKey := map[uint32][]registerOperation{}
	add := func(key uint32, operation registerOperation, start, end time.Duration) {
		operation.start = start - a.run.Skew
		operation.end = end
		byKey[key] = append(byKey[key], operation)
	}
	for _, read := range a.Reads {
		if !read.Linearizable || read.Code != 0 {
			continue
		}
		for _, entry := range read.Entries {
			if source := a.transactions.byValue[entry.Value]; source == nil || !source.losable {
				add(entry.Key, registerOperation{value: entry.Value}, read.Start, read.End)
			}
		}
	}
	for _, merged := range a.transactions.byValue {
		// Every read shows committed state, so the write took effect before the first one ended.
		end := max(merged.start, min(merged.end, merged.firstRead))
		if merged.outcome == refused || merged.losable || end == history.Forever {
			continue
		}
		for _, key := range merged.keys {
			if byKey[key] != nil {
				add(key, registerOperation{isWrite: true, value: merged.value}, merged.start, end)
			}
		}
	}
	return byKey
}
