package store

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// RequestWatch collects what one request changes. The replicated result has only counts, because every controller keeps it for an hour.
type RequestWatch struct {
	store *Store
	tag   uint64
	limit int
	// applied holds the first result.
	applied chan *apiv1.ApplyResponse
}

type requestWatches struct {
	// mutex is a leaf.
	mutex sync.Mutex
	// active is keyed by request tag.
	active map[uint64][]*RequestWatch
}

// ComputeRequestTag returns the nonzero request_tag of a transaction.
func ComputeRequestTag(requestID string) uint64 {
	digest := sha256.Sum256([]byte(requestID))
	return binary.BigEndian.Uint64(digest[:]) | 1
}

// WatchRequest waits for Apply to accept a command with tag, until Stop.
func (s *Store) WatchRequest(tag uint64, limit int) *RequestWatch {
	watch := &RequestWatch{store: s, tag: tag, limit: limit, applied: make(chan *apiv1.ApplyResponse, 1)}
	s.watches.mutex.Lock()
	defer s.watches.mutex.Unlock()
	if s.watches.active == nil {
		s.watches.active = map[uint64][]*RequestWatch{}
	}
	s.watches.active[tag] = append(s.watches.active[tag], watch)
	return watch
}

// Tag returns the argument of WatchRequest.
func (w *RequestWatch) Tag() uint64 { return w.tag }

// Applied yields the command's index and result, whose Changes has up to limit deleted, limit created and limit updated objects.
func (w *RequestWatch) Applied() <-chan *apiv1.ApplyResponse { return w.applied }

// Stop releases the watch. A result that it has collected remains in Applied.
func (w *RequestWatch) Stop() {
	watches := &w.store.watches
	watches.mutex.Lock()
	defer watches.mutex.Unlock()
	watches.active[w.tag] = slices.DeleteFunc(watches.active[w.tag], func(other *RequestWatch) bool { return other == w })
	if len(watches.active[w.tag]) == 0 {
		delete(watches.active, w.tag)
	}
}

func (w *requestWatches) recordEdit(finished *edit) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, watch := range w.active[finished.transaction.RequestTag] {
		result := finished.result.CloneVT()
		result.Changes = finished.listChanges(watch.limit)
		watch.applied <- &apiv1.ApplyResponse{Index: finished.index, Result: result}
	}
	delete(w.active, finished.transaction.RequestTag)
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
