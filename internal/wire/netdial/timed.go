package netdial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// lookupTimeout lets the resolver outwait silent name servers, at 5 s each by default.
const lookupTimeout = 30 * time.Second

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
