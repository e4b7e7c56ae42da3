// Package fairqueue holds the one queue for work that waits for a scarce resource. Keys take turns,
// so a key's backlog delays only that key. It is sans-I/O, deterministic, and not safe for concurrent use.
package fairqueue

import (
	"container/list"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// Queue is bounded in size and in time. It is ready to use once MaxSize is set, and must not be copied after its first Push.
type Queue[Key comparable, Value any] struct {
	// MaxSize bounds the sum of the values' sizes. A key gets no more than it leaves free, so one key gets at most half.
	MaxSize int
	// Timeout is the wait after which PopExpired returns a value. With 0 none expires.
	Timeout time.Duration

	// backlogs holds each key that has a value, and turns the same in the order of their turns.
	backlogs map[Key]*backlog[Key]
	turns    list.List
	// arrivals holds each *entry, oldest first.
	arrivals list.List
	size     int
}

type backlog[Key comparable] struct {
	key  Key
	turn *list.Element
	// arrivals holds the key's elements of Queue.arrivals.
	arrivals []*list.Element
	size     int
}

type entry[Key comparable, Value any] struct {
	value    Value
	size     int
	queuedAt clock.Instant
	owner    *backlog[Key]
}

// Len returns the number of values.
func (q *Queue[Key, Value]) Len() int { return q.arrivals.Len() }

// KeyCount returns the number of keys that have a value.
func (q *Queue[Key, Value]) KeyCount() int { return len(q.backlogs) }

// Size returns the sum of the values' sizes.
func (q *Queue[Key, Value]) Size() int { return q.size }

// KeySize returns the sum of the sizes of the values of key.
func (q *Queue[Key, Value]) KeySize(key Key) int {
	if own := q.backlogs[key]; own != nil {
		return own.size
	}
	return 0
}

// Push adds value, unless size exceeds what is left of the key's share. A size of 0 always fits. now must not decrease between calls.
func (q *Queue[Key, Value]) Push(now clock.Instant, key Key, value Value, size int) (isQueued bool) {
	if size > 0 && q.KeySize(key)+size > q.MaxSize-q.size {
		return false
	}
	if q.Len() == 0 {
		q.backlogs = map[Key]*backlog[Key]{}
	}
	own := q.backlogs[key]
	if own == nil {
		own = &backlog[Key]{key: key}
		own.turn, q.backlogs[key] = q.turns.PushBack(own), own
	}
	own.arrivals = append(own.arrivals, q.arrivals.PushBack(&entry[Key, Value]{value: value, size: size, queuedAt: now, owner: own}))
	own.size += size
	q.size += size
	return true
}

// Peek returns the value that Pop would remove.
func (q *Queue[Key, Value]) Peek() (value Value, isFound bool) {
	if q.Len() == 0 {
		return value, false
	}
	return q.turns.Front().Value.(*backlog[Key]).arrivals[0].Value.(*entry[Key, Value]).value, true
}

// Pop removes the oldest value of the key whose turn it is. A caller that sheds calls PopExpired first.
func (q *Queue[Key, Value]) Pop() (value Value, isFound bool) {
	if q.Len() == 0 {
		return value, false
	}
	q.turns.MoveToBack(q.turns.Front())
	return q.removeFirst(q.turns.Back().Value.(*backlog[Key])), true
}

// PopKeyIf removes the oldest value of key if isSelected holds for it. That takes no key's turn.
func (q *Queue[Key, Value]) PopKeyIf(key Key, isSelected func(Value) bool) (value Value, isFound bool) {
	own := q.backlogs[key]
	if own == nil || !isSelected(own.arrivals[0].Value.(*entry[Key, Value]).value) {
		return value, false
	}
	return q.removeFirst(own), true
}

// PopExpired removes the oldest value if it has waited for Timeout. That takes no key's turn.
func (q *Queue[Key, Value]) PopExpired(now clock.Instant) (value Value, isFound bool) {
	if now < q.Deadline() {
		return value, false
	}
	return q.removeFirst(q.getOldest().owner), true
}

// Deadline returns when the oldest value expires, or clock.Never.
func (q *Queue[Key, Value]) Deadline() clock.Instant {
	if q.Len() == 0 || q.Timeout == 0 {
		return clock.Never
	}
	return q.getOldest().queuedAt.Add(q.Timeout)
}

// Delay returns for how long the oldest value has waited, or 0.
func (q *Queue[Key, Value]) Delay(now clock.Instant) time.Duration {
	if q.Len() == 0 {
		return 0
	}
	return now.Sub(q.getOldest().queuedAt)
}

func (q *Queue[Key, Value]) getOldest() *entry[Key, Value] {
	return q.arrivals.Front().Value.(*entry[Key, Value])
}

func (q *Queue[Key, Value]) removeFirst(own *backlog[Key]) Value {
	removed := q.arrivals.Remove(own.arrivals[0]).(*entry[Key, Value])
	own.arrivals[0] = nil
	own.size -= removed.size
	q.size -= removed.size
	if own.arrivals = own.arrivals[1:]; len(own.arrivals) == 0 {
		q.turns.Remove(own.turn)
		delete(q.backlogs, own.key)
	}
	if q.Len() == 0 {
		// A map never shrinks, so an idle queue holds none.
		q.backlogs = nil
	}
	return removed.value
}
