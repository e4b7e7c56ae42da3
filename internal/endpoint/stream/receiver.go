package stream

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// initialWindow is the window that each end assumes before it hears the other.
	initialWindow = 64 << 10
	// ackDelay is how long an acknowledgment waits for data to travel with.
	ackDelay = 20 * time.Millisecond
	// maxDatagramBacklog bounds a flow's unread datagrams, which would otherwise go stale.
	maxDatagramBacklog = 1 << 20
	// datagramPrefixSize is that of the length before each queued datagram.
	datagramPrefixSize = 2
)

// receiver is the incoming half of a stream. It keeps only data that is in order.
type receiver struct {
	buffer queue
	// received counts data bytes, without the offsets of FlagFin and FlagStop.
	received uint64
	// limit is the end of the window that was last advertised.
	limit uint64
	// highestCounter is that of the newest segment.
	highestCounter uint64
	// ackAt is when an acknowledgment is due, or clock.Never.
	ackAt clock.Instant
	// window bounds buffer. It grows by what the application reads.
	window int32
	// endFlags holds the FlagFin and FlagStop that have arrived in order.
	endFlags  Flags
	markCount uint8
	// gapRound is the peer's round in which data was last found missing, if hasGap is true.
	gapRound uint8
	// hasGap is true from a loss until the next data in order.
	hasGap bool
	// hasUnackedData is true if data has arrived since the last acknowledgment.
	hasUnackedData bool
	// isPeerWaiting is true while the peer's usual timeout runs for something that has arrived and is not yet acknowledged.
	isPeerWaiting bool
	// ackClass is that of an acknowledgment that travels alone. It is the background if only segments with FlagAckLater await ackAt.
	ackClass protocol.Flags
	// hasDeferredData says that data with FlagAckLater has arrived since the last acknowledgment.
	hasDeferredData bool
	isDiscarding    bool
	// hasDiscarded says that data has arrived while isDiscarding.
	hasDiscarded bool
	// isUnconfirmed says that the application has read all data, and closed the stream without Machine.Acknowledge.
	isUnconfirmed bool
	// isAcknowledged says that no data has arrived since Machine.Acknowledge.
	isAcknowledged bool
}

func (r *receiver) nextOffset() uint64 { return r.received + r.endFlags.countOffsets() }

func (r *receiver) computeRoom(account *Account) int {
	return max(0, min(int(r.window), account.computeBufferLimit())-r.buffer.size())
}

func (r *receiver) requestAck(at clock.Instant) {
	r.ackAt, r.ackClass = min(r.ackAt, at), protocol.FlagUrgent
}

func (r *receiver) recordGap(now clock.Instant, round uint8) {
	if !r.hasGap || r.gapRound != round {
		r.requestAck(now)
	}
	r.hasGap = true
	r.gapRound = round
}

// receiveData applies a segment's data and its end of stream.
func (r *receiver) receiveData(now clock.Instant, account *Account, incoming *Segment) error {
	hasContent := len(incoming.Payload) > 0 || incoming.Has(FlagFin)
	if !hasContent && !incoming.Has(FlagAckNow) {
		return nil
	}
	if incoming.Offset > r.nextOffset() {
		r.recordGap(now, incoming.Round)
		return nil
	}
	if incoming.Has(FlagAckLater) {
		if r.ackAt == clock.Never {
			r.ackAt, r.ackClass = now.Add(replyAckDelay), protocol.FlagBackground
		}
		r.hasDeferredData = len(incoming.Payload) > 0
	} else {
		r.requestAck(now.Add(ackDelay))
	}
	end := incoming.Offset + uint64(len(incoming.Payload))
	if end > r.received && hasContent && !incoming.Has(FlagAckLater) {
		r.isPeerWaiting = true
	}
	if len(incoming.Payload) > 0 && end > r.received {
		if r.endFlags != 0 {
			return fmt.Errorf("%w: data up to offset=%d follows the final offset=%d", ErrProtocol, end, r.received)
		}
		r.store(account, incoming.Payload[r.received-incoming.Offset:])
		if r.received < end {
			r.recordGap(now, incoming.Round)
			return nil
		}
	}
	if incoming.Has(FlagFin) {
		if end != r.received {
			return fmt.Errorf("%w: final offset=%d received=%d", ErrProtocol, end, r.received)
		}
		r.endFlags |= incoming.Flags & (FlagFin | FlagStop)
		r.hasGap = false
	}
	return nil
}

// store keeps as much of data as fits.
func (r *receiver) store(account *Account, data []byte) {
	if !r.isDiscarding {
		data = data[:min(len(data), r.computeRoom(account))]
		r.buffer.push(account, data)
	}
	if len(data) > 0 {
		r.received += uint64(len(data))
		r.hasGap = false
		r.hasUnackedData = true
		r.hasDiscarded = r.isDiscarding
		r.isAcknowledged = false
	}
}

// discardInput drops the unread data and all that follows.
func (r *receiver) discardInput(account *Account) {
	r.isDiscarding = true
	r.buffer.discard(account, r.buffer.size())
}

// admitDatagram records counter, and reports whether it is new and within 64 of the highest.
func (o *options) admitDatagram(counter uint64) bool {
	if counter > o.highestDatagram {
		o.datagrams <<= counter - o.highestDatagram
		o.highestDatagram = counter
	}
	bit := uint64(1) << (o.highestDatagram - counter)
	isNew := bit != 0 && o.datagrams&bit == 0
	o.datagrams |= bit
	return isNew
}

// storeDatagram queues payload, or drops it if it does not fit.
func (r *receiver) storeDatagram(account *Account, payload []byte) {
	fits := r.buffer.size()+len(payload) <= min(max(account.computeBufferLimit(), minSegmentSize), maxDatagramBacklog)
	if fits && len(payload) <= MaxDatagramSize && !r.isDiscarding {
		var prefix [datagramPrefixSize]byte
		binary.BigEndian.PutUint16(prefix[:], uint16(len(payload)))
		r.buffer.push(account, prefix[:])
		r.buffer.push(account, payload)
	}
}

// readDatagram moves the oldest datagram to destination, and drops what does not fit.
func (r *receiver) readDatagram(account *Account, destination []byte) int {
	var prefix [datagramPrefixSize]byte
	r.buffer.pop(account, prefix[:])
	size := int(binary.BigEndian.Uint16(prefix[:]))
	count := r.buffer.pop(account, destination[:min(size, len(destination))])
	r.buffer.discard(account, size-count)
	return count
}

// read moves data to destination, and announces a window that has at least doubled.
func (r *receiver) read(now clock.Instant, account *Account, destination []byte) int {
	count := r.buffer.pop(account, destination)
	r.window = int32(min(int(r.window)+count, maxBufferSize))
	r.updateWindow(now, account)
	return count
}

func (r *receiver) updateWindow(now clock.Instant, account *Account) {
	advertised := int(r.limit - min(r.limit, r.received))
	room := r.computeRoom(account)
	isWorthSending := room > 2*advertised && (room >= int(r.window)/4 || r.buffer.size() == 0)
	if isWorthSending && r.endFlags == 0 {
		r.requestAck(now)
	}
}

// fillAck completes outgoing with the acknowledgment and the window.
func (r *receiver) fillAck(account *Account, outgoing *Segment) {
	if r.hasGap {
		outgoing.Flags |= FlagGap
		outgoing.GapRound = r.gapRound
	}
	if r.hasDiscarded {
		outgoing.Flags |= FlagDiscarded
	} else if r.isUnconfirmed {
		outgoing.Flags |= FlagDiscarded | FlagUnconfirmed
	}
	outgoing.MarkCount = r.markCount
	outgoing.Echo = r.highestCounter
	outgoing.Ack = r.nextOffset()
	outgoing.Window = uint64(r.computeRoom(account))
	r.limit = r.received + outgoing.Window
	r.ackAt = clock.Never
	r.hasUnackedData = false
	r.isPeerWaiting = false
	r.hasDeferredData = false
}
