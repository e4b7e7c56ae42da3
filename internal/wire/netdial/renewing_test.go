package netdial

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestDialRenewingTakesFirstSocketThatConnects(t *testing.T) {
	const timeout, interval = 16 * time.Second, 4 * time.Second
	for name, test := range map[string]struct {
		// A socket that is created before addressDelay never connects.
		addressDelay, roundTrip, expectedDuration time.Duration
		expectsError                              bool
	}{
		"new address": {addressDelay: 5 * time.Second, roundTrip: time.Second, expectedDuration: 9 * time.Second},
		"slow path":   {roundTrip: 10 * time.Second, expectedDuration: 10 * time.Second},
		"no network":  {addressDelay: time.Hour, expectedDuration: timeout, expectsError: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startedAt := time.Now()
				dial := func(ctx context.Context, _ string) (net.Conn, error) {
					var connected <-chan time.Time
					if time.Since(startedAt) >= test.addressDelay {
						connected = time.After(test.roundTrip)
					}
					select {
					case <-connected:
						socket, _ := net.Pipe()
						return socket, nil
					case <-ctx.Done():
						return nil, ctx.Err()
					}
				}
				_, roundTrip, err := DialRenewing(t.Context(), dial, "router:443", timeout, interval)
				if elapsed := time.Since(startedAt); (err != nil) != test.expectsError || elapsed != test.expectedDuration || roundTrip != test.roundTrip {
					t.Errorf("error=%v elapsed=%s round_trip=%s, expected %+v", err, elapsed, roundTrip, test)
				}
			})
		})
	}
}
