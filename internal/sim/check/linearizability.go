package check

import (
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// searchTimeout bounds one Porcupine search.
const searchTimeout = 20 * time.Second

type registerOperation struct {
	write bool
	value uint64
	// unread marks a write whose value no read showed.
	unread bool
}

var registerModel = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, input, _ any) (bool, any) {
		operation := input.(registerOperation)
		return operation.write || operation.value == state, operation.value
	},
}

// checkLinearizability searches each key's writes and linearizable reads for a
// legal order. Atomicity across keys is a rule of its own.
func (a *Analysis) checkLinearizability(rule *Rule) {
	byKey := a.collectOperations()
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		rule.EventCount += len(byKey[key])
		operations := dropImpliedReads(byKey[key])
		verdict := porcupine.CheckOperationsTimeout(registerModel, operations, searchTimeout)
		if verdict == porcupine.Unknown {
			// Concurrent unread writes make the search exponential. The rule
			// that compares indexes still detects the loss of one.
			operations = slices.DeleteFunc(operations, func(operation porcupine.Operation) bool {
				return operation.Input.(registerOperation).unread
			})
			verdict = porcupine.CheckOperationsTimeout(registerModel, operations, searchTimeout)
		}
		if verdict != porcupine.Ok {
			rule.addViolation("Porcupine's verdict on the %d operations of key %d is %s", len(operations), key, verdict)
		}
	}
}

// dropImpliedReads keeps, of the reads of each value, the first to end and the
// last to start. Values are unique, so a legal order holds each for one
// interval, and an interval that meets those two reads meets the others.
func dropImpliedReads(operations []porcupine.Operation) []porcupine.Operation {
	firstEnd, lastStart := map[uint64]int{}, map[uint64]int{}
	for index, operation := range operations {
		if input := operation.Input.(registerOperation); !input.write {
			if other, found := firstEnd[input.value]; !found || operation.Return < operations[other].Return {
				firstEnd[input.value] = index
			}
			if other, found := lastStart[input.value]; !found || operation.Call > operations[other].Call {
				lastStart[input.value] = index
			}
		}
	}
	var kept []porcupine.Operation
	for index, operation := range operations {
		if input := operation.Input.(registerOperation); input.write || firstEnd[input.value] == index || lastStart[input.value] == index {
			kept = append(kept, operation)
		}
	}
	return kept
}

// collectOperations leaves out writes that may never have applied and that no
// read showed, and writes that a recovery may have discarded, with their
// reads. Values are unique, so neither omission makes a legal history illegal.
func (a *Analysis) collectOperations() map[uint32][]porcupine.Operation {
	byKey := map[uint32][]porcupine.Operation{}
	add := func(key uint32, operation registerOperation, start, end time.Duration) {
		byKey[key] = append(byKey[key], porcupine.Operation{Input: operation, Call: int64(start - a.run.Skew), Return: int64(end)})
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
				add(key, registerOperation{write: true, value: merged.value, unread: merged.firstRead == history.Forever}, merged.start, end)
			}
		}
	}
	return byKey
}
