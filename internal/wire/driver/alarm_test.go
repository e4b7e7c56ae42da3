package driver

import (
	"sync"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

func TestAlarmFollowsItsLastDeadline(t *testing.T) {
	t.Run("Go's timer", func(t *testing.T) { checkLastDeadline(t, func(*alarm) {}) })
	t.Run("the kernel's timer", func(t *testing.T) { checkLastDeadline(t, (*alarm).useKernelTimer) })
}

func checkLastDeadline(t *testing.T, configure func(*alarm)) {
	const delay = 5 * time.Millisecond
	var mutex sync.Mutex
	var alarm *alarm
	firedAt := make(chan clock.Instant)
	alarm = newAlarm(func() {
		mutex.Lock()
		alarm.acknowledge(clock.ReadProcessClock())
		mutex.Unlock()
		firedAt <- clock.ReadProcessClock()
	})
	configure(alarm)
	defer alarm.timer.Stop()
	for range 3 {
		mutex.Lock()
		now := clock.ReadProcessClock()
		for _, deadline := range []clock.Instant{now.Add(time.Hour), clock.Never, now.Add(time.Hour), now.Add(delay)} {
			alarm.set(now, deadline)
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
