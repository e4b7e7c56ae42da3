package sdk

import (
	"cmp"
	"net"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/stream"
)

// Conn is a reliable byte stream to a service or from a client. It implements
// net.Conn, has no goroutine, and holds no timer or buffer while idle.
type Conn struct {
	stream *stream.Conn
	// dialer is nil for an accepted connection.
	dialer *dialer
}

// Route describes the circuit that a dialed connection uses.
type Route struct {
	// Ingress is the name of the first router.
	Ingress string
	// Path holds the router IDs at the time of the dial, ingress first and egress last.
	Path []uint32
	// HostID is the host's identity, or 0 for a service that a router hosts.
	HostID uint32
	// Sequence numbers the circuit at its ingress.
	Sequence uint64
	// Index is the log index at which the circuit was authorized.
	Index uint64
	// RoundTrip is how long the host took to answer the opening of the circuit,
	// as seen from the ingress. It excludes the exchange with the controller.
	RoundTrip time.Duration
}

// Read returns io.EOF only after every byte that the peer wrote before it
// closed. Any other end of the stream is an error that matches ErrReset.
func (c *Conn) Read(buffer []byte) (int, error) { return c.stream.Read(buffer) }

// Write returns once data is queued for delivery.
func (c *Conn) Write(data []byte) (int, error) { return c.stream.Write(data) }

// CloseWrite makes the peer read io.EOF after the queued data.
func (c *Conn) CloseWrite() error { return c.stream.CloseWrite() }

// Close is CloseWrite that also makes the peer's writes fail. It does not
// block: queued data is delivered for as long as the Client is open.
func (c *Conn) Close() error { return c.stream.Close() }

// Abort discards queued data, and makes the peer read ErrReset instead of io.EOF.
func (c *Conn) Abort() error { return c.stream.Abort() }

// Err returns why the connection was reset, or nil if it is open or ended
// cleanly. It does not block.
func (c *Conn) Err() error { return c.stream.Err() }

// PeerName returns the authenticated identity name of an accepted connection's
// client, or the service name of a dialed connection.
func (c *Conn) PeerName() string { return c.stream.RemoteAddr().String() }

// Route returns the present circuit of a dialed connection, or the last one if
// it has none. It changes when the connection resumes. An accepted connection
// has the zero Route.
func (c *Conn) Route() Route {
	if c.dialer == nil {
		return Route{}
	}
	c.dialer.mutex.Lock()
	defer c.dialer.mutex.Unlock()
	current := c.dialer.current
	if current == nil {
		return Route{}
	}
	// The caller of Dial can run before the answer is timed.
	answeredAt := cmp.Or(current.answeredAt, clock.ReadProcessClock())
	return Route{
		RoundTrip: answeredAt.Sub(current.routedAt),
		Ingress:   current.connection.routerName,
		Path:      slices.Clone(current.routed.Path),
		HostID:    current.routed.HostId,
		Sequence:  current.routed.Sequence,
		Index:     current.routed.Index,
	}
}

// LocalAddr returns the identity name of a client, or the service name at a host.
func (c *Conn) LocalAddr() net.Addr { return c.stream.LocalAddr() }

// RemoteAddr returns PeerName as an address.
func (c *Conn) RemoteAddr() net.Addr { return c.stream.RemoteAddr() }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error { return c.stream.SetDeadline(deadline) }

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error { return c.stream.SetReadDeadline(deadline) }

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error { return c.stream.SetWriteDeadline(deadline) }
