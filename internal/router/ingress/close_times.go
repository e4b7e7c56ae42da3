package ingress

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/fifo"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// maxCloseAge is the greatest age that a listener is told. It has dropped an older circuit by itself.
	maxCloseAge = protocol.AuditTimeout
	// maxCloseTimeCount bounds closeTimes. Beyond it the oldest entry is dropped, and counts as younger than it is.
	maxCloseTimeCount = 64 << 10
)

// closeTimes dates the circuits that closed while their streams could still resume. It never overstates an age,
// so a listener that counts the time to resume from that date never resets a stream early.
type closeTimes struct {
	bySequence map[uint64]clock.Instant
	// sequences holds the keys of bySequence, oldest first.
	sequences fifo.Queue[uint64]
	// droppedAt is the date of the newest entry that was removed, if hasDropped is true.
	droppedAt  clock.Instant
	hasDropped bool
}

func (c *closeTimes) recordClose(now clock.Instant, sequence uint64) {
	if c.bySequence == nil {
		c.bySequence = map[uint64]clock.Instant{}
	}
	if c.sequences.Len() == maxCloseTimeCount {
		c.dropOldest()
	}
	c.bySequence[sequence] = now
	c.sequences.Push(sequence)
}

func (c *closeTimes) dropOldest() {
	sequence := c.sequences.Pop()
	c.droppedAt, c.hasDropped = c.bySequence[sequence], true
	delete(c.bySequence, sequence)
}

func (c *closeTimes) dropExpired(now clock.Instant) {
	for !c.sequences.IsEmpty() && now.Sub(c.bySequence[c.sequences.Peek()]) >= maxCloseAge {
		c.dropOldest()
	}
	if c.sequences.IsEmpty() {
		c.bySequence = nil
	}
}

// measureAge returns a lower bound of the time since the circuit with sequence closed, up to maxCloseAge.
func (c *closeTimes) measureAge(now clock.Instant, sequence uint64) time.Duration {
	closedAt, isKnown := c.bySequence[sequence]
	switch {
	case isKnown:
		return min(now.Sub(closedAt), maxCloseAge)
	case c.hasDropped:
		return min(now.Sub(c.droppedAt), maxCloseAge)
	}
	return maxCloseAge
}

// listAgesMs returns the ages of sequences, for wirev1.Closed.AgesMs.
func (c *closeTimes) listAgesMs(now clock.Instant, sequences []uint64) []uint32 {
	agesMs := make([]uint32, len(sequences))
	for index, sequence := range sequences {
		agesMs[index] = uint32(c.measureAge(now, sequence).Milliseconds())
	}
	return agesMs
}

// listCloseAgesMs is listAgesMs for the circuits that header names, which may be those of an earlier start.
func (e *environment) listCloseAgesMs(now clock.Instant, header *protocol.Header, sequences []uint64) []uint32 {
	if header.Incarnation != e.Incarnation {
		return new(closeTimes).listAgesMs(now, sequences)
	}
	return e.closeTimes.listAgesMs(now, sequences)
}
