package egress

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestSweepProceedsInSteps(t *testing.T) {
	const accessCount, usedCount = 8 * sweepStepSize, 3 * sweepStepSize
	e := startEgress(t, &judgingController{status: &wirev1.Status{Ready: true, Index: 2}, delay: time.Millisecond})
	e.terminators.Set(7, &terminator{presence: &wirev1.Presence{Binding: 7}, host: NewHost(&countingHost{})})
	sendSegments := func(count, stride int) {
		for index := range count {
			e.HandleFrame(e.now, 0, &protocol.Header{Kind: protocol.KindSegment, Binding: 7, Identity: ids.Identity(1 + index*stride%accessCount), Index: 2}, nil)
		}
	}
	sendSegments(accessCount, 1)
	e.runFor(accessRetention / 2)
	sendSegments(usedCount, 7)
	for end := e.now.Add(accessRetention * 3 / 4); e.Timers.Deadline() < end; {
		e.now = e.Timers.Deadline()
		before := e.AccessCount()
		e.Timers.Advance(e.now)
		if before-e.AccessCount() > sweepStepSize {
			t.Fatalf("one step removed count=%d accesses", before-e.AccessCount())
		}
	}
	if e.AccessCount() != usedCount {
		t.Errorf("access_count=%d, expected %d", e.AccessCount(), usedCount)
	}
}
