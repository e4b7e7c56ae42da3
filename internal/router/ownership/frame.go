package ownership

import (
	"encoding/binary"
	"errors"

	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// Kind is the type of a frame between an ingress and an egress.
type Kind uint8

// Kinds that travel from the ingress to the egress.
const (
	// KindOpen has a dial ticket and the first segment.
	KindOpen Kind = iota + 1
	// KindSwitch moves the circuit to the path that it arrives on.
	KindSwitch
	// KindData has a segment.
	KindData
	// KindClose has an encoded Error or nothing.
	KindClose
	// KindProbe has a nonce in Sequence.
	KindProbe
	// KindCheck has, in Sequence, the digest of the pair's circuits.
	KindCheck
	// KindInventory lists the ingress's circuits in a range of sequences.
	KindInventory
	// KindWatch is a KindProbe that no circuit waits for.
	KindWatch
)

// Kinds that travel from the egress to the ingress.
const (
	// KindAck confirms the Version of a KindOpen or KindSwitch.
	KindAck Kind = iota + firstReturnKind
	// KindReturnData has a segment.
	KindReturnData
	// KindReturnClose has an encoded Error or nothing.
	KindReturnClose
	// KindReset answers a frame for an unknown circuit and repeats its Version.
	KindReset
	// KindProbeAck repeats the nonce.
	KindProbeAck
	// KindMismatch asks for an inventory, because a digest differed or none came.
	KindMismatch
	// KindMissing lists established circuits of an inventory that the egress lacks.
	KindMissing
	// KindWatchAck repeats the nonce of a KindWatch.
	KindWatchAck
)

const firstReturnKind Kind = 64

// IsReturn reports whether the frame is for the ingress.
func (k Kind) IsReturn() bool { return k >= firstReturnKind }

// WatchesPath reports whether transit routers should tell the sender when a
// link of this frame's path fails later.
func (k Kind) WatchesPath() bool {
	return k == KindOpen || k == KindSwitch || k == KindCheck || k == KindProbe || k == KindWatch
}

// IsBackground reports whether routers may delay the frame to save a packet.
func (k Kind) IsBackground() bool { return k == KindCheck || k == KindWatch || k == KindWatchAck }

// HeaderSize is the size of an encoded frame without its ticket and payload.
const HeaderSize = 31

// ErrTruncatedFrame means that a frame is shorter than its header says.
var ErrTruncatedFrame = errors.New("truncated circuit frame")

// Frame is the body of a source-routed frame. The circuit's ingress is the
// source of the path, or its destination for a return kind.
type Frame struct {
	Kind        Kind
	Incarnation ids.Incarnation
	Sequence    uint64
	// Epoch is the epoch of the ticket that lists the path.
	Epoch   ids.Epoch
	Version uint32
	Ticket  []byte
	Payload []byte
}

// AppendHeader appends everything that precedes Payload.
func (f *Frame) AppendHeader(buffer []byte) []byte {
	buffer = append(buffer, byte(f.Kind))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(f.Incarnation))
	buffer = binary.BigEndian.AppendUint64(buffer, f.Sequence)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(f.Epoch))
	buffer = binary.BigEndian.AppendUint32(buffer, f.Version)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(f.Ticket)))
	return append(buffer, f.Ticket...)
}

// ParseFrame decodes encoded. Ticket and Payload alias it.
func ParseFrame(encoded []byte) (Frame, error) {
	if len(encoded) < HeaderSize {
		return Frame{}, ErrTruncatedFrame
	}
	ticketEnd := HeaderSize + int(binary.BigEndian.Uint16(encoded[29:]))
	if len(encoded) < ticketEnd {
		return Frame{}, ErrTruncatedFrame
	}
	return Frame{
		Kind:        Kind(encoded[0]),
		Incarnation: ids.Incarnation(binary.BigEndian.Uint64(encoded[1:])),
		Sequence:    binary.BigEndian.Uint64(encoded[9:]),
		Epoch:       ids.Epoch(binary.BigEndian.Uint64(encoded[17:])),
		Version:     binary.BigEndian.Uint32(encoded[25:]),
		Ticket:      encoded[HeaderSize:ticketEnd],
		Payload:     encoded[ticketEnd:],
	}, nil
}

// reply returns a frame of kind for the same circuit, epoch and version.
func (f *Frame) reply(kind Kind, payload []byte) Frame {
	return Frame{Kind: kind, Incarnation: f.Incarnation, Sequence: f.Sequence, Epoch: f.Epoch, Version: f.Version, Payload: payload}
}

func appendSequences(buffer []byte, sequences []uint64) []byte {
	for _, sequence := range sequences {
		buffer = binary.BigEndian.AppendUint64(buffer, sequence)
	}
	return buffer
}

func parseSequences(payload []byte) []uint64 {
	sequences := make([]uint64, len(payload)/8)
	for index := range sequences {
		sequences[index] = binary.BigEndian.Uint64(payload[8*index:])
	}
	return sequences
}
