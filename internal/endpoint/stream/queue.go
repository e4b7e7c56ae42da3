package stream

import (
	"math/bits"
	"sync"
)

// minChunkSize is the least capacity of a chunk.
const minChunkSize = 512

// chunkPools holds the free chunks. Each pool's capacity is twice that of the last, up to 32 KiB.
var chunkPools [7]sync.Pool

type chunk struct {
	data []byte
	next *chunk
}

// selectPool returns the index of the largest chunks that size bytes would fill, or of the smallest ones.
func selectPool(size int) int { return min(bits.Len(uint(size/(2*minChunkSize))), len(chunkPools)-1) }

// queue is a FIFO of bytes. It holds no memory while it is empty, and charges what it holds to an Account.
type queue struct {
	head, tail *chunk
	// start is the index in head.data of the oldest byte.
	start  int32
	length int32
}

func (q *queue) size() int { return int(q.length) }

func (q *queue) push(account *Account, data []byte) {
	for len(data) > 0 {
		if q.tail == nil || len(q.tail.data) == cap(q.tail.data) {
			poolIndex := selectPool(max(len(data), q.size()/8))
			added, isReused := chunkPools[poolIndex].Get().(*chunk)
			if !isReused {
				added = &chunk{data: make([]byte, 0, minChunkSize<<poolIndex)}
			}
			account.charge(cap(added.data))
			if q.tail == nil {
				q.head = added
			} else {
				q.tail.next = added
			}
			q.tail = added
		}
		count := min(len(data), cap(q.tail.data)-len(q.tail.data))
		q.tail.data = append(q.tail.data, data[:count]...)
		q.length += int32(count)
		data = data[count:]
	}
}

// appendRange appends the size bytes at index to buffer. They must be in the queue.
func (q *queue) appendRange(buffer []byte, index, size int) []byte {
	index += int(q.start)
	for current := q.head; size > 0; current = current.next {
		if index >= len(current.data) {
			index -= len(current.data)
			continue
		}
		count := min(size, len(current.data)-index)
		buffer = append(buffer, current.data[index:index+count]...)
		size -= count
		index = 0
	}
	return buffer
}

// pop moves the oldest bytes to destination and returns their count.
func (q *queue) pop(account *Account, destination []byte) int {
	count := min(len(destination), q.size())
	q.appendRange(destination[:0], 0, count)
	q.discard(account, count)
	return count
}

// discard removes up to count of the oldest bytes.
func (q *queue) discard(account *Account, count int) {
	count = min(count, q.size())
	q.length -= int32(count)
	q.start += int32(count)
	for q.head != nil && int(q.start) >= len(q.head.data) {
		released := q.head
		q.start -= int32(len(released.data))
		q.head = released.next
		account.charge(-cap(released.data))
		*released = chunk{data: released.data[:0]}
		chunkPools[selectPool(cap(released.data))].Put(released)
	}
	if q.head == nil {
		q.tail = nil
	}
}
