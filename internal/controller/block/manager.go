package block

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	reconcileInterval = 500 * time.Millisecond
	// shareTimeout covers a handshake across regions and the peer's saveTimeout.
	shareTimeout = 900 * time.Millisecond
)

// Options holds the dependencies of a Manager. All are required.
type Options struct {
	ID            ids.Controller
	Name          string
	FS            vfs.FS
	DataDirectory string
	Store         *store.Store
	ReadStatus    func() lease.Status
	// Enforce receives the whole set of pending blocks after each change.
	Enforce func([]ids.Identity)
	Commit  func(context.Context, *apiv1.Transaction) (*apiv1.ApplyResponse, error)
	// Share calls BlockService.ShareBlocks on a peer.
	Share  func(context.Context, *apiv1.Controller, *apiv1.PendingBlocks) (*apiv1.ShareBlocksResponse, error)
	Logger *slog.Logger
}

// Manager is safe for concurrent use.
type Manager struct {
	options Options
	pending *set
}

// Load enforces the blocks that the data directory holds.
func Load(options Options) (*Manager, error) {
	pending, err := loadSet(options.FS, options.DataDirectory, options.Enforce)
	return &Manager{options, pending}, err
}

// Run saves, shares and commits pending blocks until ctx ends. With none
// pending it writes nothing and calls no peer.
func (m *Manager) Run(ctx context.Context) {
	// Run does not wait for a save, which a stalled disk could block forever.
	go m.pending.saveChanges(ctx, m.options.Logger)
	ticker := time.NewTicker(reconcileInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			m.reconcile(ctx)
		}
	}
}

func (m *Manager) reconcile(ctx context.Context) {
	status, snapshot := m.options.ReadStatus(), m.options.Store.Current()
	m.pending.replaceBlocks(func(block *apiv1.PendingBlock) *apiv1.PendingBlock {
		if block.DecidedMs == 0 && !status.ClusterTime.IsZero() {
			return newBlock(ids.Identity(block.IdentityId), block.Identity, status)
		}
		if isLifted(block, snapshot) {
			return nil
		}
		return block
	})
	for _, block := range m.pending.listBlocks() {
		if _, err := m.commitBlock(ctx, block); err != nil && !isRejection(err) {
			break
		}
	}
	if blocks := m.pending.listBlocks(); len(blocks) > 0 {
		m.shareBlocks(ctx, blocks, &apiv1.BlockResponse{})
	}
}

func newBlock(id ids.Identity, name string, status lease.Status) *apiv1.PendingBlock {
	block := &apiv1.PendingBlock{IdentityId: uint32(id), Identity: name}
	if !status.ClusterTime.IsZero() {
		block.DecidedMs = status.ClusterTime.UnixMilli()
	}
	return block
}

func isLifted(block *apiv1.PendingBlock, snapshot *store.Snapshot) bool {
	identity, _ := snapshot.Identity(ids.Identity(block.IdentityId))
	return block.DecidedMs != 0 && identity.UnblockedMs >= block.DecidedMs
}

// isRejection reports whether the log refused the block, for example because its
// identity is deleted or is the last admin.
func isRejection(err error) bool {
	return errors.Is(err, apierror.NotFound) || errors.Is(err, apierror.InvalidArgument) || errors.Is(err, apierror.Conflict)
}

// commitBlock ends the pending block if the log accepts or rejects it.
func (m *Manager) commitBlock(ctx context.Context, block *apiv1.PendingBlock) (uint64, error) {
	if err := lease.Check(lease.Write, m.options.ReadStatus(), lease.Limits{}); err != nil {
		return 0, err
	}
	flag := &apiv1.SetFlag{Name: block.Identity, Id: block.IdentityId, Value: true, DecidedMs: block.DecidedMs}
	applied, err := m.options.Commit(ctx, &apiv1.Transaction{Updates: []*apiv1.Update{{Body: &apiv1.Update_SetBlocked{SetBlocked: flag}}}})
	if err != nil && !isRejection(err) {
		return 0, err
	}
	if err != nil {
		m.options.Logger.Warn("the log refused an emergency block", "identity", block.Identity, "error", err)
	}
	m.pending.replaceBlocks(func(current *apiv1.PendingBlock) *apiv1.PendingBlock {
		if current.EqualVT(block) {
			return nil
		}
		return current
	})
	return applied.GetIndex(), err
}

// shareBlocks adds each peer that enforces blocks to response.
func (m *Manager) shareBlocks(ctx context.Context, blocks []*apiv1.PendingBlock, response *apiv1.BlockResponse) {
	ctx, cancel := context.WithTimeout(ctx, shareTimeout)
	defer cancel()
	var (
		calls sync.WaitGroup
		mutex sync.Mutex
	)
	for peer := range m.options.Store.Current().Controllers() {
		if ids.Controller(peer.Id) == m.options.ID {
			continue
		}
		calls.Go(func() {
			if reply, err := m.options.Share(ctx, peer, &apiv1.PendingBlocks{Version: formatVersion, Blocks: blocks}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				addController(response, peer.Name, reply.Saved)
			}
		})
	}
	calls.Wait()
}

func addController(response *apiv1.BlockResponse, name string, saved bool) {
	response.Controllers = append(response.Controllers, name)
	if !saved {
		response.Unsaved = append(response.Unsaved, name)
	}
}

// Block puts a deny in force, then commits it or, failing that, shares it with
// the reachable peers.
func (m *Manager) Block(ctx context.Context, identity store.Identity) (*apiv1.BlockResponse, error) {
	block := newBlock(identity.ID, identity.Name, m.options.ReadStatus())
	if block.DecidedMs != 0 {
		// An applied unblock precedes this block, even if its proposer's cluster time was ahead.
		block.DecidedMs = max(block.DecidedMs, identity.UnblockedMs+1)
	}
	if err := m.pending.addBlocks(block); err != nil {
		return nil, err
	}
	index, err := m.commitBlock(ctx, block)
	if isRejection(err) {
		return nil, err
	}
	response := &apiv1.BlockResponse{Committed: err == nil, Index: index}
	if !response.Committed {
		m.shareBlocks(ctx, []*apiv1.PendingBlock{block}, response)
	}
	addController(response, m.options.Name, response.Committed || m.pending.waitUntilSaved())
	slices.Sort(response.Controllers)
	return response, nil
}

// Receive enforces the blocks that a peer shares.
func (m *Manager) Receive(shared *apiv1.PendingBlocks) (*apiv1.ShareBlocksResponse, error) {
	if err := checkVersion(shared); err != nil {
		return nil, err
	}
	status, snapshot := m.options.ReadStatus(), m.options.Store.Current()
	// Without the second test, a peer that cannot hear the leader would cause a write with each call.
	blocks := slices.DeleteFunc(shared.Blocks, func(block *apiv1.PendingBlock) bool {
		identity, _ := snapshot.Identity(ids.Identity(block.IdentityId))
		return isLifted(block, snapshot) || status.Quorum && identity.Blocked
	})
	if err := m.pending.addBlocks(blocks...); err != nil {
		return nil, err
	}
	return &apiv1.ShareBlocksResponse{Saved: m.pending.waitUntilSaved()}, nil
}

// ListPending returns the names of the identities with an uncommitted block, sorted.
func (m *Manager) ListPending() []string {
	var names []string
	for _, block := range m.pending.listBlocks() {
		names = append(names, block.Identity)
	}
	slices.Sort(names)
	return names
}
