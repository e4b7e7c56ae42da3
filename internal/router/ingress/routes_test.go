package ingress

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestEgressKeepsItsIndexWhenBothRoutesChange(t *testing.T) {
	const now = clock.Instant(1)
	for failed := range 2 {
		entry := &routeEntry{table: newFixture(t).ingress.routes, key: routeKey{3, 4}}
		entry.replaceRoutes(now, []*wirev1.Route{{Routers: []uint32{1, 5, 3}}, {Routers: []uint32{1, 6, 4}}})
		entry.routes[failed].downUntil = now.Add(downTime)
		// A controller lists the live egress first, and the failed one for as long as it is retained.
		entry.replaceRoutes(now, []*wirev1.Route{
			{Routers: []uint32{1, 7, uint32(entry.key[1-failed])}}, {Routers: []uint32{1, 8, uint32(entry.key[failed])}},
		})
		for index, egress := range entry.key {
			if path := entry.routes[index].path; path.Destination() != egress || path.At(1) < 7 {
				t.Errorf("failed_index=%d: route %d is %v, expected a new path to egress %d", failed, index, path.IDs(), egress)
			}
		}
	}
}

func TestRouteThatWasDisplacedDuringItsProbeIsProbedAgain(t *testing.T) {
	f := newFixture(t)
	entry := f.ingress.routes.acquire(routeKey{2}, new(listener))
	entry.replaceRoutes(f.now, []*wirev1.Route{{Routers: []uint32{1, 3, 2}}})
	entry.probeRoute(f.now, 0)
	direct, err := protocol.NewPath[uint32](1, 2)
	if err != nil {
		t.Fatal(err)
	}
	entry.setDirectRoute(f.now, 0, route{path: direct, displaced: new(entry.routes[0])})
	f.runFor(2 * routeProbeTimeout)
	f.ingress.routes.restoreDisplacedRoutes(f.now, 2)
	if entry.probeRoute(f.now, 0); entry.routes[0].probe.sentAt != f.now {
		t.Errorf("sent_at=%d, expected a new probe at %d", entry.routes[0].probe.sentAt, f.now)
	}
}
