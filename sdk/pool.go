package sdk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// connectTimeout keeps the kernel's SYN backoff from delaying a router's return.
	connectTimeout = 1500 * time.Millisecond
	// redialDelay is the least time between a failed connection attempt and the next.
	redialDelay = 40 * time.Millisecond
	// directoryRefreshDelay is how long a router fails before its address is questioned.
	directoryRefreshDelay = 3 * time.Second
	closeFlushTimeout     = time.Second
)

// pool shares one connection for each router among the ingress role and the listeners.
type pool struct {
	client *Client

	// Lock order: mutex, then connection.mutex.
	mutex   sync.Mutex
	routers map[string]*pooledRouter
	// open also holds retired connections.
	open map[*connection]struct{}
}

type pooledRouter struct {
	dial       sharedCall[*connection]
	connection *connection
	// failure is the outcome of the last attempt. The attempts from
	// firstFailure to lastFailure have all failed.
	failure                   error
	firstFailure, lastFailure clock.Instant
}

func (p *pool) getConnection(ctx context.Context, router pki.RouterAddress) (*connection, error) {
	p.mutex.Lock()
	if p.routers == nil {
		p.routers, p.open = map[string]*pooledRouter{}, map[*connection]struct{}{}
	}
	entry := p.routers[router.Name]
	if entry == nil {
		entry = &pooledRouter{}
		p.routers[router.Name] = entry
	}
	existing, failure := entry.connection, entry.failure
	if existing != nil || (failure != nil && clock.ReadProcessClock().Sub(entry.lastFailure) < redialDelay) {
		p.mutex.Unlock()
		return existing, failure
	}
	result := entry.dial.start(func() (*connection, error) { return p.connect(entry, router) })
	p.mutex.Unlock()
	return result.wait(ctx)
}

func (p *pool) connect(entry *pooledRouter, router pki.RouterAddress) (*connection, error) {
	opened, err := p.client.dialRouter(router)
	now := clock.ReadProcessClock()
	p.mutex.Lock()
	if p.client.lifetime.Err() != nil {
		p.mutex.Unlock()
		if opened != nil {
			opened.frames.Close()
		}
		return nil, ErrClosed
	}
	if err != nil {
		if entry.failure == nil {
			entry.firstFailure = now
		}
		err = apierror.New(apierror.Unavailable, "connect to router %q at %s: %v", router.Name, router.Address, err)
		entry.failure, entry.lastFailure = err, now
		isPersistent := now.Sub(entry.firstFailure) >= directoryRefreshDelay
		p.mutex.Unlock()
		if isPersistent {
			p.client.directory.startRefresh()
		}
		return nil, err
	}
	opened.mutex.Lock()
	opened.liveness.timer = time.AfterFunc(clientKeepalive, opened.checkLiveness)
	opened.sendPing(false)
	opened.mutex.Unlock()
	entry.connection, entry.failure = opened, nil
	p.open[opened] = struct{}{}
	p.mutex.Unlock()
	go opened.readFrames()
	return opened, nil
}

// detach makes the next getConnection for the router open a new connection.
func (p *pool) detach(old *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if entry := p.routers[old.routerName]; entry.connection == old {
		entry.connection = nil
	}
}

func (p *pool) removeConnection(old *connection) {
	p.detach(old)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.open, old)
}

func (p *pool) closeAll() {
	p.mutex.Lock()
	connections := slices.Collect(maps.Keys(p.open))
	p.mutex.Unlock()
	for _, connection := range connections {
		connection.frames.CloseAfterFlush(closeFlushTimeout)
	}
}

// boundedNetwork applies connectTimeout to the TCP connection but not to the TLS handshake.
type boundedNetwork struct{ wire.Network }

func (n boundedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return n.Network.Dial(ctx, address)
}

// dialRouter returns a connection that has read the router's Welcome.
func (c *Client) dialRouter(router pki.RouterAddress) (*connection, error) {
	credentials := c.credentials.Load()
	_, expiry, err := credentials.ReadValidity()
	if err != nil {
		return nil, err
	}
	start := time.Now()
	config := credentials.ClientTLS(wire.ProtocolEdge, pki.RoleRouter)
	transport, err := wire.DialTLS(c.lifetime, boundedNetwork{c.options.network}, router.Address, config)
	if err != nil {
		return nil, err
	}
	frames := wire.NewConn(transport, connectionLimits)
	peer, err := pki.ReadPeer(transport.ConnectionState())
	if err == nil && peer.Name != router.Name {
		err = fmt.Errorf("the certificate names router %q", peer.Name)
	}
	var welcome *wirev1.Welcome
	if err == nil {
		welcome, err = readWelcome(c.lifetime, frames)
	}
	if err != nil {
		frames.Close()
		return nil, err
	}
	return &connection{
		client:            c,
		routerName:        router.Name,
		routerID:          ids.Router(peer.ID),
		certificateExpiry: expiry,
		frames:            frames,
		retired:           make(chan struct{}),
		requests:          map[uint64]chan *wirev1.EdgeMessage{},
		channels:          map[uint64]*channel{},
		beacon:            welcome.Beacon,
		beaconTime:        clock.System{}.Now(),
		liveness:          liveness{probeTimeout: min(max(time.Since(start), minProbeTimeout), maxProbeTimeout)},
		draining:          welcome.Draining,
	}, nil
}

func readWelcome(ctx context.Context, frames *wire.Conn) (*wirev1.Welcome, error) {
	ctx, cancel := context.WithTimeout(ctx, wire.HandshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, frames.Close)()
	frameType, payload, err := frames.ReadFrame()
	if err != nil {
		return nil, err
	}
	var message wirev1.EdgeMessage
	if frameType != wire.FrameMessage || message.UnmarshalVT(payload) != nil || message.GetWelcome() == nil {
		return nil, errors.Join(errors.New("the first frame is not a Welcome"), apierror.FromProto(message.GetError()))
	}
	return message.GetWelcome(), nil
}
