package transport

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

func TestOnlyFrequentFramesOfSeveralFlowsMakeAHopBusy(t *testing.T) {
	for _, testCase := range []struct {
		name      string
		flowCount uint64
		spacing   time.Duration
		expected  bool
	}{
		{"one fast flow", 1, 10 * time.Microsecond, false},
		{"many slow flows", 100, coalescingDelay, false},
		{"many fast flows", 100, coalescingDelay / 4, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var meter activityMeter
			now := clock.Instant(time.Hour)
			for index := range uint64(10_000) {
				now = now.Add(testCase.spacing)
				meter.recordFrame(now, protocol.Flow{Circuit: index % testCase.flowCount})
			}
			if meter.isBusy != testCase.expected {
				t.Errorf("is_busy=%t, expected %t", meter.isBusy, testCase.expected)
			}
			if meter.recordFrame(now.Add(time.Minute), protocol.Flow{}); meter.isBusy {
				t.Error("the first frame after an idle minute finds the hop busy")
			}
		})
	}
}
