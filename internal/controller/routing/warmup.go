package routing

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/ids"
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
	// reportedCount is the number of routers that have sent a full PresenceReport.
	reportedCount int
}

// IsWarmingUp reports whether missing presence may only be late.
func (n *Network) IsWarmingUp() bool { return !n.isWarm.Load() }

// noteFirstReport returns whether router's full report only fills this controller's view.
func (n *Network) noteFirstReport(router *routerState) bool {
	if router.hasReported || n.isWarm.Load() {
		return false
	}
	router.hasReported = true
	n.warmUp.reportedCount++
	n.warmUp.arrivedAt = n.options.ReadClock()
	return true
}

// advanceWarmUp ends the warm-up once every enrolled router has reported, or no more do.
func (n *Network) advanceWarmUp(state *decision.State, now clock.Instant) {
	if n.isWarm.Load() || !state.Status.Ready {
		return
	}
	progress := &n.warmUp
	if progress.readyAt == 0 {
		progress.readyAt = now
	}
	enrolledCount := 0
	for router := range state.Snapshot.Routers() {
		if len(router.PublicKey) > 0 {
			enrolledCount++
		}
	}
	isQuiet := now.Sub(max(progress.readyAt, progress.arrivedAt)) > warmUpQuietTime
	n.isWarm.Store(progress.reportedCount >= enrolledCount || isQuiet || now.Sub(progress.readyAt) > maxWarmUpDuration)
}

// notePartialTicket has a ticket that was issued during the warm-up checked after it.
func (n *Network) notePartialTicket(id ids.Service) {
	if n.IsWarmingUp() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.notices.services[id] = struct{}{}
	}
}
