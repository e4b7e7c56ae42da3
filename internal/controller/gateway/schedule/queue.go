package schedule

const (
	minQueueCapacity = 4
	// maxIdleCapacity bounds the memory that an empty queue keeps after a burst.
	maxIdleCapacity = 64
)

// queue is a FIFO ring buffer. Its zero value is empty.
type queue[T any] struct {
	// items has a power-of-two length.
	items        []T
	head, length int
}

func (q *queue[T]) push(item T) {
	if q.length == len(q.items) {
		grown := make([]T, max(minQueueCapacity, 2*q.length))
		copy(grown[copy(grown, q.items[q.head:]):], q.items[:q.head])
		q.items, q.head = grown, 0
	}
	q.items[(q.head+q.length)&(len(q.items)-1)] = item
	q.length++
}

// peek requires a non-empty queue.
func (q *queue[T]) peek() *T { return &q.items[q.head] }

// pop requires a non-empty queue.
func (q *queue[T]) pop() T {
	var zero T
	item := q.items[q.head]
	q.items[q.head] = zero
	q.head = (q.head + 1) & (len(q.items) - 1)
	if q.length--; q.length == 0 && len(q.items) > maxIdleCapacity {
		*q = queue[T]{}
	}
	return item
}
