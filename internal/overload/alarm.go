package overload

import (
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// maxIdleYield is above the time that a yield takes in a process with no backlog.
	maxIdleYield = 200 * time.Microsecond
	// maxAlarmLateness is above the lateness of a timer in an idle process, and far below every timeout.
	maxAlarmLateness = 15 * time.Millisecond
	// maxAlarmAdvance spares a busy process the moves of its timer. An idle one follows its
	// deadline, because a timer that fires for nothing wakes the runtime's threads five times.
	maxAlarmAdvance = 50 * time.Millisecond
)

// awaitInputIfLate yields, and calls AwaitInput if that ends more than margin after dueAt. It
// spares an idle process the system calls. A new goroutine goes ahead of all others, so it must yield to see a backlog.
func awaitInputIfLate(dueAt clock.Instant, margin time.Duration) {
	runtime.Gosched()
	if clock.ReadProcessClock().Sub(dueAt) > margin {
		AwaitInput()
	}
}

// MeasureInputDelay returns how long the input that is ready now waits to be handled, and takes as long.
func MeasureInputDelay() time.Duration {
	startedAt := clock.ReadProcessClock()
	awaitInputIfLate(startedAt, maxIdleYield)
	return clock.ReadProcessClock().Sub(startedAt)
}

// Alarm runs a state machine's timers in real time. In a process that is busy or was paused it first waits
// for the input that is ready, so that no timeout overtakes its answer. Its methods require the owner's lock.
type Alarm struct {
	timer *time.Timer
	// deadline is the clock.Instant at which timer fires.
	deadline atomic.Int64
}

// NewAlarm returns an Alarm that is not set. When it is due it calls run on a new goroutine, and run must call Clear.
func NewAlarm(run func()) *Alarm {
	a := new(Alarm)
	a.timer = time.AfterFunc(math.MaxInt64, func() {
		awaitInputIfLate(clock.Instant(a.deadline.Load()), maxAlarmLateness)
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

// Clear removes the deadline. A call of run that is already due may still happen.
func (a *Alarm) Clear() {
	a.deadline.Store(int64(clock.Never))
	a.timer.Stop()
}
