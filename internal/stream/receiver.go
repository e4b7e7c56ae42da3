package stream

import (
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// windowSize bounds the unread bytes of a stream.
	windowSize = 4 << 20
	// ackDelay is how long an acknowledgment waits for data to travel with.
	ackDelay = 25 * time.Millisecond
)

// receiver is the incoming half of a stream. It keeps only in-order data.
// Invariant: received <= limit <= received - buffer.size() + windowSize.
type receiver struct {
	buffer ring
	// received counts data bytes, without the offsets of flagFin and flagStop.
	received uint64
	// limit is the greatest offset that has been advertised.
	limit uint64
	// ackDeadline is 0 if no delayed acknowledgment is pending.
	ackDeadline clock.Instant
	ackDue      bool
	replyFlags  flags
	gapRound    uint8
	finReceived bool
	peerStopped bool
	discarding  bool
}

func (r *receiver) nextOffset() uint64 {
	if r.finReceived {
		return r.received + 1
	}
	return r.received
}

func (r *receiver) receive(now clock.Instant, incoming *segment) error {
	if incoming.has(flagAckNow) {
		r.ackDue = true
		r.replyFlags |= flagReply
	} else if len(incoming.payload) == 0 && !incoming.has(flagFin) {
		return nil
	}
	if incoming.offset > r.nextOffset() {
		r.ackDue, r.gapRound = true, incoming.round
		r.replyFlags |= flagReply | flagGap
		return nil
	}
	if r.ackDeadline == 0 {
		r.ackDeadline = now.Add(ackDelay)
	}
	end := incoming.offset + uint64(len(incoming.payload))
	if len(incoming.payload) > 0 && end > r.received {
		if r.finReceived || end > r.limit {
			return fmt.Errorf("%w: data ends at offset=%d, limit=%d fin_received=%t", ErrProtocol, end, r.limit, r.finReceived)
		}
		if !r.discarding {
			r.buffer.push(incoming.payload[r.received-incoming.offset:])
		}
		r.received = end
	}
	if incoming.has(flagFin) {
		if end != r.received {
			return fmt.Errorf("%w: final offset=%d received=%d", ErrProtocol, end, r.received)
		}
		r.finReceived = true
		r.peerStopped = r.peerStopped || incoming.has(flagStop)
	}
	return nil
}

func (r *receiver) discardAll() {
	r.discarding = true
	r.buffer.discard(r.buffer.size())
}

func (r *receiver) computeWindow() int { return windowSize - r.buffer.size() }

func (r *receiver) needsAck(now clock.Instant) bool {
	windowGrowth := r.received + uint64(r.computeWindow()) - r.limit
	return r.ackDue || hasExpired(r.ackDeadline, now) || (windowGrowth >= windowSize/4 && !r.finReceived)
}

// addAck completes outgoing with the acknowledgment and the window.
func (r *receiver) addAck(outgoing *segment) {
	outgoing.flags |= r.replyFlags
	outgoing.gapRound = r.gapRound
	outgoing.ack = r.nextOffset()
	outgoing.window = uint32(r.computeWindow())
	r.limit = r.received + uint64(r.computeWindow())
	r.ackDue, r.ackDeadline, r.replyFlags = false, 0, 0
}
