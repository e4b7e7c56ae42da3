package apiclient

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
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

// ListRouters returns the routers of one snapshot. Each has the presence of the reachable controller that knows it best, because none need hear every router.
func (c *Client) ListRouters(ctx context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListRoutersResponse, error) {
	request = c.addMinIndex(request)
	responses, err := gatherIndexed(ctx, c, selectReadPolicy(request.Linearizable), func(ctx context.Context, e *endpoint) (*apiv1.ListRoutersResponse, error) {
		return e.runtime.ListRouters(ctx, request)
	})
	if err != nil {
		return nil, err
	}
	merged := mergeRouters(responses)
	c.ObserveIndex(merged.Index)
	return merged, nil
}

// routerKey keeps the presence of a deleted or rekeyed router from its successor.
type routerKey struct{ name, publicKey string }

func getRouterKey(status *apiv1.RouterStatus) routerKey {
	return routerKey{status.Router.GetName(), string(status.Router.GetPublicKey())}
}

// mergeRouters takes the newest response first. The one with the most routers online decides between equals, because it sees which are cut off.
func mergeRouters(responses []*apiv1.ListRoutersResponse) *apiv1.ListRoutersResponse {
	newest, best := responses[0], map[routerKey]*apiv1.RouterStatus{}
	slices.SortStableFunc(responses, func(a, b *apiv1.ListRoutersResponse) int {
		return cmp.Or(
			countMatches(b.Routers, (*apiv1.RouterStatus).GetOnline)-countMatches(a.Routers, (*apiv1.RouterStatus).GetOnline),
			countMatches(b.Routers, (*apiv1.RouterStatus).GetConnected)-countMatches(a.Routers, (*apiv1.RouterStatus).GetConnected),
		)
	})
	if slices.EqualFunc(newest.Routers, responses[0].Routers, func(a, b *apiv1.RouterStatus) bool { return proto.Equal(a.Router, b.Router) }) {
		newest = responses[0]
	}
	for _, response := range responses {
		for _, status := range response.Routers {
			if held := best[getRouterKey(status)]; held == nil || compareRouterPresence(status, held) > 0 {
				best[getRouterKey(status)] = status
			}
		}
	}
	for index, status := range newest.Routers {
		newest.Routers[index] = best[getRouterKey(status)]
		newest.Routers[index].Router = status.Router
	}
	return newest
}

func compareRouterPresence(a, b *apiv1.RouterStatus) int {
	order := cmp.Or(ordered.CompareBools(a.Online, b.Online), ordered.CompareBools(a.Connected, b.Connected))
	if order != 0 || a.Connected {
		return order
	}
	return cmp.Compare(a.LastSeenMs, b.LastSeenMs)
}

// ListTerminators returns committed and provisional terminators. It selects the controller that knows the most to be online.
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

// ListLinks lists the links of the controller that knows the most to be up. A link is up if any controller reports that.
func (c *Client) ListLinks(ctx context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListLinksResponse, error) {
	request = c.addMinIndex(request)
	responses, err := gatherRanked(ctx, c, selectReadPolicy(request.Linearizable), func(ctx context.Context, e *endpoint) (*apiv1.ListLinksResponse, error) {
		return e.runtime.ListLinks(ctx, request)
	}, func(a, b *apiv1.ListLinksResponse) int {
		return countMatches(a.Links, (*apiv1.LinkStatus).GetUp) - countMatches(b.Links, (*apiv1.LinkStatus).GetUp)
	}, func(_, _ *apiv1.ListLinksResponse) bool {
		// A link is presence only.
		return true
	})
	if err != nil {
		return nil, err
	}
	upByName := map[string]*apiv1.LinkStatus{}
	for _, response := range slices.Backward(responses) {
		for _, link := range response.Links {
			if link.Up {
				upByName[link.Name] = link
			}
		}
	}
	for index, link := range responses[0].Links {
		responses[0].Links[index] = cmp.Or(upByName[link.Name], link)
	}
	return responses[0], nil
}
