// Package block enforces emergency denies until the log holds them.
//
// A block stays in force until committed state settles it, and a settled block never applies again. Each block has an ID,
// which the log records when it commits or lifts the block, so a controller or router that returns late cannot revive
// a lifted block, and no unblock lifts one that it has not seen. A pending block only removes access, so a minority may
// create one. It is a write with an actor, which the log checks again.
package block

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const reconcileInterval = 500 * time.Millisecond

// Options holds the dependencies of a Manager. All but Clock are required.
type Options struct {
	// Credentials supplies the controller's ID, name and node key, which never change.
	Credentials   *pki.Credentials
	FS            vfs.FS
	Clock         clock.Clock
	DataDirectory string
	Store         *store.Store
	ReadStatus    func() lease.Status
	Commit        func(context.Context, *apiv1.Transaction) (*apiv1.ApplyResponse, error)
	// Share calls BlockService.ShareBlocks on a peer.
	Share  func(context.Context, *apiv1.Controller, *apiv1.PendingBlocks) (*apiv1.ShareBlocksResponse, error)
	Logger *slog.Logger
}

// Manager is safe for concurrent use.
type Manager struct {
	options Options
	pending *set
	// hasAskedPeers is set once, when the first exchange of this process ends.
	hasAskedPeers atomic.Bool
	// synchronizedAt is the process clock's reading at the last observation of a
	// quorum that has lasted since an exchange, or 0.
	synchronizedAt   atomic.Int64
	synchronizations singleflight.Group
	// withheld has as keys the blocks whose first commit has run for less than reconcileInterval. See withholdBlocks.
	withheld sync.Map
	// decisionInstants maps the blockKey of each pending block of a name that this process has made to its clock.Instant. See correctDate.
	decisionInstants sync.Map
}

// Load reads the blocks that the data directory holds.
func Load(options Options) (*Manager, error) {
	options.Clock = cmp.Or[clock.Clock](options.Clock, clock.System{})
	pending, err := loadSet(options.FS, options.DataDirectory)
	return &Manager{options: options, pending: pending}, err
}

// SetEnforcer passes enforce the identities of all pending blocks, now and within each change.
func (m *Manager) SetEnforcer(enforce func([]ids.Identity)) { m.pending.setEnforcer(enforce) }

// Run saves, shares and commits pending blocks until ctx ends. With none pending
// it writes nothing, and calls peers only at the start and when quorum returns.
func (m *Manager) Run(ctx context.Context) {
	savesEnded := make(chan struct{})
	go func() {
		defer close(savesEnded)
		m.pending.saveChanges(ctx, m.options.Logger)
	}()
	defer func() {
		// A stalled disk could block a save forever.
		select {
		case <-savesEnded:
		case <-time.After(saveTimeout):
		}
	}()
	m.askPeersAtStart(ctx)
	var loops sync.WaitGroup
	defer loops.Wait()
	// A commit may take longer than maxObservationGap.
	loops.Go(func() { runPeriodically(ctx, m.observeQuorum) })
	loops.Go(func() { m.followLog(ctx) })
	runPeriodically(ctx, m.reconcile)
}

// followLog drops a block as soon as an unblock has lifted it.
func (m *Manager) followLog(ctx context.Context) {
	for ctx.Err() == nil {
		changed, snapshot := m.options.Store.Changed(), m.options.Store.Current()
		for _, block := range m.pending.listBlocks() {
			if identity, _ := snapshot.Identity(ids.Identity(block.IdentityId)); identity.UnblockedMs != 0 && m.settle(block) == Lifted {
				m.pending.replaceBlock(block, nil)
			}
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

func runPeriodically(ctx context.Context, step func(context.Context)) {
	ticker := time.NewTicker(reconcileInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		step(ctx)
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}

func (m *Manager) reconcile(ctx context.Context) {
	m.refreshBlocks()
	if len(m.pending.listBlocks()) == 0 {
		return
	}
	if m.options.ReadStatus().Quorum {
		m.Synchronize(ctx)
		m.refreshBlocks()
	}
	// Oldest first, so that a block of an actor precedes the blocks that the actor made after it.
	for _, block := range m.pending.listBlocks() {
		// A block with neither actor nor signer is a peer's copy of a committed one, if this state is behind it.
		isCommitted := block.Actor == nil && block.SignerId == 0 && m.options.Store.Current().Index() < block.Index
		if block.DecidedMs == 0 || isCommitted || m.settle(block) != Pending {
			continue
		}
		if _, err := m.commitBlock(ctx, block); err != nil && !isRejection(err) {
			break
		}
	}
	m.refreshBlocks()
	if blocks := m.pending.listBlocks(); len(blocks) > 0 {
		m.exchangeAfterLookup(ctx, blocks)
	}
}

// refreshBlocks drops the settled blocks, and dates and signs those that need it.
func (m *Manager) refreshBlocks() {
	snapshot := m.options.Store.Current()
	for _, block := range m.pending.listBlocks() {
		dated := m.correctDate(m.dateBlock(block))
		hasLostSigner := snapshot.Index() >= block.Index && snapshot.Controller(ids.Controller(block.SignerId)) == nil
		switch settlement := m.settle(dated); {
		case settlement == Refused:
			m.dropRefused(block, checkBlock(snapshot, block))
		case settlement != Pending:
			m.pending.replaceBlock(block, nil)
		case dated != block:
			m.pending.replaceBlock(block, dated)
		case hasLostSigner && block.SignerId != m.options.Credentials.ID:
			m.pending.replaceBlock(block, signBlock(m.options.Credentials, block))
		}
	}
	for key := range m.decisionInstants.Range {
		if m.pending.findBlock(key.(blockKey)) == nil {
			m.decisionInstants.Delete(key)
		}
	}
	// At the limit, the block of the name is still committed.
	_ = m.pending.addBlocks(m.resolveNames(m.pending.listBlocks())...)
}

// resolveNames returns a block for each identity that has the name of one of blocks here, and for the others of its subject.
func (m *Manager) resolveNames(blocks []*apiv1.PendingBlock) (resolved []*apiv1.PendingBlock) {
	snapshot := m.options.Store.Current()
	for _, named := range blocks {
		if !isByName(named) || m.settle(named) != Pending {
			continue
		}
		for _, identity := range snapshot.ListNamedIdentities(named.Identity) {
			block := named.CloneVT()
			block.IdentityId, block.Identity, block.Index = uint32(identity.ID), identity.Name, max(named.Index, snapshot.Index())
			if held := m.pending.findBlock(newBlockKey(block)); (held == nil || compareDecisions(block, held) > 0) && m.settle(block) == Pending {
				resolved = append(resolved, signBlock(m.options.Credentials, block))
			}
		}
	}
	return resolved
}

func (m *Manager) dropRefused(block *apiv1.PendingBlock, reason error) {
	m.options.Logger.Warn("the log refused an emergency block", "identity", block.Identity, "actor_id", block.Actor.GetId(), "error", reason)
	m.pending.replaceBlock(block, nil)
}

// commitBlock ends the pending block if the log accepts or rejects it.
func (m *Manager) commitBlock(ctx context.Context, block *apiv1.PendingBlock) (*apiv1.ApplyResponse, error) {
	if err := lease.Check(lease.Write, m.options.ReadStatus(), lease.Limits{}); err != nil {
		return nil, err
	}
	applied, err := m.options.Commit(ctx, buildTransaction(block))
	if isRejection(err) {
		// The commit may have brought the state in which the name is deleted and its person has another device.
		_ = m.pending.addBlocks(m.resolveNames([]*apiv1.PendingBlock{block})...)
		m.dropRefused(block, err)
	} else if err == nil {
		m.pending.replaceBlock(block, nil)
	}
	return applied, err
}

// ApplyPending returns the state that snapshot would have once the pending blocks have committed.
func (m *Manager) ApplyPending(snapshot *store.Snapshot) *store.Snapshot {
	for _, block := range m.pending.listBlocks() {
		if next, _, err := snapshot.Apply(snapshot.Index()+1, buildTransaction(block)); err == nil {
			snapshot = next
		}
	}
	return snapshot
}

// ListPending returns the names of the identities with an uncommitted block, sorted.
func (m *Manager) ListPending() []string {
	var names []string
	for _, block := range m.pending.listBlocks() {
		names = append(names, block.Identity)
	}
	slices.Sort(names)
	return slices.Compact(names)
}
