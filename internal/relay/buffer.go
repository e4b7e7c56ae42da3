package relay

import (
	"net"
	"sync"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

const (
	// bufferSize holds the largest UDP payload.
	bufferSize = 64 << 10
	// A stream gets smallBufferSize for sparse messages. It holds its buffer while its
	// receiver is slow, so bulk data gets that size too once maxLargeBuffers are in use (32 MiB).
	maxLargeBuffers = 512
	smallBufferSize = 8 << 10
)

var (
	largeBufferPool = sync.Pool{New: func() any { return new(make([]byte, bufferSize)) }}
	smallBufferPool = sync.Pool{New: func() any { return new(make([]byte, smallBufferSize)) }}
	// largeBufferCount counts the buffers of largeBufferPool that are in use.
	largeBufferCount atomic.Int64
)

// These calls return syscall.EAGAIN where Read and Write would block. batch takes the frames that they send, or is nil.
type (
	tryReader interface {
		TryRead(batch *transport.Batch, buffer []byte) (int, error)
	}
	tryWriter interface {
		TryWrite(batch *transport.Batch, data []byte) (int, error)
	}
)

// TryWrite is conn.Write that returns syscall.EAGAIN, and the size that it has written, in place of blocking. Unless batch is nil, the caller must flush it.
func TryWrite(batch *transport.Batch, conn net.Conn, data []byte) (int, error) {
	if destination, canTry := conn.(tryWriter); canTry {
		return destination.TryWrite(batch, data)
	}
	return tryWriteSocket(conn, data)
}

// readBuffer reads from a connection and, where the connection allows it, holds no memory while it waits.
type readBuffer struct {
	// isStream allows a buffer that is too small for a datagram.
	isStream bool
	// isBulk says that the last data has filled a small buffer.
	isBulk bool
	// isNonBlocking makes read return syscall.EAGAIN in place of waiting.
	isNonBlocking bool
	// data is nil while no pooled buffer is held.
	data *[]byte
}

// read returns data that is valid until the next call.
func (b *readBuffer) read(batch *transport.Batch, conn net.Conn) ([]byte, error) {
	b.release()
	data, err := b.readConn(batch, conn)
	if len(data) > 0 {
		b.isBulk = len(data) >= smallBufferSize
	} else {
		b.release()
	}
	return data, err
}

func (b *readBuffer) readConn(batch *transport.Batch, conn net.Conn) ([]byte, error) {
	if data, isSocket, err := b.readSocket(conn); isSocket {
		return data, err
	}
	buffer := b.acquire()
	if source, canTry := conn.(tryReader); canTry && b.isNonBlocking {
		byteCount, err := source.TryRead(batch, buffer)
		return buffer[:byteCount], err
	}
	byteCount, err := conn.Read(buffer)
	return buffer[:byteCount], err
}

func (b *readBuffer) acquire() []byte {
	switch {
	case b.data != nil:
	case !b.isStream, b.isBulk && largeBufferCount.Load() < maxLargeBuffers:
		largeBufferCount.Add(1)
		b.data = largeBufferPool.Get().(*[]byte)
	default:
		b.data = smallBufferPool.Get().(*[]byte)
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
