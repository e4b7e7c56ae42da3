package score

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const baseLatency = 70 * time.Millisecond

// sampler feeds a Score one sample in each ProbeInterval.
type sampler struct {
	Score
	now clock.Instant
}

func (s *sampler) recordFor(duration, latency time.Duration) {
	for end := s.now.Add(duration); s.now < end; {
		s.now = s.now.Add(ProbeInterval)
		s.RecordLatency(s.now, latency)
	}
}

// measureRecovery returns how long answers in time take to end the avoidance.
func (s *sampler) measureRecovery() time.Duration {
	start := s.now
	for s.IsAvoided() {
		s.recordFor(ProbeInterval, baseLatency)
	}
	return s.now.Sub(start)
}

func TestScoreAvoidsOnlyRepeatedDelay(t *testing.T) {
	for _, testCase := range []struct {
		name              string
		duration, latency time.Duration
		isAvoided         bool
	}{
		{"distance alone", time.Minute, baseLatency, false},
		{"small steady delay", time.Minute, baseLatency + 20*time.Millisecond, false},
		{"one long stall", ProbeInterval, 10 * time.Second, false},
		{"two stalls", 2 * ProbeInterval, baseLatency + MaxDelay, true},
		{"large steady delay", time.Second, baseLatency + 50*time.Millisecond, true},
		{"a longer line becomes the baseline", 3 * baselineWindow, 3 * baseLatency, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var s sampler
			s.recordFor(time.Second, baseLatency)
			if s.recordFor(testCase.duration, testCase.latency); s.IsAvoided() != testCase.isAvoided {
				t.Errorf("IsAvoided = %t with delay=%s, expected %t", s.IsAvoided(), s.Delay(), testCase.isAvoided)
			}
		})
	}
}

func TestScoreReturnsGraduallyAndHoldsLongerAfterRelapse(t *testing.T) {
	var s sampler
	s.recordFor(time.Second, baseLatency)
	if s.RecordFailure(s.now) || !s.NeedsProbes() || !s.RecordFailure(s.now) {
		t.Fatal("expected the first failure to ask for probes, and the second to change the verdict")
	}
	if share := s.ComputeShare(s.now.Add(time.Hour)); share != 0 {
		t.Errorf("share = %v after an hour without a sample, expected 0", share)
	}
	first := s.measureRecovery()
	if first < minHold || first > 2*minHold {
		t.Errorf("recovery took %s, expected %s to %s", first, minHold, 2*minHold)
	}
	random, usedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 1000 {
		if !s.DrawAvoided(s.now.Add(ReturnDuration/2), random) {
			usedCount++
		}
	}
	if usedCount < 200 || usedCount > 300 || s.ComputeShare(s.now.Add(ReturnDuration)) != 1 {
		t.Errorf("used %d of 1000 times halfway through the return, expected a quarter, and all at its end", usedCount)
	}
	s.recordFor(2*ProbeInterval, time.Second)
	if second := s.measureRecovery(); second < first+minHold {
		t.Errorf("recovery from a relapse took %s, expected at least %s", second, first+minHold)
	}
	s.recordFor(relapseWindow, baseLatency)
	s.recordFor(2*ProbeInterval, time.Second)
	if third := s.measureRecovery(); third != first {
		t.Errorf("recovery after a healthy minute took %s, expected %s", third, first)
	}
}

func TestHedgeBudgetBoundsHedgesWhenEveryAttemptIsLate(t *testing.T) {
	const attemptCount = 10000
	var budget HedgeBudget
	for range attemptCount {
		budget.RecordAttempt()
	}
	hedgeCount := 0
	for range attemptCount {
		if budget.RecordAttempt(); budget.TryHedge() {
			hedgeCount++
		}
	}
	if expected := attemptCount / attemptsPerHedge; hedgeCount < expected || hedgeCount > expected+hedgeBurst {
		t.Errorf("hedge_count = %d, expected %d to %d", hedgeCount, expected, expected+hedgeBurst)
	}
}
