package routing

import (
	"cmp"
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

// IsWarmingUp reports whether the controller has just started, so that missing presence may only be late.
// What routers report at first contact is news only to this controller, so it announces none of that.
func (n *Network) IsWarmingUp() bool { return !n.isWarm.Load() }

// advanceWarmUp ends the warm-up once every enrolled router has reported, or no more do.
func (n *Network) advanceWarmUp(state *decision.State, now clock.Instant) {
	if n.isWarm.Load() || !state.Status.Ready {
		return
	}
	n.readyAt = cmp.Or(n.readyAt, now)
	isComplete := !slices.ContainsFunc(n.sortedRouters, func(router *routerState) bool {
		return len(router.committed.PublicKey) > 0 && router.presenceReporter.Load() == nil
	})
	isQuiet := now.Sub(max(n.readyAt, n.arrivedAt)) > warmUpQuietTime
	if isComplete || isQuiet || now.Sub(n.readyAt) > maxWarmUpDuration {
		n.loadRevokedHosts(state)
		n.isWarm.Store(true)
	}
}
