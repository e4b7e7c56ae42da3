package transport

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
)

const (
	// recoveryRoundTrips is how long after a retransmission the kernel's view of the queue is used.
	recoveryRoundTrips = 4
	// lossyRoundTrips is how long after a random loss the hop leaves the line's queue to the
	// kernel, and keeps lossyTargetFactor times its target unsent. TCP then delivers in bursts.
	lossyRoundTrips   = 32
	lossyTargetFactor = 4
	// maxEmptyDelay is the kernel's queueDelay up to which a queue counts as empty.
	maxEmptyDelay = 3 * time.Millisecond
)

// delaySample is an answered probe.
type delaySample struct {
	probe
	answeredAt clock.Instant
	// wall is answeredAt on the wall clock, since 1970.
	wall time.Duration
	// arrivalUs is the probe's arrival on the peer's clock, in microseconds modulo 2^32.
	arrivalUs uint32
	// lateness is the time in which the probe and its answer waited for their readers' CPU. That is
	// no queue of the line: a lower limit would not shorten it, and would only make the batches smaller.
	lateness queueDelays
}

func (s *delaySample) roundTrip() time.Duration {
	return max(s.answeredAt.Sub(s.sentAt), time.Microsecond)
}

// scaleSize returns size * numerator / denominator.
func scaleSize(size int, numerator, denominator time.Duration) int {
	return int(float64(size) * float64(numerator) / float64(denominator))
}

func toMicroseconds(instant clock.Instant) uint32 {
	return uint32(time.Duration(instant).Microseconds())
}

// queueDelays holds the time that a probe and its answer spent in queues.
type queueDelays struct{ forward, reverse time.Duration }

func (d queueDelays) sum() time.Duration { return d.forward + d.reverse }

// limitTo returns the lesser delay of each direction.
func (d queueDelays) limitTo(other queueDelays) queueDelays {
	return queueDelays{forward: min(d.forward, other.forward), reverse: min(d.reverse, other.reverse)}
}

// subtract returns what remains of each direction's delay without other.
func (d queueDelays) subtract(other queueDelays) queueDelays {
	return queueDelays{forward: max(0, d.forward-other.forward), reverse: max(0, d.reverse-other.reverse)}
}

// kernelState is the kernel's view of a TCP connection's sending side.
type kernelState struct {
	retransmissionCount uint32
	unsentSize          int
	// queueDelay is the smoothed round trip minus the least one.
	queueDelay time.Duration
}

// delayMeter splits a probe's round trip into the distance and the two directions' queues.
type delayMeter struct {
	latency liveness.Estimator
	// baseRoundTrip is the least round trip, or 0 if none is known.
	baseRoundTrip time.Duration
	// baseTransitUs is a probe's arrival on the peer's clock minus its departure, with no queue.
	baseTransitUs uint32
	// kernel is the last state that excludeRecovery got, at kernelReadAt.
	kernel       kernelState
	kernelReadAt clock.Instant
	// recoveringUntil follows every retransmission, and lossyUntil one that no queue explains.
	recoveringUntil, lossyUntil clock.Instant
}

func (m *delayMeter) measure(sample *delaySample) queueDelays {
	roundTrip := sample.roundTrip()
	if m.baseRoundTrip == 0 || roundTrip < m.baseRoundTrip {
		m.baseRoundTrip = roundTrip
	}
	// The forward delay lies between 0 and total, which corrects the clocks' offset and drift.
	total := roundTrip - m.baseRoundTrip
	forward := total
	transitUs := sample.arrivalUs - toMicroseconds(sample.sentAt)
	if m.latency.HasSample() {
		forward = min(total, max(0, time.Duration(int32(transitUs-m.baseTransitUs))*time.Microsecond))
	}
	m.baseTransitUs = transitUs - uint32(forward.Microseconds())
	m.latency.Observe(roundTrip)
	return queueDelays{forward: forward, reverse: total - forward}.subtract(sample.lateness)
}

// excludeRecovery returns delays without the wait for TCP's retransmissions, which is no queue.
func (m *delayMeter) excludeRecovery(delays queueDelays, sample *delaySample, kernel kernelState, limit int) queueDelays {
	now := sample.answeredAt
	roundTrip := m.latency.Smoothed()
	if kernel.retransmissionCount != m.kernel.retransmissionCount {
		m.recoveringUntil = now.Add(recoveryRoundTrips * roundTrip)
		// A queue that overflows is long. A loss beside a short one is the line's own.
		if max(kernel.queueDelay, m.kernel.queueDelay) < max(maxEmptyDelay, m.baseRoundTrip/16) && now.Sub(m.kernelReadAt) < 2*roundTrip {
			m.lossyUntil = now.Add(lossyRoundTrips * roundTrip)
		}
	}
	m.kernel = kernel
	m.kernelReadAt = now
	// Behind so long a queue, the losses are the queue's and end with it.
	hasOverflowed := kernel.queueDelay > maxStallDuration
	if now >= m.recoveringUntil || hasOverflowed {
		return delays
	}
	unsentDelay := time.Duration(float64(roundTrip) * float64(kernel.unsentSize) / float64(limit))
	forward := kernel.queueDelay + unsentDelay
	if now < m.lossyUntil {
		forward = unsentDelay / lossyTargetFactor
	}
	return queueDelays{forward: min(delays.forward, forward)}
}
