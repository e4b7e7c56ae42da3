package stream

import (
	"math/bits"
	"sync"
)

const minRingSize = 1 << 10

// ringPools[n] holds buffers of 1<<n bytes.
var ringPools [32]sync.Pool

// ring is a byte queue that holds no buffer while it is empty.
type ring struct {
	buffer *[]byte
	start  int32
	length int32
}

func (r *ring) size() int { return int(r.length) }

func (r *ring) push(data []byte) {
	if len(data) == 0 {
		return
	}
	if required := r.size() + len(data); r.buffer == nil || required > len(*r.buffer) {
		r.grow(required)
	}
	buffer := *r.buffer
	copied := copy(buffer[int(r.start+r.length)&(len(buffer)-1):], data)
	copy(buffer, data[copied:])
	r.length += int32(len(data))
}

func (r *ring) grow(required int) {
	class := bits.Len(uint(max(required, minRingSize) - 1))
	buffer, ok := ringPools[class].Get().(*[]byte)
	if !ok {
		buffer = new(make([]byte, 1<<class))
	}
	length := r.pop(*buffer)
	*r = ring{buffer: buffer, length: int32(length)}
}

// peek returns up to limit contiguous bytes at index, valid until r changes.
func (r *ring) peek(index, limit int) []byte {
	limit = min(limit, r.size()-index)
	if limit <= 0 {
		return nil
	}
	buffer := *r.buffer
	contiguous := buffer[(int(r.start)+index)&(len(buffer)-1):]
	return contiguous[:min(limit, len(contiguous))]
}

// pop moves the oldest bytes to destination and returns their count.
func (r *ring) pop(destination []byte) int {
	count := copy(destination, r.peek(0, len(destination)))
	count += copy(destination[count:], r.peek(count, len(destination)-count))
	r.discard(count)
	return count
}

// discard removes up to count of the oldest bytes.
func (r *ring) discard(count int) {
	switch {
	case r.buffer == nil:
	case count >= r.size():
		ringPools[bits.Len(uint(len(*r.buffer)-1))].Put(r.buffer)
		*r = ring{}
	default:
		r.start = (r.start + int32(count)) & int32(len(*r.buffer)-1)
		r.length -= int32(count)
	}
}
