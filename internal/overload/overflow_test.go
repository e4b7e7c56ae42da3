package overload

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

func TestLevelLastsWhileShedTasksWaitInOverflow(t *testing.T) {
	overflow := NewScheduler(Config{MinTurnLength: 1, AfterInput: func(func(clock.Instant)) {}})
	scheduler := NewScheduler(Config{MinTurnLength: 1, Overflow: &overflow})
	now := clock.Instant(time.Second)
	for key := range uint64(100) {
		overflow.Submit(now, Task{Key: key, Timeout: LateOpenTimeout, Run: func(clock.Instant, error) {}})
	}
	for range 40 {
		if now = now.Add(100 * time.Millisecond); scheduler.TakeLoad(now).GetIntervalUs() == 0 {
			t.Fatalf("no level at %s, expected one while the overflow has a backlog", time.Duration(now))
		}
	}
}
