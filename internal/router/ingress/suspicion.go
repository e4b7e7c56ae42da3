package ingress

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// lossNoticeTimeout is the time after a link's failure by which even a busy controller has announced the egresses that failed with it.
const lossNoticeTimeout = 8 * time.Second

// suspicion says that an entry's egresses may have failed with a link of this router. Until one of them
// answers or the controllers have had time to say, early data waits for a probe, and the entry keeps its other route.
type suspicion struct {
	isSuspect bool
	// noticeDueAt is when lossNoticeTimeout ends, or 0.
	noticeDueAt clock.Instant
}

// suspectEgresses follows the silence of a link. Egresses that were nearer than any link that still works and was heard from heardSince on,
// and have no other route of a similar length, may have failed with all the transit routers of their region.
func (t *Ingress) suspectEgresses(now, heardSince clock.Instant) {
	nearest := t.links.FindLeastUplinkRoundTrip(heardSince)
	for _, entry := range t.routeEntries.Values() {
		for index := range entry.routes {
			first, other := &entry.routes[index], &entry.routes[1-index]
			hasSimilarRoute := other.isUsable(now) && !isMuchSlower(other.roundTrip, first.roundTrip)
			if first.path.Len() > 1 && first.roundTrip < nearest && !hasSimilarRoute {
				entry.suspicion = suspicion{isSuspect: true, noticeDueAt: now.Add(lossNoticeTimeout)}
				t.Timers.ScheduleBy(&entry.timer, entry.noticeDueAt)
				if entry.isNeeded() && entry.isInUse() {
					// An egress that answers spares the next open its wait.
					t.probeRoute(now, entry, 1-index)
				}
			}
		}
	}
}

// clearSuspicion asks for the replacement that failRoute has postponed.
func (t *Ingress) clearSuspicion(now clock.Instant, entry *routeEntry) {
	if entry.noticeDueAt != 0 && max(entry.routes[0].downUntil, entry.routes[1].downUntil) != 0 {
		t.requestRoutes(now, entry)
	}
	entry.suspicion = suspicion{}
}

// checkSuspicion keeps the egresses suspect if no controller could have announced their loss.
func (t *Ingress) checkSuspicion(now clock.Instant, entry *routeEntry) {
	switch {
	case entry.noticeDueAt == 0:
	case now < entry.noticeDueAt:
		t.Timers.ScheduleBy(&entry.timer, entry.noticeDueAt)
	default:
		t.clearSuspicion(now, entry)
		entry.isSuspect = !t.pool.IsAvailable()
	}
}
