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

// Each sweep asks for an improvable entry that is old, or older than the news of any link.
func TestLongerRoutesAreNotImprovableWhileOwnLinkIsDown(t *testing.T) {
	for name, testCase := range map[string]struct {
		lost         protocol.Hop
		isImprovable bool
	}{"own link": {protocol.Hop{From: 1, To: 5}, false}, "other link": {protocol.Hop{From: 5, To: 3}, true}} {
		f := newFixture(t)
		table := f.ingress.routes
		entry := table.acquire(routeKey{3, 4}, &listener{environment: table.environment})
		storeRoutes := func(transit, roundTripUs uint32) {
			routes := []*wirev1.Route{{Routers: []uint32{1, transit, 3}, RoundTripUs: roundTripUs}, {Routers: []uint32{1, 6, 4}, RoundTripUs: 60_000}}
			table.store(f.now, []*wirev1.RouteEntry{{Key: &wirev1.RouteKey{First: 3, Second: 4}, Routes: routes, IsRedundant: true}}, true)
		}
		f.runFor(downTime)
		storeRoutes(5, 3000)
		table.failLink(f.now, testCase.lost)
		if storeRoutes(7, 60_000); entry.isImprovable() != testCase.isImprovable {
			t.Errorf("%s: is_improvable=%t, expected %t", name, !testCase.isImprovable, testCase.isImprovable)
		}
		if table.handleLinkUp(f.now); !entry.isImprovable() {
			t.Errorf("%s: the entry is not improvable after a link has come up", name)
		}
	}
}
