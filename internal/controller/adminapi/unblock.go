package adminapi

import (
	"context"

	"github.com/wirrin-logistics/holdfast/internal/controller/block"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// ListPendingBlocks implements ConfigService.
func (s *Server) ListPendingBlocks(ctx context.Context, request *apiv1.ListPendingBlocksRequest) (*apiv1.ListPendingBlocksResponse, error) {
	if _, err := s.authorizeOperator(ctx, lease.Block); err != nil {
		return nil, err
	}
	return &apiv1.ListPendingBlocksResponse{Controller: s.ReadCredentials().Name, BlockIds: s.Blocks.ListBlockIDs(request.Identity)}, nil
}

// completeUnblocks makes the unblocks of transaction name the pending blocks. Before revision 3 their time lifts those.
func (s *Server) completeUnblocks(ctx context.Context, transaction *apiv1.Transaction) (block.Search, error) {
	unblocks := block.ListUnblocks(transaction)
	if len(unblocks) == 0 {
		return block.Search{}, nil
	}
	// A refusal without quorum must not wait for the peers.
	if _, err := s.Node.ReadIndex(ctx); err != nil || s.Store.Current().ActiveRevision() < store.Revision3 {
		return block.Search{}, err
	}
	return s.Blocks.CompleteUnblocks(ctx, unblocks), nil
}
