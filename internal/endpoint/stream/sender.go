package stream

import "github.com/wirrin-logistics/holdfast/internal/clock"

const (
	// maxSendBacklog bounds what a writer may queue beyond the congestion window. A slow stream
	// queues less, so that thousands of them leave each other enough of the budget for whole segments.
	maxSendBacklog = 128 << 10
	// The sender asks for an acknowledgment after each quarter of its window, within these bounds.
	minAckInterval = 16 << 10
	maxAckInterval = 256 << 10
)

// sender is the outgoing half of a stream. It recovers by go-back-N, and only
// from a loss that the peer reported or from a change of route.
// Invariant: acked <= next <= highest <= endOffset().
type sender struct {
	// buffer holds the bytes from min(acked, written) to written.
	buffer  queue
	written uint64
	acked   uint64
	next    uint64
	highest uint64
	// limit is the end of the peer's window. It may fall.
	limit uint64
	// ackRequested is the end of the last segment with FlagAckNow.
	ackRequested uint64
	// timedOffset is 0 unless the round trip to it is being measured from timedAt.
	timedOffset uint64
	timedAt     clock.Instant
	congestion  congestion
	// endFlags holds FlagFin after CloseWrite, and also FlagStop after Close.
	endFlags Flags
	round    uint8
	// isDiscarded says that the peer has sent FlagDiscarded.
	isDiscarded bool
	// isLossProven says that the peer has shown that some data will never be delivered.
	isLossProven bool
}

func (s *sender) endOffset() uint64 { return s.written + s.endFlags.countOffsets() }

func (s *sender) isStopAcked() bool { return s.acked > s.written+1 }

func (s *sender) flightSize() int { return int(s.next - s.acked) }

// isRepairable reports whether repeating a little of the data in flight can help. For a bulk
// transfer it cannot, and on a thin line it would displace the transfer itself.
func (s *sender) isRepairable() bool { return s.flightSize() > 0 && s.flightSize() < minSegmentSize }

// isBlocked reports whether data waits for the peer's window.
func (s *sender) isBlocked() bool { return s.next < s.written && s.next >= s.limit }

// isEndBlocked reports whether only the end is in flight and the peer's window is closed, as it is while the peer
// withholds the acknowledgment of the end. If the end was lost instead, a probe of the window draws FlagGap.
func (s *sender) isEndBlocked() bool {
	return s.acked == s.written && s.next > s.written && s.limit <= s.written
}

// canSend reports whether there is something to send that both windows allow.
func (s *sender) canSend() bool {
	return s.next < s.endOffset() && !s.isBlocked() && s.flightSize() < int(s.congestion.window)
}

func (s *sender) countFreeBytes(account *Account) int {
	// The buffer follows what can be in flight, which the peer's window and the account's limit bound too.
	peerWindow := int(min(s.limit-min(s.limit, s.acked), maxBufferSize))
	window := max(min(int(s.congestion.window), peerWindow, maxAccountFlight/(account.countWaiters()+1)), minSegmentSize)
	return max(0, min(window+min(2*window, maxSendBacklog), account.computeBufferLimit())-s.buffer.size())
}

func (s *sender) push(account *Account, data []byte) {
	s.buffer.push(account, data)
	s.written += uint64(len(data))
}

// advanceAck applies an acknowledgment above acked.
func (s *sender) advanceAck(account *Account, ack uint64) {
	s.buffer.discard(account, int(ack-s.acked))
	s.acked = ack
	s.next = max(s.next, ack)
}

// rewind schedules all unacknowledged data for retransmission.
func (s *sender) rewind() {
	s.next = s.acked
	s.ackRequested = s.acked
	s.timedOffset = 0
	s.round++
}

// fillSegment puts up to sizeLimit bytes at offset into outgoing, with the end
// of the stream if that follows. It returns the offset after them.
func (s *sender) fillSegment(outgoing *Segment, offset uint64, sizeLimit int) uint64 {
	outgoing.Offset = min(offset, s.written)
	end := max(outgoing.Offset, min(outgoing.Offset+uint64(sizeLimit), s.written, s.limit))
	outgoing.source = &s.buffer
	outgoing.sourceIndex = int(outgoing.Offset - min(s.acked, s.written))
	outgoing.sourceSize = int(end - outgoing.Offset)
	if end == s.written && s.endFlags != 0 {
		outgoing.Flags |= s.endFlags
		end = s.endOffset()
	}
	s.highest = max(s.highest, end)
	return end
}

// takeSegment is fillSegment at next, which it advances.
func (s *sender) takeSegment(now clock.Instant, outgoing *Segment, sizeLimit int) {
	previousHighest := s.highest
	s.next = s.fillSegment(outgoing, s.next, sizeLimit)
	if s.timedOffset == 0 && s.next > previousHighest {
		s.timedOffset = s.next
		s.timedAt = now
	}
	window := int(s.congestion.window)
	ackInterval := min(max(window/4, minAckInterval), maxAckInterval)
	isWindowFull := s.flightSize() >= window || s.isBlocked()
	if isWindowFull || s.next-max(s.ackRequested, s.acked) >= uint64(ackInterval) {
		outgoing.Flags |= FlagAckNow
		s.ackRequested = s.next
	}
}
