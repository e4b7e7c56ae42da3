package netdial

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// lookupTimeout lets the resolver outwait silent name servers, at 5 s each by default.
const lookupTimeout = 30 * time.Second

// DialFunc opens a TCP connection to a HOST:PORT.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// WithTimeoutAfterLookup returns a context for one connection, whose timeout starts again after name resolution.
func WithTimeoutAfterLookup(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		DNSStart: func(httptrace.DNSStartInfo) { timer.Reset(lookupTimeout) },
		DNSDone:  func(httptrace.DNSDoneInfo) { timer.Reset(timeout) },
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// DialTimed connects to address within timeout, and returns how long that took.
// Neither includes name resolution, which has a separate timeout.
func DialTimed(ctx context.Context, dial DialFunc, address string, timeout time.Duration) (net.Conn, time.Duration, error) {
	ctx, cancel := WithTimeoutAfterLookup(ctx, timeout)
	defer cancel()
	var connectStart atomic.Pointer[time.Time]
	connectStart.Store(new(time.Now()))
	socket, err := dial(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		DNSDone: func(httptrace.DNSDoneInfo) { connectStart.Store(new(time.Now())) },
	}), address)
	if err != nil && ctx.Err() != nil {
		if failure, isProxied := errors.AsType[ProxyError](err); isProxied {
			return nil, 0, fmt.Errorf("connect to %s: %w; %w", address, context.Cause(ctx), failure)
		}
		return nil, 0, fmt.Errorf("connect to %s: %w", address, context.Cause(ctx))
	}
	return socket, time.Since(*connectStart.Load()), err
}

// CloseTimed closes a connection that has carried nothing. It returns how long the peer took to close
// its end in turn, or 0 if it did not within timeout, or socket cannot be half closed.
func CloseTimed(ctx context.Context, socket net.Conn, timeout time.Duration) time.Duration {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	startedAt := time.Now()
	halfCloser, canHalfClose := socket.(interface{ CloseWrite() error })
	if !canHalfClose || socket.SetDeadline(startedAt.Add(timeout)) != nil || halfCloser.CloseWrite() != nil {
		return 0
	}
	if _, err := socket.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		return 0
	}
	return time.Since(startedAt)
}
