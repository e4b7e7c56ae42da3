package client

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// countingClock counts its readings, of which each reconcile of a listener takes one.
type countingClock struct {
	clock.Clock
	readCount int
}

func (c *countingClock) Now() clock.Instant {
	c.readCount++
	return c.Clock.Now()
}

func TestManyListenersCostLinearTime(t *testing.T) {
	const listenerCount = 500
	n := newTestNetwork(t, time.Millisecond, 2*time.Millisecond)
	counting := &countingClock{Clock: n}
	host := n.newDevice(func(config *Config) { config.Clock = counting })
	var listeners []*Listener
	for range listenerCount {
		host.Listen(n.now, ListenOptions{Service: testService, RouterCount: 2}, func(started *Listener, err error) {
			n.requireNoError(err)
			listeners = append(listeners, started)
		})
	}
	n.runFor(2 * time.Second)
	isUnbound := func(listener *Listener) bool { return len(listener.Routers()) != 2 }
	if len(listeners) != listenerCount || slices.ContainsFunc(listeners, isUnbound) {
		t.Fatalf("started_count=%d, expected %d that are bound through 2 routers", len(listeners), listenerCount)
	}
	if limit := 100 * listenerCount; counting.readCount > limit {
		t.Errorf("read_count=%d, expected at most %d", counting.readCount, limit)
	}
}
