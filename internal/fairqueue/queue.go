// Package fairqueue holds the one queue for work that waits for a scarce resource. Keys take turns,
// so a key's backlog delays only that key. It is sans-I/O, deterministic, and not safe for concurrent use.
package fairqueue

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// Queue is bounded in size and in time. It is ready to use once MaxSize is set.
type Queue[Key comparable, Value any] struct {
	// MaxSize bounds the sum of the values' sizes. A key gets no more than it leaves free, so one key gets at most half.
	MaxSize int
	// Timeout is the wait after which PopExpired returns a value. With 0 none expires.
	Timeout time.Duration

	// backlogs holds each key that has a value. They form a ring, in which next has the next turn.
	backlogs map[Key]*backlog[Key, Value]
	next     *backlog[Key, Value]
	// oldest and newest are the ends of the list of all entries, in order of arrival.
	oldest, newest *entry[Key, Value]
	length, size   int
}

type backlog[Key comparable, Value any] struct {
	key            Key
	previous, next *backlog[Key, Value]
	first, last    *entry[Key, Value]
	size           int
}

type entry[Key comparable, Value any] struct {
	value    Value
	size     int
	queuedAt clock.Instant
	owner    *backlog[Key, Value]
	// older and newer link all entries, and nextOfKey those of owner.
	older, newer, nextOfKey *entry[Key, Value]
}

// Len returns the number of values.
func (q *Queue[Key, Value]) Len() int { return q.length }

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
	own := q.getOrCreateBacklog(key)
	added := &entry[Key, Value]{value: value, size: size, queuedAt: now, owner: own, older: q.newest}
	if own.first == nil {
		own.first = added
	} else {
		own.last.nextOfKey = added
	}
	if q.newest == nil {
		q.oldest = added
	} else {
		q.newest.newer = added
	}
	own.last, q.newest = added, added
	own.size += size
	q.size += size
	q.length++
	return true
}

// getOrCreateBacklog gives a new key the last turn.
func (q *Queue[Key, Value]) getOrCreateBacklog(key Key) *backlog[Key, Value] {
	if own := q.backlogs[key]; own != nil {
		return own
	}
	own := &backlog[Key, Value]{key: key}
	if q.next == nil {
		q.backlogs = map[Key]*backlog[Key, Value]{}
		q.next, own.previous = own, own
	}
	own.previous, own.next = q.next.previous, q.next
	own.previous.next, own.next.previous = own, own
	q.backlogs[key] = own
	return own
}

// Peek returns the value that Pop would remove.
func (q *Queue[Key, Value]) Peek() (value Value, isFound bool) {
	if q.next == nil {
		return value, false
	}
	return q.next.first.value, true
}

// Pop removes the oldest value of the key whose turn it is. A caller that sheds calls PopExpired first.
func (q *Queue[Key, Value]) Pop() (value Value, isFound bool) {
	own := q.next
	if own == nil {
		return value, false
	}
	q.next = own.next
	return q.removeFirst(own), true
}

// PopExpired removes the oldest value if it has waited for Timeout. That takes no key's turn.
func (q *Queue[Key, Value]) PopExpired(now clock.Instant) (value Value, isFound bool) {
	if now < q.Deadline() {
		return value, false
	}
	return q.removeFirst(q.oldest.owner), true
}

// Deadline returns when the oldest value expires, or clock.Never.
func (q *Queue[Key, Value]) Deadline() clock.Instant {
	if q.oldest == nil || q.Timeout == 0 {
		return clock.Never
	}
	return q.oldest.queuedAt.Add(q.Timeout)
}

// Delay returns for how long the oldest value has waited, or 0.
func (q *Queue[Key, Value]) Delay(now clock.Instant) time.Duration {
	if q.oldest == nil {
		return 0
	}
	return now.Sub(q.oldest.queuedAt)
}

func (q *Queue[Key, Value]) removeFirst(own *backlog[Key, Value]) Value {
	removed := own.first
	if removed.older == nil {
		q.oldest = removed.newer
	} else {
		removed.older.newer = removed.newer
	}
	if removed.newer == nil {
		q.newest = removed.older
	} else {
		removed.newer.older = removed.older
	}
	own.first = removed.nextOfKey
	own.size -= removed.size
	q.size -= removed.size
	q.length--
	switch {
	case q.length == 0:
		// A map never shrinks, so an idle queue holds none.
		q.backlogs, q.next = nil, nil
	case own.first == nil:
		delete(q.backlogs, own.key)
		own.previous.next, own.next.previous = own.next, own.previous
		if q.next == own {
			q.next = own.next
		}
	}
	return removed.value
}
