package netdial

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

const (
	// lookupTimeout lets the resolver outwait silent name servers, at 5 s each by default.
	lookupTimeout = 30 * time.Second
	// handshakeRoundTrips is how many times as long as the TCP connect a TLS handshake may take.
	handshakeRoundTrips = 4
)

// DialFunc opens a TCP connection to a HOST:PORT.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// DialTimed connects to address within timeout, and returns how long that took.
// Neither includes name resolution, which has a separate timeout.
func DialTimed(ctx context.Context, dial DialFunc, address string, timeout time.Duration) (net.Conn, time.Duration, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	var connectStart atomic.Pointer[time.Time]
	connectStart.Store(new(time.Now()))
	socket, err := dial(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		DNSStart: func(httptrace.DNSStartInfo) { timer.Reset(lookupTimeout) },
		DNSDone: func(httptrace.DNSDoneInfo) {
			connectStart.Store(new(time.Now()))
			timer.Reset(timeout)
		},
	}), address)
	if err != nil && ctx.Err() != nil {
		if failure, isProxied := errors.AsType[ProxyError](err); isProxied {
			return nil, 0, fmt.Errorf("connect to %s: %w; %w", address, context.Cause(ctx), failure)
		}
		return nil, 0, fmt.Errorf("connect to %s: %w", address, context.Cause(ctx))
	}
	return socket, time.Since(*connectStart.Load()), err
}

// DialTLS connects to address and returns the duration of the TLS handshake, which is about
// one round trip. The TCP connect and the handshake each get stepTimeout, and the handshake
// more on a slow path. Name resolution has a separate timeout.
func DialTLS(ctx context.Context, dial DialFunc, address string, config *tls.Config, stepTimeout time.Duration) (*tls.Conn, time.Duration, error) {
	socket, connectTime, err := DialTimed(ctx, dial, address, stepTimeout)
	if err != nil {
		return nil, 0, err
	}
	handshakeStart := time.Now()
	ctx, cancel := context.WithTimeout(ctx, max(stepTimeout, handshakeRoundTrips*connectTime))
	defer cancel()
	conn := tls.Client(socket, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		return nil, 0, fmt.Errorf("TLS handshake with %s: %w", address, err)
	}
	return conn, time.Since(handshakeStart), nil
}
