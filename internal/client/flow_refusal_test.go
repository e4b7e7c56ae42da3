package client

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
)

func TestFlowsAvoidHostWithUnreachableTarget(t *testing.T) {
	n := newTestNetwork(t, lan)
	// A host admits a flow that arrives within 1 s of its refusal.
	var arrivals []clock.Instant
	startListener := func(accept func(now clock.Instant, incoming *endpoint.Stream)) (listener *Listener) {
		n.newDevice(nil).Listen(n.now, ListenOptions{Service: testService, RouterCount: 1, Accept: accept}, func(started *Listener, err error) {
			n.requireNoError(err)
			listener = started
		})
		n.runFor(time.Second)
		return listener
	}
	startListener(func(now clock.Instant, incoming *endpoint.Stream) {
		arrivals = append(arrivals, now)
		n.requireNoError(incoming.Reject(now, &apierror.Error{Code: apierror.Rejected, RetryAfter: 250 * time.Millisecond}))
	})
	healthy := startListener(func(now clock.Instant, incoming *endpoint.Stream) { n.requireNoError(incoming.Confirm(now)) })
	device := n.newDevice(nil)
	dialFlow := func() error {
		_, err := device.await(30*time.Second, func(done func(error)) Cancel {
			return device.Dial(n.now, DialRequest{Service: testService, Network: "udp", FailsOnRefusal: true}, func(_ *Channel, err error) { done(err) })
		})
		return err
	}
	for len(arrivals) < 3 {
		n.runFor(20 * time.Millisecond)
		n.requireNoError(dialFlow())
	}
	for index, arrival := range arrivals[1:] {
		if interval := arrival.Sub(arrivals[index]); interval < time.Second {
			t.Errorf("a flow reached the host %s after its refusal, expected at least 1s", interval)
		}
	}
	healthy.Close(n.now)
	if err := dialFlow(); err == nil || len(arrivals) == 3 {
		t.Errorf("error=%v arrival_count=%d with no other host, expected another refusal", err, len(arrivals))
	}
}
