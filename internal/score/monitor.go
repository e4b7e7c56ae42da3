package score

import (
	"math/rand/v2"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// LateDelay is the delay from which one sample starts a burst of probes.
	LateDelay = 50 * time.Millisecond
	// A burst has at most burstLength probes, and starts at most once in burstInterval.
	burstLength   = 12
	burstInterval = 4 * time.Second
	// avoidedProbeInterval is the mean time between two probes of a choice that is avoided.
	avoidedProbeInterval = 600 * time.Millisecond
)

// Monitor is the Score of a choice whose samples come from probes, with the schedule of those probes.
// A choice that answers in time needs none, a late answer starts a bounded burst, and an avoided choice is probed until it recovers.
// The zero value has no sample.
type Monitor struct {
	Score
	// remainingCount is the number of samples that the burst from burstAt still needs.
	remainingCount uint8
	burstAt        clock.Instant
	// sampledAt is when the last sample ended.
	sampledAt clock.Instant
	// avoidedDelay is Delay at the start of the present avoidance, or 0.
	avoidedDelay time.Duration
}

// RecordProbe adds the answer to a probe from sentAt, which was expected after roundTrip, and reports whether IsAvoided has changed.
// It ignores a probe that left before the previous answer, so that one pause is one sample.
func (m *Monitor) RecordProbe(now, sentAt clock.Instant, roundTrip time.Duration) (hasChanged bool) {
	if sentAt < m.sampledAt {
		return false
	}
	m.sampledAt = now
	if m.remainingCount == 1 && m.delay < recoveryDelay {
		// The burst has found no further lateness, so what remains of its cause must not add to the next outage.
		m.delay = 0
	}
	m.remainingCount -= min(m.remainingCount, 1)
	delay := now.Sub(sentAt) - roundTrip
	if delay >= LateDelay {
		m.StartBurst(now)
	}
	if !m.RecordDelay(now, delay) {
		return false
	}
	m.remainingCount, m.avoidedDelay = 0, 0
	if m.IsAvoided() {
		m.avoidedDelay = m.Delay()
	}
	return true
}

// StartBurst asks for the samples that decide whether to avoid the choice, unless it is avoided or has had a burst recently.
func (m *Monitor) StartBurst(now clock.Instant) {
	if !m.IsAvoided() && (m.burstAt == 0 || now.Sub(m.burstAt) >= burstInterval) {
		m.remainingCount, m.burstAt = burstLength, now
	}
}

// IsInBurst reports whether a burst has not decided yet.
func (m *Monitor) IsInBurst() bool { return m.remainingCount > 0 }

// IsRecovering reports whether the choice is avoided, and needs more answers in time before its hold time starts.
func (m *Monitor) IsRecovering() bool { return m.IsAvoided() && m.delay >= recoveryDelay }

// DrawProbeTime returns when the probe should leave that follows an answer at now, or clock.Never.
// The time is random, because a probe that follows an answer at once finds a stalling peer awake.
func (m *Monitor) DrawProbeTime(now clock.Instant, random *rand.Rand) clock.Instant {
	interval := avoidedProbeInterval
	if m.IsInBurst() {
		interval = ProbeInterval
	} else if !m.IsAvoided() {
		return clock.Never
	}
	return now.Add(interval/2 + time.Duration(random.Int64N(int64(interval))))
}

// AvoidedDelayMs returns the mean delay with which the present avoidance began, or 0. It is constant during one, so it suits a report.
// m may be nil.
func (m *Monitor) AvoidedDelayMs() uint32 {
	if m == nil {
		return 0
	}
	return uint32(m.avoidedDelay.Milliseconds())
}
