package faultnet

import (
	"cmp"
	"errors"
	"io"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/eventloop"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// errNoInput ends a read of an adopted connection where it would block.
var errNoInput = errors.New("no input has arrived")

// adoptedConn is the eventloop.Conn of a conn.
type adoptedConn struct{ *conn }

// Adopt implements eventloop.Adoptable. A connection that crosses a Line stays with its goroutine.
func (c *conn) Adopt() eventloop.Conn {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	if c.line.Load() != nil || c.peer.Load() == unknownPeer || c.closed.Load() {
		return nil
	}
	socket, err := eventloop.NewSocket(c.socket)
	if err != nil {
		return nil
	}
	c.adopted.Store(socket)
	return adoptedConn{c}
}

func (c *conn) selectSocket() io.WriteCloser {
	if adopted := c.adopted.Load(); adopted != nil {
		return adopted
	}
	return c.socket
}

// discardOnClose makes Close reset the connection.
func (c *conn) discardOnClose() {
	if adopted := c.adopted.Load(); adopted != nil {
		adopted.DiscardOnClose()
	} else {
		_ = c.socket.SetLinger(0)
	}
}

func (c adoptedConn) Start(priority eventloop.Priority, handleInput func()) {
	c.adopted.Load().Start(priority, handleInput)
}

func (c adoptedConn) InputDelay() time.Duration { return c.adopted.Load().InputDelay() }

// TryRead returns every write that has arrived, as far as buffer holds them.
func (c adoptedConn) TryRead(buffer []byte) (int, error) {
	var totalCount int
	var err error
	for err == nil && totalCount < len(buffer) {
		var count int
		count, err = c.Read(buffer[totalCount:])
		totalCount += count
	}
	switch {
	case errors.Is(err, errNoInput):
	case totalCount == 0:
		return 0, err
	default:
		// The next call returns the rest, or the error again.
		c.wakeSleepers()
	}
	return totalCount, nil
}

// delayRead is sleepUntil for the reader. An adopted connection returns errNoInput, and is read again at until.
func (c *conn) delayRead(until time.Duration) error {
	adopted := c.adopted.Load()
	if adopted == nil {
		return c.sleepUntil(until, &c.readDeadline)
	}
	if until < history.Forever {
		adopted.WakeBy(clock.ReadProcessClock().Add(until - c.network.fabric.now()))
	}
	return errNoInput
}

func readAdopted(socket *eventloop.Socket, offset int) (*readBuffer, int, error) {
	buffer := readBuffers.Get().(*readBuffer)
	count, err := socket.TryRead(buffer[offset:])
	if count == 0 {
		readBuffers.Put(buffer)
		return nil, 0, cmp.Or(err, errNoInput)
	}
	return buffer, count, nil
}
