package dataplane

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// controller models consensus and the exchange of pending blocks, around the real gateway and store.
// It implements routerapi.Witness and routerapi.BlockRelay.
type controller struct {
	*process
	// lacksFeed makes the controller ignore each subscription to the feed, as v0.4.1 does.
	lacksFeed   bool
	credentials *pki.Credentials
	// store, lease and pendingBlocks survive a restart.
	store         *store.Store
	lease         *lease.Lease
	pendingBlocks []*pendingBlock
	// appliedCount is the number of log entries in store, and appliedEpoch the cluster epoch of the last.
	appliedCount int
	appliedEpoch *wirev1.ClusterEpoch
	appliedState *committedState
	// backgroundDelay is how long the requests of the gateway's last class wait.
	backgroundDelay time.Duration
	// isolationCount is the number of faults that cut it off from its peers.
	isolationCount int
	isRemoved      bool
	// isLagging says that it votes, and applies nothing.
	isLagging bool
	// The lease has been renewed without a gap from currentSince to renewedAt.
	currentSince, renewedAt clock.Instant

	gateway  *routerapi.Gateway
	presence *presence.Table
	// accepted holds the connections that gateway serves.
	accepted []*routerapi.Connection
	// failedDials holds the audit events of dials that found no host.
	failedDials []routerapi.AuditEvent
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

func (c *controller) applyEntry() {
	entry := c.log[c.appliedCount]
	c.appliedCount++
	if entry.command != nil {
		must(c.store.Apply(entry.index, clusterStart, entry.command))
	} else {
		c.appliedEpoch = c.clusterEpoch
	}
	c.store.Publish(entry.index)
	c.appliedState = c.oracle.recordState(c.appliedState, entry, c.store.Current())
}

func (c *controller) renewLease() {
	if c.now.Sub(c.renewedAt) > time.Second {
		c.currentSince = c.now
	}
	c.renewedAt, c.appliedState.currentAt = c.now, c.now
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
			c.appliedState.currentAt = c.now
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
		c.gateway.SetBlocks(blocked)
		c.gateway.PushBlocks()
	}
	c.gateway.SweepCircuits()
	c.gateway.PushConfigs()
}

func (c *controller) DiskCounter() *wirev1.DiskCounter                { return nil }
func (c *controller) ClusterEpoch() *wirev1.ClusterEpoch              { return c.appliedEpoch }
func (c *controller) ObserveRouter(ids.Router, *wirev1.WitnessReport) {}

func (c *controller) ReadProgress() (isLeader bool, commitIndex uint64) {
	return c.findLeader() == c, c.store.Current().Index()
}

// ReadIndex is never called, because controlWire models the rounds.
func (c *controller) ReadIndex(context.Context) (uint64, error) { return 0, errors.ErrUnsupported }

func (c *controller) ListSigned() (signed []*apiv1.PendingBlock) {
	for _, pending := range c.pendingBlocks {
		signed = append(signed, &apiv1.PendingBlock{IdentityId: uint32(pending.blocked.id), DecidedMs: int64(pending.number)})
	}
	return signed
}

func (c *controller) AcceptBlock(relayed *apiv1.PendingBlock) (isPending bool) {
	return c.acceptBlock(c.blocks[relayed.DecidedMs])
}
