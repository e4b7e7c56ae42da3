package router

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/link"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/netdial"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxAddressCount is the number of addresses remembered for a neighbor.
// Controllers that are cut off from each other may name different ones.
const maxAddressCount = 3

// proxyWarnings is shared, as the process has one HTTP proxy.
var proxyWarnings = rate.Sometimes{Interval: time.Minute}

// linkDialer keeps a link to one neighbor. It tries all addresses side by side, so that a silent one delays no other.
type linkDialer struct {
	peer ids.Router
	// addresses holds the most recently learned one last.
	addresses []dialedAddress
	// needsKeys says that the link's connection is due for replacement.
	needsKeys bool
	// isClaimed says that a handshake has reached peer and not ended. A second would take the link from it.
	isClaimed bool
}

type dialedAddress struct {
	address string
	stop    context.CancelFunc
}

// updateLinkDialers requires the lock. A configuration that is not current contributes only addresses.
func (r *Router) updateLinkDialers(config *wirev1.RouterConfig, isCurrent bool) {
	isDialed := map[ids.Router]bool{}
	for _, peer := range config.GetPeers() {
		id := ids.Router(peer.Id)
		isDialed[id] = peer.Dial
		if isCurrent && peer.Dial && r.linkDialers[id] == nil {
			r.linkDialers[id] = &linkDialer{peer: id}
		}
		isKnown := func(known dialedAddress) bool { return known.address == peer.Address }
		if dialer := r.linkDialers[id]; dialer != nil && peer.Address != "" && !slices.ContainsFunc(dialer.addresses, isKnown) {
			if len(dialer.addresses) == maxAddressCount {
				dialer.addresses[0].stop()
				dialer.addresses = dialer.addresses[1:]
			}
			ctx, stop := context.WithCancel(r.ctx)
			dialer.addresses = append(dialer.addresses, dialedAddress{peer.Address, stop})
			go r.maintainLink(ctx, dialer, peer.Address)
		}
	}
	for id, dialer := range r.linkDialers {
		if isCurrent && !isDialed[id] {
			for _, known := range dialer.addresses {
				known.stop()
			}
			delete(r.linkDialers, id)
		}
	}
}

// needsConnection requires the lock.
func (r *Router) needsConnection(dialer *linkDialer) bool {
	return (dialer.needsKeys || !r.node.Links.HasLink(dialer.peer)) && !dialer.isClaimed && !r.node.Pool.IsDuplicate()
}

// maintainLink dials address whenever dialer needs a connection, until ctx ends.
func (r *Router) maintainLink(ctx context.Context, dialer *linkDialer, address string) {
	for backoff := (liveness.Backoff{Min: 25 * time.Millisecond, Max: 500 * time.Millisecond}); ctx.Err() == nil; backoff.Wait(ctx) {
		var shouldDial, hasClaim bool
		var rootsChanged <-chan struct{}
		if r.runStep(func(clock.Instant) { shouldDial, rootsChanged = r.needsConnection(dialer), r.rootsChanged }); !shouldDial {
			continue
		}
		conn, ended := r.dialLink(ctx, dialer.peer, address, func() bool {
			r.runStep(func(clock.Instant) {
				hasClaim = r.needsConnection(dialer)
				dialer.isClaimed = dialer.isClaimed || hasClaim
			})
			return hasClaim
		})
		if hasClaim {
			r.runStep(func(clock.Instant) { dialer.isClaimed, dialer.needsKeys = false, dialer.needsKeys && conn == nil })
		}
		if conn == nil {
			continue
		}
		startedAt := time.Now()
		if waitUntilKeysExpire(conn, ended, rootsChanged, r.linkKeyLifetime) {
			r.runStep(func(clock.Instant) { dialer.needsKeys = true })
		}
		if time.Since(startedAt) > protocol.CloseTimeout {
			backoff.Reset()
		}
	}
}

// dialDirectLink makes one attempt at a link to an edge router, in the background.
func (r *Router) dialDirectLink(peer ids.Router, address string) {
	go func() {
		ctx, cancel := context.WithTimeout(r.ctx, protocol.CloseTimeout)
		defer cancel()
		r.dialLink(ctx, peer, address, func() bool { return true })
	}()
}

// linkSegments belongs to the process, as its network paths do.
var linkSegments = transport.NewSegmentSizer()

// dialLink returns nil if it fails. ctx bounds only the handshake. The other end moves its link to any connection whose
// handshake completes, so the handshake fails unless that end is peer and claimLink then returns true.
func (r *Router) dialLink(ctx context.Context, peer ids.Router, address string, claimLink func() bool) (conn *driver.Conn, ended <-chan struct{}) {
	config := r.credentials.Load().ClientTLS(protocol.Link, pki.RoleRouter)
	verifyRouter := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verifyRouter(state); err != nil {
			return err
		}
		switch reached, err := pki.ReadPeer(state); {
		case err != nil:
			return err
		case ids.Router(reached.ID) != peer:
			return fmt.Errorf("the address belongs to router_id=%d, expected %d", reached.ID, peer)
		case !claimLink():
			return errors.New("the link no longer needs a connection")
		}
		return nil
	}
	secured, err := transport.DialTLS(ctx, redialer{linkSegments.WrapDialer(r.network)}, address, config)
	if err == nil {
		conn, ended, err = r.startLink(secured, func(ctx context.Context) (*tls.Conn, error) {
			return transport.DialTLS(ctx, linkSegments.WrapDialer(r.network), address, r.credentials.Load().ClientTLS(protocol.Bulk, pki.RoleRouter))
		})
	}
	if _, isProxied := errors.AsType[netdial.ProxyError](err); isProxied && ctx.Err() == nil {
		// Unlike a dead neighbor, an HTTP proxy's refusal shows nowhere else.
		proxyWarnings.Do(func() { r.logger.Warn("link is not established", "peer_id", peer, "error", err) })
	} else if err != nil {
		r.logger.Debug("link is not established", "peer_id", peer, "error", err)
	}
	return conn, ended
}

// startLink serves a neighbor in the background and closes the channel at its end, or returns why it refuses it.
func (r *Router) startLink(secured *tls.Conn, dialBulk transport.BulkDialFunc) (*driver.Conn, <-chan struct{}, error) {
	conn := r.newDataConn(secured, dialBulk)
	added, err := addPeer(r, secured, conn, pki.RoleRouter, func(now clock.Instant, peer pki.Peer) (*link.Link, error) {
		if r.node.Pool.IsDuplicate() {
			return nil, errors.New("controllers have refused this process as a duplicate")
		}
		return r.node.Links.Add(now, ids.Router(peer.ID), peer.PublicKey, conn)
	})
	if err != nil {
		return nil, nil, err
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = r.serveUntilEnd(r.ctx, secured, conn, func(frame transport.Frame) error {
			r.handleLinkFrame(added, conn, frame)
			return nil
		})
		r.runStep(func(now clock.Instant) { r.node.Links.Remove(now, added) })
	}()
	return conn, ended, nil
}

func (r *Router) handleLinkFrame(source *link.Link, conn *driver.Conn, frame transport.Frame) {
	if frame.Type == protocol.FrameRouted {
		if next, flow := r.node.Links.TakeForwarding(source, frame.Flags, frame.Payload); next != nil {
			// The endpoints retransmit what a full queue drops.
			_ = next.(*driver.Conn).Conn.Send(conn.ReaderBatch(), flow, frame.Type, frame.Flags, frame.Payload)
			return
		}
	}
	r.runReaderStep(conn, nil, func(now clock.Instant) { r.node.Links.Receive(now, source, frame.Type, frame.Flags, frame.Payload) })
}
