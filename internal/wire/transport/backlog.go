package transport

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// minBacklogCount is the number of waiting identities at which a backlog begins.
	minBacklogCount = 32
	// A backlogged hop sends one of shedRatio sheddable frames, so that a lost segment is still repaired.
	shedRatio = 32
)

// backlog finds a queue that fair turns cannot hide, because it consists of many identities' small frames.
// Neither bulk data nor the flood of a few identities causes one. See journal/host-backlog.md.
type backlog struct {
	// frameCount counts the small data frames that found no other of their identity in the queue.
	frameCount int
	// shedFrom is standingDuration after frameCount reached minBacklogCount, or 0 if it has been 0 since.
	shedFrom       clock.Instant
	sheddableCount uint
}

func (b *backlog) addFrame(now clock.Instant) {
	if b.frameCount++; b.frameCount >= minBacklogCount && b.shedFrom == 0 {
		b.shedFrom = now.Add(standingDuration)
	}
}

func (b *backlog) removeFrame() {
	if b.frameCount--; b.frameCount == 0 {
		b.shedFrom = 0
	}
}

// admitFrame reports whether frame may join the queue, and marks a sheddable one that passes a backlog.
func (b *backlog) admitFrame(now clock.Instant, frame *queuedFrame) bool {
	if frame.flags&protocol.FlagSheddable == 0 || b.shedFrom == 0 || now < b.shedFrom {
		return true
	}
	frame.flags |= protocol.FlagMarked
	b.sheddableCount++
	return b.sheddableCount%shedRatio == 0
}
