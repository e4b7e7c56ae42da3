package block

import (
	"errors"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Settlement is what committed state says about a block.
type Settlement uint8

const (
	// Pending means that the block must stay in force.
	Pending Settlement = iota
	// Committed means that the state holds this block of the identity, or a later one.
	Committed
	// Lifted means that an unblock has named the block, or has followed its commit.
	Lifted
	// Refused means that the log does not accept the block: its identity is gone,
	// or its actor has lost the right to make it.
	Refused
)

func (s Settlement) String() string {
	return [...]string{"pending", "committed", "lifted", "refused"}[s]
}

// settle judges block by committed state. It does not check the signature. State
// that is older than the block's index never refuses it.
func (m *Manager) settle(block *apiv1.PendingBlock) Settlement {
	// The status precedes the snapshot, so that the snapshot is at least as current as the status says.
	status, snapshot := m.options.ReadStatus(), m.options.Store.Current()
	identity, _ := snapshot.Identity(getTargetID(block))
	resolved := block
	if isByName(block) {
		// A person's identities share one block, so any of them represents a device name that is absent.
		var found bool
		if identity, found = snapshot.IdentityByName(block.Identity); !found {
			if others := snapshot.ListNamedIdentities(block.Identity); len(others) > 0 {
				identity, resolved = others[0], block.CloneVT()
				resolved.Identity = identity.Name
			}
		}
	}
	if settlement := findOutcome(snapshot, identity, block); settlement != Pending {
		return settlement
	}
	isDated := block.DecidedMs != 0
	switch {
	case isDated && isByName(block) && isDeletedSince(snapshot, block.Identity, block.DecidedMs, block.Index):
		return Refused
	case snapshot.Index() < block.Index:
		return Pending
	}
	err := checkBlock(snapshot, resolved)
	wasCurrent := isDated && status.AgeKnown && status.ClusterTime.Add(-status.Age).UnixMilli() > block.DecidedMs
	if err == nil || !wasCurrent && mayExistLater(snapshot, block, err) {
		return Pending
	}
	return Refused
}

// isDeletedSince reports whether an identity with name was deleted after timeMs, which a controller at index has read.
func isDeletedSince(snapshot *store.Snapshot, name string, timeMs int64, index uint64) bool {
	return snapshot.FindDeletionTime(name) >= timeMs+snapshot.SumTimeStepsAfter(index)
}

// findOutcome returns Committed or Lifted if the log has that outcome of block for identity, and otherwise Pending.
func findOutcome(snapshot *store.Snapshot, identity store.Identity, block *apiv1.PendingBlock) Settlement {
	if block.BlockId == 0 {
		return findOutcomeByTime(identity, block.DecidedMs)
	}
	switch {
	case !snapshot.HasRecordedBlock(identity.ID, block.BlockId):
		return Pending
	case identity.Blocked:
		return Committed
	}
	return Lifted
}

// findOutcomeByTime serves a block from before revision 3 of the store, and a peer's copy of a committed one.
func findOutcomeByTime(identity store.Identity, decidedMs int64) Settlement {
	switch {
	case decidedMs == 0:
		return Pending
	case identity.UnblockedMs >= decidedMs:
		return Lifted
	case identity.BlockedMs >= decidedMs:
		return Committed
	}
	return Pending
}

// isByName reports whether block applies to whichever identity had its name when it was decided.
func isByName(block *apiv1.PendingBlock) bool { return getTargetID(block) == 0 }

// getTargetID returns 0 for the block of a name.
func getTargetID(block *apiv1.PendingBlock) ids.Identity {
	if id := ids.Identity(block.IdentityId); id != ids.UnresolvedIdentity {
		return id
	}
	return 0
}

// mayExistLater reports whether refusal, from checkBlock, may only mean that snapshot is behind.
func mayExistLater(snapshot *store.Snapshot, block *apiv1.PendingBlock, refusal error) bool {
	return errors.Is(refusal, apierror.NotFound) && (isByName(block) || block.IdentityId > snapshot.LastID(apiv1.Kind_KIND_IDENTITY))
}

// checkBlock returns the error with which the log would refuse block after snapshot.
func checkBlock(snapshot *store.Snapshot, block *apiv1.PendingBlock) error {
	_, _, err := snapshot.Apply(snapshot.Index()+1, buildTransaction(block))
	return err
}

func buildTransaction(block *apiv1.PendingBlock) *apiv1.Transaction {
	flag := &apiv1.SetFlag{Name: block.Identity, Id: uint32(getTargetID(block)), Value: true, DecidedMs: block.DecidedMs}
	if block.BlockId != 0 {
		flag.BlockIds = []uint64{block.BlockId}
	}
	transaction := &apiv1.Transaction{Updates: []*apiv1.Update{{Body: &apiv1.Update_SetBlocked{SetBlocked: flag}}}}
	store.SetActor(transaction, block.Actor)
	return transaction
}

// isRejection reports whether err is the log's refusal of a block.
func isRejection(err error) bool {
	return errors.Is(err, apierror.NotFound) || errors.Is(err, apierror.InvalidArgument) || errors.Is(err, apierror.PermissionDenied)
}
