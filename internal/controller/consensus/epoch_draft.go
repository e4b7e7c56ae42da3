package consensus

import (
	"fmt"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

// EpochDraft is a new cluster epoch that is not stored yet. Its sole voter is the controller that drafts it.
type EpochDraft struct {
	replica *replica.Replica
	// batch is the log that continues a snapshot of replica.
	batch *peerv1.LogBatch
}

func newEpochDraft(state *replica.Replica, machine StateMachine, credentials *pki.Credentials, lastEpoch uint64) (*EpochDraft, error) {
	if lastEpoch >= core.MaxEpochNumber {
		return nil, apierror.New(apierror.InvalidArgument, "last_epoch=%d must be less than %d", lastEpoch, core.MaxEpochNumber)
	}
	self := ids.Controller(credentials.ID)
	// No survivor is named, because another controller's state may be ahead of this one.
	epoch := core.NewEpoch(lastEpoch+1, self, nil, newRandom())
	signEpoch(credentials, epoch)
	batch, err := core.BuildFirstBatch(state.Capture().Header, self, machine.Controllers(), epoch)
	return &EpochDraft{state, batch}, err
}

// Epoch returns the number of the new cluster epoch.
func (d *EpochDraft) Epoch() uint64 { return d.batch.Metadata.Epoch.Number }

// DescribeMembership returns the record of the new epoch for the credentials file.
func (d *EpochDraft) DescribeMembership() pki.RaftMembership {
	return pki.RaftMembership{Index: d.batch.Base.Index, RaftIDs: []uint64{d.batch.Metadata.RaftId}}
}

// NextIndex returns the index of the next Append.
func (d *EpochDraft) NextIndex() uint64 { return d.batch.Base.Index + 1 }

// Append applies command in the new epoch, and returns the state machine's refusal, if any.
// The epoch's first snapshot includes it, so no other controller replays it.
func (d *EpochDraft) Append(command []byte) error {
	batch, index := d.batch, d.NextIndex()
	proposal := &peerv1.Proposal{RequestId: fmt.Sprintf("epoch/%d", index), OriginId: batch.Metadata.ControllerId, Command: command}
	data, err := proposal.MarshalVT()
	if err != nil {
		return err
	}
	report, err := d.replica.Apply(append(batch.Overlay, &peerv1.Entry{Index: index, Term: batch.Base.Term, Data: data}))
	if err != nil {
		return err
	}
	batch.Overlay, batch.Base.Index, batch.HardState.Commit = nil, index, index
	batch.Metadata.SnapshotIndex, batch.Metadata.SnapshotTerm = index, batch.Base.Term
	return report.Outcomes[0].Err
}

// Repeat is Append for a command that replaces the refused write at originalIndex. That write's request ID then resolves to its outcome.
func (d *EpochDraft) Repeat(originalIndex uint64, command []byte) error {
	if err := d.Append(command); err != nil {
		return err
	}
	d.replica.ReassignLastOutcome(originalIndex)
	return nil
}
