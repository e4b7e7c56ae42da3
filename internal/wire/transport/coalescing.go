package transport

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/system/resources"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// coalescingDelay is the longest wait of a frame for others to share its write.
	coalescingDelay = time.Millisecond
	// A hop is busy if its frames change from one flow to another busySwitchCount times in one activityWindow.
	busySwitchCount = 24
	activityWindow  = 16 * time.Millisecond
	// sharedCostRatio is below the CPU that a router needs with shared writes, over what it needs without.
	sharedCostRatio = 0.4
)

// activityMeter tells whether a short wait saves writes, and whether the process needs that saving.
// It counts changes of flow, so a single stream never waits. The zero value is an idle hop.
type activityMeter struct {
	lastFlow    protocol.Flow
	windowStart clock.Instant
	switchCount int
	// usedTime is the process's CPU time at sampledAt, the end of the last busy window.
	usedTime                 time.Duration
	sampledAt                clock.Instant
	isHopBusy, isProcessBusy bool
}

// recordFrame takes clock.ReadCPUTime, which only a busy hop calls. See journal/write-coalescing.md.
func (m *activityMeter) recordFrame(now clock.Instant, flow protocol.Flow, readCPUTime func() (time.Duration, bool)) {
	if elapsed := now.Sub(m.windowStart); elapsed >= activityWindow {
		m.isHopBusy = time.Duration(m.switchCount)*activityWindow >= busySwitchCount*elapsed
		if m.isHopBusy {
			usedTime, isExact := readCPUTime()
			m.isProcessBusy = isExact && float64(usedTime-m.usedTime) >= float64(now.Sub(m.sampledAt))*m.computeBusyCPUCount()
			m.usedTime, m.sampledAt = usedTime, now
		}
		m.switchCount, m.windowStart = 0, now
	}
	if flow != m.lastFlow {
		m.lastFlow = flow
		m.switchCount++
	}
}

// computeBusyCPUCount returns the CPU use from which the process is busy. It has spare CPU below one core, which its lock can use,
// and below half of its capacity. Shared writes lower its use, so a busy process stays busy down to sharedCostRatio of that.
func (m *activityMeter) computeBusyCPUCount() float64 {
	count := min(resources.ReadCPUCapacity()/2, 1)
	if m.isProcessBusy {
		return count * sharedCostRatio
	}
	return count
}

// shouldCoalesce also holds for a process that others leave little CPU, whose input already waits for longer than a write would.
func (m *activityMeter) shouldCoalesce(sampleInputDelay func() time.Duration) bool {
	return m.isHopBusy && (m.isProcessBusy || sampleInputDelay() >= coalescingDelay)
}
