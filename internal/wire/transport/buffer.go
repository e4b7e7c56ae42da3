package transport

import (
	"math/bits"
	"sync"
)

// bufferPools holds empty slices by size class. The capacity of class k is 17/16 of 1<<k,
// so that a payload of 1<<k bytes and its headers share a class.
var bufferPools [bits.UintSize]sync.Pool

// buffer is a byte queue in pooled storage. The zero value is empty and has no storage, so an idle connection holds none.
type buffer struct {
	bytes   []byte
	storage *[]byte
}

// reserve makes room for size more bytes.
func (b *buffer) reserve(size int) {
	if len(b.bytes)+size <= cap(b.bytes) {
		return
	}
	capacity := max(len(b.bytes)+size, 2*len(b.bytes), 256)
	class := bits.Len64((uint64(capacity)*16 - 1) / 17)
	storage, isPooled := bufferPools[class].Get().(*[]byte)
	if !isPooled {
		storage = new(make([]byte, 0, 17<<(class-4)))
	}
	moved := append(*storage, b.bytes...)
	b.release()
	*b = buffer{moved, storage}
}

// extend appends size bytes of any value, and returns them.
func (b *buffer) extend(size int) []byte {
	b.reserve(size)
	b.bytes = b.bytes[:len(b.bytes)+size]
	return b.bytes[len(b.bytes)-size:]
}

// consume removes the first size bytes, and releases the storage if none remains.
func (b *buffer) consume(size int) {
	if b.bytes = b.bytes[size:]; len(b.bytes) == 0 {
		b.release()
	}
}

func (b *buffer) release() {
	if b.storage != nil {
		bufferPools[bits.Len(uint(cap(*b.storage)))-1].Put(b.storage)
	}
	*b = buffer{}
}
