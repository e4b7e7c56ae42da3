package sdk

import (
	"net"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/client"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/sdkhook"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
)

// Conn is a reliable byte stream, or a flow of datagrams, to a service or from a
// client. It implements net.Conn, has no goroutine, and holds no timer or buffer while idle.
type Conn struct {
	streamHook
	conn *endpoint.Conn
	// driver and channel are nil for an accepted connection.
	driver  *driver.Driver
	channel *client.Channel
}

func newConn(conn *endpoint.Conn) *Conn {
	return &Conn{streamHook: sdkhook.NewStream(conn), conn: conn}
}

// Route describes the circuit that a dialed connection uses.
type Route struct {
	// Ingress is the name of the first router.
	Ingress string
	// Path holds the router IDs of the route that the host last answered on, ingress first and egress last.
	Path []uint32
	// HostID is the host's identity, or 0 for a service that a router hosts.
	HostID uint32
	// Sequence numbers the circuit at its ingress.
	Sequence uint64
	// Index is the log index at which the circuit was authorized.
	Index uint64
	// RoundTrip is how long the host took to answer the opening of the circuit, as seen from the ingress.
	RoundTrip time.Duration
}

// Read returns io.EOF only after every byte that the peer wrote before it closed. Any other end
// of the stream is an error that matches ErrReset. On a flow it returns one datagram, cut to fit buffer.
func (c *Conn) Read(buffer []byte) (int, error) { return c.conn.Read(buffer) }

// WaitReadable blocks until Read would not, so that an idle connection needs no buffer.
func (c *Conn) WaitReadable() error { return c.conn.WaitReadable() }

// Write returns once data is queued for delivery. On a flow it sends one datagram, and drops it rather than block.
func (c *Conn) Write(data []byte) (int, error) { return c.conn.Write(data) }

// ReadFrom is Read, for net.PacketConn. The address is always RemoteAddr.
func (c *Conn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, err := c.Read(buffer)
	return size, c.RemoteAddr(), err
}

// WriteTo is Write, for net.PacketConn. It ignores the address, because a Conn has one peer.
func (c *Conn) WriteTo(data []byte, _ net.Addr) (int, error) { return c.Write(data) }

// CloseWrite makes the peer read io.EOF after the queued data.
func (c *Conn) CloseWrite() error { return c.conn.CloseWrite() }

// Close is CloseWrite that also makes the peer's writes fail. It does not
// block: queued data is delivered for as long as the Client is open.
func (c *Conn) Close() error { return c.conn.Close() }

// Abort discards queued data, and makes the peer read ErrReset instead of io.EOF.
func (c *Conn) Abort() error { return c.conn.Abort() }

// Confirm completes the client's dial of a connection that was accepted under
// WithManualAccept. The first Read or Write implies it.
func (c *Conn) Confirm() error { return c.conn.Confirm() }

// Reject refuses the client's dial, and fails after Confirm. The client gets the text of
// cause, and ErrRejected unless cause matches another error of this package.
func (c *Conn) Reject(cause error) error { return c.conn.Reject(cause) }

// Err returns why the connection was reset, or nil if it is open or ended
// cleanly. A peer that closes before it has received all data resets it. The error matches
// ErrOutcomeUnknown if the peer may have all data that was written. Err does not block.
func (c *Conn) Err() error { return c.conn.Err() }

// Done returns a channel that is closed when the connection is reset. The data that has arrived stays readable.
func (c *Conn) Done() <-chan struct{} { return c.conn.Done() }

// Network returns "tcp" for a byte stream and "udp" for a flow of datagrams.
func (c *Conn) Network() string { return c.conn.Network() }

// Destination returns what the client passed to DialDestination, or "".
func (c *Conn) Destination() string { return c.conn.Destination() }

// PeerName returns the identity name of an accepted connection's client, which
// the host has verified itself, or the service name of a dialed connection.
func (c *Conn) PeerName() string { return c.conn.PeerName() }

// PeerAttributes returns the verified attributes of an accepted connection's client: those of its login, less any that it has lost since.
func (c *Conn) PeerAttributes() []string { return c.conn.PeerAttributes() }

// Route returns the present circuit of a dialed connection, or the last one if
// it has none. It changes when the connection resumes. An accepted connection
// has the zero Route.
func (c *Conn) Route() (route Route) {
	if c.channel != nil {
		c.driver.Run(func(clock.Instant) {
			last := c.channel.Route()
			route = Route{Path: last.Path.IDs(), HostID: last.HostID, Sequence: last.Sequence, Index: last.Index, RoundTrip: last.RoundTrip}
			if last.Ingress != nil {
				route.Ingress = last.Ingress.Name
			}
		})
	}
	return route
}

// LocalAddr returns the identity name of a client, or the service name at a host.
func (c *Conn) LocalAddr() net.Addr { return c.conn.LocalAddr() }

// RemoteAddr returns PeerName as an address.
func (c *Conn) RemoteAddr() net.Addr { return c.conn.RemoteAddr() }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error { return c.conn.SetDeadline(deadline) }

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error { return c.conn.SetReadDeadline(deadline) }

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error { return c.conn.SetWriteDeadline(deadline) }
