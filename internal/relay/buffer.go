package relay

import (
	"net"
	"sync"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

const (
	// smallBufferSize is for a stream's sparse messages, and bulkBufferSize for its bulk data.
	smallBufferSize = 8 << 10
	bulkBufferSize  = 256 << 10
	// bufferSize holds the largest UDP payload.
	bufferSize = 64 << 10
	// A stream holds its buffer while its receiver is slow. So bulk data gets bulkBufferSize only while the
	// buffers in use take less than bulkBufferBudget, then bufferSize up to bufferBudget, and then smallBufferSize.
	bulkBufferBudget = 4 << 20
	bufferBudget     = 32 << 20
)

var (
	smallBufferPool, bufferPool, bulkBufferPool sync.Pool
	// usedBufferSize sums the buffers in use that are not small.
	usedBufferSize atomic.Int64
)

func selectBufferPool(size int) *sync.Pool {
	switch size {
	case smallBufferSize:
		return &smallBufferPool
	case bulkBufferSize:
		return &bulkBufferPool
	}
	return &bufferPool
}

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

func (b *readBuffer) selectSize() int {
	switch used := usedBufferSize.Load(); {
	case !b.isStream:
		return bufferSize
	case !b.isBulk || used >= bufferBudget:
		return smallBufferSize
	case used >= bulkBufferBudget:
		return bufferSize
	}
	return bulkBufferSize
}

func (b *readBuffer) acquire() []byte {
	if b.data == nil {
		size := b.selectSize()
		if b.data, _ = selectBufferPool(size).Get().(*[]byte); b.data == nil {
			b.data = new(make([]byte, size))
		}
		if size > smallBufferSize {
			usedBufferSize.Add(int64(size))
		}
	}
	return *b.data
}

func (b *readBuffer) release() {
	if b.data == nil {
		return
	}
	size := len(*b.data)
	if size > smallBufferSize {
		usedBufferSize.Add(-int64(size))
	}
	selectBufferPool(size).Put(b.data)
	b.data = nil
}
