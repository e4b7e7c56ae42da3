package router

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/router/edge"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

var (
	dataLimits    = transport.Limits{MaxFrameSize: protocol.MaxDataFrameSize, MaxQueueSize: 16 << 20}
	controlLimits = transport.Limits{MaxFrameSize: 64 << 20, MaxQueueSize: 16 << 20}
)

// connection is a transport.Conn as the node sees it. Its methods require Router.mutex.
type connection struct {
	*transport.Conn
	router *Router
}

// Send ignores a full queue, since the endpoints retransmit.
func (c connection) Send(flow protocol.Flow, frameType protocol.FrameType, flags protocol.Flags, header, body []byte) {
	_ = c.Conn.Send(c.router.batch, flow, frameType, flags, header, body)
}

// SendMessage ignores an error, which closes the connection and so reaches its reader.
func (c connection) SendMessage(flow protocol.Flow, flags protocol.Flags, message protocol.Message) {
	_ = c.Conn.SendMessage(c.router.batch, flow, flags, message)
}

func (r *Router) openConnection(secured *tls.Conn, limits transport.Limits) connection {
	return connection{transport.NewConn(secured, limits), r}
}

// serveUntilEnd is transport.Conn.ReadFrames for a connection that closes with ctx.
func (c connection) serveUntilEnd(ctx context.Context, handleFrame func(transport.Frame) error) error {
	defer context.AfterFunc(ctx, c.Close)()
	return c.ReadFrames(handleFrame)
}

func (r *Router) serveConnection(secured *tls.Conn) {
	var err error
	if secured.ConnectionState().NegotiatedProtocol == protocol.Link {
		_, err = r.startLink(secured, 0)
	} else {
		err = r.serveDevice(secured)
	}
	if err != nil {
		r.logger.Debug("connection refused", "source_address", secured.RemoteAddr(), "error", err)
	}
}

// serveDevice returns when the connection ends, with an error if it refuses the device.
func (r *Router) serveDevice(secured *tls.Conn) error {
	conn := r.openConnection(secured, dataLimits)
	device, err := r.addDevice(conn, secured)
	if device == nil {
		conn.Close()
		return err
	}
	err = conn.serveUntilEnd(r.ctx, func(frame transport.Frame) error {
		r.runStep(conn.ReaderBatch(), func(now clock.Instant) { r.node.Devices.Receive(now, device, frame.Type, frame.Flags, frame.Payload) })
		return nil
	})
	wasClosedByPeer := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)
	r.runAndFlush(func(now clock.Instant) { r.node.Devices.Remove(now, device, wasClosedByPeer) })
	return nil
}

func (r *Router) addDevice(conn connection, secured *tls.Conn) (device *edge.Device, err error) {
	peer, err := readPeer(secured, pki.RoleIdentity)
	if err != nil {
		return nil, err
	}
	identity := &wirev1.Device{IdentityId: peer.ID, PublicKey: peer.PublicKey, CertificateExpiryMs: peer.NotAfter.UnixMilli()}
	r.runAndFlush(func(now clock.Instant) {
		device, err = r.node.Devices.Add(now, identity, secured.RemoteAddr().String(), conn)
	})
	return device, err
}

func readPeer(secured *tls.Conn, expected pki.Role) (pki.Peer, error) {
	peer, err := pki.ReadPeer(secured.ConnectionState())
	if err == nil && peer.Role != expected {
		err = fmt.Errorf("%q has role %q, expected %q", peer.Name, peer.Role, expected)
	}
	return peer, err
}
