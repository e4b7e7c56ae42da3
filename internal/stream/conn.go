package stream

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// ErrReset means that the stream ended before both directions were complete.
var ErrReset = errors.New("stream reset")

var (
	errPeerClosed  = fmt.Errorf("%w: the peer closed the stream", ErrReset)
	errWriteClosed = fmt.Errorf("write after CloseWrite: %w", io.ErrClosedPipe)
)

// Address is the name of an identity or of a service.
type Address string

// Network returns "holdfast".
func (Address) Network() string  { return "holdfast" }
func (a Address) String() string { return string(a) }

// owner is the client's or the host's part of a Conn. Its methods are called
// with Conn.mutex held.
type owner interface {
	// requestCircuit reports that the stream has no circuit or a stalled one.
	requestCircuit()
	// release is called once, when the stream terminates.
	release(conn *Conn)
}

// Conn is one end of a stream. It implements net.Conn and has no goroutine.
// While idle it holds no timer and no buffer.
type Conn struct {
	id            ID
	local, remote Address
	owner         owner
	time          TimeSource

	// Lock order: mutex, then Acceptor.mutex or the locks that a Circuit takes.
	mutex   sync.Mutex
	changed sync.Cond
	machine machine
	// attachments is a list in descending order of generation.
	attachments *Attachment
	// current carries outgoing segments. It is in attachments, or nil.
	current *Attachment
	// failure is non-nil once the stream has terminated, even cleanly.
	failure error

	timer Timer
	// timerDeadline is when timer fires, or 0.
	timerDeadline clock.Instant
	// resumeDeadline is set only without a circuit. It is when a host stops
	// waiting for one, and when an idle client requests one.
	resumeDeadline clock.Instant
	// lastActive is when the stream was established, or data last arrived or was acknowledged.
	lastActive    clock.Instant
	readDeadline  clock.Instant
	writeDeadline clock.Instant

	header     [headerSize]byte
	generation uint32
	// identity is the client's, and is set at the host only.
	identity uint32
	isHost   bool
	// established means that the host has accepted the stream.
	established bool
	writing     bool
	closed      bool
}

func newConn(id ID, local, remote Address, connOwner owner, source TimeSource) *Conn {
	conn := &Conn{id: id, local: local, remote: remote, owner: connOwner, time: source, machine: newMachine()}
	conn.changed.L = &conn.mutex
	return conn
}

// Read returns io.EOF only after every byte that the peer wrote before it
// closed. Otherwise the end of the stream is an error that wraps ErrReset.
func (c *Conn) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		if err := c.checkUsable(c.readDeadline); err != nil {
			return 0, err
		}
		if count, err := c.readAvailable(buffer); count > 0 || err != nil || len(buffer) == 0 {
			return count, err
		}
		c.waitForChange(c.readDeadline)
	}
}

// TryRead is Read that returns 0 and no error instead of blocking.
func (c *Conn) TryRead(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.readAvailable(buffer)
}

func (c *Conn) readAvailable(buffer []byte) (int, error) {
	receiver := &c.machine.receiver
	switch {
	case receiver.buffer.size() > 0:
		count := receiver.buffer.pop(buffer)
		c.flush()
		return count, nil
	case receiver.finReceived:
		return 0, io.EOF
	}
	return 0, c.failure
}

// Write returns once data is queued. Concurrent writes do not interleave.
func (c *Conn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.writing {
		c.changed.Wait()
	}
	total := 0
	for {
		count, err := c.writeAvailable(data[total:])
		if total += count; err != nil || total == len(data) {
			if c.writing {
				c.writing = false
				c.changed.Broadcast()
			}
			return total, err
		}
		c.writing = true
		c.waitForChange(c.writeDeadline)
	}
}

// TryWrite queues as much of data as fits, without blocking.
func (c *Conn) TryWrite(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.writeAvailable(data)
}

func (c *Conn) writeAvailable(data []byte) (int, error) {
	if err := c.checkUsable(c.writeDeadline); err != nil {
		return 0, err
	}
	if c.failure != nil {
		return 0, c.failure
	}
	if c.machine.sender.endFlags != 0 {
		return 0, errWriteClosed
	}
	count := c.machine.sender.write(data)
	c.flush()
	return count, nil
}

func (c *Conn) checkUsable(deadline clock.Instant) error {
	if c.closed {
		return net.ErrClosed
	}
	if deadline != 0 && c.time.Now() >= deadline {
		return os.ErrDeadlineExceeded
	}
	return nil
}

// waitForChange releases mutex until the next broadcast or until deadline.
func (c *Conn) waitForChange(deadline clock.Instant) {
	if deadline != 0 {
		defer c.time.AfterFunc(deadline.Sub(c.time.Now()), func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.changed.Broadcast()
		}).Stop()
	}
	c.changed.Wait()
}

// CloseWrite makes the peer read io.EOF after the queued data.
func (c *Conn) CloseWrite() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.endOutput(flagFin)
	return nil
}

// Close is CloseWrite that also discards incoming data and makes the peer's
// writes fail. It does not block: queued data is delivered in the background.
func (c *Conn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.closed = true
	c.machine.receiver.discardAll()
	c.endOutput(flagFin | flagStop)
	return nil
}

func (c *Conn) endOutput(endFlags flags) {
	c.machine.sender.endFlags |= endFlags
	c.flush()
	c.changed.Broadcast()
}

// Abort discards queued data and resets the stream, so that the peer cannot
// take a truncated transfer for a complete one.
func (c *Conn) Abort() error {
	c.Fail(net.ErrClosed)
	return nil
}

// Err returns why the stream was reset, or nil if it is open or ended cleanly.
func (c *Conn) Err() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.machine.receiver.finReceived && errors.Is(c.failure, errPeerClosed) {
		return nil
	}
	return c.failure
}

// Fail is Abort with the cause that Read and Write report at this end.
func (c *Conn) Fail(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reset(cause)
}

func (c *Conn) reset(cause error) {
	c.terminate(fmt.Errorf("%w: %w", ErrReset, cause), apierror.New(apierror.Conflict, "the peer aborted the stream"))
}

// IsLingering reports whether Close was called and is not yet acknowledged.
func (c *Conn) IsLingering() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.closed && c.failure == nil
}

// CloseError returns why a stream was reset after Close, or nil. A peer that
// closes the stream needs no more data, so that is no error.
func (c *Conn) CloseError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.closed || errors.Is(c.failure, errPeerClosed) {
		return nil
	}
	return c.failure
}

// LocalAddr returns the client's identity name, or the host's service name.
func (c *Conn) LocalAddr() net.Addr { return c.local }

// RemoteAddr returns the LocalAddr of the other end.
func (c *Conn) RemoteAddr() net.Addr { return c.remote }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline)
	return c.SetWriteDeadline(deadline)
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	return c.storeDeadline(&c.readDeadline, deadline)
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	return c.storeDeadline(&c.writeDeadline, deadline)
}

func (c *Conn) storeDeadline(field *clock.Instant, deadline time.Time) error {
	// time.Until saturates, and the sum must not overflow.
	const maxDistance = 100 * 365 * 24 * time.Hour
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	*field = 0
	if !deadline.IsZero() {
		distance := min(max(time.Until(deadline), 0), maxDistance)
		*field = c.time.Now().Add(distance)
	}
	c.changed.Broadcast()
	return nil
}
