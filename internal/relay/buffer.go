package relay

import (
	"net"
	"sync"
	"sync/atomic"
)

const (
	// bufferSize holds the largest UDP payload.
	bufferSize = 64 << 10
	// A stream holds its buffer while its receiver is slow. Once maxLargeBuffers are in use
	// (32 MiB), streams get smallBufferSize instead.
	maxLargeBuffers = 512
	smallBufferSize = 8 << 10
)

var (
	largeBufferPool = sync.Pool{New: func() any { return new(make([]byte, bufferSize)) }}
	smallBufferPool = sync.Pool{New: func() any { return new(make([]byte, smallBufferSize)) }}
	// largeBufferCount counts the buffers of largeBufferPool that are in use.
	largeBufferCount atomic.Int64
)

// tryReader is a connection whose TryRead returns syscall.EAGAIN where Read would block.
type tryReader interface {
	TryRead(buffer []byte) (int, error)
}

// readBuffer reads from a connection and, where the connection allows it, holds no memory while it waits.
type readBuffer struct {
	// isStream allows a buffer that is too small for a datagram.
	isStream bool
	// isNonBlocking makes read return syscall.EAGAIN in place of waiting.
	isNonBlocking bool
	// data is nil while no pooled buffer is held.
	data *[]byte
}

// read returns data that is valid until the next call.
func (b *readBuffer) read(conn net.Conn) ([]byte, error) {
	b.release()
	if data, isSocket, err := b.readSocket(conn); isSocket {
		return data, err
	}
	read := conn.Read
	if source, canTry := conn.(tryReader); canTry && b.isNonBlocking {
		read = source.TryRead
	}
	buffer := b.acquire()
	byteCount, err := read(buffer)
	return buffer[:byteCount], err
}

func (b *readBuffer) acquire() []byte {
	switch {
	case b.data != nil:
	case b.isStream && largeBufferCount.Load() >= maxLargeBuffers:
		b.data = smallBufferPool.Get().(*[]byte)
	default:
		largeBufferCount.Add(1)
		b.data = largeBufferPool.Get().(*[]byte)
	}
	return *b.data
}

func (b *readBuffer) release() {
	switch {
	case b.data == nil:
	case len(*b.data) == smallBufferSize:
		smallBufferPool.Put(b.data)
	default:
		largeBufferCount.Add(-1)
		largeBufferPool.Put(b.data)
	}
	b.data = nil
}
