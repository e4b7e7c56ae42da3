package sdk

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/device"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/netdial"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

const closeFlushTimeout = time.Second

// A service view is the largest frame.
var connectionLimits = transport.Limits{MaxFrameSize: 16 << 20, MaxQueueSize: 32 << 20}

// connectRouter does the steps of device.Output.Connect, and leaves the frames to another goroutine.
func (c *Client) connectRouter(attachment *device.Attachment, timeout time.Duration) error {
	router := attachment.Router()
	socket, roundTrip, err := netdial.DialTimed(c.lifetime, c.options.network.Dial, router.Address, timeout)
	if err != nil {
		return err
	}
	c.driver.Run(func(now clock.Instant) { timeout = c.machine.HandleReachable(now, attachment, roundTrip) })
	if timeout == 0 {
		return socket.Close()
	}
	ctx, cancel := context.WithTimeout(c.lifetime, timeout)
	defer cancel()
	secured, err := transport.StartTLS(ctx, socket, router.Address, c.machine.Credentials().ClientTLS(protocol.Edge, pki.RoleRouter))
	if err != nil {
		return err
	}
	conn := transport.NewConn(secured, connectionLimits)
	peer, err := pki.ReadPeer(secured.ConnectionState())
	if err != nil || peer.Name != router.Name {
		conn.Close()
		return cmp.Or(err, fmt.Errorf("the certificate names router %q", peer.Name))
	}
	c.driver.Run(func(now clock.Instant) {
		c.machine.HandleConnected(now, attachment, ids.Router(peer.ID), &routerConn{conn, c.driver})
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
	return nil
}

func (c *Client) reportDisconnect(attachment *device.Attachment, cause error) {
	c.driver.Run(func(now clock.Instant) { c.machine.HandleDisconnect(now, attachment, cause) })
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
