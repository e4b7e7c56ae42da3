package ingress

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// openRoutedCircuit returns a circuit whose listener has a long route at index 0, and a short one at index 1.
func (f *fixture) openRoutedCircuit() *circuit {
	f.runFor(time.Minute)
	target := f.storeListener(1)
	target.routes.replaceRoutes(f.now, []*wirev1.Route{{Routers: []uint32{1, 5, 2}, RoundTripUs: 80_000}, {Routers: []uint32{1, 6, 2}, RoundTripUs: 3000}})
	return f.client.addCircuit(f.now, target, 1, 0)
}

func TestLateRouterFailsReportedRouteThatStaysSilent(t *testing.T) {
	const grace, step = 2 * routeProbeTimeout, 100 * time.Millisecond
	f := newFixture(t)
	entry := f.openRoutedCircuit().listener.routes
	entry.routes[0].disputedUntil = f.now.Add(disputeDuration)
	reportedAt, failedAt := f.now, clock.Never
	f.ingress.Timers.Lateness.RecordGrace(f.now, grace)
	entry.verifyRoute(f.now, routeReport{path: entry.routes[0].path, reportedAt: f.now, fail: func(now clock.Instant, _ int) { failedAt = now }})
	for range 2 * grace / step {
		f.ingress.Timers.Lateness = clock.Lateness{}
		f.ingress.Timers.Lateness.RecordGrace(f.now, grace)
		f.runFor(step)
	}
	if failedAt < reportedAt.Add(grace) || failedAt > reportedAt.Add(grace+time.Second) {
		t.Errorf("the route failed after %s, expected within 1s of grace=%s", failedAt.Sub(reportedAt), grace)
	}
}

func TestStreamMovesToShorterRouteOnlyIfItHasAnsweredSinceItsFailure(t *testing.T) {
	f := newFixture(t)
	steered := f.openRoutedCircuit()
	entry := steered.listener.routes
	steered.steer(f.now, 0)
	entry.routes[1].receivedAt, entry.routes[1].probe = f.now, routeProbe{answeredAt: f.now}
	entry.failRoute(f.now, 1)
	f.now = f.now.Add(downTime)
	if steered.steer(f.now, 0); steered.nextSteerAt > f.now {
		t.Fatal("the stream was moved to a route that has been silent since its failure")
	}
	entry.table.handleProbeAnswer(f.now, uint64(entry.key[0])<<32, entry.routes[1].path, false)
	if steered.steer(f.now, 0); steered.nextSteerAt <= f.now {
		t.Error("the stream stays on the long route after the short one has answered")
	}
}
