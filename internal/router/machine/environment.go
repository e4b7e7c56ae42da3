// Package machine holds what the sans-I/O parts of one router share.
package machine

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
)

// Environment belongs to one start of one router. The parts that share it are
// not safe for concurrent use.
type Environment struct {
	Self        ids.Router
	Incarnation ids.Incarnation
	// Timers runs on the process clock, as does every parameter named now.
	Timers clock.Queue
	Random *rand.Rand
	Logger *slog.Logger
	// Scheduler admits opens, and requests to controllers.
	Scheduler overload.Scheduler
}

// DrawDuration returns a uniform duration from low up to high.
func (e *Environment) DrawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(e.Random.Float64()*float64(high-low))
}

// RunPeriodically calls run every interval, starting at a random phase.
func (e *Environment) RunPeriodically(now clock.Instant, interval time.Duration, run func(now clock.Instant)) {
	timer := new(clock.Timer)
	timer.Fire = func(now clock.Instant) {
		e.Timers.Schedule(timer, now.Add(interval))
		run(now)
	}
	e.Timers.Schedule(timer, now.Add(e.DrawDuration(0, interval)))
}
