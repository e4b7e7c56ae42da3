package pki

import (
	"crypto/tls"
	"crypto/x509"
	"math/rand/v2"
	"sync"
	"time"
	"unique"
)

// A connection closes at a random time in this range after its peer's root is retired. The minimum lets a link be
// replaced first. The range spreads the handshakes, and the loss of one device's connections.
const minCloseDelay, maxCloseDelay = 2 * time.Second, 10 * time.Second

// maxVerdictCount bounds PeerMonitor.isTrusted. A cluster has one list of issuers for each controller and root.
const maxVerdictCount = 64

// PeerMonitor keeps the invariant that no connection outlasts the root of its handshake by more than maxCloseDelay.
// It is safe for concurrent use. The zero value closes nothing before the first SetRoots.
type PeerMonitor struct {
	// mutex is a leaf in every lock order.
	mutex sync.Mutex
	roots [][]byte
	peers map[*monitoredPeer]struct{}
	// isTrusted caches the verdict of roots on each list of issuers.
	isTrusted map[unique.Handle[string]]bool
}

type monitoredPeer struct {
	// issuers is the DER of the chain after its leaf, which many peers share.
	issuers   unique.Handle[string]
	closeConn func()
}

// SetRoots replaces the trusted roots, and reports whether they differ from the previous ones.
func (m *PeerMonitor) SetRoots(roots [][]byte) (isChanged bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if equalDER(m.roots, roots) {
		return false
	}
	m.roots, m.isTrusted = roots, map[unique.Handle[string]]bool{}
	for peer := range m.peers {
		m.scheduleClose(peer)
	}
	return true
}

// Watch calls closeConn, on another goroutine, if the peer of a verified handshake loses its root before stop is called.
func (m *PeerMonitor) Watch(state tls.ConnectionState, closeConn func()) (stop func()) {
	var issuers []byte
	for _, issuer := range state.PeerCertificates[1:] {
		issuers = append(issuers, issuer.Raw...)
	}
	peer := &monitoredPeer{issuers: unique.Make(string(issuers)), closeConn: closeConn}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.peers == nil {
		m.peers = map[*monitoredPeer]struct{}{}
	}
	m.peers[peer] = struct{}{}
	// The roots may have changed during the handshake.
	m.scheduleClose(peer)
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.peers, peer)
	}
}

// mustClose requires mutex.
func (m *PeerMonitor) mustClose(peer *monitoredPeer) bool {
	if _, isWatched := m.peers[peer]; !isWatched || m.roots == nil {
		return false
	}
	if _, isKnown := m.isTrusted[peer.issuers]; !isKnown {
		issuers, err := x509.ParseCertificates([]byte(peer.issuers.Value()))
		if len(m.isTrusted) == maxVerdictCount {
			clear(m.isTrusted)
		}
		m.isTrusted[peer.issuers] = err == nil && verifyIssuer(issuers, m.roots) == nil
	}
	return !m.isTrusted[peer.issuers]
}

// scheduleClose requires mutex.
func (m *PeerMonitor) scheduleClose(peer *monitoredPeer) {
	if !m.mustClose(peer) {
		return
	}
	time.AfterFunc(minCloseDelay+rand.N(maxCloseDelay-minCloseDelay), func() {
		m.mutex.Lock()
		mustClose := m.mustClose(peer)
		m.mutex.Unlock()
		if mustClose {
			peer.closeConn()
		}
	})
}
