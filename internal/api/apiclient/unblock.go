package apiclient

import (
	"context"
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Unblock lifts the committed blocks of identity, and the uncommitted ones of every controller that the client or the
// majority reaches. The response names the others. If there are any, and no block was found, the error is OUTCOME_UNKNOWN. It needs quorum.
func (c *Client) Unblock(ctx context.Context, identity string) (*apiv1.ApplyResponse, error) {
	flag := &apiv1.SetFlag{Name: identity}
	request := &apiv1.ApplyRequest{Transaction: &apiv1.Transaction{Updates: []*apiv1.Update{{Body: &apiv1.Update_SetBlocked{SetBlocked: flag}}}}}
	response, err := c.Apply(ctx, request.CloneVT())
	if err != nil || len(response.UnaskedControllers) == 0 {
		return response, err
	}
	unasked, blockIDs := c.askForBlocks(ctx, identity, response.UnaskedControllers)
	if flag.BlockIds = blockIDs; len(blockIDs) > 0 {
		if response, err = c.Apply(ctx, request); err != nil {
			return nil, err
		}
	}
	if response.UnaskedControllers = unasked; len(unasked) > 0 && !response.HasFoundBlock {
		return nil, apierror.New(apierror.OutcomeUnknown, "no reachable controller holds a block of %q, but %s did not answer, and may hold one: "+
			"if the identity is blocked after that returns, repeat the command", identity, strings.Join(unasked, ", "))
	}
	return response, nil
}

// askForBlocks returns those of controllers that do not answer the client either, and the pending blocks of the others.
func (c *Client) askForBlocks(ctx context.Context, identity string, controllers []string) (unasked []string, blockIDs []uint64) {
	// A failure leaves every one of controllers unasked.
	answers, _ := c.gatherFromMembers(ctx, func(ctx context.Context, e *endpoint) (*memberAnswer, error) {
		pending, err := e.config.ListPendingBlocks(ctx, &apiv1.ListPendingBlocksRequest{Identity: identity})
		if err != nil {
			return nil, err
		}
		status, _ := e.cluster.GetStatus(ctx, &apiv1.GetStatusRequest{})
		return &memberAnswer{endpoint: e, status: status, pending: pending}, nil
	})
	unasked = slices.Clone(controllers)
	for _, answer := range answers {
		if i := slices.Index(unasked, answer.pending.Controller); i >= 0 {
			unasked, blockIDs = slices.Delete(unasked, i, i+1), append(blockIDs, answer.pending.BlockIds...)
		}
	}
	return unasked, blockIDs
}
