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

// linkDialer keeps a link to one neighbor.
type linkDialer struct {
	// addresses holds the most recently learned one first.
	addresses []string
	stop      context.CancelFunc
}

// updateLinkDialers requires the lock. A configuration that is not current contributes only addresses.
func (r *Router) updateLinkDialers(config *wirev1.RouterConfig, isCurrent bool) {
	isDialed := map[ids.Router]bool{}
	for _, peer := range config.GetPeers() {
		id := ids.Router(peer.Id)
		isDialed[id] = peer.Dial
		if isCurrent && peer.Dial && r.linkDialers[id] == nil {
			r.linkDialers[id] = &linkDialer{stop: func() {}}
		}
		if dialer := r.linkDialers[id]; dialer != nil && peer.Address != "" && !slices.Contains(dialer.addresses, peer.Address) {
			dialer.stop()
			addresses := append([]string{peer.Address}, dialer.addresses[:min(len(dialer.addresses), maxAddressCount-1)]...)
			ctx, stop := context.WithCancel(r.ctx)
			*dialer = linkDialer{addresses: addresses, stop: stop}
			go r.maintainLink(ctx, id, addresses)
		}
	}
	for id, dialer := range r.linkDialers {
		if isCurrent && !isDialed[id] {
			dialer.stop()
			delete(r.linkDialers, id)
		}
	}
}

// maintainLink keeps a link to peer until ctx ends.
func (r *Router) maintainLink(ctx context.Context, peer ids.Router, addresses []string) {
	backoff := liveness.Backoff{Min: 25 * time.Millisecond, Max: 500 * time.Millisecond}
	needsKeys := false
	for attempt := 0; ctx.Err() == nil; attempt++ {
		var shouldDial bool
		r.runStep(func(now clock.Instant) {
			isSuspended := now < r.linksSuspendedUntil && !r.node.Pool.IsAvailable()
			shouldDial = (needsKeys || !r.node.Links.HasLink(peer)) && !isSuspended
		})
		if shouldDial {
			startedAt := time.Now()
			if conn, ended := r.dialLink(ctx, peer, addresses[attempt%len(addresses)]); conn != nil {
				if needsKeys = waitUntilKeysExpire(conn, ended, r.linkKeyLifetime); time.Since(startedAt) > protocol.CloseTimeout {
					backoff.Reset()
				}
			}
		}
		backoff.Wait(ctx)
	}
}

// dialDirectLink makes one attempt at a link to an edge router, in the background.
func (r *Router) dialDirectLink(peer ids.Router, address string) {
	go func() {
		ctx, cancel := context.WithTimeout(r.ctx, protocol.CloseTimeout)
		defer cancel()
		r.dialLink(ctx, peer, address)
	}()
}

// dialLink returns nil if it fails. ctx bounds only the handshake.
func (r *Router) dialLink(ctx context.Context, peer ids.Router, address string) (conn *driver.Conn, ended <-chan struct{}) {
	secured, err := transport.DialTLS(ctx, r.network, address, r.credentials.Load().ClientTLS(protocol.Link, pki.RoleRouter))
	if err == nil {
		conn, ended, err = r.startLink(secured, peer)
	}
	if _, isProxied := errors.AsType[netdial.ProxyError](err); isProxied && ctx.Err() == nil {
		// Unlike a dead neighbor, an HTTP proxy's refusal shows nowhere else.
		proxyWarnings.Do(func() { r.logger.Warn("link is not established", "peer_id", peer, "error", err) })
	} else if err != nil {
		r.logger.Debug("link is not established", "peer_id", peer, "error", err)
	}
	return conn, ended
}

// startLink serves a neighbor in the background and closes the channel at its end, or returns why it refuses it. expected is 0 for any neighbor.
func (r *Router) startLink(secured *tls.Conn, expected ids.Router) (*driver.Conn, <-chan struct{}, error) {
	added, conn, err := addPeer(r, secured, pki.RoleRouter, dataLimits, func(now clock.Instant, peer pki.Peer, conn *driver.Conn) (*link.Link, error) {
		if expected != 0 && ids.Router(peer.ID) != expected {
			return nil, fmt.Errorf("the address belongs to router_id=%d, expected %d", peer.ID, expected)
		}
		return r.node.Links.Add(now, ids.Router(peer.ID), peer.PublicKey, conn)
	})
	if err != nil {
		return nil, nil, err
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = serveUntilEnd(r.ctx, conn, func(frame transport.Frame) error {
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
	r.runReaderStep(conn, func(now clock.Instant) { r.node.Links.Receive(now, source, frame.Type, frame.Flags, frame.Payload) })
}
