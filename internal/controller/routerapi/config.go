package routerapi

import (
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// staleConfigs holds the reasons, apart from a new plan, to check routers' configurations. The zero value is empty.
type staleConfigs struct {
	// mutex is a leaf.
	mutex       sync.Mutex
	connections []*Connection
	// movedTransits holds the transit routers with a new address. Only those are dialed.
	movedTransits []ids.Router
}

func (s *staleConfigs) addConnection(conn *Connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !conn.isConfigStale {
		conn.isConfigStale, s.connections = true, append(s.connections, conn)
	}
}

func (s *staleConfigs) addMovedTransit(id ids.Router) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.movedTransits = append(s.movedTransits, id)
}

func (s *staleConfigs) takeAll() (connections []*Connection, movedTransits []ids.Router) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, conn := range s.connections {
		conn.isConfigStale = false
	}
	connections, movedTransits, s.connections, s.movedTransits = s.connections, s.movedTransits, nil, nil
	return connections, movedTransits
}

// PushConfigs sends the configurations that have changed. Calls must not overlap.
func (g *Gateway) PushConfigs() {
	state := g.ReadState()
	plan := g.network.UpdatePlan(state.Snapshot)
	stale, movedTransits := g.staleConfigs.takeAll()
	changed, isAll := plan.ListChangedRouters(g.pushedPlan)
	g.pushedPlan = plan
	for _, id := range movedTransits {
		changed = append(changed, protocol.ConvertIDs[ids.Router](plan.ListDialers(id))...)
	}
	slices.Sort(changed)
	if isAll || len(changed) > 0 {
		stale = append(stale, slices.DeleteFunc(g.listConnections(), func(conn *Connection) bool {
			_, isChanged := slices.BinarySearch(changed, conn.id)
			return !isAll && !isChanged
		})...)
	}
	for _, conn := range stale {
		conn.pushConfig()
	}
}

// observeConfigIndex notices a configuration from another controller. Its change may have been reverted before this one built a plan.
func (c *Connection) observeConfigIndex(heldIndex uint64) {
	c.heldConfigIndex.Store(heldIndex)
	if heldIndex > c.checkedConfigIndex.Load() && heldIndex <= routing.ComputePlanIndex(c.gateway.options.Store.Current()) {
		c.gateway.staleConfigs.addConnection(c)
	}
}

func (c *Connection) pushConfig() {
	c.pushMutex.Lock()
	defer c.pushMutex.Unlock()
	if c.ingress == nil || c.ingress.conn.Load() != c {
		return
	}
	g := c.gateway
	state := g.ReadState()
	if state.CheckLease(lease.Maintain) != nil {
		// PushConfigs tries again, until the controller is ready.
		g.staleConfigs.addConnection(c)
		return
	}
	plan := g.network.UpdatePlan(state.Snapshot)
	config := g.network.BuildRouterConfig(plan, c.id)
	// A router takes a configuration for the proof that its key is enrolled.
	if _, refusal := state.AuthenticateRouter(c.peer); refusal != nil || config == nil {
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
