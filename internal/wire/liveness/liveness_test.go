package liveness

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

var testConfig = Config{IdleInterval: time.Second, MinMargin: 300 * time.Millisecond, CloseTimeout: 5 * time.Second}

// runUntil checks the detector at each deadline until it reaches state, and returns that time.
func runUntil(detector *Detector, state State) (now clock.Instant, probeCount int) {
	for detector.State() != state {
		now = detector.Deadline()
		if detector.Check(now) {
			probeCount++
		}
	}
	return now, probeCount
}

func TestDetectorFollowsMeasuredRoundTrip(t *testing.T) {
	for _, testCase := range []struct{ roundTrip, expectedSuspect, expectedDead time.Duration }{
		{8 * time.Millisecond, 1308 * time.Millisecond, 6 * time.Second},
		{2 * time.Second, 4 * time.Second, 13 * time.Second},
	} {
		detector := NewDetector(&testConfig, 0)
		detector.Latency.Observe(testCase.roundTrip)
		suspectAt, probeCount := runUntil(&detector, Suspect)
		deadAt, _ := runUntil(&detector, Dead)
		if suspectAt.Sub(0) != testCase.expectedSuspect || deadAt.Sub(0) != testCase.expectedDead || probeCount != 1 {
			t.Errorf("suspect_at=%s dead_at=%s probe_count=%d, expected %+v and one probe", suspectAt.Sub(0), deadAt.Sub(0), probeCount, testCase)
		}
	}
}

func TestDetectorIgnoresSilenceDuringOwnPause(t *testing.T) {
	detector := NewDetector(&testConfig, 0)
	detector.Check(detector.Deadline())
	resumedAt := clock.Instant(time.Minute)
	detector.Check(resumedAt)
	if detector.State() != Alive {
		t.Fatalf("state=%d after a pause, expected Alive", detector.State())
	}
	if suspectAt, _ := runUntil(&detector, Suspect); suspectAt.Sub(resumedAt) > testConfig.MinMargin {
		t.Errorf("suspected %s after the pause, expected at most %s", suspectAt.Sub(resumedAt), testConfig.MinMargin)
	}
}

func TestFalseAlarmDoublesTimeoutForAWhile(t *testing.T) {
	detector := NewDetector(&testConfig, 0)
	now, _ := runUntil(&detector, Suspect)
	detector.Receive(now)
	during, after := detector.Timeout(now), detector.Timeout(now.Add(penaltyHalfLife))
	if detector.State() != Alive || during != 2*testConfig.MinMargin || after != testConfig.MinMargin {
		t.Errorf("state=%d timeouts=%s,%s, expected Alive, twice and once %s", detector.State(), during, after, testConfig.MinMargin)
	}
}

func TestExpectAdvancesProbeUntilPeerIsHeard(t *testing.T) {
	detector := NewDetector(&testConfig, 0)
	detector.Expect(100)
	expectedAt := detector.Deadline()
	detector.Receive(50)
	if expectedAt != 100 || detector.Check(100) {
		t.Errorf("deadline=%d, expected 100 and no probe after a receipt", expectedAt)
	}
}

func TestBackoffDoublesUpToMaximum(t *testing.T) {
	backoff := Backoff{Min: time.Second, Max: 4 * time.Second}
	random := rand.New(rand.NewPCG(1, 2))
	for _, ceiling := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 4 * time.Second} {
		if delay := backoff.Next(random); delay < ceiling/2 || delay > ceiling {
			t.Errorf("delay=%s, expected the upper half of %s", delay, ceiling)
		}
	}
}

func TestGraceOfOnePauseEndsEarly(t *testing.T) {
	config := &Config{IdleInterval: time.Second, MinMargin: 500 * time.Millisecond, CloseTimeout: 5 * time.Second}
	detector := NewDetector(config, 0)
	detector.Latency.Observe(time.Millisecond)
	resumedAt := clock.Instant(10 * time.Second)
	var lateness clock.Lateness
	lateness.Record(resumedAt, 9*time.Second)
	now := resumedAt
	for detector.State() == Alive {
		now = max(now, detector.Deadline())
		detector.Grace = lateness.Grace(now)
		detector.Check(now)
	}
	if elapsed := now.Sub(resumedAt); elapsed < time.Second || elapsed > 2500*time.Millisecond {
		t.Errorf("a silent peer became suspect %s after the pause, expected 1 to 2.5 s", elapsed)
	}
}
