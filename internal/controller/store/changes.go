package store

import (
	"cmp"
	"slices"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// MaxObservedChanges bounds each of the deleted, created and updated objects in an AppliedWrite.
const MaxObservedChanges = 10

// AppliedWrite is a command with an origin that Apply has accepted.
type AppliedWrite struct {
	Index       uint64
	Transaction *apiv1.Transaction
	// Result has Changes. The replicated result has only counts, because every controller keeps it for an hour.
	Result *apiv1.TransactionResult
}

// ObserveWrites makes Apply call observe, which must not block. It must precede the first Apply.
func (s *Store) ObserveWrites(observe func(AppliedWrite)) { s.observeWrite = observe }

func (s *Store) reportWrite(finished *edit) {
	if s.observeWrite == nil || finished.transaction.Origin == nil {
		return
	}
	result := finished.result.CloneVT()
	result.Changes = finished.listChanges(MaxObservedChanges)
	s.observeWrite(AppliedWrite{finished.index, finished.transaction, result})
}

// listChanges returns up to limit deleted, limit created and limit updated objects, by kind and name.
func (e *edit) listChanges(limit int) (changes []*apiv1.Change) {
	type changeClass struct{ isCreated, isDeleted bool }
	counts := map[changeClass]int{}
	for _, object := range e.touched {
		class := changeClass{object.id > e.base.lastIDs[object.kind], e.deleted[object.kind][object.id]}
		if counts[class]++; counts[class] > limit {
			continue
		}
		change := &apiv1.Change{Kind: object.kind, After: e.findTable(object.kind).findObject(object.id)}
		// An edit in place has modified base.
		if !class.isCreated {
			change.Before = e.base.findTable(object.kind).findObject(object.id)
		}
		change.Name = ObjectName(cmp.Or(change.Before, change.After))
		changes = append(changes, change)
	}
	slices.SortStableFunc(changes, func(a, b *apiv1.Change) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Name, b.Name))
	})
	return changes
}
