// Package machine holds what the sans-I/O parts of one router share.
package machine

import (
	"crypto/ecdh"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
)

// Settings holds the constants of one start of one router.
type Settings struct {
	Self        ids.Router
	Incarnation ids.Incarnation
	// Name identifies the router in refusals. Links and devices reach it at Address.
	Name, Address string
	// ClusterID and ExchangeKey derive the key that verifies each controller's passes.
	ClusterID   string
	ExchangeKey *ecdh.PrivateKey
	// Clock counts suspend, and is used only for cluster time and lease ages.
	Clock  clock.Clock
	Random *rand.Rand
	Logger *slog.Logger
	// DisableTicketCache makes every open ask a controller.
	DisableTicketCache bool
	// DialRouter starts one attempt at a link to peer, and must not block.
	DialRouter func(peer ids.Router, address string)
	// DialProxy, if set, starts one attempt at a connection to controller through neighbor, and must not block.
	DialProxy func(neighbor ids.Router, controller ids.Controller)
}

// Environment belongs to one start of one router. The parts that share it are
// not safe for concurrent use.
type Environment struct {
	Settings
	// Timers runs on the process clock, as does every parameter named now.
	Timers clock.Queue
	// ReaderLateness is the wait of the links' frames after their read. A reader waits for the processor and the lock
	// once for each frame, so it can be far later than a timer.
	ReaderLateness clock.Lateness
	// SharedLateness is the lateness that most neighbors report. It is no reason to avoid this router or its hosts: the
	// others are no faster, and the notices, tests and moves would make all of them later.
	SharedLateness clock.Lateness
	// DelayMs and IsLate are as in Welcome.
	DelayMs uint32
	IsLate  bool
	// AfterInput paces work that is proportional to the router's devices.
	AfterInput overload.AfterInput
	// Scheduler admits opens, and requests to controllers.
	Scheduler overload.Scheduler
	// IdleResumptions admits the opens of idle streams that move to this ingress. They must all be served, so refusing
	// one would only add load. Its turns alternate with those of Scheduler, and it tells no level.
	IdleResumptions overload.Scheduler
}

// EstimateLocalDelay returns how much of the wait for an answer over a link this router's own processor may explain.
// It is 0 at a full router, whose own opens cause that wait. Only the credit bounds their answers in its input.
func (e *Environment) EstimateLocalDelay(now clock.Instant) time.Duration {
	if e.Scheduler.IsFull() {
		return 0
	}
	return max(e.Timers.Lateness.Grace(now), e.ReaderLateness.Grace(now))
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
