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
		operations := byKey[key]
		verdict := porcupine.CheckOperationsTimeout(registerModel, operations, searchTimeout)
		if verdict == porcupine.Unknown {
			// Concurrent unread writes make the search exponential. The rule
			// that compares indexes still detects the loss of one.
			operations = slices.DeleteFunc(operations, func(operation porcupine.Operation) bool {
				return operation.Input.(registerOperation).unread
			})
			verdict = porcupine.CheckOperationsTimeout(registerModel, operations, searchTimeout)
		}
		rule.EventCount += len(operations)
		if verdict != porcupine.Ok {
			rule.addViolation("Porcupine's verdict on the %d operations of key %d is %s", len(operations), key, verdict)
		}
	}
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
