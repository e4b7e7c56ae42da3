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
