package sdk

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/driver"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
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
	conn := c.driver.NewConn(secured, connectionLimits)
	peer, err := pki.ReadPeer(secured.ConnectionState())
	if err != nil || peer.Name != router.Name {
		conn.Close()
		return cmp.Or(err, fmt.Errorf("the certificate names router %q", peer.Name))
	}
	c.driver.Run(func(now clock.Instant) {
		c.machine.HandleConnected(now, attachment, ids.Router(peer.ID), routerConn{conn})
	})
	// A new goroutine does not inherit the handshake's large stack.
	go func() {
		c.reportDisconnect(attachment, conn.ReadFrames(func(frame transport.Frame) error {
			conn.RunAsReader(func(now clock.Instant) {
				c.machine.HandleFrame(now, attachment, frame.Type, frame.Flags, frame.Payload)
			})
			return nil
		}))
	}()
	return nil
}

func (c *Client) reportDisconnect(attachment *device.Attachment, cause error) {
	c.driver.Run(func(now clock.Instant) { c.machine.HandleDisconnect(now, attachment, cause) })
}

// routerConn delivers its queued frames before it closes.
type routerConn struct{ *driver.Conn }

func (c routerConn) Close() { c.CloseAfterFlush(closeFlushTimeout) }
