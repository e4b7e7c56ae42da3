package transport

import "runtime"

const (
	// readSlotsPerProcessor readers can share a write, and delay another goroutine by a few milliseconds.
	readSlotsPerProcessor = 32
	// maxSlotFrameCount frames end a reader's turn. One read can hold thousands, and a quiet connection waits for a turn of every busy one.
	maxSlotFrameCount = 16
)

// ReadSlots bounds the readers of a set of connections that handle a read at once. The others wait in order of arrival.
//
// Without it they wait in the run queue, which also holds the timers and the readers of links and controllers. Each step
// of those would then wait for a read and a write of every connection. See journal/router-input-order.md.
type ReadSlots chan struct{}

// NewReadSlots returns slots that are all free.
func NewReadSlots() ReadSlots { return make(ReadSlots, readSlotsPerProcessor*runtime.GOMAXPROCS(0)) }

// AwaitReaders returns once each reader that waits now has had a slot.
func (r ReadSlots) AwaitReaders() {
	r <- struct{}{}
	<-r
}

// UseReadSlots makes each read wait for one of slots before its frames are handled. It must precede ReadFrames.
func (c *Conn) UseReadSlots(slots ReadSlots) { c.socket.slots = slots }

// acquireSlot follows a read that has returned data.
func (s *socket) acquireSlot() {
	if s.slots != nil {
		s.slots <- struct{}{}
		s.hasSlot.Store(true)
		s.slotFrameCount = 0
	}
}

// countSlotFrame follows each frame that the main connection's reader has handled.
func (c *Conn) countSlotFrame() {
	s := c.socket
	if s.slotFrameCount++; s.slots != nil && s.slotFrameCount >= maxSlotFrameCount {
		c.reader.batch.Flush()
		s.releaseSlot()
		s.acquireSlot()
	}
}

// releaseSlot precedes everything that may block on the peer. It is idempotent.
func (s *socket) releaseSlot() {
	if s.slots != nil && s.hasSlot.Swap(false) {
		<-s.slots
	}
}
