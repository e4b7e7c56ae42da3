// Package edge serves the devices that are connected to a router. It relays
// their requests to the controllers, and holds no authority of its own.
package edge

import (
	"crypto/tls"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/router/control"
	"github.com/wirrin-logistics/holdfast/internal/router/driver"
	"github.com/wirrin-logistics/holdfast/internal/token"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxConnectionCount is the limit for one key at one router. A key that its
	// identity no longer has must not exhaust the limit of its successor.
	maxConnectionCount = 256
	sweepInterval      = time.Second
)

var limits = wire.Limits{MaxFrameSize: wire.MaxSegmentSize + 4096, MaxQueueSize: 16 << 20}

// Server owns the device connections. It is safe for concurrent use.
type Server struct {
	pool     *control.Pool
	circuits *driver.Driver

	// mutex precedes the lock of the pool.
	mutex            sync.Mutex
	sessions         map[*session]struct{}
	connectionCounts map[uint64]int
	draining, closed bool
	sweepAt          clock.Instant
	// hasBeacon says that every device has been sent a beacon.
	hasBeacon bool
}

// NewServer returns a Server with no connections.
func NewServer(pool *control.Pool, circuits *driver.Driver) *Server {
	return &Server{pool: pool, circuits: circuits, sessions: map[*session]struct{}{}, connectionCounts: map[uint64]int{}}
}

// Serve runs an accepted connection until it fails.
func (s *Server) Serve(transport *tls.Conn) {
	if current := s.addSession(transport); current != nil {
		current.readFrames()
		s.removeSession(current)
	}
}

func (s *Server) addSession(transport *tls.Conn) *session {
	conn := wire.NewConn(transport, limits)
	peer, err := pki.ReadPeer(transport.ConnectionState())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil || peer.Role != pki.RoleIdentity || s.closed || s.connectionCounts[token.KeyPrefix(peer.PublicKey)] >= maxConnectionCount {
		conn.Close()
		return nil
	}
	added := &session{
		server: s, conn: conn,
		identity: &wirev1.Device{IdentityId: peer.ID, PublicKey: peer.PublicKey, CertificateExpiryMs: peer.NotAfter.UnixMilli()},
	}
	added.device.Endpoint = added
	added.keepaliveMs.Store(maxKeepaliveMs)
	s.sessions[added] = struct{}{}
	s.connectionCounts[token.KeyPrefix(peer.PublicKey)]++
	added.SendMessage(s.newWelcomeLocked())
	return added
}

func (s *Server) removeSession(removed *session) {
	removed.conn.Close()
	s.circuits.DetachDevice(&removed.device)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, removed)
	key := token.KeyPrefix(removed.identity.PublicKey)
	if s.connectionCounts[key]--; s.connectionCounts[key] == 0 {
		delete(s.connectionCounts, key)
	}
}

func (s *Server) newWelcome() *wirev1.EdgeMessage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.newWelcomeLocked()
}

func (s *Server) newWelcomeLocked() *wirev1.EdgeMessage {
	return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Welcome{Welcome: &wirev1.Welcome{Beacon: s.pool.Beacon(), Draining: s.draining}}}
}

func (s *Server) sendWelcomesLocked() {
	welcome := s.newWelcomeLocked()
	for current := range s.sessions {
		current.SendMessage(welcome)
	}
}

// SetDraining tells the devices whether to move to another router.
func (s *Server) SetDraining(draining bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.draining != draining {
		s.draining = draining
		s.sendWelcomesLocked()
	}
}

// Tick closes silent connections, and hands the first beacon to the devices
// that connected before it arrived.
func (s *Server) Tick(now clock.Instant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasBeacon && s.pool.Beacon() != nil {
		s.hasBeacon = true
		s.sendWelcomesLocked()
	}
	if now < s.sweepAt {
		return
	}
	// After a stall of this process, unread frames wait in the sockets.
	stalled := now.Sub(s.sweepAt) > sweepInterval
	s.sweepAt = now.Add(sweepInterval)
	for current := range s.sessions {
		if !stalled && now.Sub(current.conn.LastReceived()) > 3*time.Duration(current.keepaliveMs.Load())*time.Millisecond {
			current.conn.Close()
		}
	}
}

// Len returns the number of connections.
func (s *Server) Len() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.sessions)
}

// Close disconnects every device and refuses new ones.
func (s *Server) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closed = true
	for current := range s.sessions {
		current.conn.Close()
	}
}
