package liveness

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// pauseThreshold is the lateness of a Check that shows that this process was not running.
	pauseThreshold = 50 * time.Millisecond
	// graceCheckInterval is how often a long Grace is read again. That of a single pause falls quickly.
	graceCheckInterval = 500 * time.Millisecond
	// maxTimeoutShift bounds how often false alarms double the timeout.
	maxTimeoutShift = 4
	// penaltyHalfLife is the time without a false alarm that halves the timeout again.
	penaltyHalfLife = 20 * time.Second
)

// State is a Detector's verdict.
type State uint8

const (
	// Alive means that no probe is overdue.
	Alive State = iota
	// Suspect means that a probe is overdue. The peer gets no new work, and its connection stays open.
	Suspect
	// Dead means that the connection should be closed.
	Dead
)

// Config holds the timers of one kind of connection.
type Config struct {
	// IdleInterval is the silence after which the peer is probed although nothing is expected of it.
	IdleInterval time.Duration
	// MinMargin is the least time beyond the round trip that a probe's answer may take.
	MinMargin time.Duration
	// CloseTimeout is the least time from an unanswered probe to Dead.
	CloseTimeout time.Duration
}

// Detector decides whether a peer is alive. Any received byte proves that it
// is. Silence first causes one probe, and only that probe's timeout, which follows
// the measured round trip and doubles after each false alarm, makes the peer
// Suspect. Silence that was measured while this process was paused is ignored.
type Detector struct {
	// Latency holds the probes' round trips. The caller may add other samples.
	Latency Estimator
	// Grace postpones the verdicts while either end is known to be late. The caller sets it before Check.
	Grace time.Duration

	config *Config
	state  State
	// receivedAt is when the last byte arrived.
	receivedAt clock.Instant
	// probeAt is when continued silence causes a probe.
	probeAt clock.Instant
	// probedAt is when the probe was sent that nothing has followed, or clock.Never.
	probedAt  clock.Instant
	checkedAt clock.Instant
	// timeoutShift is the number of doublings of the timeout, as of penalizedAt.
	timeoutShift int
	penalizedAt  clock.Instant
}

// NewDetector returns a Detector for a peer that was heard at now. It retains config.
func NewDetector(config *Config, now clock.Instant) Detector {
	return Detector{config: config, receivedAt: now, probeAt: now.Add(config.IdleInterval), probedAt: clock.Never}
}

// State returns the verdict as of the last Check or Receive.
func (d *Detector) State() State { return d.state }

// IsProbing reports whether nothing has arrived since the last probe.
func (d *Detector) IsProbing() bool { return d.probedAt != clock.Never }

// ReceivedAt returns when the peer was last heard.
func (d *Detector) ReceivedAt() clock.Instant { return d.receivedAt }

// Receive records that a byte arrived at the given time, which may be an old one.
func (d *Detector) Receive(at clock.Instant) {
	if at <= d.receivedAt {
		return
	}
	if d.state != Alive {
		d.timeoutShift = min(d.computeShift(at)+1, maxTimeoutShift)
		d.penalizedAt = at
	}
	d.state = Alive
	d.receivedAt = at
	d.probeAt = at.Add(d.config.IdleInterval)
	d.probedAt = clock.Never
}

// Expect causes a probe at deadline unless the peer is heard before then.
func (d *Detector) Expect(deadline clock.Instant) { d.probeAt = min(d.probeAt, deadline) }

// RecordProbe starts the timeout of a probe that the caller has sent of its own accord, unless one is running.
func (d *Detector) RecordProbe(now clock.Instant) { d.probedAt = min(d.probedAt, now) }

// Timeout returns how long a probe that is sent at now may stay unanswered.
func (d *Detector) Timeout(now clock.Instant) time.Duration {
	return d.Latency.Timeout(d.config.MinMargin) << d.computeShift(now)
}

func (d *Detector) computeShift(now clock.Instant) int {
	return max(0, d.timeoutShift-int(max(0, now.Sub(d.penalizedAt))/penaltyHalfLife))
}

// Deadline returns when Check is due.
func (d *Detector) Deadline() clock.Instant {
	if d.IsProbing() && d.state == Alive && d.Grace > graceCheckInterval {
		return min(d.computeVerdictAt(), d.checkedAt.Add(graceCheckInterval))
	}
	return d.computeVerdictAt()
}

func (d *Detector) computeVerdictAt() clock.Instant {
	switch {
	case d.state == Dead:
		return clock.Never
	case d.probedAt == clock.Never:
		return d.probeAt
	case d.state == Alive:
		return d.probedAt.Add(d.Timeout(d.probedAt) + d.Grace)
	default:
		return d.probedAt.Add(max(d.config.CloseTimeout, 4*d.Timeout(d.probedAt)) + d.Grace)
	}
}

// Check updates the verdict, and reports whether the caller must send a probe now.
func (d *Detector) Check(now clock.Instant) (shouldProbe bool) {
	d.checkedAt = now
	lateness := now.Sub(d.computeVerdictAt())
	switch {
	case lateness < 0:
	case d.probedAt == clock.Never:
		d.probedAt = now
		return true
	case lateness > pauseThreshold:
		// The answer may be waiting in the socket, so the deadline moves to just after now.
		d.probedAt = d.probedAt.Add(lateness + pauseThreshold)
	default:
		d.state++
	}
	return false
}
