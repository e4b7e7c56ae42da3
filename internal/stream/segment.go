// Package stream implements a reliable byte stream over circuits that can
// drop, duplicate and reorder segments, and that can be replaced.
//
// The type machine is the sans-I/O protocol. Conn adds locking, a timer and
// the list of circuits. Acceptor deduplicates opening segments at the host.
package stream

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/wirrin-logistics/holdfast/internal/wire"
)

// A segment is big endian:
//
//	version u8, flags u8, round u8, gap round u8, offset u64, ack u64, window u32
//	with flagOpen: session u64, sequence u64, generation u32, extension size u16, extension
//	payload
//
// Version 1 ignores the extension. It is reserved for version negotiation and
// for the key exchange of end-to-end encryption.
const (
	version        = 1
	headerSize     = 24
	openHeaderSize = headerSize + 22

	// The reserve leaves room for an authentication tag, and lets a full
	// segment with its framing fit in four TLS records.
	maxPayloadSize     = wire.MaxSegmentSize - 256
	maxOpenPayloadSize = 32<<10 - 256
)

type flags uint8

const (
	// flagOpen marks the first segment of a circuit.
	flagOpen flags = 1 << iota
	// flagEstablished, with flagOpen, means that the host has answered before.
	flagEstablished
	// flagFin means that the sender's data ends with this payload. It occupies one offset.
	flagFin
	// flagStop, with flagFin, means that the sender no longer reads. It occupies one more.
	flagStop
	// flagAckNow requests an acknowledgment without delay.
	flagAckNow
	// flagReply marks the answer to flagAckNow or to a gap.
	flagReply
	// flagGap means that a segment of gapRound started beyond ack and was discarded.
	flagGap
)

// ErrProtocol means that the peer sent an invalid segment.
var ErrProtocol = errors.New("stream protocol violation")

// ID names a stream among those of one identity.
type ID struct {
	// Session is random for each client.
	Session uint64
	// Sequence starts at 1 and increases with each stream of the session.
	Sequence uint64
}

type segment struct {
	flags flags
	// round counts the sender's retransmissions, modulo 256.
	round    uint8
	gapRound uint8
	offset   uint64
	ack      uint64
	// window is the number of bytes beyond ack that the sender can receive.
	window uint32
	id     ID
	// generation increases with each circuit that the client opens for the stream.
	generation uint32
	payload    []byte
}

func (s *segment) has(flag flags) bool { return s.flags&flag != 0 }

func (s *segment) appendHeader(buffer []byte) []byte {
	buffer = append(buffer, version, byte(s.flags), s.round, s.gapRound)
	buffer = binary.BigEndian.AppendUint64(buffer, s.offset)
	buffer = binary.BigEndian.AppendUint64(buffer, s.ack)
	buffer = binary.BigEndian.AppendUint32(buffer, s.window)
	if s.has(flagOpen) {
		buffer = binary.BigEndian.AppendUint64(buffer, s.id.Session)
		buffer = binary.BigEndian.AppendUint64(buffer, s.id.Sequence)
		buffer = binary.BigEndian.AppendUint32(buffer, s.generation)
		buffer = binary.BigEndian.AppendUint16(buffer, 0)
	}
	return buffer
}

// parseSegment returns a segment whose payload aliases encoded.
func parseSegment(encoded []byte) (segment, error) {
	if len(encoded) < headerSize {
		return segment{}, fmt.Errorf("%w: segment size=%d minimum=%d", ErrProtocol, len(encoded), headerSize)
	}
	if encoded[0] != version {
		return segment{}, fmt.Errorf("%w: version=%d supported=%d", ErrProtocol, encoded[0], version)
	}
	parsed := segment{
		flags:    flags(encoded[1]),
		round:    encoded[2],
		gapRound: encoded[3],
		offset:   binary.BigEndian.Uint64(encoded[4:]),
		ack:      binary.BigEndian.Uint64(encoded[12:]),
		window:   binary.BigEndian.Uint32(encoded[20:]),
		payload:  encoded[headerSize:],
	}
	if !parsed.has(flagOpen) {
		return parsed, nil
	}
	payloadStart := openHeaderSize
	if len(encoded) >= openHeaderSize {
		payloadStart += int(binary.BigEndian.Uint16(encoded[44:]))
	}
	if len(encoded) < payloadStart {
		return segment{}, fmt.Errorf("%w: opening segment size=%d minimum=%d", ErrProtocol, len(encoded), payloadStart)
	}
	parsed.id = ID{Session: binary.BigEndian.Uint64(encoded[24:]), Sequence: binary.BigEndian.Uint64(encoded[32:])}
	parsed.generation = binary.BigEndian.Uint32(encoded[40:])
	parsed.payload = encoded[payloadStart:]
	return parsed, nil
}
