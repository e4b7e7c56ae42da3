package testbed

import (
	"math/rand/v2"
	"time"
)

const (
	lineMTU = 1500
	// minQueuePackets keeps a slow line's queue long enough for TCP to work.
	minQueuePackets = 4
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
}

// shaper models one direction of a line: a drop-tail queue, a bottleneck, random loss and a delay.
type shaper struct {
	conditions LineConditions
	random     *rand.Rand
	// idleAt is when the bottleneck finishes the packets that it has accepted.
	idleAt time.Time
}

// schedulePacket returns when a packet that enters at now arrives, or false if it is lost.
func (s *shaper) schedulePacket(now time.Time, byteCount int) (arrivalAt time.Time, isDelivered bool) {
	wait := max(0, s.idleAt.Sub(now))
	if wait > max(s.conditions.Queue, s.computeTransmissionTime(minQueuePackets*lineMTU)) {
		return time.Time{}, false
	}
	s.idleAt = now.Add(wait + s.computeTransmissionTime(byteCount))
	return s.idleAt.Add(s.conditions.RoundTrip / 2), s.random.Float64() >= s.conditions.Loss
}

func (s *shaper) computeTransmissionTime(byteCount int) time.Duration {
	return time.Duration(float64(8*byteCount) / s.conditions.BitsPerSecond * float64(time.Second))
}
