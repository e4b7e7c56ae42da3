package transport

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

func TestSharingNeedsTwoIdentitiesAndEnds(t *testing.T) {
	var limit inFlightLimit
	isShared := func(now clock.Instant) bool { return limit.computeCeiling(&delaySample{answeredAt: now}) < maxLimit }
	for _, identity := range []ids.Identity{1, 0, 1} {
		if limit.recordIdentity(1, identity); isShared(1) {
			t.Fatalf("shared after identity=%d, with one user", identity)
		}
	}
	limit.recordIdentity(2, 2)
	limit.recordIdentity(3, 2)
	end := clock.Instant(2).Add(sharedDuration)
	if !isShared(end-1) || isShared(end) {
		t.Errorf("shared_until=%d, expected %d", limit.sharedUntil, end)
	}
}
