package netdial

import (
	"context"
	"net"
	"time"
)

// DialRenewing is DialTimed that also tries a new socket after each interval within timeout, for that interval. A socket keeps
// its source address, so the first never connects once the machine has another. The first alone decides a failure.
func DialRenewing(ctx context.Context, dial DialFunc, address string, timeout, interval time.Duration) (net.Conn, time.Duration, error) {
	if timeout <= interval {
		return DialTimed(ctx, dial, address, timeout)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		socket    net.Conn
		roundTrip time.Duration
	}
	renewed := make(chan result, 1)
	go func() {
		defer close(renewed)
		startedAt := time.Now()
		for offset := interval; offset < timeout; offset += interval {
			select {
			case <-time.After(offset - time.Since(startedAt)):
			case <-ctx.Done():
				return
			}
			if socket, roundTrip, err := DialTimed(ctx, dial, address, interval); err == nil {
				renewed <- result{socket, roundTrip}
				cancel()
				return
			}
		}
	}()
	socket, roundTrip, err := DialTimed(ctx, dial, address, timeout)
	cancel()
	if other, hasConnected := <-renewed; hasConnected && err != nil {
		return other.socket, other.roundTrip, nil
	} else if hasConnected {
		_ = other.socket.Close()
	}
	return socket, roundTrip, err
}
