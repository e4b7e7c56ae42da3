package core

import (
	"maps"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// clockCheckInterval spaces the questions with which a member without quorum checks its clock.
	clockCheckInterval = 2 * time.Second
	// maxRouterQueryDuration is the round trip beyond which an answer is too vague to bound cluster time from above.
	maxRouterQueryDuration = 1500 * time.Millisecond
	// minMissedTime exceeds the error of a router's time.
	minMissedTime = 250 * time.Millisecond
	// clockCheckAge is two missed renewals. A younger lease is about to be renewed, so no router can shorten it.
	clockCheckAge = 2 * renewalInterval
)

// RouterReport is a router's evidence, whose signatures the driver has verified.
type RouterReport struct {
	Router ids.Router
	*wirev1.WitnessReport
}

type routerState struct {
	// querying is set from Effects.QueryRouters until HandleRouterReports. queriedAt is its start.
	querying  bool
	queriedAt clock.Instant
	// timeOrigins holds a lower bound on timeState.origin from each router that has reported since the last renewal.
	timeOrigins map[ids.Router]int64
}

func (c *Core) queryRouters() {
	if !c.routers.querying {
		c.routers.querying = true
		c.routers.queriedAt = c.now
		c.effects.QueryRouters = true
	}
}

// ObserveRouter takes the report that a router sends when it connects.
func (c *Core) ObserveRouter(report RouterReport) {
	c.readClock()
	if !c.isSuspended() && !c.isRivalEpoch(report.ClusterEpoch) {
		// In a new epoch, this member's counter would exceed every one of the present epoch.
		c.checkWitness(report.GreatestCounter, report.VotingCounter)
	}
	c.observeEpoch(report.ClusterEpoch)
	if !c.isSuspended() && !c.isRivalEpoch(report.ClusterEpoch) && report.TimeMs > 0 {
		c.routers.timeOrigins[report.Router] = report.TimeMs*int64(time.Millisecond) - int64(c.now)
	}
}

// HandleRouterReports completes Effects.QueryRouters.
func (c *Core) HandleRouterReports(reports []RouterReport) {
	c.readClock()
	c.routers.querying = false
	var greatestTimeMs int64
	for _, report := range reports {
		c.ObserveRouter(report)
		greatestTimeMs = max(greatestTimeMs, report.TimeMs)
	}
	if greatestTimeMs > 0 && c.now.Sub(c.routers.queriedAt) <= maxRouterQueryDuration {
		c.adoptRouterTime(greatestTimeMs*int64(time.Millisecond) - int64(c.routers.queriedAt))
	}
	c.checkRoutersForLeader(reports)
}

// checkMissedTime adds to the lease's age the time that the monotonic clock did not count,
// as in a paused or reverted virtual machine. Two sources must show it, out of the routers
// and the wall clock, so that neither one router nor one wall clock can end a lease.
func (c *Core) checkMissedTime() {
	renewal := &c.renewal
	if !renewal.renewed || !renewal.resumed && c.now.Sub(renewal.renewedAt) < clockCheckAge {
		return
	}
	if c.now.Sub(c.routers.queriedAt) >= clockCheckInterval {
		c.queryRouters()
	}
	if len(c.routers.timeOrigins) == 0 {
		return
	}
	origins := slices.AppendSeq([]int64{c.config.Clock.Wall().UnixNano() - int64(c.now)}, maps.Values(c.routers.timeOrigins))
	slices.Sort(origins)
	missed := time.Duration(origins[len(origins)-2] - c.time.origin)
	if missed < renewal.missed+minMissedTime {
		return
	}
	c.config.Logger.Warn("the monotonic clock has missed time, which is added to the lease's age", "missed", missed.Round(time.Millisecond))
	renewal.missed = missed
	if stored := c.disk.metadata.Renewal; stored != nil {
		stored.MissedNs = int64(missed)
		c.markMetadataDirty()
	}
}
