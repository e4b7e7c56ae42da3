package gateway

import (
	"crypto/sha256"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const maxConfigPause = 500 * time.Millisecond

// configDigest identifies the content of a RouterConfig. It omits the index,
// so that a change is sent only to the routers that it affects.
type configDigest struct {
	clusterEpoch uint64
	content      [sha256.Size]byte
}

// readPlan returns a plan that is at least as recent as snapshot.
func (g *Gateway) readPlan(snapshot *store.Snapshot) *routing.Plan {
	g.planMutex.Lock()
	defer g.planMutex.Unlock()
	if g.plan == nil || g.plan.Index() < routing.ComputePlanIndex(snapshot) {
		g.plan = routing.NewPlan(snapshot)
	}
	return g.plan
}

// PushConfigs sends the configurations that have changed. Only transit routers are
// dialed, so the connection of an edge router changes none. Calls must not overlap.
func (g *Gateway) PushConfigs() {
	g.network.SetRouters(g.options.Store)
	plan := g.readPlan(g.options.Store.Current())
	if !g.configStale.Swap(false) && plan == g.pushedPlan {
		return
	}
	g.pushedPlan = plan
	for _, conn := range g.listConnections() {
		conn.pushConfig()
	}
}

func (c *Connection) pushConfig() {
	c.pushMutex.Lock()
	defer c.pushMutex.Unlock()
	g := c.gateway
	state := g.ReadState()
	if state.CheckLease(lease.Maintain) != nil {
		// The status loop starts another round once the controller is ready.
		g.configStale.Store(true)
		return
	}
	plan := g.readPlan(state.Snapshot)
	config := g.network.BuildRouterConfig(plan, c.id)
	if config == nil || c.ingress == nil {
		return
	}
	config.Roots, config.RenewBeforeMs = g.ListRoots(state.Snapshot), state.Snapshot.Settings().GetRenewBeforeMs()
	// Marshaling fails only for required fields, and proto3 has none.
	encoded, _ := config.MarshalVT()
	if digest := (configDigest{plan.ClusterEpoch(), sha256.Sum256(encoded)}); digest != c.sentConfig {
		c.sentConfig, config.Index = digest, plan.Index()
		c.send(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Config{Config: config}})
	}
}
