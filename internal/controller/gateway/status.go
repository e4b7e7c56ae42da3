package gateway

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	statusInterval = 500 * time.Millisecond
	// statusSlotCount spreads the routers over the interval. Sent at once,
	// thousands of messages would queue in the network ahead of replies.
	statusSlotCount = 50
	// maxSilentTickCount closes a connection after 5 s without a frame. It
	// counts ticks, not time, so that a controller that was paused keeps its connections.
	maxSilentTickCount = 10
	// recordRetention is how long a disconnected router's circuit records are kept.
	recordRetention = 30 * time.Second
)

// runStatusLoop bypasses the scheduler, so no backlog of requests delays a Status.
func (g *Gateway) runStatusLoop() {
	var previousTick clock.Instant
	for {
		now, state := clock.ReadProcessClock(), g.authority.ReadState()
		if state.Status.Ready && g.configStale.Load() {
			g.configTrigger.signal()
		}
		g.beacon.Store(g.authority.SignBeacon(&state))
		g.dropExpiredIngresses(now)
		var slots [statusSlotCount][]*connection
		for _, conn := range g.listConnections() {
			conn.checkLiveness(previousTick)
			slot := conn.peer.ID % statusSlotCount
			slots[slot] = append(slots[slot], conn)
		}
		previousTick = now
		for slot, connections := range slots {
			g.sendStatus(connections)
			select {
			case <-time.After(now.Add(statusInterval * time.Duration(slot+1) / statusSlotCount).Sub(clock.ReadProcessClock())):
			case <-g.ctx.Done():
				return
			}
		}
	}
}

func (g *Gateway) sendStatus(connections []*connection) {
	state := g.authority.ReadState()
	status := g.buildStatus(&state)
	for _, conn := range connections {
		conn.send(status)
		conn.checkAuthentication()
	}
}

func (g *Gateway) buildStatus(state *decision.State) *wirev1.ControllerMessage {
	status := &wirev1.Status{
		Incarnation:     uint64(g.incarnation),
		Ready:           state.Status.Ready,
		Index:           state.Snapshot.Index(),
		AgeMs:           -1,
		CanLogin:        state.CheckLease(lease.Login) == nil,
		CanDial:         state.CheckLease(lease.Dial) == nil,
		Beacon:          g.beacon.Load(),
		DiskCounter:     g.witness.DiskCounter(),
		ClusterEpoch:    g.witness.ClusterEpoch(),
		TopologyVersion: g.network.Version(),
		Region:          state.Snapshot.Controller(g.id).GetRegion(),
	}
	if status.Beacon != nil {
		status.BeaconAgeMs = max(0, state.Status.ClusterTime.UnixMilli()-status.Beacon.TimeMs)
	}
	if state.Status.AgeKnown {
		status.AgeMs = state.Status.Age.Milliseconds()
	}
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Status{Status: status}}
}

func (c *connection) checkLiveness(previousTick clock.Instant) {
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
func (c *connection) checkAuthentication() {
	// A state from before the connection was accepted might lack its router.
	state := c.gateway.authority.ReadState()
	_, err := state.AuthenticateRouter(c.peer)
	switch {
	case err != nil && (state.Status.Ready || c.ingress != nil):
		c.refuse(err)
	case err == nil && c.ingress == nil:
		c.wire.CloseAfterFlush(flushTimeout)
	}
}

// dropExpiredIngresses skips a locked ingress until the next tick, so that a long sweep delays no Status.
func (g *Gateway) dropExpiredIngresses(now clock.Instant) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for id, router := range g.ingresses {
		if !router.mutex.TryLock() {
			continue
		}
		if router.conn == nil && now.Sub(router.disconnectedAt) > recordRetention {
			delete(g.ingresses, id)
		}
		router.mutex.Unlock()
	}
}
