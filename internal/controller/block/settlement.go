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
	// Lifted means that an unblock with a later cluster time has committed.
	Lifted
	// Refused means that the log does not accept the block: its identity is gone,
	// or its actor has lost the right to make it.
	Refused
)

func (s Settlement) String() string {
	return [...]string{"pending", "committed", "lifted", "refused"}[s]
}

// Settle judges block by snapshot alone. It does not check the signature. State
// that is older than the block's index never refuses it.
func Settle(snapshot *store.Snapshot, block *apiv1.PendingBlock) Settlement {
	identity, _ := snapshot.Identity(ids.Identity(block.IdentityId))
	isDated := block.DecidedMs != 0
	switch {
	case isDated && identity.UnblockedMs >= block.DecidedMs:
		return Lifted
	case isDated && identity.BlockedMs >= block.DecidedMs:
		return Committed
	case snapshot.Index() >= block.Index && checkBlock(snapshot, block) != nil:
		return Refused
	}
	return Pending
}

// checkBlock returns the error with which the log would refuse block after snapshot.
func checkBlock(snapshot *store.Snapshot, block *apiv1.PendingBlock) error {
	_, _, err := snapshot.Apply(snapshot.Index()+1, buildTransaction(block))
	return err
}

func buildTransaction(block *apiv1.PendingBlock) *apiv1.Transaction {
	flag := &apiv1.SetFlag{Name: block.Identity, Id: block.IdentityId, Value: true, DecidedMs: block.DecidedMs}
	transaction := &apiv1.Transaction{Updates: []*apiv1.Update{{Body: &apiv1.Update_SetBlocked{SetBlocked: flag}}}}
	store.SetActor(transaction, block.Actor)
	return transaction
}

// isRejection reports whether err is the log's refusal of a block.
func isRejection(err error) bool {
	return errors.Is(err, apierror.NotFound) || errors.Is(err, apierror.InvalidArgument) || errors.Is(err, apierror.PermissionDenied)
}
