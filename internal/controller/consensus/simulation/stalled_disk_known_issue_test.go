package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
)

// measureStalledWrite stalls a disk that the majority needs once submitWrite returns, and returns the time until the write's OUTCOME_UNKNOWN.
func measureStalledWrite(t *testing.T, submitWrite func(w *world, stalled *machine) *attempt) time.Duration {
	w := startThreeMembers()
	w.machines[2].crash()
	w.advance(2 * time.Second)
	stalled := w.machines[1]
	write := submitWrite(w, stalled)
	stalledAt := w.now
	stalled.stalledUntil = w.now + time.Minute
	for write.response == nil && w.now-stalledAt < core.MaxWriteDuration+time.Second {
		w.advance(100 * time.Millisecond)
	}
	if write.response == nil || !errors.Is(write.response.Err, apierror.OutcomeUnknown) {
		t.Fatalf("response = %+v, expected OUTCOME_UNKNOWN", write.response)
	}
	return w.now - stalledAt
}

// See journal/bugs/write-waited-for-stalled-disk.md.
func TestKnownIssueWriteWaitsLongForStalledDisk(t *testing.T) {
	submitSmallWrite := func(w *world, stalled *machine) *attempt {
		return w.submit(stalled.process, core.KindWrite, "write", commandPut)
	}
	if duration := measureStalledWrite(t, submitSmallWrite); duration > 3*time.Second {
		t.Fatalf("duration=%s for a small write at the first stall of one disk, expected at most 3s", duration)
	}
	for name, submitWrite := range map[string]func(w *world, stalled *machine) *attempt{
		"large write": func(w *world, stalled *machine) *attempt {
			write := w.submitLargeWrite(stalled)
			for stalled.process.batch == nil || len(stalled.process.batch.Entries) == 0 {
				w.advance(100 * time.Microsecond)
			}
			return write
		},
		"second stall": func(w *world, stalled *machine) *attempt {
			stalled.stalledUntil = w.now + 7*time.Second
			w.advance(7500 * time.Millisecond)
			return submitSmallWrite(w, stalled)
		},
		"every disk": func(w *world, stalled *machine) *attempt {
			for _, m := range w.machines {
				m.stalledUntil = w.now + time.Minute
			}
			return submitSmallWrite(w, stalled)
		},
	} {
		t.Run(name, func(t *testing.T) {
			duration := measureStalledWrite(t, submitWrite)
			if duration <= 5*time.Second {
				t.Fatalf("the known issue no longer shows: duration=%s", duration)
			}
			t.Skipf("expected failure: the write is answered after duration=%s", duration)
		})
	}
}
