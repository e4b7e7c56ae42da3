package ingress

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestEgressKeepsItsIndexWhenBothRoutesChange(t *testing.T) {
	const now = clock.Instant(1)
	for failed := range 2 {
		ingress := newFixture(t).ingress
		entry := &routeEntry{key: routeKey{3, 4}}
		ingress.replaceRoutes(now, entry, []*wirev1.Route{{Routers: []uint32{1, 5, 3}}, {Routers: []uint32{1, 6, 4}}})
		entry.routes[failed].downUntil = now.Add(downTime)
		// A controller lists the live egress first, and the failed one for as long as it is retained.
		ingress.replaceRoutes(now, entry, []*wirev1.Route{
			{Routers: []uint32{1, 7, uint32(entry.key[1-failed])}}, {Routers: []uint32{1, 8, uint32(entry.key[failed])}},
		})
		for index, egress := range entry.key {
			if path := entry.routes[index].path; path.Destination() != egress || path.At(1) < 7 {
				t.Errorf("failed_index=%d: route %d is %v, expected a new path to egress %d", failed, index, path.IDs(), egress)
			}
		}
	}
}
