package overload

import (
	"sync"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

func TestAlarmFollowsItsLastDeadline(t *testing.T) {
	const delay = 5 * time.Millisecond
	var mutex sync.Mutex
	var alarm *Alarm
	firedAt := make(chan clock.Instant)
	alarm = NewAlarm(func() {
		mutex.Lock()
		alarm.Clear()
		mutex.Unlock()
		firedAt <- clock.ReadProcessClock()
	})
	for range 3 {
		mutex.Lock()
		now := clock.ReadProcessClock()
		for _, deadline := range []clock.Instant{now.Add(time.Hour), clock.Never, now.Add(time.Hour), now.Add(delay)} {
			alarm.Set(now, deadline)
		}
		mutex.Unlock()
		select {
		case instant := <-firedAt:
			if elapsed := instant.Sub(now); elapsed < delay {
				t.Errorf("elapsed=%s, expected at least %s", elapsed, delay)
			}
		case <-time.After(time.Minute):
			t.Fatalf("the alarm with delay=%s has not fired", delay)
		}
	}
}
