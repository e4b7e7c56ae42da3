package testbed

import (
	"math/rand/v2"
	"time"
)

const (
	lineMTU = 1500
	// minQueuePackets keeps a slow line's queue long enough for TCP to work.
	minQueuePackets = 4
	jitterInterval  = 20 * time.Millisecond
)

// LineConditions describe each direction of a shaped line.
type LineConditions struct {
	// BitsPerSecond counts IP packets with their headers.
	BitsPerSecond float64
	RoundTrip     time.Duration
	// Queue is the longest wait before the bottleneck. A packet that would wait longer is dropped.
	Queue time.Duration
	// Loss is the probability that a packet is lost, in each direction.
	Loss float64
	// LossBurst, unless it is 0, is the mean duration of outages that last a share Loss of the time, and replace the independent losses.
	LossBurst time.Duration
	// Jitter is the mean of an exponential extra delay, which is drawn for each jitterInterval. Packets keep their order, as on a cellular line.
	Jitter time.Duration
}

// shaper models one direction of a line: a drop-tail queue, a bottleneck, random loss and a delay.
type shaper struct {
	conditions LineConditions
	random     *rand.Rand
	// idleAt is when the bottleneck finishes the packets that it has accepted.
	idleAt time.Time
	// The current or next outage lasts from outageStart to outageEnd.
	outageStart, outageEnd time.Time
	// jitter applies to the packets that leave the bottleneck before jitterEnd.
	jitter                   time.Duration
	jitterEnd, lastArrivalAt time.Time
}

// schedulePacket returns when a packet that enters at now arrives, or false if it is lost.
func (s *shaper) schedulePacket(now time.Time, byteCount int) (arrivalAt time.Time, isDelivered bool) {
	wait := max(0, s.idleAt.Sub(now))
	if wait > max(s.conditions.Queue, s.computeTransmissionTime(minQueuePackets*lineMTU)) {
		return time.Time{}, false
	}
	s.idleAt = now.Add(wait + s.computeTransmissionTime(byteCount))
	if s.conditions.Jitter > 0 && !s.idleAt.Before(s.jitterEnd) {
		s.jitter, s.jitterEnd = s.drawDuration(float64(s.conditions.Jitter)), s.idleAt.Add(jitterInterval)
	}
	if arrivalAt = s.idleAt.Add(s.conditions.RoundTrip/2 + s.jitter); arrivalAt.After(s.lastArrivalAt) {
		s.lastArrivalAt = arrivalAt
	}
	return s.lastArrivalAt, !s.drawLoss(s.idleAt)
}

func (s *shaper) drawDuration(mean float64) time.Duration {
	return time.Duration(s.random.ExpFloat64() * mean)
}

// drawLoss reports whether a packet that leaves the bottleneck at sentAt is lost.
func (s *shaper) drawLoss(sentAt time.Time) bool {
	loss, burst := s.conditions.Loss, float64(s.conditions.LossBurst)
	if burst == 0 || loss == 0 {
		return s.random.Float64() < loss
	}
	if s.outageEnd.IsZero() {
		s.outageEnd = sentAt
	}
	for !sentAt.Before(s.outageEnd) {
		s.outageStart = s.outageEnd.Add(s.drawDuration(burst * (1 - loss) / loss))
		s.outageEnd = s.outageStart.Add(s.drawDuration(burst))
	}
	return !sentAt.Before(s.outageStart)
}

func (s *shaper) computeTransmissionTime(byteCount int) time.Duration {
	return time.Duration(float64(8*byteCount) / s.conditions.BitsPerSecond * float64(time.Second))
}
