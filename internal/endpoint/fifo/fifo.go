// Package fifo provides a queue whose operations take constant time, without the copy of a growing slice.
package fifo

// Queue occupies one word while it is empty. The zero value is empty. It is not safe for concurrent use.
type Queue[Value any] struct{ state *state[Value] }

// A new block is as large as the queue, within these bounds.
const (
	minBlockSize = 2
	maxBlockSize = 256
)

type state[Value any] struct {
	head, tail *block[Value]
	length     int
	// first and firstValues make a short queue one allocation.
	first       block[Value]
	firstValues [minBlockSize]Value
}

type block[Value any] struct {
	values []Value
	next   *block[Value]
}

// IsEmpty reports whether Len is 0.
func (q *Queue[Value]) IsEmpty() bool { return q.state == nil }

// Len returns the number of values.
func (q *Queue[Value]) Len() int {
	if q.state == nil {
		return 0
	}
	return q.state.length
}

// Push adds value as the newest.
func (q *Queue[Value]) Push(value Value) {
	if q.state == nil {
		created := &state[Value]{}
		created.first.values = created.firstValues[:0]
		created.head = &created.first
		created.tail = &created.first
		q.state = created
	}
	s := q.state
	if len(s.tail.values) == cap(s.tail.values) {
		s.tail.next = &block[Value]{values: make([]Value, 0, min(max(s.length, minBlockSize), maxBlockSize))}
		s.tail = s.tail.next
	}
	s.tail.values = append(s.tail.values, value)
	s.length++
}

// Peek returns the oldest value. The queue must not be empty.
func (q *Queue[Value]) Peek() Value { return q.state.head.values[0] }

// Pop removes and returns the oldest value. The queue must not be empty.
func (q *Queue[Value]) Pop() Value {
	s := q.state
	value := s.head.values[0]
	clear(s.head.values[:1])
	s.head.values = s.head.values[1:]
	if s.length--; s.length == 0 {
		q.state = nil
	} else if emptied := s.head; len(emptied.values) == 0 {
		s.head = emptied.next
		emptied.next = nil
	}
	return value
}
