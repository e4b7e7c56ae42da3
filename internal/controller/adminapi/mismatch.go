package adminapi

import (
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// mismatchRetention is how long status names the source of a refused control connection.
	mismatchRetention = time.Minute
	// maxMismatchCount bounds what unauthenticated peers can add to status.
	maxMismatchCount = 64
)

// Mismatches remembers where routers of another protocol version connect from. Its zero value is ready for use.
type Mismatches struct {
	// mutex is a leaf.
	mutex    sync.Mutex
	bySource map[string]mismatch
}

type mismatch struct {
	protocol     string
	refusedAt    time.Time
	attemptCount int
}

// IsOtherControlProtocol reports whether an ALPN name is another version of protocol.Control.
func IsOtherControlProtocol(name string) bool {
	family, _, _ := strings.Cut(protocol.Control, "/")
	return name != protocol.Control && strings.HasPrefix(name, family+"/")
}

// Observe takes the ALPN names of a ClientHello, newest first. A refusal in the handshake tells a router why, but
// ends before it presents its certificate. So Observe returns true for every second attempt, which the caller completes.
func (m *Mismatches) Observe(source net.Addr, offered []string) (shouldIdentify bool) {
	if len(offered) == 0 || !IsOtherControlProtocol(offered[0]) {
		return false
	}
	host, _, _ := net.SplitHostPort(source.String())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.deleteExpired()
	known, isKnown := m.bySource[host]
	if m.bySource == nil {
		m.bySource = map[string]mismatch{}
	}
	if isKnown || len(m.bySource) < maxMismatchCount {
		m.bySource[host] = mismatch{protocol: offered[0], refusedAt: time.Now(), attemptCount: known.attemptCount + 1}
	}
	return known.attemptCount%2 == 1
}

func (m *Mismatches) deleteExpired() {
	maps.DeleteFunc(m.bySource, func(_ string, known mismatch) bool { return time.Since(known.refusedAt) > mismatchRetention })
}

// ListWarnings names each recent source.
func (m *Mismatches) ListWarnings() (warnings []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.deleteExpired()
	for _, host := range slices.Sorted(maps.Keys(m.bySource)) {
		warnings = append(warnings, fmt.Sprintf("a router at %s has an incompatible version: it speaks %.32q, and the controllers %q", host, m.bySource[host].protocol, protocol.Control))
	}
	return warnings
}
