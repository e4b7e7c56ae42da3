package routing

import (
	"cmp"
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
	isQuiet := now.Sub(max(n.readyAt, n.arrivedAt)) > warmUpQuietTime
	if isQuiet || n.hasEveryRouterReported() || now.Sub(n.readyAt) > maxWarmUpDuration {
		n.loadRevokedHosts(state)
		n.isWarm.Store(true)
	}
}

func (n *Network) hasEveryRouterReported() bool {
	for router := range n.routers.Load().All() {
		if isEnrolled(router.committed) && router.presenceReporter.Load() == nil {
			return false
		}
	}
	return true
}
