package dataplane

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// beaconInterval is longer than a gateway's, because signatures dominate the cost of a seed.
	beaconInterval = 30 * time.Second
	// collectInterval is a gateway's time between early statuses.
	collectInterval = 100 * time.Millisecond
	// recordRetention is as in package gateway.
	recordRetention = 30 * time.Second
)

// controller models consensus and the gateway around the real store, decisions, routing and circuit tables.
type controller struct {
	*process
	credentials *pki.Credentials
	// store, lease and pendingBlocks survive a restart.
	store         *store.Store
	lease         *lease.Lease
	pendingBlocks []*pendingBlock
	// appliedCount is the number of log entries in store, and appliedEpoch the cluster epoch of the last.
	appliedCount int
	appliedEpoch *wirev1.ClusterEpoch
	// backgroundDelay is how long the requests of a gateway's last class wait.
	backgroundDelay time.Duration
	// isolationCount is the number of faults that cut it off from its peers.
	isolationCount int
	isRemoved      bool
	// isLagging says that it votes, and applies nothing.
	isLagging bool

	incarnation uint64
	authority   *decision.Authority
	network     *routing.Network
	plan        *routing.Plan
	beacon      *wirev1.Beacon
	// swept is the state of the last sweep.
	swept decision.State
	// peers is indexed like world.routers.
	peers []*peer
}

// peer is what a controller holds for one router.
type peer struct {
	*controller
	id ids.Router
	// conn is nil since disconnectedAt.
	conn           *connection
	disconnectedAt clock.Instant
	reporter       *routing.Reporter
	table          *circuit.Table
	// changesIndex is the index of the last Status, and changes what presence has done since.
	changesIndex    uint64
	changes         *wirev1.Changes
	sentConfig      *wirev1.RouterConfig
	silentTickCount int
}

func (w *world) addController(id int) {
	c := &controller{store: store.New()}
	c.process = w.addProcess(fmt.Sprint("controller-", id), id%2, c.startGateway)
	c.controller = c
	c.credentials = w.credentials.issued[c.name]
	c.lease = lease.New(c)
	w.controllers = append(w.controllers, c)
}

func (c *controller) canReachPeers() bool { return c.state == stateRunning && c.isolationCount == 0 }

func (c *controller) startGateway(now clock.Instant) {
	c.incarnation = c.random.Uint64() | 1
	c.authority = decision.New(c.credentials, c.store, c.lease)
	c.network = routing.NewNetwork(routing.Options{
		Controller: ids.Controller(c.credentials.ID), ClusterID: c.credentials.ClusterID, ExchangeKey: c.credentials.ExchangeKey(), ReadClock: c.readProcessClock,
	})
	c.accept = c.acceptRouter
	c.beacon = nil
	c.peers = nil
	for _, r := range c.routers {
		c.peers = append(c.peers, &peer{controller: c, id: r.id, table: circuit.NewTable(r.id, 0)})
	}
	if c.startCount == 1 {
		c.applyEntry()
		c.renewLease()
	}
	c.swept = c.authority.ReadState()
	c.applyState()
	c.followLeader(now)
	c.runPeriodically(protocol.StatusInterval, c.runTick)
	c.runPeriodically(collectInterval, c.collectChanges)
}

func (c *controller) applyEntry() {
	entry := c.log[c.appliedCount]
	c.appliedCount++
	if entry.command != nil {
		must(c.store.Apply(entry.index, clusterStart, entry.command))
	} else {
		c.appliedEpoch = c.clusterEpoch
	}
	c.store.Publish(entry.index)
}

func (c *controller) renewLease() {
	c.lease.Store(lease.Record{Ready: true, Renewed: true, RenewedAt: c.now, TimeOrigin: clusterStart})
}

// followLeader exchanges pending blocks with the peers, and with a quorum applies the log and renews the lease.
func (c *controller) followLeader(clock.Instant) {
	if !c.canReachPeers() {
		return
	}
	for _, other := range c.controllers {
		for _, pending := range other.pendingBlocks {
			if other.canReachPeers() {
				c.acceptBlock(pending)
			}
		}
	}
	if c.findLeader() == nil || c.isLagging {
		return
	}
	for _, pending := range c.pendingBlocks {
		if pending.index == 0 {
			pending.index = c.commit(store.Put(pending.blocked.newIdentity(true)))
		}
	}
	c.renewLease()
	if c.appliedCount < len(c.log) {
		for c.appliedCount < len(c.log) {
			c.applyEntry()
		}
		c.applyState()
	}
}

func (c *controller) hasApplied(lost *revocation) bool {
	return lost.index != 0 && c.store.Current().Index() >= lost.index
}

// acceptBlock reports whether the block is still pending here.
func (c *controller) acceptBlock(offered *pendingBlock) bool {
	if !c.hasApplied(offered.revocation) && !slices.Contains(c.pendingBlocks, offered) {
		c.pendingBlocks = append(c.pendingBlocks, offered)
		c.applyState()
	}
	return !c.hasApplied(offered.revocation)
}

// applyState follows a change of the store or of the pending blocks.
func (c *controller) applyState() {
	hadBlocks := len(c.pendingBlocks) > 0
	c.pendingBlocks = slices.DeleteFunc(c.pendingBlocks, func(pending *pendingBlock) bool { return c.hasApplied(pending.revocation) })
	var blocked []ids.Identity
	for _, pending := range c.pendingBlocks {
		blocked = append(blocked, pending.blocked.id)
		pending.knownAt[c] = cmp.Or(pending.knownAt[c], c.now)
	}
	for _, lost := range c.revocations {
		if c.hasApplied(lost) {
			lost.knownAt[c] = cmp.Or(lost.knownAt[c], c.now)
		}
	}
	if hadBlocks {
		c.authority.SetBlocks(blocked)
	}
	c.network.SetRouters(c.store)
	c.plan = routing.NewPlan(c.store.Current())
	c.sweepCircuits()
	for _, p := range c.peers {
		if hadBlocks {
			p.pushBlocks()
		}
		p.pushConfig()
	}
}

func (c *controller) sweepCircuits() {
	scope, current := new(decision.Scope), c.authority.ReadState()
	scope.AddChanges(&c.swept, &current)
	c.swept = current
	for _, p := range c.peers {
		if denied, _ := p.table.Sweep(scope, &current); denied.Len() > 0 {
			p.send(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Revoke{Revoke: &wirev1.Revoke{
				Index: current.Snapshot.Index(), Epoch: uint64(p.table.Epoch()), Sequences: denied.Revoked, ResumableSequences: denied.Detached,
			}}})
		}
	}
}

func (c *controller) runTick(now clock.Instant) {
	c.followLeader(now)
	if len(c.revocations) > 0 {
		c.sweepCircuits()
	}
	for _, p := range c.peers {
		p.silentTickCount++
		switch {
		case p.conn == nil && p.table.Len() > 0 && now.Sub(p.disconnectedAt) > recordRetention:
			p.table = circuit.NewTable(p.id, 0)
		case p.conn != nil && p.silentTickCount > int(protocol.CloseTimeout/protocol.StatusInterval):
			p.conn.Close()
		}
	}
	c.sendStatuses(c.peers...)
}

// collectChanges sends an early Status when a gateway would.
func (c *controller) collectChanges(clock.Instant) {
	state := c.authority.ReadState()
	changes := c.network.CollectChanges(&state)
	if changes == nil {
		return
	}
	// These are collected from maps.
	slices.SortFunc(changes.LostRouters, func(a, b *wirev1.RouterIncarnation) int { return cmp.Compare(a.RouterId, b.RouterId) })
	slices.SortFunc(changes.LostLinks, func(a, b *wirev1.Link) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To)) })
	slices.Sort(changes.AvoidedRouters)
	for _, p := range c.peers {
		p.changes = cmp.Or(p.changes, new(wirev1.Changes))
		proto.Merge(p.changes, changes)
	}
	if len(changes.AvoidedRouters) > 0 || len(changes.Presence) > 0 && !c.isLargeCluster {
		c.sendStatuses(c.peers...)
	}
}

func (c *controller) sendStatuses(receivers ...*peer) {
	state := c.authority.ReadState()
	nowMs := state.Status.ClusterTime.UnixMilli()
	if nowMs-c.beacon.GetTimeMs() >= beaconInterval.Milliseconds() {
		c.beacon = c.authority.SignBeacon(&state)
	}
	status := &wirev1.Status{
		Incarnation: c.incarnation, Ready: true, Index: state.Snapshot.Index(), AgeMs: state.AgeMs(),
		CanLogin: state.CheckLease(lease.Login) == nil, CanDial: state.CheckLease(lease.Dial) == nil,
		Beacon: c.beacon, BeaconAgeMs: nowMs - c.beacon.GetTimeMs(), Region: regionNames[c.region],
		IsLeader: c.findLeader() == c && state.Status.Quorum, ViewIndex: state.Snapshot.ViewVersion(), TicketExpiryMs: state.ServeDeadlineMs(),
		IsWarmingUp: c.network.IsWarmingUp(), ClusterEpoch: c.appliedEpoch,
	}
	for _, p := range receivers {
		status.Changes = p.takeChanges(state.Snapshot)
		p.send(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Status{Status: status}})
	}
}

func (p *peer) takeChanges(snapshot *store.Snapshot) *wirev1.Changes {
	changes := p.changes
	p.changes = nil
	revocations := snapshot.RevocationsSince(p.changesIndex)
	p.changesIndex = max(p.changesIndex, snapshot.Index())
	if revocations.IsEmpty() {
		return changes
	}
	changes = cmp.Or(changes, new(wirev1.Changes))
	changes.RevocationIndex = snapshot.RevocationIndex()
	changes.Everything = revocations.All
	changes.Lost = revocations.Lost
	changes.Identities = convertIDs(revocations.Identities)
	changes.Services = convertIDs(revocations.Services)
	changes.Routers = convertIDs(revocations.Routers)
	return changes
}

func convertIDs[ID ~uint32](typed []ID) (converted []uint32) {
	for _, id := range typed {
		converted = append(converted, uint32(id))
	}
	slices.Sort(converted)
	return converted
}

func (p *peer) send(message *wirev1.ControllerMessage) {
	if p.conn != nil {
		p.conn.SendMessage(protocol.Flow{}, protocol.FlagUrgent, message)
	}
}

func (p *peer) pushConfig() {
	if p.conn == nil {
		return
	}
	config := p.network.BuildRouterConfig(p.plan, p.id)
	config.Index = p.plan.Index()
	if !config.EqualVT(p.sentConfig) {
		p.sentConfig = config
		p.send(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Config{Config: config}})
	}
}

func (p *peer) pushBlocks() {
	list := &wirev1.BlockList{Index: p.store.Current().Index()}
	for _, pending := range p.pendingBlocks {
		list.Blocks = append(list.Blocks, &wirev1.RelayedBlock{IdentityId: uint32(pending.blocked.id), SignedBlock: binary.BigEndian.AppendUint32(nil, uint32(pending.number))})
	}
	p.send(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Blocks{Blocks: list}})
}
