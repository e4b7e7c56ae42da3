package router

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/router/edge"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

var (
	dataLimits    = transport.Limits{MaxFrameSize: protocol.MaxDataFrameSize, MaxQueueSize: 16 << 20}
	controlLimits = transport.Limits{MaxFrameSize: 64 << 20, MaxQueueSize: 16 << 20}
)

// serveUntilEnd is ReadFrames for a connection that closes with ctx, and with the root of its handshake.
func (r *Router) serveUntilEnd(ctx context.Context, secured *tls.Conn, conn *driver.Conn, handleFrame func(transport.Frame) error) error {
	defer r.watchPeer(secured, conn)()
	defer context.AfterFunc(ctx, conn.Close)()
	return conn.ReadFrames(handleFrame)
}

// watchPeer and readProtocol keep tls.ConnectionState out of the frames of a reader, whose stack must stay within 8 KiB.
//
//go:noinline
func (r *Router) watchPeer(secured *tls.Conn, conn *driver.Conn) (stop func()) {
	return r.peers.Watch(secured.ConnectionState(), conn.Close)
}

//go:noinline
func readProtocol(secured *tls.Conn) string { return secured.ConnectionState().NegotiatedProtocol }

// runReaderStep is runStep for the goroutine that reads conn. group is nil for a link or a controller.
func (r *Router) runReaderStep(conn *driver.Conn, group *driver.ReaderGroup, step func(now clock.Instant)) {
	conn.RunAsReader(group, func(now clock.Instant) {
		if r.ctx.Err() == nil {
			step(now)
		}
	})
}

func (r *Router) serveConnection(secured *tls.Conn) {
	var err error
	switch readProtocol(secured) {
	case protocol.Link:
		_, _, err = r.startLink(secured, nil)
	case protocol.Bulk:
		err = r.bulkAcceptor.Accept(secured)
	case protocol.ControlProxy:
		err = r.serveProxy(secured)
	default:
		err = r.serveDevice(secured)
	}
	if err != nil {
		r.logger.Debug("connection refused", "source_address", secured.RemoteAddr(), "error", err)
	}
}

// serveDevice returns when the connection ends, with an error if it refuses the device.
func (r *Router) serveDevice(secured *tls.Conn) error {
	conn := r.newDataConn(secured, nil)
	conn.UseReadSlots(r.deviceSlots)
	device, err := addPeer(r, secured, conn, pki.RoleIdentity, func(now clock.Instant, peer pki.Peer) (*edge.Device, error) {
		identity := &wirev1.Device{IdentityId: peer.ID, Name: peer.Name, PublicKey: peer.PublicKey, CertificateExpiryMs: peer.NotAfter.UnixMilli()}
		device, err := r.node.Devices.Add(now, identity, peer.Name, secured.RemoteAddr().String(), conn)
		if err == nil {
			device.SetRootID(now, peer.RootID)
		}
		return device, err
	})
	if err != nil {
		return err
	}
	err = r.serveUntilEnd(r.ctx, secured, conn, func(frame transport.Frame) error {
		group := r.clientReaders
		if frame.Type == protocol.FrameRouted {
			group = r.hostReaders
		}
		r.runReaderStep(conn, group, func(now clock.Instant) { r.node.Devices.Receive(now, device, frame.Type, frame.Flags, frame.Payload) })
		return nil
	})
	wasClosedByPeer := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)
	r.runStep(func(now clock.Instant) { r.node.Devices.Remove(now, device, wasClosedByPeer) })
	return nil
}

// newDataConn returns a hop to a device or a neighbor. dialBulk is nil if this router is its server.
func (r *Router) newDataConn(secured *tls.Conn, dialBulk transport.BulkDialFunc) *driver.Conn {
	conn := r.driver.NewConn(secured, dataLimits)
	if dialBulk != nil {
		conn.EnableBulkDial(dialBulk)
	} else {
		conn.EnableBulkAccept(&r.bulkAcceptor)
	}
	return conn
}

// addPeer calls add as a step of the node, if the other end of secured has role. After an error the connection is closed.
func addPeer[Added any](r *Router, secured *tls.Conn, conn *driver.Conn, role pki.Role, add func(clock.Instant, pki.Peer) (Added, error)) (added Added, err error) {
	peer, err := pki.ReadPeer(secured.ConnectionState())
	if err == nil && peer.Role != role {
		err = fmt.Errorf("%q has role %q, expected %q", peer.Name, peer.Role, role)
	} else if err == nil {
		err = net.ErrClosed
		r.runStep(func(now clock.Instant) { added, err = add(now, peer) })
	}
	if err != nil {
		conn.Close()
	}
	return added, err
}
