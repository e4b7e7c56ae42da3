// Package score rates one choice among several, such as a listener, a route, an ingress or a controller,
// by its observed latency and failures. It is sans-I/O, and no type is safe for concurrent use.
//
// A score only orders choices and never forbids one: if every choice is avoided, the caller uses them as if none were.
// One late answer never makes a choice avoided, and only answers in time end an avoidance, so the caller must keep probing.
//
//	preferred --the mean delay passes avoidDelay--> avoided
//	avoided --the mean delay stays under recoveryDelay for the hold time--> returning
//	returning --ReturnDuration--> preferred
package score

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// MaxDelay is the most that one sample counts, and what a failure counts.
	MaxDelay = 200 * time.Millisecond
	// sampleWeight is the inverse of the weight of one sample in the mean delay.
	sampleWeight = 8
	// avoidDelay is above MaxDelay/sampleWeight, so that it takes at least two samples.
	avoidDelay    = 30 * time.Millisecond
	recoveryDelay = avoidDelay / 3
	// The hold time starts at minHold. It doubles, up to maxHoldShift times, with each avoidance that begins within relapseWindow of the last one's end.
	minHold       = 4 * time.Second
	maxHoldShift  = 4
	relapseWindow = time.Minute
	// ReturnDuration is the time in which a recovered choice regains its full share.
	ReturnDuration = 8 * time.Second
	// baselineWindow is the least time for which the shortest latency is remembered. A longer line then becomes the baseline.
	baselineWindow = 2 * time.Minute
	// ProbeInterval is the mean time between two probes of a choice whose score NeedsProbes.
	ProbeInterval = 100 * time.Millisecond
)

// Score follows the delay of one choice beyond its own shortest latency, so distance alone is never a fault.
// The zero value is preferred and has no sample.
type Score struct {
	baseline windowedMinimum
	// delay is an exponentially weighted mean.
	delay     time.Duration
	isAvoided bool
	holdShift uint8
	// changedAt is when isAvoided last changed, or 0.
	changedAt clock.Instant
	// delayedAt is when delay was last at or above recoveryDelay.
	delayedAt clock.Instant
}

// RecordLatency adds the time that an answer took, and reports whether IsAvoided has changed.
func (s *Score) RecordLatency(now clock.Instant, latency time.Duration) (hasChanged bool) {
	s.baseline.record(now, max(latency, time.Microsecond))
	return s.RecordDelay(now, latency-s.Baseline())
}

// RecordFailure adds an attempt that failed, or that is unanswered after Timeout. It reports whether IsAvoided has changed.
func (s *Score) RecordFailure(now clock.Instant) (hasChanged bool) {
	return s.RecordDelay(now, MaxDelay)
}

// RecordDelay is RecordLatency for a caller that knows the baseline, and passes the time beyond it.
func (s *Score) RecordDelay(now clock.Instant, delay time.Duration) (hasChanged bool) {
	s.delay += (min(max(delay, 0), MaxDelay) - s.delay) / sampleWeight
	if s.delay >= recoveryDelay {
		s.delayedAt = now
	}
	switch {
	case s.isAvoided && now.Sub(s.delayedAt) >= minHold<<s.holdShift:
	case s.isAvoided || s.delay < avoidDelay:
		return false
	case s.changedAt != 0 && now.Sub(s.changedAt) < relapseWindow:
		s.holdShift = min(s.holdShift+1, maxHoldShift)
	default:
		s.holdShift = 0
	}
	s.isAvoided, s.changedAt = !s.isAvoided, now
	return true
}

// Baseline returns the shortest recent latency, or 0 before the first.
func (s *Score) Baseline() time.Duration { return s.baseline.getMinimum() }

// Delay returns the mean time beyond Baseline, which is at most MaxDelay.
func (s *Score) Delay() time.Duration { return s.delay }

// Timeout returns the latency beyond which an answer counts as a failure.
func (s *Score) Timeout() time.Duration { return s.Baseline() + MaxDelay }

// IsAvoided reports whether new work should go to another choice, if one is not avoided.
func (s *Score) IsAvoided() bool { return s.isAvoided }

// ChangedAt returns when IsAvoided last changed, or 0.
func (s *Score) ChangedAt() clock.Instant { return s.changedAt }

// NeedsProbes reports whether recent answers were late, so that a few more samples decide whether to avoid the choice.
func (s *Score) NeedsProbes() bool { return !s.isAvoided && s.delay >= recoveryDelay/2 }

// IsNearAvoidance reports whether one more late answer may make the choice avoided.
func (s *Score) IsNearAvoidance() bool { return !s.isAvoided && s.delay >= avoidDelay/2 }

// ComputeShare returns the part of its normal work that the choice should get: 0 while it is avoided, and then rising to 1.
func (s *Score) ComputeShare(now clock.Instant) float64 {
	switch {
	case s.isAvoided:
		return 0
	case s.changedAt == 0:
		return 1
	}
	return ComputeReturnShare(now.Sub(s.changedAt))
}

// DrawAvoided reports whether one piece of work should go elsewhere. It draws from random only while the choice returns.
func (s *Score) DrawAvoided(now clock.Instant, random *rand.Rand) bool {
	share := s.ComputeShare(now)
	return share == 0 || share < 1 && random.Float64() >= share
}

// ComputeReturnShare returns the share of a choice whose avoidance ended elapsed ago.
// It rises slowly at first, so that a choice which is only fast while idle relapses under little load.
func ComputeReturnShare(elapsed time.Duration) float64 {
	progress := min(max(float64(elapsed)/float64(ReturnDuration), 0), 1)
	return progress * progress
}

// windowedMinimum is the least sample of the last one to two baselineWindow.
type windowedMinimum struct {
	// current covers the samples since startedAt, and previous those of the window before. Each is 0 without a sample.
	current, previous time.Duration
	startedAt         clock.Instant
}

func (m *windowedMinimum) record(now clock.Instant, sample time.Duration) {
	if m.current == 0 || now.Sub(m.startedAt) >= baselineWindow {
		*m = windowedMinimum{previous: m.current, current: sample, startedAt: now}
	}
	m.current = min(m.current, sample)
}

func (m *windowedMinimum) getMinimum() time.Duration {
	return min(m.current, cmp.Or(m.previous, m.current))
}
