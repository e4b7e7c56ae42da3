package routerapi

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxPresenceChanges bounds Changes.presence. Beyond it, routers ask again for everything.
	maxPresenceChanges = 8192
	// maxEagerConnections is the number of routers up to which a revocation or a new listener is worth an early round of statuses.
	maxEagerConnections = 64
	// urgentLossInterval is the least time between two early rounds for lost egresses, which lateness can cause without end.
	urgentLossInterval = 2 * time.Second
)

// CollectChanges records the changes of presence for the next statuses. It reports whether those name a router
// that routes must leave or a lost egress, and whether they may outdate a ticket. Calls must not overlap.
func (g *Gateway) CollectChanges() (outdatesRoutes, outdatesTickets bool) {
	state := g.ReadState()
	changes := g.network.CollectChanges(&state)
	addressed := addressedChanges{Changes: changes, presence: changes.GetPresence(), ownLostLinks: g.network.TakeOwnLostLinks(changes)}
	compacted, now := compactLosses(addressed), g.options.ReadClock()
	g.uncompactedChanges.update(addressed, now)
	g.changes.update(compacted, now)
	outdatesTickets = len(changes.GetPresence()) > 0 || state.Snapshot.AccessVersion() != g.collectedAccessVersion
	g.collectedAccessVersion = state.Snapshot.AccessVersion()
	isLossUrgent := len(compacted.lostEgresses) > 0 && now >= g.nextUrgentLossAt
	if isLossUrgent {
		g.nextUrgentLossAt = now.Add(urgentLossInterval)
	}
	return len(changes.GetAvoidedRouters()) > 0 || isLossUrgent, outdatesTickets
}

// announceChanges collects changes, and starts an early round of the statuses that carry them.
func (g *Gateway) announceChanges() {
	outdatesRoutes, outdatesTickets := g.CollectChanges()
	// A router of v0.4.1 asks the leader about every denial.
	isLeader := g.isLeader(new(g.ReadState()))
	isElected := isLeader && !g.wasLeader
	g.wasLeader = isLeader
	if isElected || outdatesRoutes || outdatesTickets && g.options.Store.Current().Count(apiv1.Kind_KIND_ROUTER) <= maxEagerConnections {
		g.requestEarlyStatuses()
	}
}

func (c *Connection) selectChangeLog() *changeLog {
	if c.lacksFeed() {
		return c.gateway.uncompactedChanges
	}
	return c.gateway.changes
}

// buildChanges returns what the router has not been told, or nil.
func (c *Connection) buildChanges(state *decision.State) *wirev1.Changes {
	snapshot := state.Snapshot
	var summarize summarizer
	if c.lacksFeed() {
		summarize = func(change *wirev1.ServiceChange) *wirev1.ServiceChange {
			return c.gateway.network.SummarizeChange(state, change)
		}
	}
	changes, isComplete := c.selectChangeLog().advance(c.id, &c.cursor, summarize)
	if c.reporter != nil && c.reporter.TakeOwnNewLinks() {
		changes.HasNewLinks = true
	}
	if !isComplete || len(changes.Presence) > maxPresenceChanges {
		// A router ignores a revocation index that it has heard, so the revocations wait for the next status.
		changes.Everything = true
		changes.Presence = nil
		return changes
	}
	if revocations := snapshot.RevocationsSince(c.changesIndex); !revocations.IsEmpty() {
		changes.RevocationIndex = snapshot.RevocationIndex()
		// After a divergence, the indexes before Lost were not common to all controllers either.
		changes.Everything = revocations.All || revocations.Lost != nil && protocol.EndsDivergence(c.gateway.options.Witness.ClusterEpoch())
		changes.Lost = revocations.Lost
		changes.Identities = protocol.ConvertIDs[uint32](revocations.Identities)
		changes.Services = protocol.ConvertIDs[uint32](revocations.Services)
		changes.Routers = protocol.ConvertIDs[uint32](revocations.Routers)
	}
	if c.lacksFeed() {
		c.addDenials(snapshot, changes)
	} else {
		c.addServiceStatements(state, changes)
	}
	c.changesIndex = max(c.changesIndex, snapshot.Index())
	if len(changes.Presence) == 0 && changes.SizeVT() == 0 {
		return nil
	}
	return changes
}

// addServiceStatements gives every router the new addresses and ports of a service. A host may first bind, or a client first dial,
// when only a controller that has missed the edit is left.
func (c *Connection) addServiceStatements(state *decision.State, changes *wirev1.Changes) {
	if added := state.Snapshot.ListReaddressedServices(c.changesIndex, protocol.KeySetLifetime); len(added) > 0 {
		c.unsentServices = slices.Compact(slices.Sorted(slices.Values(append(c.unsentServices, added...))))
	}
	for size := 0; len(c.unsentServices) > 0 && size < computeNoticeSize(state.Snapshot); c.unsentServices = c.unsentServices[1:] {
		service := state.Snapshot.Service(c.unsentServices[0])
		if service == nil {
			continue
		}
		statement, err := c.gateway.SignService(state, service)
		if err != nil {
			return
		}
		if len(statement.Encoded) <= feedPageSize {
			changes.ServiceStatements, size = append(changes.ServiceStatements, statement.Encoded), size+len(statement.Encoded)
		}
	}
}
