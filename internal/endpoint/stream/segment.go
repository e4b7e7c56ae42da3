// Package stream turns a circuit, which may drop, repeat and reorder segments,
// into a reliable byte stream or a flow of datagrams. It moves between the
// circuit's routes when one fails, and never takes queueing for loss.
//
// The package performs no I/O and reads no clock. It is not safe for concurrent use.
package stream

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// ErrProtocol means that the peer sent an authentic segment that breaks the protocol.
var ErrProtocol = errors.New("stream protocol violation")

const (
	// MaxHeaderSize bounds an encoded segment without its destination and payload.
	MaxHeaderSize = 6 + 4*binary.MaxVarintLen64 + 2 + 2
	// MaxDestinationSize bounds Segment.Destination.
	MaxDestinationSize = 261
	// MaxDatagramSize is the largest payload of UDP.
	MaxDatagramSize = 65527
	// maxOffset keeps sums of offsets and windows from overflowing.
	maxOffset = 1 << 62
	// maxOpenRoundTrip bounds Segment.RoundTrip.
	maxOpenRoundTrip = 5 * time.Second
)

// Flags describe a segment.
type Flags uint16

const (
	// FlagFin ends the sender's data. It occupies the offset after the last byte.
	FlagFin Flags = 1 << iota
	// FlagStop says that the sender reads no more. It occupies the offset after FlagFin.
	FlagStop
	// FlagAckNow asks for an acknowledgment without delay.
	FlagAckNow
	// FlagAckSoon asks for an acknowledgment of a segment that has no data.
	FlagAckSoon
	// FlagGap says that data after Ack was lost in the peer's round GapRound.
	FlagGap
	// FlagPing asks for FlagPong on the route on which it arrives.
	FlagPing
	// FlagPong answers FlagPing.
	FlagPong
	// FlagAccepted is in every segment of a host that has accepted the stream.
	FlagAccepted
	// FlagReset aborts the stream. The payload is the cause.
	FlagReset
	// FlagDatagram says that the payload is one datagram, which has no offset.
	FlagDatagram
	// FlagOpen attaches the stream to the circuit that carries the segment.
	FlagOpen
	// FlagCreate is in an open until the client knows that the stream is accepted. Destination is then set.
	FlagCreate
	// FlagPacketFlow, with FlagCreate, asks for a flow of datagrams.
	FlagPacketFlow
	// FlagAckLater says that the sender is in no hurry for the acknowledgment.
	FlagAckLater
	// FlagRoundTrip, in the acknowledgment of a segment with FlagAckLater, says that RoundTrip is measured.
	// The time until that acknowledgment tells the other end nothing.
	FlagRoundTrip
	// FlagDiscarded says that Ack covers data that the sender's Close has discarded. Unlike FlagStop, it waits for no window.
	FlagDiscarded
)

// FlagUnconfirmed, with FlagDiscarded, says that the sender has passed all data on and cannot tell whether it arrived.
// It shares the bit of FlagPacketFlow, which counts only before a stream is accepted.
const FlagUnconfirmed = FlagPacketFlow

// countOffsets returns the offsets that FlagFin and FlagStop occupy. f has no other flag.
func (f Flags) countOffsets() uint64 { return uint64(bits.OnesCount16(uint16(f))) }

// Segment is the plaintext of one frame.
type Segment struct {
	// Counter orders the segments of one direction from 1. It is the nonce, and travels in the envelope.
	Counter uint64
	Flags   Flags
	// Round counts the times that the sender went back to retransmit.
	Round    uint8
	GapRound uint8
	// Generation counts the moves of either end to another route.
	Generation uint8
	// MarkCount counts the marked segments that the sender has received.
	MarkCount uint8
	// Offset is that of the payload. Without one it is the next that the sender will send.
	Offset uint64
	// Ack is the next offset that the sender expects, and Window is the room after it.
	Ack    uint64
	Window uint64
	// Echo is the highest Counter that the sender has received.
	Echo uint64
	// RoundTrip, with FlagOpen or FlagRoundTrip, is the sender's estimate, which includes its own line. It travels in milliseconds.
	RoundTrip   time.Duration
	Destination string
	Payload     []byte

	// source, in an outgoing segment, holds sourceSize bytes of payload at sourceIndex.
	source      *queue
	sourceIndex int
	sourceSize  int
}

// Has reports whether the segment has any of flags.
func (s *Segment) Has(flags Flags) bool { return s.Flags&flags != 0 }

// Append appends the encoding of s, without Counter, to buffer.
func (s *Segment) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(s.Flags))
	buffer = append(buffer, s.Round, s.GapRound, s.Generation, s.MarkCount)
	for _, value := range [...]uint64{s.Offset, s.Ack, s.Window, s.Echo} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	if s.Has(FlagOpen | FlagRoundTrip) {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(min(s.RoundTrip, maxOpenRoundTrip).Milliseconds()))
	}
	if s.Has(FlagCreate) {
		buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(len(s.Destination))), s.Destination...)
	}
	if s.sourceSize > 0 {
		return s.source.appendRange(buffer, s.sourceIndex, s.sourceSize)
	}
	return append(buffer, s.Payload...)
}

// Parse replaces s with the segment in plaintext. Payload aliases plaintext.
func (s *Segment) Parse(counter uint64, plaintext []byte) error {
	*s = Segment{Counter: counter}
	input := cryptobyte.String(plaintext)
	isValid := input.ReadUint16((*uint16)(&s.Flags)) && input.ReadUint8(&s.Round) && input.ReadUint8(&s.GapRound) &&
		input.ReadUint8(&s.Generation) && input.ReadUint8(&s.MarkCount) &&
		readOffset(&input, &s.Offset) && readOffset(&input, &s.Ack) && readOffset(&input, &s.Window) && readOffset(&input, &s.Echo)
	if isValid && s.Has(FlagOpen|FlagRoundTrip) {
		var roundTripMs uint16
		isValid = input.ReadUint16(&roundTripMs)
		s.RoundTrip = min(time.Duration(roundTripMs)*time.Millisecond, maxOpenRoundTrip)
	}
	if isValid && s.Has(FlagCreate) {
		var destination cryptobyte.String
		isValid = input.ReadUint16LengthPrefixed(&destination) && len(destination) <= MaxDestinationSize
		s.Destination = string(destination)
	}
	if !isValid {
		return fmt.Errorf("%w: malformed segment of size=%d", ErrProtocol, len(plaintext))
	}
	s.Payload = input
	return nil
}

func readOffset(input *cryptobyte.String, value *uint64) bool {
	return protocol.ReadUvarint(input, value) && *value <= maxOffset
}
