package clock

import (
	"math/rand/v2"
	"testing"
)

func TestQueueFiresEachTimerAtItsLastDeadline(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue Queue
	timers := make([]Timer, 200)
	deadlines := map[int]Instant{}
	var lastDeadline Instant
	for index := range timers {
		timers[index].Fire = func(now Instant) {
			deadline, isScheduled := deadlines[index]
			if !isScheduled || deadline != now || deadline < lastDeadline {
				t.Errorf("timer %d fired at %d, expected deadline=%d scheduled=%t", index, now, deadline, isScheduled)
			}
			lastDeadline = deadline
			delete(deadlines, index)
		}
	}
	for range 2000 {
		index, deadline := random.IntN(len(timers)), Instant(random.IntN(1000))
		switch previous, isScheduled := deadlines[index]; random.IntN(3) {
		case 0:
			queue.Cancel(&timers[index])
			delete(deadlines, index)
		case 1:
			queue.Schedule(&timers[index], deadline)
			deadlines[index] = deadline
		default:
			queue.ScheduleBy(&timers[index], deadline)
			if !isScheduled || deadline < previous {
				deadlines[index] = deadline
			}
		}
	}
	for queue.Deadline() != Never {
		queue.Advance(queue.Deadline())
	}
	if len(deadlines) != 0 {
		t.Errorf("%d timers did not fire", len(deadlines))
	}
}
