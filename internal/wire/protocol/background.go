package protocol

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// A hop is busy from minBusyFrameCount changes of flow beyond one in each MaxBackgroundDelay.
	minBusyFrameCount = 5
	// maxExcessFrameCount bounds how long a burst keeps a hop busy.
	maxExcessFrameCount = 8
)

// FrameRate is a leaky bucket that predicts whether a hop sends another frame within MaxBackgroundDelay.
// If it does not, a wait would save no write and would cost a timer's wake-up. It counts changes of flow,
// because one stream's frames stop at its close. The zero value is an idle hop.
type FrameRate struct {
	lastFlow Flow
	emptyAt  clock.Instant
}

// RecordFrame counts a frame of any class, and returns how long a background frame waits for the next write.
func (r *FrameRate) RecordFrame(now clock.Instant, flow Flow) (backgroundDelay time.Duration) {
	if flow != r.lastFlow {
		r.lastFlow = flow
		r.emptyAt = min(max(r.emptyAt, now).Add(MaxBackgroundDelay), now.Add(maxExcessFrameCount*MaxBackgroundDelay))
	}
	if r.emptyAt.Sub(now) < minBusyFrameCount*MaxBackgroundDelay {
		return 0
	}
	return MaxBackgroundDelay
}
