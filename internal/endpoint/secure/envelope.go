package secure

import (
	"encoding/binary"
	"errors"

	"golang.org/x/crypto/cryptobyte"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// ErrInvalidSegment means that a segment is malformed or not authentic.
var ErrInvalidSegment = errors.New("invalid segment")

// Form is a segment's first byte. A new version of the format takes new values.
type Form uint8

const (
	// FormData is under the stream's key.
	FormData Form = iota + 1
	// FormOpen is FormData that names its stream.
	FormOpen
	// FormHello is an open under the early key, with the first handshake message: a hello or a renewal.
	FormHello
	// FormReply is FormData with the second handshake message.
	FormReply
	// FormRefusal holds a listener's final refusal of a stream.
	FormRefusal
	// FormNotice says that the listener does not take this handshake. It is not authenticated, and promises nothing.
	FormNotice
)

// MaxEnvelopeOverhead bounds what an envelope adds to its plaintext, without Handshake.
const MaxEnvelopeOverhead = 1 + 8 + 4 + 2 + binary.MaxVarintLen64 + tagSize

// SessionID names one handshake or renewal. It is a hash of the encapsulated key, or of the renewal's header.
type SessionID uint64

// StreamID names a stream at its listener.
type StreamID struct {
	Session SessionID
	// Number counts the session's streams from 1.
	Number uint32
}

// Envelope is the part of a segment that is not encrypted.
type Envelope struct {
	Form Form
	// Stream is set in FormOpen and FormHello.
	Stream StreamID
	// Handshake is set in FormHello and FormReply.
	Handshake []byte
	// Counter is the explicit nonce, and starts at 1. FormRefusal and the forms after it have none.
	Counter uint64

	// The next two fields are set by Parse, and alias the segment.

	// Body is the ciphertext.
	Body []byte
	// header is everything before Body. It is the associated data.
	header []byte
}

// IsOpen reports whether the envelope names its stream.
func (e *Envelope) IsOpen() bool { return e.Form == FormOpen || e.Form == FormHello }

func (e *Envelope) hasHandshake() bool { return e.Form == FormHello || e.Form == FormReply }

func (e *Envelope) hasCounter() bool { return e.Form < FormRefusal }

// AppendHeader appends what precedes the body to buffer.
func (e *Envelope) AppendHeader(buffer []byte) []byte {
	buffer = append(buffer, byte(e.Form))
	if e.IsOpen() {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(e.Stream.Session))
		buffer = binary.BigEndian.AppendUint32(buffer, e.Stream.Number)
	}
	if e.hasHandshake() {
		buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(len(e.Handshake))), e.Handshake...)
	}
	if e.hasCounter() {
		buffer = binary.AppendUvarint(buffer, e.Counter)
	}
	return buffer
}

// Parse replaces e with the envelope of segment.
func (e *Envelope) Parse(segment []byte) error {
	*e = Envelope{}
	input := cryptobyte.String(segment)
	isValid := input.ReadUint8((*uint8)(&e.Form)) && e.Form >= FormData && e.Form <= FormNotice
	if isValid && e.IsOpen() {
		isValid = input.ReadUint64((*uint64)(&e.Stream.Session)) && input.ReadUint32(&e.Stream.Number)
	}
	if isValid && e.hasHandshake() {
		isValid = input.ReadUint16LengthPrefixed((*cryptobyte.String)(&e.Handshake))
	}
	if isValid && e.hasCounter() {
		isValid = protocol.ReadUvarint(&input, &e.Counter) && e.Counter > 0
	}
	if !isValid {
		return ErrInvalidSegment
	}
	e.Body = input
	e.header = segment[:len(segment)-len(input)]
	return nil
}
