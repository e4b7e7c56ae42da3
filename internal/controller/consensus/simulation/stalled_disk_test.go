package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
)

func TestWriteEndsSoonAfterADiskThatItNeedsStalls(t *testing.T) {
	for _, testCase := range []struct {
		name             string
		origin           int
		crashed, stalled []int
		expectsRetry     bool
	}{
		{"follower in a bare majority", 0, []int{3, 4}, []int{2}, false},
		{"origin in a bare majority", 2, []int{3, 4}, []int{2}, false},
		{"three followers", 1, nil, []int{2, 3, 4}, false},
		{"only the origin", 2, nil, []int{2}, true},
		{"only the origin, which leads", 0, nil, []int{0}, true},
	} {
		w := startMembers(5)
		for _, index := range testCase.crashed {
			w.machines[index].crash()
		}
		w.advance(2 * time.Second)
		for _, index := range testCase.stalled {
			w.machines[index].stalledUntil = w.now + time.Minute
		}
		write := w.submit(w.machines[testCase.origin].process, core.KindWrite, "write", commandPut)
		if w.advance(3 * time.Second); write.response == nil {
			t.Errorf("%s: no response within 3s", testCase.name)
		} else if answer, _ := errors.AsType[*apierror.Error](write.response.Err); answer == nil || answer.Code != apierror.OutcomeUnknown || answer.RetryAfter > 0 != testCase.expectsRetry {
			t.Errorf("%s: error = %#v, expected OUTCOME_UNKNOWN and RetryAfter: %t", testCase.name, answer, testCase.expectsRetry)
		}
	}
}

func TestWriteWaitsForADiskThatMayOnlyBeSlow(t *testing.T) {
	for name, submitWrite := range map[string]func(w *world, slow *machine) *attempt{
		"large write": func(w *world, slow *machine) *attempt {
			write := w.submitLargeWrite(slow)
			for slow.process.batch == nil || len(slow.process.batch.Entries) == 0 {
				w.advance(100 * time.Microsecond)
			}
			return write
		},
		"the last sync was slow too": func(w *world, slow *machine) *attempt {
			slow.stalledUntil = w.now + 4*time.Second
			w.advance(4500 * time.Millisecond)
			return w.submit(slow.process, core.KindWrite, "write", commandPut)
		},
		"every disk is slow": func(w *world, slow *machine) *attempt {
			write := w.submit(slow.process, core.KindWrite, "write", commandPut)
			for _, m := range w.machines {
				m.stalledUntil = w.now + 5*time.Second
			}
			return write
		},
	} {
		w := startThreeMembers()
		w.machines[2].crash()
		w.advance(2 * time.Second)
		slow := w.machines[1]
		write := submitWrite(w, slow)
		slow.stalledUntil = w.now + 5*time.Second
		if w.advance(4 * time.Second); write.response != nil {
			t.Errorf("%s: response = %+v during the sync, expected none", name, write.response)
		} else if w.advance(2 * time.Second); write.response == nil || write.response.Err != nil {
			t.Errorf("%s: response = %+v, expected success", name, write.response)
		}
	}
}

func TestWriteOutlastsAStallOfEveryDisk(t *testing.T) {
	// The delay covers each phase of the renewals and statuses.
	for delay := time.Duration(0); delay < 500*time.Millisecond; delay += 50 * time.Millisecond {
		for _, resumeInterval := range []time.Duration{0, 300 * time.Millisecond} {
			w := startMembers(5)
			w.advance(delay)
			for index, m := range w.machines {
				m.stalledUntil = w.now + 4*time.Second + time.Duration(index)*resumeInterval
			}
			w.advance(time.Second)
			var writes []*attempt
			for index, m := range w.machines {
				writes = append(writes, w.submit(m.process, core.KindWrite, fmt.Sprint("write-", index), commandPut))
			}
			w.advance(6 * time.Second)
			for index, write := range writes {
				if write.response == nil || write.response.Err != nil {
					t.Errorf("delay=%s resume_interval=%s origin=%d: response = %+v, expected success", delay, resumeInterval, index, write.response)
				}
			}
		}
	}
}
