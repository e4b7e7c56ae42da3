package routerapi

import (
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A router of v0.4.1 has no feed, and remembers what its statuses deny.

const (
	// One round of statuses carries maxRoundDenialCount denials in all, and one status at most maxStatusDenialCount.
	// The first status after a revocation may carry firstStatusDenialCount with any number of routers.
	maxRoundDenialCount    = 1 << 20
	maxStatusDenialCount   = 1 << 14
	firstStatusDenialCount = 1024
)

// addDenials completes changes, which covers what follows c.changesIndex.
func (c *Connection) addDenials(snapshot *store.Snapshot, changes *wirev1.Changes) {
	if changes.RevocationIndex != 0 {
		c.unsentRemovals = append(snapshot.RemovalsSince(c.changesIndex), c.unsentRemovals...)
	}
	c.gateway.lostPermissions.queueRemovals(c.gateway.options.ReadClock(), c, snapshot)
	if changes.Denials = c.takeDenials(snapshot, changes.RevocationIndex != 0); len(changes.Denials) > 0 {
		changes.RevocationIndex = snapshot.RevocationIndex()
	}
}

// takeDenials removes one status's share from unsentRemovals.
func (c *Connection) takeDenials(snapshot *store.Snapshot, isFirst bool) (denials []*wirev1.Denial) {
	limit := min(maxStatusDenialCount, 1+maxRoundDenialCount/max(1, snapshot.Count(apiv1.Kind_KIND_ROUTER)))
	if isFirst {
		limit = max(limit, firstStatusDenialCount)
	}
	for limit > 0 && len(c.unsentRemovals) > 0 {
		batch := c.unsentRemovals[0]
		count := min(limit, len(batch))
		denials = append(denials, decision.ListDenials(snapshot, batch[:count])...)
		if c.unsentRemovals[0] = batch[count:]; count == len(batch) {
			c.unsentRemovals[0], c.unsentRemovals = nil, c.unsentRemovals[1:]
		}
		limit -= count
	}
	return denials
}
