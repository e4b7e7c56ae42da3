package relay

import (
	"net"
	"sync"
)

// bufferSize holds the largest UDP payload.
const bufferSize = 64 << 10

var bufferPool = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// readWaiter is a connection that can wait for data without a buffer.
type readWaiter interface {
	// WaitReadable returns when Read would not block.
	WaitReadable() error
}

// readBuffer reads from a connection and, where the connection allows it, holds no memory while it waits.
type readBuffer struct {
	// data is nil while no pooled buffer is held.
	data *[bufferSize]byte
}

// read returns data that is valid until the next call.
func (b *readBuffer) read(conn net.Conn) ([]byte, error) {
	if data, isSocket, err := b.readSocket(conn); isSocket {
		return data, err
	}
	if waiter, ok := conn.(readWaiter); ok {
		b.release()
		// Read reports the error, after any data that precedes it.
		_ = waiter.WaitReadable()
	}
	buffer := b.acquire()
	byteCount, err := conn.Read(buffer)
	return buffer[:byteCount], err
}

func (b *readBuffer) acquire() []byte {
	if b.data == nil {
		b.data = bufferPool.Get().(*[bufferSize]byte)
	}
	return b.data[:]
}

func (b *readBuffer) release() {
	if b.data != nil {
		bufferPool.Put(b.data)
		b.data = nil
	}
}
