package eventloop

import (
	"io"
	"net"
	"time"
)

// Conn is a stream whose input the loop announces. Write blocks, so no task may call it.
type Conn interface {
	io.WriteCloser
	// Start makes the loop call handleInput as a Task: once now, and then whenever
	// TryRead may have a new result, which includes the error after Close. It is called once.
	Start(priority Priority, handleInput func())
	// TryRead returns 0 and nil if there is no input. Only handleInput calls it.
	TryRead(buffer []byte) (int, error)
	// InputDelay returns for how long the present call of handleInput waited for its turn. Only handleInput calls it.
	InputDelay() time.Duration
	// TryWrite returns the count of bytes that it took without blocking.
	TryWrite(data []byte) (int, error)
}

// Adoptable is a net.Conn of a simulated network that can move to the loop.
type Adoptable interface {
	// Adopt is like the function Adopt.
	Adopt() Conn
}

// Adopt moves conn from Go's poller to the loop, after which only its addresses are usable.
// No other call on conn may be in progress. Adopt returns nil, and leaves conn as it is, if
// the platform or the type of conn is not supported, or if the process is out of descriptors.
func Adopt(conn net.Conn) Conn {
	switch conn := conn.(type) {
	case Adoptable:
		return conn.Adopt()
	case *net.TCPConn:
		if socket, err := NewSocket(conn); err == nil {
			return socket
		}
	}
	return nil
}
