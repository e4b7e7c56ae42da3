package driver

import (
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/system/stack"
)

const (
	// maxAlarmLateness is above the lateness of a timer in an idle process, and far below every timeout.
	maxAlarmLateness = 15 * time.Millisecond
	// maxAlarmAdvance spares a busy process the moves of its timer. An idle one follows its
	// deadline, so that no timer wakes it for nothing.
	maxAlarmAdvance = 50 * time.Millisecond
	// maxAlarmDelay fits the kernel's timers on 32-bit systems.
	maxAlarmDelay = 365 * 24 * time.Hour
)

// alarm is a Driver's timer. In a process that is busy or was paused it first waits for the
// input that is ready, so that no timeout overtakes its answer. Its methods but fire require the Driver's lock.
type alarm struct {
	// run must call acknowledge.
	run     func()
	timer   clock.RealTimer
	yielder overload.Yielder
	// deadline is the clock.Instant at which the alarm fires.
	deadline atomic.Int64
}

func newAlarm(run func()) *alarm {
	a := &alarm{run: run}
	a.deadline.Store(int64(clock.Never))
	a.timer = time.AfterFunc(maxAlarmDelay, func() {
		stack.GrowTo8KiB()
		a.fire()
	})
	a.timer.Stop()
	return a
}

// useKernelTimer keeps Go's timer where the system has no other. The caller must set the alarm again.
func (a *alarm) useKernelTimer() {
	if _, isGoTimer := a.timer.(*time.Timer); !isGoTimer {
		return
	}
	if created, err := clock.NewKernelTimer(a.fire); err == nil {
		a.timer.Stop()
		a.timer = created
		a.deadline.Store(int64(clock.Never))
	}
}

func (a *alarm) fire() {
	deadline := clock.Instant(a.deadline.Load())
	// A timer's goroutine may go ahead of all others, so a backlog shows only after a yield.
	a.yielder.Yield()
	if clock.ReadProcessClock().Sub(deadline) > maxAlarmLateness {
		overload.AwaitInput()
	}
	a.run()
}

// set makes the alarm due at deadline, or up to maxAlarmAdvance before it. Both instants are on clock.ReadProcessClock.
func (a *alarm) set(now, deadline clock.Instant) {
	deadline = max(deadline, now)
	if armed := clock.Instant(a.deadline.Load()); deadline >= armed && deadline.Sub(armed) <= maxAlarmAdvance {
		return
	}
	a.deadline.Store(int64(deadline))
	a.timer.Reset(min(deadline.Sub(now), maxAlarmDelay))
}

// acknowledge returns how late the alarm is. The caller must set it again.
func (a *alarm) acknowledge(now clock.Instant) (lateness time.Duration) {
	return max(0, now.Sub(clock.Instant(a.deadline.Swap(int64(clock.Never)))))
}
