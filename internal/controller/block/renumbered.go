package block

import (
	"context"
	"errors"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxRepeatAttempts bounds the attempts of repeatByName. A concurrent change of the configuration fails one.
const maxRepeatAttempts = 8

// repeatByName commits blocks again without their IDs, if a member of v0.4.0 may number identities differently and so have refused them.
// It then sets the index of response to that of this commit. A failure is only logged: the block has committed, and a client normally asks every controller.
func (m *Manager) repeatByName(ctx context.Context, blocks []*apiv1.PendingBlock, response *apiv1.BlockResponse) {
	if m.options.HasRestoredWrite == nil || m.options.Store.Current().ActiveRevision() != 0 || !m.options.HasRestoredWrite() {
		return
	}
	applied, err := m.commitByName(ctx, blocks)
	for attempt := 1; attempt < maxRepeatAttempts && errors.Is(err, apierror.Conflict); attempt++ {
		applied, err = m.commitByName(ctx, blocks)
	}
	if err != nil {
		m.options.Logger.Warn("the block has committed, but a controller of v0.4.0 may lack it unless the client also asked one", "identity", blocks[0].Identity, "error", err)
		return
	}
	response.Index, response.RegionDurable = applied.Index, applied.RegionDurable
}

// commitByName omits each identity that was replaced or unblocked meanwhile. expected_index keeps that check valid until the commit.
func (m *Manager) commitByName(ctx context.Context, blocks []*apiv1.PendingBlock) (*apiv1.ApplyResponse, error) {
	snapshot := m.options.Store.Current()
	transaction := &apiv1.Transaction{ExpectedIndex: snapshot.Index()}
	for _, block := range blocks {
		if identity, _ := snapshot.Identity(ids.Identity(block.IdentityId)); identity.Blocked {
			flag := &apiv1.SetFlag{Name: identity.Name, Value: true, DecidedMs: block.DecidedMs}
			transaction.Updates = append(transaction.Updates, &apiv1.Update{Body: &apiv1.Update_SetBlocked{SetBlocked: flag}})
		}
	}
	return m.options.Commit(ctx, transaction)
}
