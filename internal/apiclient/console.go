package apiclient

import (
	"context"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// GetHistory gathers the histories of all reachable controllers.
func (c *Client) GetHistory(ctx context.Context, request *apiv1.GetHistoryRequest) (*apiv1.GetHistoryResponse, error) {
	responses, err := gatherResponses(ctx, c.pool, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.GetHistoryResponse, error) {
		return e.console.GetHistory(ctx, request)
	})
	if err != nil {
		return nil, err
	}
	merged := &apiv1.GetHistoryResponse{}
	for _, response := range responses {
		merged.Histories = append(merged.Histories, response.Histories...)
	}
	return merged, nil
}

// GetNetwork returns one controller's summary of routers and services.
func (c *Client) GetNetwork(ctx context.Context, request *apiv1.GetNetworkRequest) (*apiv1.NetworkSummary, error) {
	request = &apiv1.GetNetworkRequest{MinIndex: max(request.MinIndex, c.Index())}
	return callIndexed(ctx, c, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.NetworkSummary, error) {
		return e.console.GetNetwork(ctx, request)
	})
}

// Search finds identities, services and routers by name or attribute.
func (c *Client) Search(ctx context.Context, request *apiv1.SearchRequest) (*apiv1.SearchResponse, error) {
	request = &apiv1.SearchRequest{Query: request.Query, MinIndex: max(request.MinIndex, c.Index())}
	return callIndexed(ctx, c, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.SearchResponse, error) {
		return e.console.Search(ctx, request)
	})
}
