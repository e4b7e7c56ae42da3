package router

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// A router that reaches too few current controllers connects to any others through a neighbor. It sends the controller's ID, and the
// neighbor then copies bytes. TLS runs from the router to the controller inside, so the neighbor can only delay or drop them.

// additionalProxyFlag marks the controller's ID if the router has another such connection. A neighbor of v0.5.0, which
// would end that one, then finds no member and refuses.
const additionalProxyFlag = 1 << 31

// proxyKey identifies a connection through this router.
type proxyKey struct {
	neighbor   ids.Router
	controller ids.Controller
}

// dialProxy makes one attempt in the background, and serves the connection until it ends. It requires the lock.
func (r *Router) dialProxy(neighbor ids.Router, controller ids.Controller) {
	dialer := r.linkDialers[neighbor]
	if dialer == nil || len(dialer.addresses) == 0 {
		return
	}
	proxy := proxyDialer{r, dialer.addresses[len(dialer.addresses)-1].address, uint32(controller)}
	if r.node.Pool.HasProxiedSession() {
		proxy.encodedID |= additionalProxyFlag
	}
	address := r.node.Pool.FindController(controller).GetAddress()
	go func() {
		_, err := r.serveControl(r.ctx, proxy, address, r.node.Pool.AddProxied)
		if r.ctx.Err() == nil {
			r.logger.Info("no connection to controller through neighbor", "controller_id", controller, "peer_id", neighbor, "error", err)
		}
	}()
}

// proxyDialer implements transport.Dialer. It reaches the controller of encodedID whatever the address.
type proxyDialer struct {
	router          *Router
	neighborAddress string
	encodedID       uint32
}

func (d proxyDialer) Dial(ctx context.Context, _ string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, protocol.CloseTimeout)
	defer cancel()
	secured, err := transport.DialTLS(ctx, d.router.network, d.neighborAddress, d.router.credentials.Load().ClientTLS(protocol.ControlProxy, pki.RoleRouter))
	if err != nil {
		return nil, err
	}
	if _, err := secured.Write(binary.BigEndian.AppendUint32(nil, d.encodedID)); err != nil {
		_ = secured.Close()
		return nil, err
	}
	return secured, nil
}

// serveProxy returns when the connection ends. Each neighbor has one to each controller, and its next ends the last.
func (r *Router) serveProxy(secured *tls.Conn) error {
	// A close of secured itself could wait for a peer that does not read.
	closeNeighbor := func() { _ = secured.NetConn().Close() }
	defer closeNeighbor()
	peer, err := pki.ReadPeer(secured.ConnectionState())
	if err != nil {
		return err
	} else if peer.Role != pki.RoleRouter {
		return fmt.Errorf("%q has role %q, expected %q", peer.Name, peer.Role, pki.RoleRouter)
	}
	var encodedID [4]byte
	_ = secured.SetReadDeadline(time.Now().Add(protocol.CloseTimeout))
	if _, err := io.ReadFull(secured, encodedID[:]); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	neighbor, controller := ids.Router(peer.ID), ids.Controller(binary.BigEndian.Uint32(encodedID[:])&^additionalProxyFlag)
	var address string
	var isAllowed bool
	r.runStep(func(clock.Instant) {
		if address, isAllowed = r.node.FindProxyTarget(neighbor, peer.PublicKey, controller); isAllowed {
			if stopPrevious := r.proxyStoppers[proxyKey{neighbor, controller}]; stopPrevious != nil {
				stopPrevious()
			}
			r.proxyStoppers[proxyKey{neighbor, controller}] = cancel
		}
	})
	if !isAllowed {
		return fmt.Errorf("router_id=%d with this key is not a configured neighbor, or controller_id=%d is not a member", neighbor, controller)
	}
	dialContext, stopDial := context.WithTimeout(ctx, protocol.CloseTimeout)
	defer stopDial()
	upstream, err := r.network.Dial(dialContext, address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() {
		closeNeighbor()
		_ = upstream.Close()
	})
	go func() {
		defer cancel()
		_, _ = io.Copy(secured, idleReader{upstream})
	}()
	_, _ = io.Copy(upstream, idleReader{secured})
	return nil
}

// idleReader fails after a silence that neither end of a control connection would outlast.
type idleReader struct{ conn net.Conn }

func (r idleReader) Read(buffer []byte) (int, error) {
	_ = r.conn.SetReadDeadline(time.Now().Add(2 * protocol.CloseTimeout))
	return r.conn.Read(buffer)
}
