package stream

import (
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	minCongestionWindow     = 16 << 10
	initialCongestionWindow = 64 << 10
	// congestionIncrement is the additive increase for each round trip.
	congestionIncrement = 8 << 10
	// maxQueueDelay is the queueing delay beyond which the window shrinks, but not
	// below minDelayedWindow, because the queue may hold another sender's data.
	maxQueueDelay    = 100 * time.Millisecond
	minDelayedWindow = 32 << 10
	// sendBacklog is how much a writer may queue beyond the congestion window.
	sendBacklog = 256 << 10

	minProbeTimeout = 200 * time.Millisecond
	maxProbeTimeout = 2 * time.Second
)

// sender is the outgoing half of a stream. It recovers by go-back-N, and only
// from a loss that the peer reported or from a path change. A timeout sends an
// empty probe, so a slow path never causes a retransmission.
// Invariant: acked <= next <= highest <= endOffset().
type sender struct {
	// buffer holds the bytes from min(acked, written) to written.
	buffer  ring
	written uint64
	acked   uint64
	next    uint64
	highest uint64
	// limit is the end of the peer's window.
	limit uint64
	// ackRequested is the end of the last segment with flagAckNow.
	ackRequested uint64

	// timedOffset is 0 unless a round trip is being measured from timedAt.
	timedOffset uint64
	timedAt     clock.Instant
	roundTrip   time.Duration
	// minRoundTrip is 0 until the present path has been measured.
	minRoundTrip time.Duration
	// probeDeadline is 0 if and only if everything is acknowledged.
	probeDeadline clock.Instant

	congestionWindow   int32
	slowStartThreshold int32
	round              uint8
	backoffCount       uint8
	// unansweredProbes counts probes since the peer last proved that it receives.
	unansweredProbes uint8
	// endFlags holds flagFin after CloseWrite, and also flagStop after Close.
	endFlags flags
}

func (s *sender) endOffset() uint64 {
	switch {
	case s.endFlags&flagStop != 0:
		return s.written + 2
	case s.endFlags != 0:
		return s.written + 1
	}
	return s.written
}

func (s *sender) countFreeBytes() int {
	return max(0, min(int(s.congestionWindow)+sendBacklog, windowSize)-s.buffer.size())
}

func (s *sender) write(data []byte) int {
	count := min(len(data), s.countFreeBytes())
	s.buffer.push(data[:count])
	s.written += uint64(count)
	return count
}

func (s *sender) receiveAck(now clock.Instant, incoming *segment) error {
	if incoming.ack > s.highest {
		return fmt.Errorf("%w: ack=%d exceeds sent=%d", ErrProtocol, incoming.ack, s.highest)
	}
	s.limit = max(s.limit, incoming.ack+uint64(incoming.window))
	if incoming.has(flagReply) {
		s.unansweredProbes = 0
	}
	if incoming.ack > s.acked {
		s.advanceAck(now, incoming.ack)
	}
	if incoming.has(flagGap) && incoming.gapRound == s.round && incoming.ack == s.acked {
		s.congestionWindow = max(min(s.congestionWindow, int32(s.next-s.acked))/2, minCongestionWindow)
		s.slowStartThreshold = s.congestionWindow
		s.rewind()
	}
	return nil
}

func (s *sender) advanceAck(now clock.Instant, ack uint64) {
	count := int64(ack - s.acked)
	if window := int64(s.congestionWindow); int64(s.next-s.acked) >= window/2 {
		growth := count
		if s.congestionWindow >= s.slowStartThreshold {
			growth = congestionIncrement * count / window
		}
		s.congestionWindow = int32(min(window+growth, windowSize))
	}
	if s.timedOffset != 0 && ack >= s.timedOffset {
		s.recordRoundTrip(now.Sub(s.timedAt))
		s.timedOffset = 0
	}
	s.buffer.discard(int(count))
	s.acked, s.next = ack, max(s.next, ack)
	s.resetProbes()
}

// recordRoundTrip also shrinks the congestion window when a queue builds up.
// A router's queue can hold more than a whole window, and then never drops.
func (s *sender) recordRoundTrip(sample time.Duration) {
	if s.minRoundTrip == 0 {
		s.roundTrip, s.minRoundTrip = sample, sample
	}
	s.roundTrip += (sample - s.roundTrip) / 4
	s.minRoundTrip = min(s.minRoundTrip, sample)
	if target := s.minRoundTrip + maxQueueDelay; sample > target && s.congestionWindow > minDelayedWindow {
		ratio := max(float64(target)/float64(sample), 0.5)
		s.congestionWindow = max(int32(float64(s.congestionWindow)*ratio), minDelayedWindow)
		s.slowStartThreshold = s.congestionWindow
	}
}

func (s *sender) resetProbes() { s.probeDeadline, s.backoffCount, s.unansweredProbes = 0, 0, 0 }

// rewind schedules all unacknowledged data for retransmission.
func (s *sender) rewind() {
	s.next, s.ackRequested, s.timedOffset = s.acked, s.acked, 0
	s.round++
	s.resetProbes()
}

// takeSegment returns up to sizeLimit bytes at next, and whether there is anything to send.
func (s *sender) takeSegment(now clock.Instant, sizeLimit int) (segment, bool) {
	outgoing := segment{round: s.round, offset: s.next}
	if s.next == s.endOffset() || s.next-s.acked >= uint64(s.congestionWindow) {
		return outgoing, false
	}
	if s.next < s.written {
		if s.next >= s.limit {
			return outgoing, false
		}
		sizeLimit = int(min(uint64(sizeLimit), uint64(s.congestionWindow/2), s.limit-s.next))
		outgoing.payload = s.buffer.peek(int(s.next-s.acked), sizeLimit)
		s.next += uint64(len(outgoing.payload))
	}
	if s.next >= s.written && s.endFlags != 0 {
		outgoing.offset = min(outgoing.offset, s.written)
		outgoing.flags = s.endFlags
		s.next = s.endOffset()
	}
	if s.next-max(s.ackRequested, s.acked) >= uint64(min(s.congestionWindow/4, sendBacklog)) {
		outgoing.flags |= flagAckNow
		s.ackRequested = s.next
	}
	if s.timedOffset == 0 && s.next > s.highest {
		s.timedOffset, s.timedAt = s.next, now
	}
	s.highest = max(s.highest, s.next)
	return outgoing, true
}

// takeProbe arms the probe timer and reports whether a probe is due.
func (s *sender) takeProbe(now clock.Instant) bool {
	if s.acked == s.endOffset() {
		return false
	}
	due := hasExpired(s.probeDeadline, now)
	if due {
		s.backoffCount = min(s.backoffCount+1, 4)
		s.unansweredProbes = min(s.unansweredProbes+1, 100)
	}
	if due || s.probeDeadline == 0 {
		timeout := max(2*s.roundTrip+ackDelay, minProbeTimeout) << s.backoffCount
		s.probeDeadline = now.Add(min(timeout, maxProbeTimeout))
	}
	return due
}
