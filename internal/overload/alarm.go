package overload

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// maxAlarmLateness is above the lateness of a timer in an idle process, and far below every timeout.
	maxAlarmLateness = 15 * time.Millisecond
	// maxAlarmAdvance spares a busy process the moves of its timer. An idle one follows its
	// deadline, because a timer that fires for nothing wakes the runtime's threads five times.
	maxAlarmAdvance = 50 * time.Millisecond
)

// Alarm runs a state machine's timers in real time. In a process that is busy or was paused it first waits
// for the input that is ready, so that no timeout overtakes its answer. Its methods require the owner's lock.
type Alarm struct {
	timer   *time.Timer
	yielder Yielder
	// deadline is the clock.Instant at which timer fires.
	deadline atomic.Int64
}

// NewAlarm returns an Alarm that is not set. When it is due it calls run on a new goroutine, and run must call Acknowledge.
func NewAlarm(run func()) *Alarm {
	a := new(Alarm)
	a.timer = time.AfterFunc(math.MaxInt64, func() {
		deadline := clock.Instant(a.deadline.Load())
		// A timer's goroutine goes ahead of all others, so a backlog shows only after a yield.
		a.yielder.Yield()
		if clock.ReadProcessClock().Sub(deadline) > maxAlarmLateness {
			AwaitInput()
		}
		run()
	})
	a.Clear()
	return a
}

// Set makes the Alarm due at deadline, or up to maxAlarmAdvance before it. Both instants are on clock.ReadProcessClock.
func (a *Alarm) Set(now, deadline clock.Instant) {
	deadline = max(deadline, now)
	if armed := clock.Instant(a.deadline.Load()); deadline < armed || deadline.Sub(armed) > maxAlarmAdvance {
		a.deadline.Store(int64(deadline))
		a.timer.Reset(deadline.Sub(now))
	}
}

// Acknowledge is Clear for run. It records in timers how late the Alarm was.
func (a *Alarm) Acknowledge(now clock.Instant, timers *clock.Queue) {
	if deadline := clock.Instant(a.deadline.Load()); deadline < now {
		timers.Lateness.Record(now, now.Sub(deadline))
	}
	a.Clear()
}

// Clear removes the deadline. A call of run that is already due may still happen.
func (a *Alarm) Clear() {
	a.deadline.Store(int64(clock.Never))
	a.timer.Stop()
}
