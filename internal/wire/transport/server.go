package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// maxPendingHandshakes bounds the memory that unauthenticated peers can hold.
	maxPendingHandshakes = 4096
	// The last reservedHandshakes are for sources with fewer than
	// sourceHandshakeShare pending, so that one source cannot exclude the others.
	reservedHandshakes   = 1024
	sourceHandshakeShare = 4
)

// handshakeLimiter counts pending handshakes by source. It is safe for concurrent use.
type handshakeLimiter struct {
	mutex        sync.Mutex
	totalCount   int
	sourceCounts map[netip.Prefix]int
}

// ParseSource returns the IPv4 address or the IPv6 /64 network of address.
func ParseSource(address net.Addr) netip.Prefix {
	// All addresses that are not IP addresses count as one source.
	endpoint, _ := netip.ParseAddrPort(address.String())
	source := endpoint.Addr().Unmap()
	prefix, _ := source.Prefix(min(source.BitLen(), 64))
	return prefix
}

func (l *handshakeLimiter) tryAcquire(source netip.Prefix) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limit := maxPendingHandshakes
	if l.sourceCounts[source] >= sourceHandshakeShare {
		limit -= reservedHandshakes
	}
	if l.totalCount >= limit {
		return false
	}
	l.totalCount++
	l.sourceCounts[source]++
	return true
}

func (l *handshakeLimiter) release(source netip.Prefix) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.totalCount--
	if l.sourceCounts[source]--; l.sourceCounts[source] == 0 {
		delete(l.sourceCounts, source)
	}
}

// ServeTLS accepts connections until listener is closed, and calls handle in a
// new goroutine for each completed handshake. handle owns the connection.
func ServeTLS(listener net.Listener, config *tls.Config, handle func(*tls.Conn)) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	pending := handshakeLimiter{sourceCounts: map[netip.Prefix]int{}}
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
		source := ParseSource(conn.RemoteAddr())
		if !pending.tryAcquire(source) {
			_ = conn.Close()
			continue
		}
		go func() {
			defer pending.release(source)
			if secured, err := runHandshake(ctx, conn, config, tls.Server); err == nil {
				// A new goroutine does not inherit the handshake's large stack.
				go handle(secured)
			}
		}()
	}
}
