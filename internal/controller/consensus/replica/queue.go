package replica

import "slices"

// chunkLength is the number of elements in one allocation. One growing slice
// would stall every member at the same index while it is copied.
const chunkLength = 1024

// queue never overwrites an element, so a copy of the struct is an immutable view.
// An element's ordinal counts those that were pushed before it.
type queue[T any] struct {
	// chunks[0] holds firstOrdinal.
	chunks                    []*[chunkLength]T
	firstOrdinal, nextOrdinal int
}

func (q *queue[T]) countElements() int { return q.nextOrdinal - q.firstOrdinal }

func (q *queue[T]) getElement(ordinal int) *T {
	return &q.chunks[ordinal/chunkLength-q.firstOrdinal/chunkLength][ordinal%chunkLength]
}

func (q *queue[T]) pushElement(element T) {
	if q.nextOrdinal%chunkLength == 0 {
		q.chunks = append(q.chunks, new([chunkLength]T))
	}
	*q.getElement(q.nextOrdinal) = element
	q.nextOrdinal++
}

func (q *queue[T]) dropElementsBelow(ordinal int) {
	if droppedCount := ordinal/chunkLength - q.firstOrdinal/chunkLength; droppedCount > 0 {
		// A view may still read the dropped chunks, and a reslice would keep them reachable.
		q.chunks = slices.Clone(q.chunks[droppedCount:])
	}
	q.firstOrdinal = ordinal
}
