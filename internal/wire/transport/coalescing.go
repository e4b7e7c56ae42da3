package transport

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// coalescingDelay is the longest wait of a frame on a busy hop for others to share its write.
	coalescingDelay = time.Millisecond
	// A hop is busy if its frames change from one flow to another busySwitchCount times in one activityWindow.
	busySwitchCount = 24
	activityWindow  = 16 * time.Millisecond
)

// activityMeter tells whether independent frames follow each other so closely that a short wait saves writes.
// It counts changes of flow, so a single stream never waits, however fast its exchanges are. The zero value is an idle hop.
type activityMeter struct {
	lastFlow    protocol.Flow
	windowStart clock.Instant
	switchCount int
	isBusy      bool
}

func (m *activityMeter) recordFrame(now clock.Instant, flow protocol.Flow) {
	if elapsed := now.Sub(m.windowStart); elapsed >= activityWindow {
		m.isBusy = time.Duration(m.switchCount)*activityWindow >= busySwitchCount*elapsed
		m.switchCount = 0
		m.windowStart = now
	}
	if flow != m.lastFlow {
		m.lastFlow = flow
		m.switchCount++
	}
}
