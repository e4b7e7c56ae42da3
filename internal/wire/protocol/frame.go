package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// ErrInvalidHeader means that a frame's header is truncated or has a value out of range.
var ErrInvalidHeader = errors.New("invalid frame header")

// MaxHeaderSize bounds the result of Header.Append and ChannelHeader.Append.
const MaxHeaderSize = 192

// MaxPassSize bounds Header.Pass.
const MaxPassSize = 40

// PassFollowsAttributes is FlagFollowsAttributes for the egress's message, since no flag is free. It replaces Header.Pass, which no host reads otherwise.
const PassFollowsAttributes = "\x01"

// Kind says what the body of a routed frame is.
type Kind uint8

const (
	// KindOpen carries the segment that opens a stream, or resumes it on this circuit.
	KindOpen Kind = iota + 1
	// KindSegment carries any other segment.
	KindSegment
	// KindMessage carries a wirev1.CircuitMessage.
	KindMessage
	// KindUnreachable answers a frame that a router could not forward. It has that
	// frame's label and the opposite direction, its Path starts at that router,
	// and its body is the frame's whole path.
	KindUnreachable
)

const returnBit = 0x80

// Header precedes the body of a FrameRouted. An egress passes it to and from
// a host, unchanged but for PassFollowsAttributes.
type Header struct {
	// Path lists the routers in the frame's direction of travel.
	Path Path
	Kind Kind
	// IsReturn says that the frame travels toward the ingress.
	IsReturn bool
	// Incarnation is the ingress's.
	Incarnation ids.Incarnation
	// Binding names the listener.
	Binding ids.Binding
	// Identity is the dialing identity. It and Sequence are 0 in a KindMessage, except
	// in a NoListener, which repeats those of the frame that it answers, and in a message that precedes an open.
	// That has the open's Sequence, and its Identity if it is from the ingress.
	Identity ids.Identity
	Sequence uint64

	// The next three fields are set if HasAuthorization is true.

	// KeyPrefix is the first 8 bytes of the dialing identity's key.
	KeyPrefix uint64
	// Index is the log index that authorized the circuit.
	Index uint64
	// Pass is the ticket's pass for the last router of Path. It aliases the frame.
	Pass []byte

	// The next three fields are set in a KindOpen.

	// Alternate is the circuit's other route, ingress first. Its length is 0 if there is none.
	Alternate Path
	// RoundTrip and AlternateRoundTrip are the controller's estimates, without queueing.
	RoundTrip, AlternateRoundTrip time.Duration
}

// HasAuthorization reports whether the frame carries a segment toward the egress.
func (h *Header) HasAuthorization() bool {
	return !h.IsReturn && (h.Kind == KindOpen || h.Kind == KindSegment)
}

// Ingress returns the router at the ingress's end of Path.
func (h *Header) Ingress() ids.Router {
	if h.IsReturn {
		return h.Path.Destination()
	}
	return h.Path.Source()
}

// IsLocalMessage reports whether the frame is a message between a host and its egress, which involves no ingress.
func (h *Header) IsLocalMessage() bool {
	return h.Kind == KindMessage && h.Incarnation == 0 && h.Path.Len() == 1
}

// Circuit returns the ID of the frame's circuit.
func (h *Header) Circuit() ids.Circuit {
	return ids.Circuit{Ingress: h.Ingress(), Incarnation: h.Incarnation, Sequence: h.Sequence}
}

// Flow returns the frame's flow label.
func (h *Header) Flow() Flow {
	return Flow{Ingress: h.Ingress(), Identity: h.Identity, Circuit: h.Sequence}
}

// NewReply returns the header of a frame of kind that answers this one on the reverse path.
func (h *Header) NewReply(kind Kind) Header {
	return Header{Path: h.Path.Reverse(), Kind: kind, IsReturn: !h.IsReturn, Incarnation: h.Incarnation, Binding: h.Binding}
}

// Append appends the encoding of h to buffer.
func (h *Header) Append(buffer []byte) []byte {
	kind := byte(h.Kind)
	if h.IsReturn {
		kind |= returnBit
	}
	buffer = append(h.Path.Append(buffer), kind)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.Incarnation))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.Binding))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(h.Identity))
	buffer = binary.AppendUvarint(buffer, h.Sequence)
	if h.HasAuthorization() {
		buffer = binary.BigEndian.AppendUint64(buffer, h.KeyPrefix)
		buffer = binary.AppendUvarint(buffer, h.Index)
		buffer = append(append(buffer, byte(len(h.Pass))), h.Pass...)
	}
	if h.Kind == KindOpen {
		buffer = h.Alternate.Append(buffer)
		buffer = appendRoundTrip(appendRoundTrip(buffer, h.RoundTrip), h.AlternateRoundTrip)
	}
	return buffer
}

func appendRoundTrip(buffer []byte, roundTrip time.Duration) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(min(roundTrip.Microseconds(), math.MaxUint32)))
}

// Parse replaces h with the header at the start of frame, and returns the body.
func (h *Header) Parse(frame []byte) (body []byte, err error) {
	*h = Header{}
	h.Path, frame, err = ParsePath(frame)
	if err != nil {
		return nil, err
	}
	input := cryptobyte.String(frame)
	var kind uint8
	isValid := input.ReadUint8(&kind) &&
		input.ReadUint64((*uint64)(&h.Incarnation)) &&
		input.ReadUint64((*uint64)(&h.Binding)) &&
		input.ReadUint32((*uint32)(&h.Identity)) &&
		ReadUvarint(&input, &h.Sequence)
	h.Kind = Kind(kind &^ returnBit)
	h.IsReturn = kind&returnBit != 0
	if isValid && h.HasAuthorization() {
		isValid = input.ReadUint64(&h.KeyPrefix) &&
			ReadUvarint(&input, &h.Index) &&
			input.ReadUint8LengthPrefixed((*cryptobyte.String)(&h.Pass)) &&
			len(h.Pass) <= MaxPassSize
	}
	if isValid && h.Kind == KindOpen {
		isValid = !h.IsReturn && h.parseRoutes(&input)
	}
	if !isValid || h.Kind < KindOpen || h.Kind > KindUnreachable {
		return nil, fmt.Errorf("%w: kind=%#x size=%d", ErrInvalidHeader, kind, len(frame))
	}
	return input, nil
}

func (h *Header) parseRoutes(input *cryptobyte.String) bool {
	if len(*input) > 0 && (*input)[0] == 0 {
		input.Skip(1)
	} else {
		var err error
		if h.Alternate, *input, err = ParsePath(*input); err != nil || h.Alternate.Source() != h.Path.Source() {
			return false
		}
	}
	var roundTripUs, alternateRoundTripUs uint32
	isValid := input.ReadUint32(&roundTripUs) && input.ReadUint32(&alternateRoundTripUs)
	h.RoundTrip = time.Duration(roundTripUs) * time.Microsecond
	h.AlternateRoundTrip = time.Duration(alternateRoundTripUs) * time.Microsecond
	return isValid
}

// ReadUvarint advances input past a varint, and reports whether it was valid.
func ReadUvarint(input *cryptobyte.String, value *uint64) bool {
	var size int
	*value, size = binary.Uvarint(*input)
	return size > 0 && input.Skip(size)
}

// Route selects one of a circuit's routes, between a device and its ingress.
type Route uint8

const (
	// RouteFirst and RouteSecond are the entry of the ingress's route table.
	// Where there is one route, both select it.
	RouteFirst Route = iota
	RouteSecond
	// RouteLearned is the reverse of the last path outside the table on which the listener sent.
	RouteLearned
	// RouteBoth sends an open of at most MaxDuplicatedOpenSize on RouteFirst and
	// RouteSecond, and a larger one on the better of them.
	RouteBoth
)

const (
	openBit   = 0x80
	repeatBit = 0x40
)

// ChannelHeader precedes the segment of a FrameChannel.
type ChannelHeader struct {
	// Channel names a circuit on one connection. The device never reuses a number, and starts at 1.
	Channel uint64
	// Route is the one to send on, or the one on which the segment arrived.
	Route Route
	// IsOpen says that the segment travels as a KindOpen. The first frame of a channel
	// creates its circuit, and must be an open. Service and Binding are set only in an open.
	IsOpen bool
	// IsRepeat marks every open of a channel after the first. It never creates a
	// circuit, so a channel that the ingress has refused stays refused.
	IsRepeat bool
	Service  ids.Service
	Binding  ids.Binding
}

// Append appends the encoding of h to buffer.
func (h *ChannelHeader) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, h.Channel)
	if !h.IsOpen {
		return append(buffer, byte(h.Route))
	}
	route := byte(h.Route) | openBit
	if h.IsRepeat {
		route |= repeatBit
	}
	buffer = binary.BigEndian.AppendUint32(append(buffer, route), uint32(h.Service))
	return binary.BigEndian.AppendUint64(buffer, uint64(h.Binding))
}

// Parse replaces h with the header at the start of frame, and returns the segment.
func (h *ChannelHeader) Parse(frame []byte) (segment []byte, err error) {
	*h = ChannelHeader{}
	input := cryptobyte.String(frame)
	var route uint8
	isValid := ReadUvarint(&input, &h.Channel) && input.ReadUint8(&route)
	h.Route = Route(route &^ (openBit | repeatBit))
	h.IsOpen = route&openBit != 0
	h.IsRepeat = h.IsOpen && route&repeatBit != 0
	if isValid && h.IsOpen {
		isValid = input.ReadUint32((*uint32)(&h.Service)) && input.ReadUint64((*uint64)(&h.Binding))
	}
	if !isValid || h.Route > RouteBoth || len(input) > MaxSegmentSize {
		return nil, fmt.Errorf("%w: route=%#x size=%d", ErrInvalidHeader, route, len(frame))
	}
	return input, nil
}
