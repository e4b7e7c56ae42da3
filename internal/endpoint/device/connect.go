package device

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/netdial"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

const closeFlushTimeout = time.Second

// A service view is the largest frame.
var connectionLimits = transport.Limits{MaxFrameSize: 16 << 20, MaxQueueSize: 32 << 20}

var (
	errNotNeeded = errors.New("a better router has answered")
	errTimeout   = errors.New("the connection or its TLS handshake timed out")
)

// attemptNetwork opens the TCP connection of one attachment, and asks the machine whether to use it.
type attemptNetwork struct {
	transport.Dialer
	client     *Client
	attachment *Attachment
	timeout    time.Duration
	// timer cancels the attempt.
	timer *time.Timer
}

func (n *attemptNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, roundTrip, err := netdial.DialTimed(ctx, n.Dialer.Dial, address, n.timeout)
	if err != nil {
		return nil, err
	}
	var handshakeTimeout time.Duration
	n.client.Run(func(now clock.Instant, machine *Machine) {
		handshakeTimeout = machine.HandleReachable(now, n.attachment, roundTrip)
	})
	if handshakeTimeout == 0 {
		_ = conn.Close()
		return nil, errNotNeeded
	}
	n.timer.Reset(handshakeTimeout)
	return conn, nil
}

func (c *Client) connect(attachment *Attachment, timeout time.Duration) {
	router := attachment.Router()
	ctx, cancel := context.WithCancelCause(c.lifetime)
	defer cancel(nil)
	timer := time.AfterFunc(transport.ConnectTimeout, func() { cancel(errTimeout) })
	defer timer.Stop()
	network := &attemptNetwork{Dialer: c.options.Network, client: c, attachment: attachment, timeout: timeout, timer: timer}
	secured, err := transport.DialTLS(ctx, network, router.Address, c.Credentials().ClientTLS(protocol.Edge, pki.RoleRouter))
	if err != nil {
		c.reportDisconnect(attachment, cmp.Or(context.Cause(ctx), err))
		return
	}
	conn := transport.NewConn(secured, connectionLimits)
	peer, err := pki.ReadPeer(secured.ConnectionState())
	if err == nil && peer.Name != router.Name {
		err = fmt.Errorf("the certificate names router %q", peer.Name)
	}
	if err != nil {
		conn.Close()
		c.reportDisconnect(attachment, err)
		return
	}
	c.Run(func(now clock.Instant, machine *Machine) {
		machine.HandleConnected(now, attachment, ids.Router(peer.ID), &routerConn{conn, c.driver})
	})
	// A new goroutine does not inherit the handshake's large stack.
	go func() {
		c.reportDisconnect(attachment, conn.ReadFrames(func(frame transport.Frame) error {
			c.driver.LockWithBatch(conn.ReaderBatch())
			defer c.driver.Unlock()
			c.machine.HandleFrame(c.driver.Now(), attachment, frame.Type, frame.Flags, frame.Payload)
			return nil
		}))
	}()
}

func (c *Client) reportDisconnect(attachment *Attachment, cause error) {
	c.Run(func(now clock.Instant, machine *Machine) { machine.HandleDisconnect(now, attachment, cause) })
}

// routerConn implements protocol.Conn. Its frames are written when the driver's lock is released.
type routerConn struct {
	*transport.Conn
	driver *endpoint.Driver
}

func (c *routerConn) Send(flow protocol.Flow, frameType protocol.FrameType, flags protocol.Flags, header, body []byte) {
	// The stream repairs a dropped frame.
	_ = c.Conn.Send(c.driver.Batch(), flow, frameType, flags, header, body)
}

func (c *routerConn) SendMessage(flow protocol.Flow, flags protocol.Flags, message protocol.Message) {
	// A failure closes the connection, which its reader reports.
	_ = c.Conn.SendMessage(c.driver.Batch(), flow, flags, message)
}

func (c *routerConn) Close() { c.CloseAfterFlush(closeFlushTimeout) }
