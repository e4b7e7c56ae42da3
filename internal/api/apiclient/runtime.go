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

// countMatches counts the items for which isMatch holds.
func countMatches[Item proto.Message](items []Item, isMatch func(Item) bool) int {
	return len(slices.DeleteFunc(slices.Clone(items), func(item Item) bool { return !isMatch(item) }))
}

// ListRouters returns the view of the reachable controller that knows the most routers to be online.
func (c *Client) ListRouters(ctx context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListRoutersResponse, error) {
	request = c.addMinIndex(request)
	return callBestInformed(ctx, c, selectReadPolicy(request.Linearizable), func(ctx context.Context, e *endpoint) (*apiv1.ListRoutersResponse, error) {
		return e.runtime.ListRouters(ctx, request)
	}, func(a, b *apiv1.ListRoutersResponse) int {
		return cmp.Or(
			countMatches(a.Routers, (*apiv1.RouterStatus).GetOnline)-countMatches(b.Routers, (*apiv1.RouterStatus).GetOnline),
			countMatches(a.Routers, (*apiv1.RouterStatus).GetConnected)-countMatches(b.Routers, (*apiv1.RouterStatus).GetConnected),
		)
	}, func(newest, older *apiv1.ListRoutersResponse) bool {
		return slices.EqualFunc(newest.Routers, older.Routers, func(a, b *apiv1.RouterStatus) bool { return proto.Equal(a.Router, b.Router) })
	})
}

// ListTerminators returns committed and provisional terminators. It selects a controller as ListRouters does.
// A terminator is online if any controller reports that, because none of them need hear every router.
func (c *Client) ListTerminators(ctx context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListTerminatorsResponse, error) {
	request = c.addMinIndex(request)
	responses, err := gatherRanked(ctx, c, selectReadPolicy(request.Linearizable), func(ctx context.Context, e *endpoint) (*apiv1.ListTerminatorsResponse, error) {
		return e.runtime.ListTerminators(ctx, request)
	}, func(a, b *apiv1.ListTerminatorsResponse) int {
		return countMatches(a.Terminators, (*apiv1.TerminatorStatus).GetOnline) - countMatches(b.Terminators, (*apiv1.TerminatorStatus).GetOnline)
	}, func(newest, older *apiv1.ListTerminatorsResponse) bool {
		return areEqual(listCommittedTerminators(newest), listCommittedTerminators(older))
	})
	if err != nil {
		return nil, err
	}
	byName := map[string]*apiv1.TerminatorStatus{}
	for _, status := range responses[0].Terminators {
		byName[status.Name] = status
	}
	for _, response := range responses[1:] {
		for _, other := range response.Terminators {
			if status := byName[other.Name]; status != nil && !status.Online && other.Online {
				status.Online, status.CutOff = true, other.CutOff
			}
		}
	}
	return responses[0], nil
}

// listCommittedTerminators omits all presence.
func listCommittedTerminators(response *apiv1.ListTerminatorsResponse) (committed []*apiv1.TerminatorStatus) {
	for _, status := range response.Terminators {
		if !status.Provisional {
			status = proto.CloneOf(status)
			status.Online, status.CutOff = false, false
			committed = append(committed, status)
		}
	}
	return committed
}

func areEqual[Item proto.Message](first, second []Item) bool {
	return slices.EqualFunc(first, second, func(a, b Item) bool { return proto.Equal(a, b) })
}

// ListLinks selects a controller as ListRouters does.
func (c *Client) ListLinks(ctx context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListLinksResponse, error) {
	request = c.addMinIndex(request)
	return callBestInformed(ctx, c, selectReadPolicy(request.Linearizable), func(ctx context.Context, e *endpoint) (*apiv1.ListLinksResponse, error) {
		return e.runtime.ListLinks(ctx, request)
	}, func(a, b *apiv1.ListLinksResponse) int {
		return countMatches(a.Links, (*apiv1.LinkStatus).GetUp) - countMatches(b.Links, (*apiv1.LinkStatus).GetUp)
	}, func(_, _ *apiv1.ListLinksResponse) bool {
		// A link is presence only.
		return true
	})
}

// ListCircuits gathers circuits from all reachable controllers, sorted by ID.
// If several hold one circuit, the highest epoch wins.
func (c *Client) ListCircuits(ctx context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListCircuitsResponse, error) {
	request = c.addMinIndex(request)
	gatherCircuits := func(minIndex uint64) ([]*apiv1.ListCircuitsResponse, error) {
		sent := proto.CloneOf(request)
		sent.MinIndex = minIndex
		return gatherIndexed(ctx, c, selectReadPolicy(request.Linearizable), func(ctx context.Context, e *endpoint) (*apiv1.ListCircuitsResponse, error) {
			response, err := e.runtime.ListCircuits(ctx, sent)
			if err == nil && response.Index < request.MinIndex && len(response.Circuits) > 0 {
				err = omitDisconnectedIngresses(ctx, e, response)
			}
			return response, err
		})
	}
	// Only its owner knows a circuit, and that may be behind. One controller at request.MinIndex suffices for the merged index.
	responses, err := gatherCircuits(0)
	if err == nil && responses[0].Index < request.MinIndex {
		responses, err = gatherCircuits(request.MinIndex)
	}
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
	c.newNameResolver().resolveCircuits(ctx, merged.Circuits)
	c.ObserveIndex(merged.Index)
	return merged, nil
}

// omitDisconnectedIngresses deletes from response the circuits whose ingress is not connected to e. A former
// owner retains their records, and does not learn that a later write has closed them.
func omitDisconnectedIngresses(ctx context.Context, e *endpoint, response *apiv1.ListCircuitsResponse) error {
	routers, err := e.runtime.ListRouters(ctx, &apiv1.ListRuntimeRequest{})
	if err != nil {
		return err
	}
	isConnected := map[string]bool{}
	for _, status := range routers.Routers {
		// A silent router is offline before its connection times out.
		isConnected[status.Router.GetName()] = status.Connected && status.Online
	}
	response.Circuits = slices.DeleteFunc(response.Circuits, func(circuit *apiv1.CircuitStatus) bool {
		return len(circuit.Path) > 0 && !isConnected[circuit.Path[0]]
	})
	return nil
}
