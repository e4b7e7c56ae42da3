package transport

import (
	"math/bits"
	"sync"
)

// The capacity of size class k is 17/16 of 1<<k, so that a payload of 1<<k
// bytes and its headers share a class.
const (
	minSizeClass = 8
	maxSizeClass = 21
)

var bufferPools [maxSizeClass + 1]sync.Pool

// buffer is a pooled byte slice. A nil *buffer is empty, so an idle connection holds none.
type buffer struct{ bytes []byte }

func computeSizeClass(capacity int) int {
	return max(minSizeClass, bits.Len64(uint64(max(int64(capacity)*16-1, 0)/17)))
}

// newBuffer returns an empty buffer with at least the given capacity.
func newBuffer(capacity int) *buffer {
	class := computeSizeClass(capacity)
	if class <= maxSizeClass {
		if pooled, ok := bufferPools[class].Get().(*buffer); ok {
			return pooled
		}
	}
	return &buffer{bytes: make([]byte, 0, 17<<(class-4))}
}

func (b *buffer) size() int {
	if b == nil {
		return 0
	}
	return len(b.bytes)
}

func (b *buffer) release() {
	if b == nil {
		return
	}
	if class := computeSizeClass(cap(b.bytes)); class <= maxSizeClass {
		b.bytes = b.bytes[:0]
		bufferPools[class].Put(b)
	}
}

// extendBuffer lengthens *target by size bytes, which it returns. It replaces
// *target if that is nil or too small.
func extendBuffer(target **buffer, size int) []byte {
	current := *target
	offset := current.size()
	if current == nil || cap(current.bytes) < offset+size {
		*target = newBuffer(max(offset+size, 2*offset))
		if current != nil {
			(*target).bytes = append((*target).bytes, current.bytes...)
			current.release()
		}
		current = *target
	}
	current.bytes = current.bytes[:offset+size]
	return current.bytes[offset:]
}
