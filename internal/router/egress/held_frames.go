package egress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// maxHeldSize bounds the frames that wait, and maxHeldFrameCount those of one access.
const (
	maxHeldSize       = 16 << 20
	maxHeldFrameCount = 64
)

type heldFrame struct {
	flags   protocol.Flags
	isOpen  bool
	flow    protocol.Flow
	encoded []byte
}

// holdFrame drops the frame if there is no room.
func (e *Egress) holdFrame(entry *access, flags protocol.Flags, header *protocol.Header, body []byte) {
	if len(entry.held) < maxHeldFrameCount && e.heldSize < maxHeldSize {
		encoded := append(header.Append(nil), body...)
		entry.held = append(entry.held, heldFrame{flags: flags, isOpen: header.Kind == protocol.KindOpen, flow: header.Flow(), encoded: encoded})
		e.heldSize += len(encoded)
	}
}

// discardFrames drops the held frames that isDiscarded selects.
func (e *Egress) discardFrames(entry *access, isDiscarded func(heldFrame) bool) {
	entry.held = slices.DeleteFunc(entry.held, func(frame heldFrame) bool {
		if !isDiscarded(frame) {
			return false
		}
		e.heldSize -= len(frame.encoded)
		return true
	})
}

// dropHeldFrames ends the wait of entry.
func (e *Egress) dropHeldFrames(entry *access) {
	e.discardFrames(entry, func(heldFrame) bool { return true })
	entry.held, entry.isHeld, entry.request, entry.awaitsProof = nil, false, nil, false
}

// releaseHeldFrames ends the wait of entry, and passes its frames to the host.
func (e *Egress) releaseHeldFrames(entry *access) {
	for _, frame := range entry.held {
		var header protocol.Header
		body, _ := header.Parse(frame.encoded) // holdFrame has encoded it.
		if frame.isOpen {
			e.precedeOpen(entry, &header)
		}
		entry.terminator.host.conn.Send(frame.flow, protocol.FrameRouted, frame.flags, header.Append(e.scratch[:0]), body)
	}
	e.dropHeldFrames(entry)
}
