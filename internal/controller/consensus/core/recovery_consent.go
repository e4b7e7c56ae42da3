package core

// Routers connect to every controller, so they see a majority that the survivors cannot reach. A forced recovery needs their
// consent. A majority counts while its members reach each other, also if an election, an apply or a disk delays its renewals.

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// renewalGracePeriod covers the time for which routers report a dead leader's lease.
	renewalGracePeriod = lease.QuorumWindow + time.Second
	// majorityGracePeriod covers the time for which a controller reports a dead majority, and routers then repeat that.
	majorityGracePeriod = 3*peerTimeout + protocol.MajorityReportWindow
	// consentLifetime makes a recovery that waits for a log ask the routers again.
	consentLifetime = time.Second
)

type routerConsent struct {
	// isWaived is RecoveryOptions.IgnoreRouters.
	isWaived bool
	// objectedAt is the last objection, or the start of the recovery.
	givenAt, objectedAt clock.Instant
}

func (c *Core) hasRouterConsent() bool {
	consent := &c.recovery.consent
	return consent.isWaived || c.now.Sub(consent.givenAt) < consentLifetime
}

// showsRenewal is the only evidence that a router or a controller of v0.5.0 gives.
func showsRenewal(report RouterReport) bool {
	return report.LeaseAgeMs != nil && *report.LeaseAgeMs < lease.QuorumWindow.Milliseconds()
}

// showsUnreachableMajority leaves the controllers that this member reaches to checkQuorumLost, which knows of their disks.
func (c *Core) showsUnreachableMajority(report RouterReport) bool {
	return slices.ContainsFunc(report.MajorityControllerIds, func(id uint32) bool {
		return ids.Controller(id) != c.config.Self && !c.isReachable(c.findPeer(ids.Controller(id)))
	})
}

// checkRoutersForLeader records the routers' consent, or refuses the recovery once a dead majority cannot explain an objection.
func (c *Core) checkRoutersForLeader(reports []RouterReport) {
	recovery := c.recovery
	if recovery == nil || c.switchingEpoch || c.hasRouterConsent() || c.routers.queriedAt < recovery.startedAt || c.uptime < witnessWait {
		return
	}
	var objectors []ids.Router
	gracePeriod := majorityGracePeriod
	for _, report := range reports {
		if showsRenewal(report) {
			gracePeriod = renewalGracePeriod
		} else if !c.showsUnreachableMajority(report) {
			continue
		}
		objectors = append(objectors, report.Router)
	}
	// The answer that a timeout has cut off may be an objection.
	isComplete := c.now.Sub(c.routers.queriedAt) < protocol.WitnessQueryTimeout
	switch {
	case len(objectors) > 0 && c.now.Sub(recovery.startedAt) >= gracePeriod:
		c.failRecovery(apierror.New(apierror.Conflict, "recovery is refused because %d of %d routers, such as router_id=%d, hear a controller that has quorum. "+
			"A recovery would lose its writes: repair the network between the controllers, or switch that majority off. If the routers are wrong, pass --ignore-routers",
			len(objectors), len(reports), slices.Min(objectors)))
	case len(objectors) > 0:
		recovery.consent.objectedAt = c.now
	case isComplete || c.now.Sub(recovery.consent.objectedAt) >= renewalGracePeriod:
		recovery.consent.givenAt = c.now
	}
	c.advanceRecovery()
}
