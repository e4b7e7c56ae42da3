package routerapi

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// maxSilentTickCount closes a connection after protocol.CloseTimeout without a byte. It
	// counts ticks, not time, so that a controller that was paused keeps its connections.
	maxSilentTickCount = int(protocol.CloseTimeout / protocol.StatusInterval)
	// recordRetention is how long a disconnected router's circuit records are kept.
	recordRetention = 30 * time.Second
)

func (g *Gateway) runTickLoop() {
	for g.ctx.Err() == nil {
		now := clock.ReadProcessClock()
		g.RefreshBeacon()
		g.RunTick(now)
		g.waitUntil(now.Add(protocol.StatusInterval), nil)
	}
}

// RunTick does what is due once in a protocol.StatusInterval. Calls must not overlap.
func (g *Gateway) RunTick(now clock.Instant) {
	connections := g.listConnections()
	g.digests.Store(g.network.ComputeDigests())
	g.advanceAddressDigests(connections)
	g.dropExpiredIngresses(now)
	g.auditRemovedRouters(now)
	for _, conn := range connections {
		conn.checkLiveness(g.tickedAt)
	}
	g.tickedAt = now
}

// checkLiveness does not take its own backlog for silence, since each closed connection would add a new one to that.
func (c *Connection) checkLiveness(previousTick clock.Instant) {
	if c.silentTickCount++; c.wire.LastReceived() >= previousTick || c.isReaderBusy.Load() {
		c.silentTickCount = 0
	}
	if c.silentTickCount >= maxSilentTickCount {
		c.wire.Close()
	}
}

// dropExpiredIngresses skips a locked ingress until the next tick, so that a long sweep delays no beacon.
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
