// Package link keeps a router's links to its neighbors, detects their failure
// and forwards source-routed frames. It keeps no state for any circuit.
package link

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/router/route"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxAddressCount is the number of addresses remembered for a peer.
// Controllers that are cut off from each other may name different ones.
const maxAddressCount = 3

// A draining transit router tells its watchers that its links are down, and goes
// on forwarding. Circuits thus move away with no loss, and those with no other
// path return after a probe. The delay lets every controller apply the change first.
const (
	evictionDelay    = time.Second
	evictionInterval = 30 * time.Second
)

// Handler receives what arrives for this router.
type Handler interface {
	// HandleFrame must not retain body.
	HandleFrame(path route.Path, body []byte)
	// HandleLinkDown reports a link of this router, or of one of its paths.
	// It may call Manager.Send and no other method.
	HandleLinkDown(link route.Link)
	// ReportLinks tells the controllers. It must not call the Manager.
	ReportLinks(report *wirev1.LinkReport)
}

// Options configures a Manager.
type Options struct {
	Self        ids.Router
	Incarnation ids.Incarnation
	Network     wire.Network
	// Credentials returns the current credentials.
	Credentials func() *pki.Credentials
	Handler     Handler
	Logger      *slog.Logger
}

// peer is a neighbor that the configuration allows.
type peer struct {
	publicKey []byte
	dial      bool
	// addresses holds the most recently learned one first.
	addresses   []string
	stopDialing context.CancelFunc
}

// Manager owns a router's links. It is safe for concurrent use.
type Manager struct {
	options Options
	ctx     context.Context
	// links is replaced, never modified, and only under mutex.
	links          atomic.Pointer[map[ids.Router]*link]
	transit        atomic.Bool
	forwardedCount atomic.Uint64

	// mutex is held while Handler.HandleLinkDown and Handler.ReportLinks run.
	mutex    sync.Mutex
	peers    map[ids.Router]*peer
	tickedAt clock.Instant
	// evictAt is 0 unless this router is draining.
	evictAt clock.Instant
}

// NewManager returns a Manager with no peers. Its links close when ctx ends.
func NewManager(ctx context.Context, options Options) *Manager {
	manager := &Manager{options: options, ctx: ctx, peers: map[ids.Router]*peer{}}
	manager.links.Store(&map[ids.Router]*link{})
	return manager
}

// Configure replaces the set of peers.
func (m *Manager) Configure(config *wirev1.RouterConfig) {
	m.transit.Store(config.Transit)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !config.Draining {
		m.evictAt = 0
	} else if m.evictAt == 0 {
		m.evictAt = clock.ReadProcessClock().Add(evictionDelay)
	}
	removed := m.peers
	m.peers = make(map[ids.Router]*peer, len(config.Peers))
	for _, configured := range config.Peers {
		id := ids.Router(configured.Id)
		if known := removed[id]; known != nil && bytes.Equal(known.publicKey, configured.PublicKey) && known.dial == configured.Dial {
			m.peers[id] = known
			delete(removed, id)
		} else {
			m.peers[id] = &peer{publicKey: configured.PublicKey, dial: configured.Dial, stopDialing: func() {}}
		}
	}
	for id, old := range removed {
		old.stopDialing()
		if existing := m.findLink(id); existing != nil {
			existing.conn.Close()
		}
	}
	m.recordAddresses(config)
}

// RecordAddresses takes the peers' addresses from a configuration that is
// otherwise outdated.
func (m *Manager) RecordAddresses(config *wirev1.RouterConfig) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.recordAddresses(config)
}

func (m *Manager) recordAddresses(config *wirev1.RouterConfig) {
	for _, configured := range config.Peers {
		id, address := ids.Router(configured.Id), configured.Address
		known := m.peers[id]
		if known == nil || !known.dial || address == "" || slices.Contains(known.addresses, address) {
			continue
		}
		known.addresses = append([]string{address}, known.addresses[:min(len(known.addresses), maxAddressCount-1)]...)
		known.stopDialing()
		ctx, stop := context.WithCancel(m.ctx)
		known.stopDialing = stop
		go m.dialPeer(ctx, id, known.addresses)
	}
}

// dialPeer keeps a link to the peer until ctx ends.
func (m *Manager) dialPeer(ctx context.Context, id ids.Router, addresses []string) {
	backoff := wire.Backoff{Min: 50 * time.Millisecond, Max: 500 * time.Millisecond}
	for attempt := 0; ctx.Err() == nil; attempt++ {
		if m.findLink(id) == nil {
			config := m.options.Credentials().ClientTLS(wire.ProtocolLink, pki.RoleRouter)
			conn, err := wire.DialTLS(ctx, m.options.Network, addresses[attempt%len(addresses)], config)
			if err == nil && m.serve(conn, id) {
				backoff.Reset()
			} else if ctx.Err() == nil {
				m.options.Logger.Debug("link is not established", "peer_id", id, "error", err)
			}
		}
		backoff.Wait(ctx)
	}
}

// Serve runs an accepted connection until it fails.
func (m *Manager) Serve(conn *tls.Conn) { m.serve(conn, 0) }

// serve reports whether the peer answered. expected is 0 for any configured peer.
func (m *Manager) serve(transport *tls.Conn, expected ids.Router) (answered bool) {
	conn := wire.NewConn(transport, limits)
	defer conn.Close()
	defer context.AfterFunc(m.ctx, conn.Close)()
	current, err := m.addLink(conn, transport.ConnectionState(), expected)
	if err != nil {
		m.options.Logger.Debug("link refused", "error", err)
		return false
	}
	defer m.removeLink(current)
	for {
		frameType, payload, err := conn.ReadFrame()
		switch {
		case err != nil:
			return answered
		case frameType == wire.FrameHeartbeat && len(payload) >= heartbeatSize:
			m.handleHeartbeat(current, payload)
			answered = true
		case frameType != wire.FrameRouted || !m.receiveRouted(current, payload):
			m.options.Logger.Warn("closing a link that sent an invalid frame", "peer_id", current.peer, "frame_type", frameType)
			return false
		}
	}
}

// addLink replaces an earlier link to the same peer, which may have restarted.
func (m *Manager) addLink(conn *wire.Conn, state tls.ConnectionState, expected ids.Router) (*link, error) {
	identity, err := pki.ReadPeer(state)
	if err != nil {
		return nil, err
	}
	id := ids.Router(identity.ID)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	known := m.peers[id]
	if identity.Role != pki.RoleRouter || known == nil || !bytes.Equal(known.publicKey, identity.PublicKey) || expected != 0 && id != expected {
		return nil, fmt.Errorf("%s %q is not the configured peer", identity.Role, identity.Name)
	}
	if previous := m.findLink(id); previous != nil {
		m.retireLink(previous)
	}
	added := &link{peer: id, conn: conn, hearsPeer: true}
	links := maps.Clone(*m.links.Load())
	links[id] = added
	m.links.Store(&links)
	added.sendHeartbeat(clock.ReadProcessClock(), m.options.Incarnation)
	return added, nil
}

func (m *Manager) removeLink(removed *link) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.findLink(removed.peer) == removed {
		m.retireLink(removed)
	}
}

func (m *Manager) retireLink(retired *link) {
	retired.conn.Close()
	links := maps.Clone(*m.links.Load())
	delete(links, retired.peer)
	m.links.Store(&links)
	retired.hearsPeer = false
	m.updateState(retired, false)
}

func (m *Manager) handleHeartbeat(source *link, payload []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.findLink(source.peer) != source {
		return
	}
	now, isFirst := clock.ReadProcessClock(), source.peerIncarnation == 0
	roundTripChanged := source.receiveHeartbeat(now, payload)
	if isFirst {
		source.sendHeartbeat(now, m.options.Incarnation)
	}
	m.updateState(source, roundTripChanged)
}

func (m *Manager) updateState(changed *link, roundTripChanged bool) {
	up := changed.hearsPeer && changed.peerHears && changed.roundTrip > 0
	wasUp := changed.up.Swap(up)
	if m.ctx.Err() != nil || up == wasUp && !roundTripChanged {
		return
	}
	if up && !wasUp {
		if now := clock.ReadProcessClock(); changed.hasBeenUp {
			changed.dampedTimeout, changed.dampedUntil = min(2*changed.timeoutAt(now), maxSilenceTimeout), now.Add(dampingTime)
		}
		changed.hasBeenUp = true
	}
	if up != wasUp {
		m.options.Logger.Info("link state changed", "peer_id", changed.peer, "up", up)
	}
	m.options.Handler.ReportLinks(&wirev1.LinkReport{Links: []*wirev1.LinkState{changed.describe()}})
	if wasUp && !up {
		m.notifyWatchers(changed)
		m.options.Handler.HandleLinkDown(route.Link{From: m.options.Self, To: changed.peer})
	}
}

// Tick sends heartbeats and detects silence. It is due every 100 ms.
func (m *Manager) Tick(now clock.Instant) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// After a stall of this process, unread frames wait in the sockets.
	stalled := now.Sub(m.tickedAt) > silenceTimeout/2
	m.tickedAt = now
	evict := m.evictAt != 0 && now >= m.evictAt
	if evict {
		m.evictAt = now.Add(evictionInterval)
	}
	for _, current := range *m.links.Load() {
		if evict {
			m.notifyWatchers(current)
		}
		if silence := now.Sub(current.conn.LastReceived()); !stalled {
			if silence >= closeTimeout {
				current.conn.Close()
			}
			current.hearsPeer = silence < current.timeoutAt(now)
			m.updateState(current, false)
		}
		if current.isHeartbeatDue(now) {
			current.sendHeartbeat(now, m.options.Incarnation)
		}
	}
}

// ReportAll calls send with the state of every link, in order with the calls
// of Handler.ReportLinks.
func (m *Manager) ReportAll(send func(*wirev1.LinkReport)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	report := &wirev1.LinkReport{Full: true}
	for _, current := range *m.links.Load() {
		if current.up.Load() {
			report.Links = append(report.Links, current.describe())
		}
	}
	send(report)
}

// CountUp returns the number of working links.
func (m *Manager) CountUp() int {
	count := 0
	for _, current := range *m.links.Load() {
		if current.up.Load() {
			count++
		}
	}
	return count
}

// ForwardedCount returns the number of frames that passed through this router.
func (m *Manager) ForwardedCount() uint64 { return m.forwardedCount.Load() }
