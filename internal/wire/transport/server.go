package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/container/fairtable"
	"github.com/wirrin-logistics/holdfast/internal/system/resources"
)

const (
	// maxPendingHandshakes bounds the memory that unauthenticated peers can hold, and handshakeDivisor their share of the descriptors.
	maxPendingHandshakes = 4096
	handshakeDivisor     = 4
	// The last reservedHandshakes, or the same share of a lower limit, are for sources with fewer than
	// sourceHandshakeShare pending, so that one source cannot exclude the others.
	reservedHandshakes   = 1024
	sourceHandshakeShare = 4
)

// handshakeLimiter holds the connections of pending handshakes by source. It is safe for concurrent use.
type handshakeLimiter struct {
	limit   int
	mutex   sync.Mutex
	pending *fairtable.Table[netip.Prefix, net.Conn, net.Conn]
}

func newHandshakeLimiter(limit int) *handshakeLimiter {
	return &handshakeLimiter{limit: limit, pending: fairtable.New[netip.Prefix, net.Conn, net.Conn](limit)}
}

// ParseSource returns the IPv4 address or the IPv6 /64 network of address.
func ParseSource(address net.Addr) netip.Prefix {
	// All addresses that are not IP addresses count as one source.
	endpoint, _ := netip.ParseAddrPort(address.String())
	source := endpoint.Addr().Unmap()
	prefix, _ := source.Prefix(min(source.BitLen(), 64))
	return prefix
}

// tryAcquire admits a source's first handshake even at the limit, by closing one of the source that has the most.
// It closes no source's only handshake, so that some finish however many sources connect.
func (l *handshakeLimiter) tryAcquire(conn net.Conn) bool {
	source := ParseSource(conn.RemoteAddr())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count, limit := l.pending.CountEntries(source), l.limit
	if count >= sourceHandshakeShare {
		limit -= limit * reservedHandshakes / maxPendingHandshakes
	}
	if canEvict := count == 0 && l.pending.CountSources() < l.pending.Len(); l.pending.Len() >= limit && !canEvict {
		return false
	}
	if evicted, didEvict := l.pending.Add(source, conn, conn); didEvict {
		_ = evicted.Close()
	}
	return true
}

func (l *handshakeLimiter) release(conn net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pending.Remove(conn)
}

// ServeTLS accepts connections until listener is closed, and calls handle in a
// new goroutine for each completed handshake. handle owns the connection.
func ServeTLS(listener net.Listener, config *tls.Config, handle func(*tls.Conn)) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	pending := newHandshakeLimiter(resources.ComputeDescriptorShare(maxPendingHandshakes, handshakeDivisor))
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			// Typically EMFILE, which ends when other connections close.
			time.Sleep(50 * time.Millisecond)
			continue
		}
		accepted := &socket{Conn: conn, isServer: true}
		if !pending.tryAcquire(accepted) {
			_ = conn.Close()
			continue
		}
		go func() {
			defer pending.release(accepted)
			if secured, err := runHandshake(ctx, accepted, config, tls.Server); err == nil {
				// A new goroutine does not inherit the handshake's large stack.
				go handle(secured)
			}
		}()
	}
}
