package routerapi

import (
	"crypto/sha256"

	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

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
	if !g.isConfigStale.Swap(false) && plan == g.pushedPlan {
		return
	}
	g.pushedPlan = plan
	for _, conn := range g.listConnections() {
		conn.pushConfig()
	}
}

// observeConfigIndex notices a configuration from another controller. Its change may have been reverted before this one built a plan.
func (c *Connection) observeConfigIndex(heldIndex uint64) {
	c.heldConfigIndex.Store(heldIndex)
	if heldIndex > c.checkedConfigIndex.Load() && heldIndex <= routing.ComputePlanIndex(c.gateway.options.Store.Current()) {
		c.gateway.isConfigStale.Store(true)
	}
}

func (c *Connection) pushConfig() {
	c.pushMutex.Lock()
	defer c.pushMutex.Unlock()
	g := c.gateway
	state := g.ReadState()
	if state.CheckLease(lease.Maintain) != nil {
		// PushConfigs tries again, until the controller is ready.
		g.isConfigStale.Store(true)
		return
	}
	plan := g.readPlan(state.Snapshot)
	config := g.network.BuildRouterConfig(plan, c.id)
	// A router takes a configuration for the proof that its key is enrolled.
	if _, refusal := state.AuthenticateRouter(c.peer); refusal != nil || config == nil || c.ingress == nil {
		return
	}
	config.Roots, config.RenewBeforeMs = g.ListRoots(state.Snapshot), state.Snapshot.Settings().GetRenewBeforeMs()
	// The digest has the cluster epoch in place of the index, so that a change is sent only to the routers that it affects.
	config.Index = plan.ClusterEpoch()
	encoded, _ := config.MarshalVT() // The generated encoder has no failure case.
	heldIndex := c.heldConfigIndex.Load()
	if heldIndex == plan.Index() {
		c.checkedConfigIndex.Store(heldIndex)
	}
	if digest := sha256.Sum256(encoded); digest != c.sentConfig || heldIndex > c.checkedConfigIndex.Load() && heldIndex < plan.Index() {
		c.checkedConfigIndex.Store(plan.Index())
		c.sentConfig, config.Index = digest, plan.Index()
		c.send(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Config{Config: config}})
	}
}
