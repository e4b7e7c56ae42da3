package fairness

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

func TestSharingNeedsTwoIdentitiesAndEnds(t *testing.T) {
	var sharing Sharing
	for _, identity := range []ids.Identity{1, 0, 1} {
		if sharing.RecordUse(1, identity); sharing.IsShared(1) {
			t.Fatalf("shared after identity=%d, with one user", identity)
		}
	}
	sharing.RecordUse(2, 2)
	sharing.RecordUse(3, 2)
	end := clock.Instant(2).Add(sharedDuration)
	if !sharing.IsShared(end-1) || sharing.IsShared(end) {
		t.Errorf("sharing=%+v, expected it to end at %d", sharing, end)
	}
}

// pacerTest records the operations that a Pacer starts.
type pacerTest struct {
	timers clock.Queue
	pacer  *Pacer
	// indexes and startTimes describe the operations that have run, in order.
	indexes    []int
	startTimes []clock.Instant
}

func newPacerTest() *pacerTest {
	test := new(pacerTest)
	test.pacer = NewPacer(&test.timers)
	return test
}

func (p *pacerTest) start(now clock.Instant, identity ids.Identity, index int) {
	p.pacer.Start(now, identity, func(now clock.Instant) bool {
		p.indexes = append(p.indexes, index)
		p.startTimes = append(p.startTimes, now)
		return true
	})
}

// finish fires every timer lateness after its deadline.
func (p *pacerTest) finish(lateness time.Duration) {
	for p.timers.Deadline() != clock.Never {
		p.timers.Advance(p.timers.Deadline().Add(lateness))
	}
}

func TestBurstRunsInOrderAtTheRate(t *testing.T) {
	const waitingCount = 800
	for _, lateness := range []time.Duration{0, burstDuration / 2} {
		test := newPacerTest()
		for index := range burstSize + waitingCount {
			test.start(1, 1, index)
		}
		if count := test.pacer.CountWaiting(1); count != waitingCount {
			t.Errorf("waiting_count=%d, expected %d", count, waitingCount)
		}
		test.finish(lateness)
		excess := slices.Max(test.startTimes).Sub(1) - waitingCount*spacing
		if !slices.IsSorted(test.indexes) || len(test.indexes) != burstSize+waitingCount || excess < 0 || excess > lateness {
			t.Errorf("lateness=%s: %d operations took %s too long, in the order %v", lateness, len(test.indexes), excess, test.indexes)
		}
	}
}

func TestIdleIdentitiesAreForgotten(t *testing.T) {
	test := newPacerTest()
	for index := range 1000 {
		test.start(clock.Instant(index)*clock.Instant(time.Millisecond), ids.Identity(index), index)
	}
	if count := len(test.pacer.paidUntil); count > burstSize {
		t.Errorf("entry_count=%d, expected at most %d", count, burstSize)
	}
}

func TestBacklogDoesNotDelayAnotherIdentity(t *testing.T) {
	test := newPacerTest()
	for range 1000 {
		test.start(1, 1, 0)
	}
	test.start(2, 2, 1)
	if !slices.Contains(test.indexes, 1) {
		t.Error("the other identity's operation waits")
	}
}

func TestAbandonedOperationsUseNoCredit(t *testing.T) {
	test := newPacerTest()
	for range burstSize {
		test.start(1, 1, 0)
	}
	for range 1000 {
		test.pacer.Start(1, 1, func(clock.Instant) bool { return false })
	}
	test.start(1, 1, 1)
	test.finish(0)
	if elapsed := slices.Max(test.startTimes).Sub(1); elapsed > spacing || len(test.indexes) != burstSize+1 {
		t.Errorf("%d operations took %s, expected %d within %s", len(test.indexes), elapsed, burstSize+1, spacing)
	}
}
