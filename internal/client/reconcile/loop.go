// Package reconcile schedules the work of a device's parts.
//
// A part keeps no timer for a retry. Each step asks whether the retry is due, and that question schedules the next step.
package reconcile

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// Environment is what a Loop shares with the parts that it runs.
type Environment struct {
	// Clock counts suspend. Timers, and every parameter named now, use the process clock.
	Clock  clock.Clock
	Timers *clock.Queue
	Random *rand.Rand
	Logger *slog.Logger
}

// Loop repeats one step until no part has invalidated it.
type Loop struct {
	Environment
	step func(now clock.Instant)
	// timer calls run. isDirty says that an input has made that due.
	timer              clock.Timer
	isDirty, isStopped bool
}

// NewLoop returns a Loop that does not run step before it is asked to.
func NewLoop(environment Environment, step func(now clock.Instant)) *Loop {
	l := &Loop{Environment: environment, step: step}
	l.timer.Fire = l.Run
	return l
}

// Run runs the step now. The step itself must not call it.
func (l *Loop) Run(now clock.Instant) {
	for l.isDirty = true; l.isDirty && !l.isStopped; {
		l.isDirty = false
		l.Timers.Cancel(&l.timer)
		l.step(now)
	}
}

// Invalidate makes the step run at the end of the present input, or else from the timer.
func (l *Loop) Invalidate(now clock.Instant) {
	l.isDirty = true
	l.WakeBy(now)
}

// RepeatStep makes the step that is running run once more.
func (l *Loop) RepeatStep() { l.isDirty = true }

// WakeBy makes the step run no later than deadline.
func (l *Loop) WakeBy(deadline clock.Instant) {
	if !l.isStopped {
		l.Timers.ScheduleBy(&l.timer, deadline)
	}
}

// PollDeadline reports whether deadline has passed, and otherwise runs the step when it does.
func (l *Loop) PollDeadline(now, deadline clock.Instant) bool {
	if now < deadline {
		l.WakeBy(deadline)
	}
	return now >= deadline
}

// FinishInput ends each input that may have called invalidate.
func (l *Loop) FinishInput(now clock.Instant) {
	if l.isDirty {
		l.Run(now)
	}
}

// DrawDuration returns a uniform duration between the fractions low and high of duration.
func (l *Loop) DrawDuration(duration time.Duration, low, high float64) time.Duration {
	return time.Duration(float64(duration) * (low + (high-low)*l.Random.Float64()))
}

// Stop ends the loop for good.
func (l *Loop) Stop() {
	l.isStopped = true
	l.Timers.Cancel(&l.timer)
}

// IsClosed reports whether the loop has been stopped.
func (l *Loop) IsClosed() bool { return l.isStopped }
