package apiclient

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (c *Client) addMinIndex(request *apiv1.ListRuntimeRequest) *apiv1.ListRuntimeRequest {
	request = proto.CloneOf(request)
	request.MinIndex = max(request.MinIndex, c.Index())
	return request
}

// ListRouters returns the routers with one controller's view of their presence.
func (c *Client) ListRouters(ctx context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListRoutersResponse, error) {
	request = c.addMinIndex(request)
	return callIndexed(ctx, c, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.ListRoutersResponse, error) {
		return e.runtime.ListRouters(ctx, request)
	})
}

// ListTerminators returns committed and provisional terminators.
func (c *Client) ListTerminators(ctx context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListTerminatorsResponse, error) {
	request = c.addMinIndex(request)
	return callIndexed(ctx, c, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.ListTerminatorsResponse, error) {
		return e.runtime.ListTerminators(ctx, request)
	})
}

// ListLinks returns one controller's view of the links.
func (c *Client) ListLinks(ctx context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListLinksResponse, error) {
	request = c.addMinIndex(request)
	return callIndexed(ctx, c, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.ListLinksResponse, error) {
		return e.runtime.ListLinks(ctx, request)
	})
}

// ListCircuits gathers circuits from all reachable controllers, sorted by ID.
// If several hold one circuit, the highest epoch wins.
func (c *Client) ListCircuits(ctx context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListCircuitsResponse, error) {
	request = c.addMinIndex(request)
	responses, err := gatherResponses(ctx, c.pool, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.ListCircuitsResponse, error) {
		return e.runtime.ListCircuits(ctx, request)
	})
	if err != nil {
		return nil, err
	}
	merged := &apiv1.ListCircuitsResponse{}
	for _, response := range responses {
		merged.Index = max(merged.Index, response.Index)
		merged.Truncated = merged.Truncated || response.Truncated
		merged.Circuits = append(merged.Circuits, response.Circuits...)
	}
	slices.SortFunc(merged.Circuits, func(a, b *apiv1.CircuitStatus) int {
		return cmp.Or(cmp.Compare(a.Id, b.Id), cmp.Compare(b.Epoch, a.Epoch))
	})
	merged.Circuits = slices.CompactFunc(merged.Circuits, func(a, b *apiv1.CircuitStatus) bool { return a.Id == b.Id })
	if limit := int(request.Limit); limit > 0 && len(merged.Circuits) > limit {
		merged.Circuits, merged.Truncated = merged.Circuits[:limit], true
	}
	c.ObserveIndex(merged.Index)
	return merged, nil
}
