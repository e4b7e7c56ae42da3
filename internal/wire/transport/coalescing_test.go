package transport

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

func TestOnlyABusyHopOfABusyProcessCoalesces(t *testing.T) {
	for _, testCase := range []struct {
		name      string
		flowCount uint64
		spacing   time.Duration
		// cpuPercent is the process's use of one core.
		cpuPercent time.Duration
		inputDelay time.Duration
		expected   bool
	}{
		{"one fast flow", 1, 10 * time.Microsecond, 100, time.Second, false},
		{"many slow flows", 100, coalescingDelay, 100, time.Second, false},
		{"many fast flows", 100, coalescingDelay / 4, 100, 0, true},
		{"many fast flows with spare CPU", 100, coalescingDelay / 100, 49, coalescingDelay - 1, false},
		{"many fast flows that wait for CPU", 100, coalescingDelay / 4, 10, coalescingDelay, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var meter activityMeter
			now := clock.Instant(time.Hour)
			readCPUTime := func() (time.Duration, bool) { return time.Duration(now) * testCase.cpuPercent / 100, true }
			sampleInputDelay := func() time.Duration { return testCase.inputDelay }
			for index := range uint64(10_000) {
				now = now.Add(testCase.spacing)
				meter.recordFrame(now, protocol.Flow{Circuit: index % testCase.flowCount}, readCPUTime)
			}
			if actual := meter.shouldCoalesce(sampleInputDelay); actual != testCase.expected {
				t.Errorf("should_coalesce=%t, expected %t", actual, testCase.expected)
			}
			if meter.recordFrame(now.Add(time.Minute), protocol.Flow{}, readCPUTime); meter.shouldCoalesce(sampleInputDelay) {
				t.Error("the first frame after an idle minute waits")
			}
		})
	}
}

func TestSharedWritesDoNotEndTheirOwnCause(t *testing.T) {
	var meter activityMeter
	var usedTime time.Duration
	now := clock.Instant(time.Hour)
	readCPUTime := func() (time.Duration, bool) { return usedTime, true }
	// sendFrames returns the share of frames that waited. Those cost half of cpuCount.
	sendFrames := func(cpuCount float64) float64 {
		const frameCount, spacing = 10_000, coalescingDelay / 4
		sharedCount := 0
		for index := range uint64(frameCount) {
			now = now.Add(spacing)
			meter.recordFrame(now, protocol.Flow{Circuit: index}, readCPUTime)
			cost := time.Duration(cpuCount * float64(spacing))
			if meter.shouldCoalesce(func() time.Duration { return 0 }) {
				sharedCount++
				cost /= 2
			}
			usedTime += cost
		}
		return float64(sharedCount) / frameCount
	}
	busyCPUCount := meter.computeBusyCPUCount()
	if share := sendFrames(1.2 * busyCPUCount); share < 0.95 {
		t.Errorf("shared_share=%.2f above the threshold, expected at least 0.95", share)
	}
	if share := sendFrames(0.7 * busyCPUCount); share > 0.05 {
		t.Errorf("shared_share=%.2f after the load has fallen, expected at most 0.05", share)
	}
}
