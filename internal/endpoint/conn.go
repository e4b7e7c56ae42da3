package endpoint

import (
	"cmp"
	"net"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
)

// Address is the name of an identity or of a service.
type Address string

// Network returns "holdfast".
func (Address) Network() string  { return "holdfast" }
func (a Address) String() string { return string(a) }

// Conn is a Stream with blocking calls. It implements net.Conn, has no goroutine,
// and is safe for concurrent use. The caller must not hold the Driver's lock.
type Conn struct {
	monitor
	stream *Stream
	// writeMutex keeps concurrent writes from interleaving. Lock order: writeMutex, then driver.
	writeMutex sync.Mutex
	// watchers is nil until Done or Watch is called.
	watchers *watchers
	isQueued bool
	// attributes is nil until PeerAttributes has returned an attribute, or the caller has lost one.
	attributes *attributeState
}

// NewConn returns the Conn of source, and becomes its observer. The caller holds the lock.
func NewConn(driver *driver.Driver, source *Stream) *Conn {
	var identity ids.Identity
	if caller := source.Caller(); caller != nil {
		identity = caller.Identity
	}
	conn := &Conn{monitor: monitor{driver: driver.GetOrCreateGroup(identity)}, stream: source}
	source.Observer = conn
	if host, isHost := source.Side.(*hostEnd); isHost {
		conn.adoptRecords(host)
	}
	return conn
}

// HandleChange implements stream.Observer.
func (c *Conn) HandleChange() {
	if c.stream.IsReadable() {
		c.wake(reading)
	}
	if c.stream.IsWritable() {
		c.wake(writing)
	}
	c.notifyWatchers()
}

// IsHeld reports whether the Conn waits in an AcceptQueue or is suspended. The caller holds the lock.
func (c *Conn) IsHeld() bool { return c.isQueued || c.isSuspended() }

// isReadable confirms a stream that has nothing to read yet, since its client may wait for that.
func (c *Conn) isReadable() bool {
	if !c.stream.IsReadable() && !c.stream.IsAccepted() {
		_ = c.stream.Confirm(c.driver.Now()) // Only a stream that has ended fails, and that is readable.
	}
	return c.stream.IsReadable() && !c.isSuspended()
}

// WaitReadable blocks until Read would not. It fails only for a closed Conn or a deadline.
func (c *Conn) WaitReadable() error {
	c.driver.Lock()
	defer c.driver.Unlock()
	return c.waitUntil(reading, c.isReadable)
}

// Read returns io.EOF only after every byte that the peer wrote. Any other end
// is an error that wraps stream.ErrReset. On a flow it returns one datagram, cut to fit.
func (c *Conn) Read(buffer []byte) (int, error) {
	c.driver.Lock()
	defer c.driver.Unlock()
	if err := c.waitUntil(reading, func() bool { return len(buffer) == 0 || c.isReadable() }); err != nil || len(buffer) == 0 {
		return 0, err
	}
	return c.stream.Read(c.driver.Now(), buffer)
}

// Write returns once data is queued. On a flow it sends one datagram and never blocks.
func (c *Conn) Write(data []byte) (total int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.driver.Lock()
	defer c.driver.Unlock()
	waitError := c.waitUntil(writing, func() bool {
		if c.isSuspended() {
			return false
		}
		var count int
		count, err = c.stream.Write(c.driver.Now(), data[total:])
		total += count
		return err != nil || total == len(data)
	})
	return total, cmp.Or(waitError, err)
}

// applyChange runs change under the lock unless the Conn is closed, and wakes the blocked calls.
func (c *Conn) applyChange(change func(now clock.Instant) error) error {
	c.driver.Lock()
	defer c.driver.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	defer c.HandleChange()
	return change(c.driver.Now())
}

// CloseWrite makes the peer read io.EOF after the queued data.
func (c *Conn) CloseWrite() error {
	return c.applyChange(func(now clock.Instant) error {
		c.stream.CloseWrite(now)
		return nil
	})
}

// Close is CloseWrite that also discards incoming data and makes the peer's
// writes fail. It does not block: queued data is delivered in the background.
func (c *Conn) Close() error {
	return c.applyChange(func(now clock.Instant) error {
		c.close()
		c.stream.Close(now)
		return nil
	})
}

// Abort discards all queued data and resets the stream, so that the peer cannot
// take a truncated transfer for a complete one.
func (c *Conn) Abort() error {
	c.driver.Lock()
	defer c.driver.Unlock()
	c.stream.Abort(c.driver.Now())
	c.HandleChange()
	return nil
}

// Acknowledge is as in stream.Machine.
func (c *Conn) Acknowledge() {
	c.driver.Lock()
	defer c.driver.Unlock()
	c.stream.Acknowledge(c.driver.Now())
}

// RequestFlush is as in stream.Machine.
func (c *Conn) RequestFlush() (isPending bool) {
	c.driver.Lock()
	defer c.driver.Unlock()
	return c.stream.RequestFlush(c.driver.Now())
}

// Confirm completes the client's dial. The first Read or Write implies it.
func (c *Conn) Confirm() error { return c.applyChange(c.stream.Confirm) }

// Reject refuses the client's dial with cause. It fails after Confirm.
func (c *Conn) Reject(cause error) error {
	return c.applyChange(func(now clock.Instant) error { return c.stream.Reject(now, cause) })
}

// Err returns why the stream was reset, or nil if it is open or has completed.
func (c *Conn) Err() error {
	c.driver.Lock()
	defer c.driver.Unlock()
	return c.stream.Err()
}

// Network returns NetworkTCP or NetworkUDP.
func (c *Conn) Network() string { return c.stream.Network() }

// Destination returns what the client dialed within the service, or "".
func (c *Conn) Destination() string { return c.stream.Destination() }

// PeerName returns the verified identity name at a host, and the service's name at a client.
func (c *Conn) PeerName() string { return c.stream.Side.PeerName() }

// PeerAttributes returns the verified attributes of the client at a host, and nil at a client.
// The stream is reset if the client loses one of them.
func (c *Conn) PeerAttributes() []string {
	c.driver.Lock()
	defer c.driver.Unlock()
	host, isHost := c.stream.Side.(*hostEnd)
	if !isHost {
		return nil
	}
	return c.presentAttributes(host)
}

// LocalAddr returns the client's identity name, or the host's service name.
func (c *Conn) LocalAddr() net.Addr { return Address(c.stream.Side.LocalName()) }

// RemoteAddr returns the LocalAddr of the other end.
func (c *Conn) RemoteAddr() net.Addr { return Address(c.PeerName()) }
