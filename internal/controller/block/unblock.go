package block

import (
	"context"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Search is the result of a search for the blocks that a transaction lifts.
type Search struct {
	// Unasked names the peers that did not answer, in the order of their IDs.
	Unasked []string
	// HasFoundBlock covers committed and pending blocks.
	HasFoundBlock bool
}

// ListUnblocks returns the updates of transaction that lift a block.
func ListUnblocks(transaction *apiv1.Transaction) (unblocks []*apiv1.SetFlag) {
	for _, update := range transaction.Updates {
		if flag := update.GetSetBlocked(); flag != nil && !flag.Value {
			unblocks = append(unblocks, flag)
		}
	}
	return unblocks
}

// CompleteUnblocks adds to each of unblocks the IDs of the pending blocks that this controller and its
// reachable peers hold. It returns within shareTimeout.
func (m *Manager) CompleteUnblocks(ctx context.Context, unblocks []*apiv1.SetFlag) (search Search) {
	answered := m.exchangeBlocks(ctx, nil)
	for _, flag := range unblocks {
		// A block leaves the pending set only once the state holds it, so the state is read second.
		pending := m.listCovering(flag.Name)
		identity, _ := m.options.Store.Current().IdentityByName(flag.Name)
		flag.BlockIds = appendBlockIDs(flag.BlockIds, pending)
		search.HasFoundBlock = search.HasFoundBlock || identity.Blocked || len(pending)+len(flag.BlockIds) > 0
	}
	for peer := range m.options.Store.Current().Controllers() {
		if _, hasAnswered := answered[peer.Name]; !hasAnswered && peer.Id != m.options.Credentials.ID {
			search.Unasked = append(search.Unasked, peer.Name)
		}
	}
	return search
}

// ListBlockIDs returns the IDs of this controller's pending blocks of name, and for staff of the person's other identities.
func (m *Manager) ListBlockIDs(name string) []uint64 {
	return appendBlockIDs(nil, m.listCovering(name))
}

func (m *Manager) listCovering(name string) []*apiv1.PendingBlock {
	covered := m.options.Store.Current().ListNamedIdentities(name)
	return slices.DeleteFunc(m.pending.listBlocks(), func(block *apiv1.PendingBlock) bool {
		isTarget := func(identity store.Identity) bool { return identity.ID == getTargetID(block) }
		return block.Identity != name && !slices.ContainsFunc(covered, isTarget)
	})
}

func appendBlockIDs(blockIDs []uint64, blocks []*apiv1.PendingBlock) []uint64 {
	for _, block := range blocks {
		if block.BlockId != 0 && !slices.Contains(blockIDs, block.BlockId) {
			blockIDs = append(blockIDs, block.BlockId)
		}
	}
	return blockIDs
}
