package transport

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

func TestSharingNeedsTwoIdentitiesAndEnds(t *testing.T) {
	var hop sharing
	for _, identity := range []ids.Identity{1, 0, 1} {
		if hop.RecordUse(1, identity); hop.IsShared(1) {
			t.Fatalf("shared after identity=%d, with one user", identity)
		}
	}
	hop.RecordUse(2, 2)
	hop.RecordUse(3, 2)
	end := clock.Instant(2).Add(sharedDuration)
	if !hop.IsShared(end-1) || hop.IsShared(end) {
		t.Errorf("sharing=%+v, expected it to end at %d", hop, end)
	}
}
