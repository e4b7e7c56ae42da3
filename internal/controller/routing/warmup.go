package routing

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
)

const (
	// warmUpQuietTime is how long after the last router's first report the missing ones are taken to be offline.
	warmUpQuietTime   = 3 * time.Second
	maxWarmUpDuration = 15 * time.Second
)

// warmUp is the time after a controller's start in which its view is partial. What routers report
// at first contact is news only to this controller, so it announces none of that.
type warmUp struct {
	// readyAt is when the controller was first ready, or 0. arrivedAt is the last first report.
	readyAt, arrivedAt clock.Instant
}

// IsWarmingUp reports whether missing presence may only be late.
func (n *Network) IsWarmingUp() bool { return !n.isWarm.Load() }

// advanceWarmUp ends the warm-up once every enrolled router has reported, or no more do.
func (n *Network) advanceWarmUp(state *decision.State, now clock.Instant) {
	if n.isWarm.Load() || !state.Status.Ready {
		return
	}
	progress := &n.warmUp
	if progress.readyAt == 0 {
		progress.readyAt = now
	}
	isComplete := !slices.ContainsFunc(n.sortedRouters, func(router *routerState) bool {
		return len(router.committed.PublicKey) > 0 && router.presenceReporter.Load() == nil
	})
	isQuiet := now.Sub(max(progress.readyAt, progress.arrivedAt)) > warmUpQuietTime
	n.isWarm.Store(isComplete || isQuiet || now.Sub(progress.readyAt) > maxWarmUpDuration)
}
