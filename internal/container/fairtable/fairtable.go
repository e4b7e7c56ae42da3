// Package fairtable is a bounded table that several sources share.
package fairtable

import (
	"container/heap"
	"container/list"
	"iter"
)

// Table holds a limited number of entries, each charged to a source. When it is full, the source with
// the most entries loses its least recently used one. Among equal sources, the idlest entry goes.
// So a flood displaces only its own entries. A Table is not safe for concurrent use.
type Table[Source, Key comparable, Value any] struct {
	limit    int
	byKey    map[Key]*entry[Source, Key, Value]
	bySource map[Source]*share[Source, Key, Value]
	shares   shareHeap[Source, Key, Value]
	// useCount orders the calls of Add and Touch.
	useCount uint64
}

type entry[Source, Key comparable, Value any] struct {
	key     Key
	value   Value
	lastUse uint64
	share   *share[Source, Key, Value]
	element *list.Element
}

// share holds the entries of one source, the least recently used first. It is never empty.
type share[Source, Key comparable, Value any] struct {
	source    Source
	entries   list.List
	heapIndex int
}

func (s *share[Source, Key, Value]) getIdlest() *entry[Source, Key, Value] {
	return s.entries.Front().Value.(*entry[Source, Key, Value])
}

// New returns an empty table. limit must be positive.
func New[Source, Key comparable, Value any](limit int) *Table[Source, Key, Value] {
	return &Table[Source, Key, Value]{
		limit: limit, byKey: map[Key]*entry[Source, Key, Value]{}, bySource: map[Source]*share[Source, Key, Value]{},
	}
}

// Add inserts or replaces the entry for key. If that exceeds the limit, it removes another entry and returns its value.
func (t *Table[Source, Key, Value]) Add(source Source, key Key, value Value) (evicted Value, didEvict bool) {
	t.Remove(key)
	owner, exists := t.bySource[source]
	if !exists {
		owner = &share[Source, Key, Value]{source: source}
		t.bySource[source] = owner
	}
	t.useCount++
	added := &entry[Source, Key, Value]{key: key, value: value, lastUse: t.useCount, share: owner}
	added.element = owner.entries.PushBack(added)
	t.byKey[key] = added
	if exists {
		heap.Fix(&t.shares, owner.heapIndex)
	} else {
		heap.Push(&t.shares, owner)
	}
	if len(t.byKey) <= t.limit {
		return evicted, false
	}
	return t.Evict()
}

// Evict removes the entry that Add would displace, unless the table is empty.
func (t *Table[Source, Key, Value]) Evict() (evicted Value, didEvict bool) {
	if len(t.byKey) == 0 {
		return evicted, false
	}
	idlest := t.shares[0].getIdlest()
	t.Remove(idlest.key)
	return idlest.value, true
}

// Get does not count as a use.
func (t *Table[Source, Key, Value]) Get(key Key) (value Value, found bool) {
	if current := t.byKey[key]; current != nil {
		return current.value, true
	}
	return value, false
}

// Touch makes the entry for key, if there is one, the most recently used.
func (t *Table[Source, Key, Value]) Touch(key Key) {
	if current := t.byKey[key]; current != nil {
		t.useCount++
		current.lastUse = t.useCount
		current.share.entries.MoveToBack(current.element)
		heap.Fix(&t.shares, current.share.heapIndex)
	}
}

// Remove deletes the entry for key, if there is one.
func (t *Table[Source, Key, Value]) Remove(key Key) {
	current := t.byKey[key]
	if current == nil {
		return
	}
	delete(t.byKey, key)
	owner := current.share
	if owner.entries.Len() == 1 {
		heap.Remove(&t.shares, owner.heapIndex)
		delete(t.bySource, owner.source)
		return
	}
	owner.entries.Remove(current.element)
	heap.Fix(&t.shares, owner.heapIndex)
}

// Len returns the number of entries.
func (t *Table[Source, Key, Value]) Len() int { return len(t.byKey) }

// CountSources returns the number of sources that have an entry.
func (t *Table[Source, Key, Value]) CountSources() int { return len(t.bySource) }

// CountEntries returns the number of entries that are charged to source.
func (t *Table[Source, Key, Value]) CountEntries(source Source) int {
	if owner := t.bySource[source]; owner != nil {
		return owner.entries.Len()
	}
	return 0
}

// All yields the entries in no particular order.
func (t *Table[Source, Key, Value]) All() iter.Seq2[Key, Value] {
	return func(yield func(Key, Value) bool) {
		for key, current := range t.byKey {
			if !yield(key, current.value) {
				return
			}
		}
	}
}

// shareHeap implements heap.Interface. Its first share is the next to lose an entry.
type shareHeap[Source, Key comparable, Value any] []*share[Source, Key, Value]

func (h shareHeap[Source, Key, Value]) Len() int { return len(h) }

func (h shareHeap[Source, Key, Value]) Less(a, b int) bool {
	if h[a].entries.Len() != h[b].entries.Len() {
		return h[a].entries.Len() > h[b].entries.Len()
	}
	return h[a].getIdlest().lastUse < h[b].getIdlest().lastUse
}

func (h shareHeap[Source, Key, Value]) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].heapIndex, h[b].heapIndex = a, b
}

func (h *shareHeap[Source, Key, Value]) Push(value any) {
	added := value.(*share[Source, Key, Value])
	added.heapIndex = len(*h)
	*h = append(*h, added)
}

func (h *shareHeap[Source, Key, Value]) Pop() any {
	lastIndex := len(*h) - 1
	removed := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return removed
}
