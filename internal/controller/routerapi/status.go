package routerapi

import (
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// RefreshBeacon signs the cluster time that the next statuses carry.
func (g *Gateway) RefreshBeacon() {
	state := g.ReadState()
	g.beacon.Store(g.SignBeacon(&state))
}

// SendStatuses sends a Status on each of connections, and closes those whose router is no longer valid.
// Calls may overlap unless they share a connection.
func (g *Gateway) SendStatuses(connections []*Connection) {
	g.lostPermissions.advance(g.options.ReadClock(), g.options.Store.Current())
	g.sendStatus(connections)
	// A state from before the connections were listed might lack a router.
	state := g.ReadState()
	for _, conn := range connections {
		conn.checkAuthentication(&state)
	}
}

func (g *Gateway) sendStatus(connections []*Connection) {
	state := g.ReadState()
	status := g.buildStatus(&state)
	message := &wirev1.ControllerMessage{Load: g.scheduler.Load(), Body: &wirev1.ControllerMessage_Status{Status: status}}
	var batch transport.Batch
	notices := g.newFeedNotices(state.Snapshot)
	directoryDigest := status.DirectoryDigest
	for _, conn := range connections {
		status.DirectoryDigest = conn.completeDirectoryDigest(directoryDigest)
		if status.Ready {
			status.Changes, status.Feed = conn.buildChanges(&state), notices.takeNotice(conn)
		}
		_ = conn.wire.SendMessage(&batch, protocol.Flow{}, protocol.FlagUrgent, message)
	}
	batch.Flush()
}

func (g *Gateway) isLeader(state *decision.State) bool {
	isLeader, _ := g.options.Witness.ReadProgress()
	return isLeader && state.Status.FollowsLeader()
}

func (g *Gateway) buildStatus(state *decision.State) *wirev1.Status {
	beacon := g.beacon.Load()
	if beacon == nil {
		// No device can log in without one, so a controller that has just become ready does not wait for the tick.
		beacon = g.SignBeacon(state)
		g.beacon.Store(beacon)
	}
	status := &wirev1.Status{
		Incarnation:     uint64(g.options.Incarnation),
		Ready:           state.Status.Ready,
		Index:           state.Snapshot.Index(),
		AgeMs:           state.AgeMs(),
		CanLogin:        state.CheckLease(lease.Login) == nil,
		CanDial:         state.CheckLease(lease.Dial) == nil,
		Beacon:          beacon,
		DiskCounter:     g.options.Witness.DiskCounter(),
		ClusterEpoch:    g.options.Witness.ClusterEpoch(),
		Region:          state.Snapshot.Controller(ids.Controller(g.options.Credentials.ID)).GetRegion(),
		HasMajority:     state.Status.HasMajority,
		IsLeader:        g.isLeader(state),
		ViewIndex:       state.Snapshot.ViewVersion(),
		CatalogIndex:    new(state.Snapshot.CatalogVersion()),
		KeySet:          g.DescribeKeySet(state.Snapshot),
		DirectoryDigest: g.computeDirectoryDigest(state.Snapshot),
		HeardDigest:     g.digests.Load().Heard,
		RouteDigest:     g.digests.Load().Routes,
		IsWarmingUp:     g.network.IsWarmingUp(),
		TicketExpiryMs:  state.ServeDeadlineMs(),
		SlowLinks:       g.network.ListSlowLinks(),
	}
	if status.Beacon != nil {
		status.BeaconAgeMs = max(0, state.Status.ClusterTime.UnixMilli()-status.Beacon.TimeMs)
	}
	return status
}

// checkAuthentication disconnects a router that was deleted or has a new key.
// It also ends a witness-only connection once the key can be checked, because
// the router repeats its reports only on a new one.
func (c *Connection) checkAuthentication(state *decision.State) {
	_, err := state.AuthenticateRouter(c.peer)
	switch {
	case err != nil && (state.Status.Ready || c.ingress != nil):
		c.gateway.refuse(c.wire, c.peer, err)
	case err == nil && c.ingress == nil:
		c.wire.CloseAfterFlush(flushTimeout)
	}
}
