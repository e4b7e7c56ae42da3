package conversion

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Outcome is what a conversion does with a missing write.
type Outcome string

// The outcomes of a missing write.
const (
	Repeated Outcome = "repeated"
	Skipped  Outcome = "skipped"
	// InEffect means that later writes have made the same changes.
	InEffect Outcome = "in_effect"
	// undecided ends the conversion.
	undecided Outcome = "undecided"
)

// MissingWrite is a write of the log that the served state lacked.
type MissingWrite struct {
	Index       uint64  `json:"index"`
	Description string  `json:"description"`
	Outcome     Outcome `json:"outcome"`
	// reason says why the outcome is undecided.
	reason string
}

// String returns the outcome, or its open question, after the description.
func (w MissingWrite) String() string {
	if w.Outcome == undecided {
		return fmt.Sprintf("%s (%s)", w.Description, w.reason)
	}
	return fmt.Sprintf("%s (%s)", w.Description, w.Outcome)
}

// splitWrites returns the writes that served lacks, in log order, and the effects of all others in both replays.
// A write is missing if it was dropped, or if it was refused only because an earlier one was dropped.
func splitWrites(served, complete *replay) (missing, kept []write) {
	isDropped := map[uint64]bool{}
	for _, w := range served.writes {
		if isDropped[w.index] = w.isDropped; w.isDropped {
			missing = append(missing, w)
		} else {
			kept = append(kept, w)
		}
	}
	for _, w := range complete.writes {
		if !containsIndex(served.writes, w.index) {
			missing = append(missing, w)
		} else if !isDropped[w.index] {
			kept = append(kept, w)
		}
	}
	missing = slices.DeleteFunc(missing, func(w write) bool { return len(w.objects) == 0 })
	slices.SortFunc(missing, compareIndexes)
	return missing, kept
}

// repeatMissingWrites appends to draft, which continues served, each missing write that is safe or
// that the operator has chosen.
func repeatMissingWrites(draft *consensus.EpochDraft, served, complete *replay, options Options) ([]MissingWrite, error) {
	missing, kept := splitWrites(served, complete)
	if err := checkDecisions(missing, options); err != nil {
		return nil, err
	}
	results := make([]MissingWrite, len(missing))
	for offset, original := range missing {
		result := &results[offset]
		*result = MissingWrite{Index: original.index, Description: original.String(), Outcome: Skipped}
		if slices.Contains(options.Skip, original.index) {
			continue
		}
		command, err := buildRepeat(original)
		if err != nil {
			return nil, err
		}
		changes, err := served.PreviewChanges(draft.NextIndex(), original.time, command)
		if err == nil && len(changes) == 0 {
			result.Outcome = InEffect
			continue
		}
		if err == nil && !slices.Contains(options.Repeat, original.index) {
			result.reason = describeRisk(original, newChangeSet(changes), kept)
		}
		if err == nil && result.reason == "" {
			err = draft.Repeat(original.index, command)
		}
		if refusal, isRefused := errors.AsType[*apierror.Error](err); isRefused {
			result.reason = "it can only be skipped, because a repeat is refused: " + refusal.Message
		} else if err != nil {
			return nil, err
		}
		if result.Outcome = Repeated; result.reason != "" {
			result.Outcome = undecided
		}
	}
	if slices.ContainsFunc(results, func(w MissingWrite) bool { return w.Outcome == undecided }) {
		open := slices.DeleteFunc(results, func(w MissingWrite) bool { return w.Outcome != undecided })
		return nil, apierror.New(apierror.Conflict, "the served configuration lacks these writes. "+
			"Decide each with --repeat INDEX or --skip INDEX:%s", formatList(open))
	}
	return results, nil
}

func checkDecisions(missing []write, options Options) error {
	for _, index := range slices.Concat(options.Repeat, options.Skip) {
		if !containsIndex(missing, index) {
			return apierror.New(apierror.InvalidArgument, "index=%d is not a write that the served configuration lacks%s", index,
				formatList(missing))
		}
		if slices.Contains(options.Repeat, index) && slices.Contains(options.Skip, index) {
			return apierror.New(apierror.InvalidArgument, "index=%d cannot be both repeated and skipped", index)
		}
	}
	return nil
}

// buildRepeat returns original without its condition, the IDs of another numbering, and the puts that changed nothing.
func buildRepeat(original write) ([]byte, error) {
	transaction, err := store.DecodeCommand(original.command)
	if err != nil {
		return nil, err
	}
	transaction.ExpectedIndex = 0
	for _, update := range transaction.Updates {
		for _, flag := range []*apiv1.SetFlag{update.GetSetBlocked(), update.GetSetDraining()} {
			if flag != nil {
				flag.Id = 0
			}
		}
	}
	// Pruning would delete the object of an omitted put.
	if !transaction.Prune {
		transaction.Puts = slices.DeleteFunc(transaction.Puts, func(object *apiv1.Object) bool {
			return !original.objects[objectKey{store.ObjectKind(object), store.ObjectName(object)}]
		})
	}
	return store.EncodeValidCommand(transaction), nil
}

// describeRisk returns "" if repeating original, with the changes repeated, undoes no later write
// and contradicts no answer.
func describeRisk(original write, repeated changeSet, kept []write) string {
	if !original.isDropped {
		return "it depends on a dropped write, so its client may have been refused"
	}
	for _, later := range kept {
		if later.index > original.index && (original.overlaps(later.changeSet) || repeated.overlaps(later.changeSet)) {
			return fmt.Sprintf("a repeat would %s, and the write at index=%d touched the same objects", repeated.description,
				later.index)
		}
	}
	return ""
}
