package routerapi

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// earlyStatusInterval replaces protocol.StatusInterval for one round after an urgent change.
	earlyStatusInterval = 100 * time.Millisecond
	// The routers are spread over up to maxSlotCount slots of the interval. Sent at once, thousands of
	// messages would queue in the network ahead of replies. Each slot costs a wake-up, so it has minSlotSize routers.
	maxSlotCount = 50
	minSlotSize  = 64
	// maxSilentTickCount closes a connection after protocol.CloseTimeout without a byte. It
	// counts ticks, not time, so that a controller that was paused keeps its connections.
	maxSilentTickCount = int(protocol.CloseTimeout / protocol.StatusInterval)
	// recordRetention is how long a disconnected router's circuit records are kept.
	recordRetention = 30 * time.Second
)

// runStatusLoop bypasses the scheduler, so no backlog of requests delays a Status.
func (g *Gateway) runStatusLoop() {
	// earlySlotCount is how many more slots follow each other at the pace of earlyStatusInterval.
	var earlySlotCount int
	for g.ctx.Err() == nil {
		dueAt, connections := clock.ReadProcessClock(), g.listConnections()
		if g.tickedAt == 0 || dueAt.Sub(g.tickedAt) >= protocol.StatusInterval {
			g.RefreshBeacon()
			g.RunTick(dueAt)
		}
		// The number of enrolled routers seldom changes, so a router keeps its slot.
		slots := make([][]*Connection, min(1+g.options.Store.Current().Count(apiv1.Kind_KIND_ROUTER)/minSlotSize, maxSlotCount))
		for _, conn := range connections {
			slot := int(conn.peer.ID) % len(slots)
			slots[slot] = append(slots[slot], conn)
		}
		for _, slot := range slots {
			g.SendStatuses(slot)
			earlyAt := dueAt.Add(earlyStatusInterval / time.Duration(len(slots)))
			if earlySlotCount = max(0, earlySlotCount-1); earlySlotCount > 0 {
				dueAt = earlyAt
			} else if dueAt = dueAt.Add(protocol.StatusInterval / time.Duration(len(slots))); g.waitUntil(dueAt, g.statusTrigger) {
				earlySlotCount = len(slots)
				dueAt = max(earlyAt, clock.ReadProcessClock())
			}
			g.waitUntil(dueAt, nil)
		}
	}
}

// waitUntil returns true if wake is signaled before dueAt. It does not yield after dueAt, because
// under overload each wait queues behind thousands of readers.
func (g *Gateway) waitUntil(dueAt clock.Instant, wake <-chan struct{}) bool {
	remaining := dueAt.Sub(clock.ReadProcessClock())
	if remaining <= 0 {
		return false
	}
	select {
	case <-wake:
		return true
	case <-time.After(remaining):
	case <-g.ctx.Done():
	}
	return false
}

// RefreshBeacon signs the cluster time that the next statuses carry.
func (g *Gateway) RefreshBeacon() {
	state := g.ReadState()
	g.beacon.Store(g.SignBeacon(&state))
}

// RunTick does what is due once in a protocol.StatusInterval, however early the statuses are. Calls must not overlap.
func (g *Gateway) RunTick(now clock.Instant) {
	g.digests.Store(g.network.ComputeDigests())
	g.dropExpiredIngresses(now)
	g.auditRemovedRouters(now)
	for _, conn := range g.listConnections() {
		conn.checkLiveness(g.tickedAt)
	}
	g.tickedAt = now
}

// SendStatuses sends a Status on each of connections, and closes those whose router is no longer valid.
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
	for _, conn := range connections {
		if status.Ready {
			status.Changes, status.Feed = conn.buildChanges(&state), notices.takeNotice(conn)
		}
		_ = conn.wire.SendMessage(&batch, protocol.Flow{}, protocol.FlagUrgent, message)
	}
	batch.Flush()
}

func (g *Gateway) isLeader(state *decision.State) bool {
	isLeader, _ := g.options.Witness.ReadProgress()
	return isLeader && state.Status.Quorum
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
		IsLeader:        g.isLeader(state),
		ViewIndex:       state.Snapshot.ViewVersion(),
		KeySet:          g.DescribeKeySet(state.Snapshot),
		DirectoryDigest: g.computeDirectoryDigest(state.Snapshot),
		HeardDigest:     g.digests.Load().Heard,
		IsWarmingUp:     g.network.IsWarmingUp(),
		TicketExpiryMs:  state.ServeDeadlineMs(),
		SlowLinks:       g.network.ListSlowLinks(),
	}
	if status.Beacon != nil {
		status.BeaconAgeMs = max(0, state.Status.ClusterTime.UnixMilli()-status.Beacon.TimeMs)
	}
	return status
}

func (c *Connection) checkLiveness(previousTick clock.Instant) {
	if c.silentTickCount++; c.wire.LastReceived() >= previousTick {
		c.silentTickCount = 0
	}
	if c.silentTickCount >= maxSilentTickCount {
		c.wire.Close()
	}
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

// dropExpiredIngresses skips a locked ingress until the next tick, so that a long sweep delays no Status.
func (g *Gateway) dropExpiredIngresses(now clock.Instant) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, router := range g.ingresses.CloneValues() {
		if conn := router.conn.Load(); conn != nil {
			router.heardAt.Store(int64(conn.wire.LastReceived()))
		}
		if !router.mutex.TryLock() {
			continue
		}
		if router.conn.Load() == nil && now.Sub(router.disconnectedAt) > recordRetention {
			g.auditLostCircuits(router)
			g.ingresses.Delete(router.id)
		}
		router.mutex.Unlock()
	}
}
