package admission

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

// testGate is a gate whose rounds end when the test says so.
type testGate struct {
	gate
	roundEnds chan struct{}
	admitted  chan int
	// cpuTime is in nanoseconds.
	cpuTime atomic.Int64
}

func newTestGate(roundCredit int) *testGate {
	g := &testGate{roundEnds: make(chan struct{}), admitted: make(chan int, 100)}
	g.roundCredit = roundCredit
	g.awaitRound = func() { <-g.roundEnds }
	g.readCPUTime = func() (time.Duration, bool) { return time.Duration(g.cpuTime.Load()), true }
	return g
}

// startCallers starts a caller for each of ids, in order.
func (g *testGate) startCallers(ctx context.Context, rankDelay time.Duration, ids ...int) {
	for _, id := range ids {
		go func() {
			if g.wait(ctx, time.Hour, rankDelay) == nil {
				g.admitted <- id
			}
		}()
		time.Sleep(time.Millisecond)
	}
}

func (g *testGate) endRound() { g.roundEnds <- struct{}{} }

// expectAdmitted takes the callers that were admitted since its last call. expected is sorted.
func (g *testGate) expectAdmitted(t *testing.T, expected ...int) {
	t.Helper()
	synctest.Wait()
	var admitted []int
	for len(g.admitted) > 0 {
		admitted = append(admitted, <-g.admitted)
	}
	if slices.Sort(admitted); !slices.Equal(admitted, expected) {
		t.Fatalf("admitted=%v, expected %v", admitted, expected)
	}
}

func TestEachRoundAdmitsTheOldestCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTestGate(2)
		g.startCallers(t.Context(), 0, 1, 2, 3, 4, 5, 6)
		g.expectAdmitted(t, 1, 2)
		g.endRound()
		g.expectAdmitted(t, 3, 4)
		g.startCallers(t.Context(), 0, 7)
		g.endRound()
		g.expectAdmitted(t, 5, 6)
		g.endRound()
		g.expectAdmitted(t, 7)
		g.startCallers(t.Context(), 0, 8)
		g.expectAdmitted(t, 8)
		g.endRound()
	})
}

func TestShortTimeoutIsNotStarvedByLongOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTestGate(1)
		g.startCallers(t.Context(), 3*time.Second, 1, 2)
		time.Sleep(time.Second)
		g.startCallers(t.Context(), time.Second, 3)
		g.startCallers(t.Context(), -maxRankDelay, 4)
		time.Sleep(2 * time.Second)
		g.startCallers(t.Context(), time.Second, 5)
		for _, expected := range []int{1, 4, 3, 2, 5} {
			g.expectAdmitted(t, expected)
			g.endRound()
		}
	})
}

func TestCanceledAndExpiredCallersUseNoCredit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTestGate(1)
		g.startCallers(t.Context(), 0, 1)
		g.expectAdmitted(t, 1)
		ctx, cancel := context.WithTimeout(t.Context(), 1)
		defer cancel()
		if err := g.wait(ctx, time.Hour, 0); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("error=%v, expected %v", err, context.DeadlineExceeded)
		}
		if err := g.wait(t.Context(), time.Second, 0); !errors.Is(err, apierror.Overloaded) {
			t.Fatalf("error=%v, expected %v", err, apierror.Overloaded)
		}
		g.startCallers(t.Context(), 0, 2)
		g.endRound()
		g.expectAdmitted(t, 2)
		g.endRound()
	})
}

func TestBurstIsAdmittedCompletely(t *testing.T) {
	var callers sync.WaitGroup
	for range 10_000 {
		callers.Go(func() {
			if err := Wait(t.Context(), time.Hour); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
}

func TestGraceFollowsLateness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTestGate(1)
		// runRound returns the grace after one more round of duration.
		runRound := func(duration time.Duration) time.Duration {
			time.Sleep(sampleInterval)
			g.measureGrace()
			time.Sleep(duration)
			g.endRound()
			synctest.Wait()
			return g.measureGrace()
		}
		if grace := runRound(time.Second); grace != recentRounds*time.Second {
			t.Errorf("grace=%s just after a pause, expected %s", grace, recentRounds*time.Second)
		}
		if grace := runRound(0); grace > 20*time.Millisecond {
			t.Errorf("grace=%s one round after a pause, expected at most 20ms", grace)
		}
		const round = 50 * time.Millisecond
		for range 20 {
			runRound(round)
		}
		if grace := runRound(round); grace < graceRounds*round*9/10 || grace > graceRounds*round {
			t.Errorf("grace=%s, expected about %s", grace, graceRounds*round)
		}
		time.Sleep(maxSampleAge + round)
		if grace := runRound(0); grace != 0 {
			t.Errorf("grace=%s after the load has ended, expected 0", grace)
		}
	})
}

func TestRoundAdmitsMoreCallersForItsCPUTimeAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTestGate(1)
		g.startCallers(t.Context(), 0, 1, 2, 3, 4, 5, 6)
		g.expectAdmitted(t, 1)
		g.cpuTime.Add(int64(2 * cpuTimePerCredit))
		g.endRound()
		g.expectAdmitted(t, 2, 3, 4)
		time.Sleep(time.Second)
		for _, expected := range []int{5, 6} {
			g.endRound()
			g.expectAdmitted(t, expected)
		}
		g.endRound()
	})
}
