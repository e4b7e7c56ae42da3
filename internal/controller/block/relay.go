package block

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// ListSigned returns the pending blocks that a router may enforce and carry, oldest
// first. The messages are immutable. A block with no cluster time is left out
// until it has one, because no unblock could prevent its replay.
func (m *Manager) ListSigned() []*apiv1.PendingBlock {
	return slices.DeleteFunc(m.pending.listBlocks(), func(block *apiv1.PendingBlock) bool {
		_, isWithheld := m.withheld.Load(block)
		return isWithheld || block.DecidedMs == 0 || len(block.Signature) == 0
	})
}

// withholdBlocks omits blocks from ListSigned until release, and for at most reconcileInterval. Routers learn of a block
// that commits from the log, in order with its unblock. A pending copy has no index, and would outlast that unblock.
func (m *Manager) withholdBlocks(blocks []*apiv1.PendingBlock) (release func()) {
	for _, block := range blocks {
		m.withheld.Store(block, nil)
	}
	release = func() {
		for _, block := range blocks {
			m.withheld.Delete(block)
		}
	}
	time.AfterFunc(reconcileInterval, release)
	return release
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
	isSigned := m.hasValidSignature(block)
	if block.DecidedMs == 0 || !isSigned && !m.isProvenByActor(snapshot, block) {
		if snapshot.Index() < block.Index {
			return Pending, apierror.New(apierror.StaleReplica, "cannot verify signer_id=%d: index=%d block_index=%d", block.SignerId, snapshot.Index(), block.Index)
		}
		return Refused, nil
	}
	// No unblock could lift a block whose unsigned time is in the future.
	if now := m.options.ReadStatus().ClusterTime; !isSigned && block.DecidedMs > now.UnixMilli() {
		return Pending, apierror.New(apierror.NotReady, "decided_ms=%d is after cluster time %d", block.DecidedMs, now.UnixMilli())
	}
	if settlement := m.settle(block); settlement != Pending {
		return settlement, nil
	}
	return Pending, m.pending.addBlocks(block.CloneVT())
}
