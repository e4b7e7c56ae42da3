// Package block enforces emergency denies until the log holds them.
//
// A pending block only removes access, so a minority may create one. It is a
// write with an actor, which the log checks again. It ends when committed state
// settles it: see settle. The store applies the same rules, so a controller or
// router that returns late cannot revive a lifted block.
package block

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	reconcileInterval = 500 * time.Millisecond
	// maxRequestAge is how long a command waits for a controller. It bounds how far a caller can backdate a block.
	maxRequestAge = 5 * time.Second
)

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
		dated := m.dateBlock(block)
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

// selectDecisionTime returns 0 if cluster time is unknown.
func selectDecisionTime(snapshot *store.Snapshot, id ids.Identity, status lease.Status) int64 {
	if status.ClusterTime.IsZero() {
		return 0
	}
	// An applied unblock precedes this block, even if its proposer's cluster time was ahead.
	decidedMs := status.ClusterTime.UnixMilli()
	for _, identity := range snapshot.ListSubjectIdentities(id) {
		decidedMs = max(decidedMs, identity.UnblockedMs+1)
	}
	return decidedMs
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

// Block denies target, and for staff every identity of its subject, on the authority
// of actor. It then commits the block or, failing that, shares it with the reachable peers.
// An invalid request.Proof is omitted. Without quorum this controller may be behind, so unless request has an ID, it blocks target's name too. target.ID may then be 0.
func (m *Manager) Block(ctx context.Context, actor *apiv1.Actor, request *apiv1.BlockRequest, target store.Identity) (*apiv1.BlockResponse, error) {
	proof, isConfirmed := request.Proof, request.IdentityId != 0
	status, snapshot := m.options.ReadStatus(), m.options.Store.Current()
	if proof.GetIdentity() != target.Name || !token.VerifyBlockRequest(actor.GetKey(), m.options.Credentials.ClusterID, proof) {
		proof = nil
	} else {
		// Routers hold the block, so it keeps no unknown field of any size.
		proof = &apiv1.BlockProof{Identity: proof.Identity, TimeMs: proof.TimeMs, Signature: proof.Signature}
	}
	decidedMs := selectDecisionTime(snapshot, target.ID, status)
	if decidedMs != 0 && request.Prepare {
		return &apiv1.BlockResponse{DecidedMs: decidedMs}, nil
	}
	if decidedMs != 0 && request.DecidedMs != 0 {
		if ageMs := status.ClusterTime.UnixMilli() - request.DecidedMs; ageMs > maxRequestAge.Milliseconds() || request.DecidedMs < 0 {
			return nil, apierror.New(apierror.Conflict, "the request arrived after age_ms=%d, so an unblock may have followed it; repeat the command", ageMs)
		}
		decidedMs = min(decidedMs, request.DecidedMs)
	}
	newBlock := func(id ids.Identity, name string) *apiv1.PendingBlock {
		block := &apiv1.PendingBlock{
			IdentityId: uint32(cmp.Or(id, ids.UnresolvedIdentity)), Identity: name, Actor: actor, Proof: proof,
			DecidedMs: decidedMs, Index: snapshot.Index(),
		}
		if block.DecidedMs == 0 {
			block.DecidedAt = m.readLocalTime()
		}
		return signBlock(m.options.Credentials, block)
	}
	blocks, response := []*apiv1.PendingBlock{newBlock(target.ID, target.Name)}, &apiv1.BlockResponse{}
	if err := checkBlock(snapshot, blocks[0]); err != nil && !mayExistLater(snapshot, blocks[0], err) {
		return nil, err
	}
	if m.settle(blocks[0]) == Lifted {
		return nil, apierror.New(apierror.Conflict, "an unblock of %q has followed this request", target.Name)
	}
	for _, identity := range snapshot.ListSubjectIdentities(target.ID) {
		response.Identities = append(response.Identities, identity.Name)
		if identity.ID != target.ID {
			blocks = append(blocks, newBlock(identity.ID, identity.Name))
		}
	}
	// A name without an ID may be misspelled, so it is not reported as an identity.
	if len(response.Identities) == 0 && target.ID != 0 {
		response.Identities = []string{target.Name}
	}
	for _, resolved := range m.resolveNames(blocks) {
		blocks, response.Identities = append(blocks, resolved), append(response.Identities, resolved.Identity)
	}
	if status.Quorum {
		defer m.withholdBlocks(blocks)()
	}
	if err := m.pending.addBlocks(blocks...); err != nil {
		return nil, err
	}
	if status.Quorum {
		m.Synchronize(ctx)
	}
	// If a peer has blocked the actor, reconcile commits the two in order.
	if !m.pending.containsIdentity(ids.Identity(actor.GetId())) {
		for _, block := range blocks {
			applied, err := m.commitBlock(ctx, block)
			if isRejection(err) {
				return nil, err
			} else if err != nil {
				break
			}
			response.Committed = true
			response.Index = applied.Index
			response.RegionDurable = applied.RegionDurable
		}
	}
	savedByController := map[string]bool{}
	if !response.Committed {
		if !isConfirmed && target.ID != 0 {
			blocks = append(blocks, newBlock(0, target.Name))
			if err := m.pending.addBlocks(blocks...); err != nil {
				return nil, err
			}
		}
		savedByController = m.exchangeBlocks(ctx, blocks)
	}
	savedByController[m.options.Credentials.Name] = response.Committed || m.pending.waitUntilSaved()
	response.Controllers = slices.Sorted(maps.Keys(savedByController))
	response.Unsaved = slices.DeleteFunc(slices.Clone(response.Controllers), func(name string) bool { return savedByController[name] })
	return response, nil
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
