package block

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// ListSigned returns the pending blocks that a router may enforce and carry, oldest
// first. The messages are immutable. A block with no cluster time is left out
// until it has one, because no unblock could prevent its replay.
func (m *Manager) ListSigned() []*apiv1.PendingBlock {
	return slices.DeleteFunc(m.pending.listBlocks(), func(block *apiv1.PendingBlock) bool {
		return block.DecidedMs == 0 || len(block.Signature) == 0
	})
}

// AcceptRelayed takes a block from a router, which is not trusted. It waits for
// neither the disk nor a peer. After Pending and a nil error this controller
// enforces, saves, shares and commits the block. After Pending and an error the
// router must offer it again. Any other result holds at this controller's
// current index, from which the router may drop the block.
func (m *Manager) AcceptRelayed(block *apiv1.PendingBlock) (Settlement, error) {
	snapshot := m.options.Store.Current()
	if m.pending.containsBlock(block) {
		return m.settle(block), nil
	}
	if block.DecidedMs == 0 || !m.hasValidSignature(block) {
		if snapshot.Index() < block.Index {
			return Pending, apierror.New(apierror.StaleReplica, "cannot verify signer_id=%d: index=%d block_index=%d", block.SignerId, snapshot.Index(), block.Index)
		}
		return Refused, nil
	}
	if settlement := m.settle(block); settlement != Pending {
		return settlement, nil
	}
	return Pending, m.pending.addBlocks(block.CloneVT())
}
