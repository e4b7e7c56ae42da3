package router

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// updateControllerDialers runs a connection loop for each address in the credentials, each former controller's, and each hinted one. It requires the lock.
func (r *Router) updateControllerDialers() {
	addresses := slices.Concat(r.credentials.Load().Controllers, r.node.Pool.FormerAddresses(), r.hintedAddresses)
	for _, address := range addresses {
		if r.controllerDialers[address] == nil {
			ctx, stop := context.WithCancel(r.ctx)
			r.controllerDialers[address] = stop
			// A hinted address waits for its first dial, so that a neighbor cannot raise the rate of dials with new ones.
			var dialedAt time.Time
			if slices.Contains(r.hintedAddresses, address) {
				dialedAt = time.Now()
			}
			go r.maintainControl(ctx, address, dialedAt)
		}
	}
	for address, stop := range r.controllerDialers {
		if !slices.Contains(addresses, address) {
			stop()
			delete(r.controllerDialers, address)
		}
	}
}

func (r *Router) maintainControl(ctx context.Context, address string, dialedAt time.Time) {
	var backoff liveness.Backoff
	var loggedCode apierror.Code
	for ; ctx.Err() == nil; backoff.Wait(ctx) {
		// A restarted member waits only 2 s for routers to witness its disk.
		backoff.Min, backoff.Max = 200*time.Millisecond, time.Second
		var shouldDial bool
		r.runStep(func(clock.Instant) { shouldDial = r.shouldDialController(address, dialedAt) })
		if !shouldDial {
			continue
		}
		dialedAt = time.Now()
		hasAnswered, err := r.serveControl(ctx, redialer{r.network}, address, r.node.Pool.Add)
		if hasAnswered {
			backoff.Reset()
		}
		code := apierror.CodeOf(err)
		if ctx.Err() == nil && (hasAnswered || code != loggedCode) {
			loggedCode = code
			r.logger.Warn("no connection to controller", "address", address, "error", err)
		}
		switch code {
		case apierror.Unauthenticated:
			// Each refusal costs a controller a TLS handshake, and thousands of unknown routers would starve its writes.
			backoff.Max = 8 * time.Second
		case apierror.Conflict:
			r.closeLinksIfDuplicate()
			backoff.Min, backoff.Max = protocol.CloseTimeout, protocol.CloseTimeout
		}
	}
}

// sessionAdder is Pool.Add or Pool.AddProxied.
type sessionAdder func(now clock.Instant, id ids.Controller, issuerKey []byte, conn protocol.Conn) (*controllers.Session, error)

// serveControl returns when the connection ends, and whether the controller answered Hello.
func (r *Router) serveControl(ctx context.Context, network transport.Dialer, address string, addSession sessionAdder) (hasAnswered bool, err error) {
	credentials := r.credentials.Load()
	secured, err := transport.DialTLS(ctx, network, address, credentials.ClientTLS(protocol.Control, pki.RoleController))
	if err == nil {
		err = r.checkMembership(ctx, secured)
	} else if errors.Is(err, pki.ErrUntrusted) {
		r.sendEpochToFormerController(ctx, address)
	}
	if err != nil {
		return false, err
	}
	presented := presentedCertificate{leaf: credentials.Chain[0], savedRootID: r.saver.ReadSavedRootID()}
	conn := r.driver.NewConn(secured, controlLimits)
	session, err := addPeer(r, secured, conn, pki.RoleController, func(now clock.Instant, peer pki.Peer) (*controllers.Session, error) {
		r.node.Pool.SavedRootID, r.node.Address = presented.savedRootID, r.selectAddress(secured.LocalAddr())
		return addSession(now, ids.Controller(peer.ID), peer.IssuerKey, conn)
	})
	if err != nil {
		return false, err
	}
	defer conn.Close()
	r.runStep(func(clock.Instant) { r.presented[session] = presented })
	err = r.serveUntilEnd(ctx, secured, conn, func(frame transport.Frame) error {
		message := new(wirev1.ControllerMessage)
		err := frame.DecodeMessage(message)
		if err == nil {
			r.runReaderStep(conn, nil, func(now clock.Instant) { err = r.node.Pool.Receive(now, session, message) })
		}
		return err
	})
	r.runStep(func(now clock.Instant) {
		hasAnswered = session.HasAnswered()
		r.node.Pool.Remove(now, session)
		delete(r.presented, session)
	})
	return hasAnswered, err
}

// selectAddress returns the address to advertise on a control connection from local. A new lease ends the old connections, so an automatic address follows it.
func (r *Router) selectAddress(local net.Addr) string {
	if !r.hasAutomaticAddress {
		return r.address
	}
	host, port, _ := net.SplitHostPort(r.listener.Addr().String())
	if net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(local.String())
	}
	return net.JoinHostPort(host, port)
}

// closeLinksIfDuplicate leaves the neighbors to the other process that runs with the same key.
func (r *Router) closeLinksIfDuplicate() {
	r.runStep(func(now clock.Instant) {
		if r.node.Pool.IsDuplicate() {
			r.node.Links.RemoveAll(now)
		}
	})
}
