// Package fifo provides a queue that holds no memory while it is empty.
package fifo

// Queue is not safe for concurrent use. The zero value is empty.
type Queue[Value any] struct{ values []Value }

// IsEmpty reports whether Len is 0.
func (q *Queue[Value]) IsEmpty() bool { return len(q.values) == 0 }

// Len returns the number of values.
func (q *Queue[Value]) Len() int { return len(q.values) }

// Push adds value as the newest.
func (q *Queue[Value]) Push(value Value) { q.values = append(q.values, value) }

// Peek returns the oldest value. The queue must not be empty.
func (q *Queue[Value]) Peek() Value { return q.values[0] }

// Pop removes and returns the oldest value. The queue must not be empty.
func (q *Queue[Value]) Pop() Value {
	value := q.values[0]
	clear(q.values[:1])
	if q.values = q.values[1:]; len(q.values) == 0 {
		q.values = nil
	}
	return value
}
