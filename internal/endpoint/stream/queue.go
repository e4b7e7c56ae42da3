package stream

import "sync"

// chunkSizes holds the capacities of chunks, and chunkPools the free ones of each.
var (
	chunkSizes = [...]int{512, 1 << 10, 2 << 10, 4 << 10, 8 << 10, 16 << 10, 32 << 10}
	chunkPools [len(chunkSizes)]sync.Pool
)

type chunk struct {
	data      []byte
	next      *chunk
	poolIndex int
}

// allocateChunk returns the largest empty chunk that size bytes would fill, or the smallest one.
func allocateChunk(size int) *chunk {
	poolIndex := 0
	for poolIndex < len(chunkSizes)-1 && chunkSizes[poolIndex+1] <= size {
		poolIndex++
	}
	if reused, ok := chunkPools[poolIndex].Get().(*chunk); ok {
		return reused
	}
	return &chunk{data: make([]byte, 0, chunkSizes[poolIndex]), poolIndex: poolIndex}
}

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
			added := allocateChunk(max(len(data), q.size()/8))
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
		released.data = released.data[:0]
		released.next = nil
		chunkPools[released.poolIndex].Put(released)
	}
	if q.head == nil {
		q.tail = nil
	}
}
