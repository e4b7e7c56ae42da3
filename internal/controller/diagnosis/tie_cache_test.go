package diagnosis

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/advice"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func newRivalService() *apiv1.Service {
	return &apiv1.Service{Name: "rival", Attributes: []string{"site-0"}, Addresses: []string{"192.168.1.0/24"}}
}

func isRivalWarning(warnings []string) bool {
	return len(warnings) == 1 && strings.Contains(warnings[0], "services rival and site-0")
}

func isUnfinished(warnings []string) bool {
	return slices.Equal(warnings, []string{advice.UnfinishedTieSearch})
}

func TestStreamOfWritesDoesNotSearchForTiesAfterEach(t *testing.T) {
	f := newFleet(t)
	f.addSites(200, 1, 2000)
	f.put(newRivalService())
	var cache TieCache
	deadline := time.Now().Add(30 * time.Second)
	for index := 0; !isUnfinished(cache.ListWarnings(t.Context(), f.snapshot, false)); index++ {
		if time.Now().After(deadline) {
			t.Fatalf("each of write_count=%d writes caused a search", index)
		}
		f.put(&apiv1.Service{Name: fmt.Sprint("added-", index)})
	}
	for !isRivalWarning(cache.ListWarnings(t.Context(), f.snapshot, false)) {
		if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
			t.Fatal("no search followed the last write")
		}
	}
}

func TestStatusDoesNotWaitForLongTieSearch(t *testing.T) {
	f := newFleet(t)
	f.addSites(2, 1, 0)
	f.put(newRivalService())
	var cache TieCache
	cache.ListWarnings(t.Context(), f.snapshot, false)
	cache.running = newTieSearch(f.snapshot)
	f.put(&apiv1.Identity{Name: "added"})
	cache.refilledAt = time.Now()
	if warnings := cache.ListRecentWarnings(t.Context(), f.snapshot); !isUnfinished(warnings) {
		t.Errorf("warnings = %q below the rate limit, expected that the search is unfinished", warnings)
	}
	cache.refilledAt = time.Now().Add(time.Hour)
	if warnings := cache.ListRecentWarnings(t.Context(), f.snapshot); !isRivalWarning(warnings) {
		t.Errorf("warnings = %q, expected those of the last search", warnings)
	}
	cache.last.currentAt = cache.last.currentAt.Add(-maxTieResultAge)
	if warnings := cache.ListRecentWarnings(t.Context(), f.snapshot); !isUnfinished(warnings) {
		t.Errorf("warnings = %q after maxTieResultAge, expected that the search is unfinished", warnings)
	}
}

func TestPreviewSharesNoTieResultWithWriteOfItsIndex(t *testing.T) {
	f := newFleet(t)
	f.addSites(2, 1, 0)
	preview, _, err := f.snapshot.DryRunPrepared(store.Put(newRivalService()))
	if err != nil {
		t.Fatal(err)
	}
	f.put(&apiv1.Service{Name: "added"})
	var cache TieCache
	for range 2 {
		if warnings := cache.ListWarnings(t.Context(), preview, true); !isRivalWarning(warnings) {
			t.Errorf("warnings of the preview = %q, expected its tie", warnings)
		}
		if warnings := cache.ListWarnings(t.Context(), f.snapshot, false); len(warnings) > 0 {
			t.Errorf("warnings of the write = %q, expected none", warnings)
		}
	}
}
