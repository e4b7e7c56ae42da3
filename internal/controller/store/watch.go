package store

import (
	"cmp"
	"slices"
	"sync"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// CommandWatch collects what one command changes. The replicated result has only counts, because every controller keeps it for an hour.
type CommandWatch struct {
	store   *Store
	command string
	limit   int
	// changes is keyed by log index. commandWatches.mutex guards it.
	changes map[uint64][]*apiv1.Change
}

type commandWatches struct {
	// mutex is a leaf.
	mutex sync.Mutex
	// active is keyed by command.
	active map[string][]*CommandWatch
}

// WatchCommand collects up to limit deleted, limit created and limit updated objects each time that Apply runs command, until Finish.
func (s *Store) WatchCommand(command []byte, limit int) *CommandWatch {
	watch := &CommandWatch{store: s, command: string(command), limit: limit, changes: map[uint64][]*apiv1.Change{}}
	s.watches.mutex.Lock()
	defer s.watches.mutex.Unlock()
	if s.watches.active == nil {
		s.watches.active = map[string][]*CommandWatch{}
	}
	s.watches.active[watch.command] = append(s.watches.active[watch.command], watch)
	return watch
}

// Finish returns the changes at index. It returns nil if the store has not applied the command there since WatchCommand.
func (w *CommandWatch) Finish(index uint64) []*apiv1.Change {
	watches := &w.store.watches
	watches.mutex.Lock()
	defer watches.mutex.Unlock()
	watches.active[w.command] = slices.DeleteFunc(watches.active[w.command], func(other *CommandWatch) bool { return other == w })
	if len(watches.active[w.command]) == 0 {
		delete(watches.active, w.command)
	}
	return w.changes[index]
}

func (w *commandWatches) recordEdit(command []byte, finished *edit) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, watch := range w.active[string(command)] {
		if watch.changes[finished.index] == nil {
			watch.changes[finished.index] = finished.listChanges(watch.limit)
		}
	}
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
