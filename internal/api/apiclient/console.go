package apiclient

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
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

// GetNetwork returns the summary of the reachable controller that hears the most routers.
func (c *Client) GetNetwork(ctx context.Context, request *apiv1.GetNetworkRequest) (*apiv1.NetworkSummary, error) {
	return callWithSharedPresence(ctx, c, findNetworkGaps, func(shared sharedPresence) (*apiv1.NetworkSummary, error) {
		return c.gatherNetwork(ctx, &apiv1.GetNetworkRequest{
			Offsets: request.Offsets, MinIndex: max(request.MinIndex, c.Index()), HostedServices: shared.hostedServices, HeardRouters: shared.heardRouters,
		})
	})
}

func (c *Client) gatherNetwork(ctx context.Context, request *apiv1.GetNetworkRequest) (*apiv1.NetworkSummary, error) {
	return callBestInformed(ctx, c, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.NetworkSummary, error) {
		return e.console.GetNetwork(ctx, request)
	}, func(a, b *apiv1.NetworkSummary) int {
		return cmp.Or(cmp.Compare(a.Connectivity.GetOnlineRouterCount(), b.Connectivity.GetOnlineRouterCount()),
			cmp.Compare(b.UnconfirmedServiceCount, a.UnconfirmedServiceCount), cmp.Compare(b.FaultyRouterCount, a.FaultyRouterCount))
	}, func(newest, older *apiv1.NetworkSummary) bool {
		return newest.ServiceCount == older.ServiceCount && newest.IdentityCount == older.IdentityCount &&
			newest.Connectivity.GetRouterCount() == older.Connectivity.GetRouterCount() && newest.UnenrolledRouterCount == older.UnenrolledRouterCount
	})
}

// DescribeIdentity selects an answer as Explain does.
func (c *Client) DescribeIdentity(ctx context.Context, request *apiv1.DescribeIdentityRequest) (*apiv1.IdentityDescription, error) {
	findGaps := func(description *apiv1.IdentityDescription) presenceGaps {
		return findExplanationGaps(description.Explanation)
	}
	description, err := callWithSharedPresence(ctx, c, findGaps, func(shared sharedPresence) (*apiv1.IdentityDescription, error) {
		return c.gatherIdentity(ctx, &apiv1.DescribeIdentityRequest{
			Name: request.Name, Service: request.Service, Offsets: request.Offsets, MinIndex: max(request.MinIndex, c.Index()),
			HostedServices: shared.hostedServices, HeardRouters: shared.heardRouters,
		})
	})
	c.correctStrandedExplanation(ctx, description.GetExplanation())
	return description, err
}

func (c *Client) gatherIdentity(ctx context.Context, request *apiv1.DescribeIdentityRequest) (*apiv1.IdentityDescription, error) {
	return callBestInformed(ctx, c, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.IdentityDescription, error) {
		return e.console.DescribeIdentity(ctx, request)
	}, func(a, b *apiv1.IdentityDescription) int {
		return compareExplanations(a.Explanation, b.Explanation)
	}, func(newest, older *apiv1.IdentityDescription) bool {
		return proto.Equal(newest.Identity, older.Identity) && hasSameVerdicts(newest.Explanation, older.Explanation) &&
			slices.EqualFunc(newest.DialGrants, older.DialGrants, isSameGrant) && slices.EqualFunc(newest.BindGrants, older.BindGrants, isSameGrant)
	})
}

func isSameGrant(a, b *apiv1.Grant) bool {
	return a.Service == b.Service && slices.Equal(a.Policies, b.Policies)
}

// DescribeService returns the answer of the reachable controller that knows the most hosts.
func (c *Client) DescribeService(ctx context.Context, request *apiv1.DescribeServiceRequest) (*apiv1.ServiceDescription, error) {
	request = &apiv1.DescribeServiceRequest{Name: request.Name, Offsets: request.Offsets, MinIndex: max(request.MinIndex, c.Index())}
	return callBestInformed(ctx, c, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.ServiceDescription, error) {
		return e.console.DescribeService(ctx, request)
	}, func(a, b *apiv1.ServiceDescription) int {
		return cmp.Or(cmp.Compare(a.OnlineHostCount, b.OnlineHostCount), cmp.Compare(a.HostCount, b.HostCount))
	}, func(newest, older *apiv1.ServiceDescription) bool {
		return proto.Equal(newest.Service, older.Service) && areEqual(newest.Policies, older.Policies) &&
			newest.ClientCount == older.ClientCount && newest.HostCount == older.HostCount
	})
}

// DescribeRouter returns the answer of the reachable controller that heard the router last.
func (c *Client) DescribeRouter(ctx context.Context, request *apiv1.DescribeRouterRequest) (*apiv1.RouterDescription, error) {
	request = &apiv1.DescribeRouterRequest{Name: request.Name, After: request.After, Offsets: request.Offsets, MinIndex: max(request.MinIndex, c.Index())}
	description, err := callBestInformed(ctx, c, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.RouterDescription, error) {
		return e.console.DescribeRouter(ctx, request)
	}, func(a, b *apiv1.RouterDescription) int {
		return cmp.Or(ordered.CompareBools(a.Status.GetConnected(), b.Status.GetConnected()), cmp.Compare(a.Status.GetLastSeenMs(), b.Status.GetLastSeenMs()))
	}, func(newest, older *apiv1.RouterDescription) bool {
		return proto.Equal(newest.Status.GetRouter(), older.Status.GetRouter())
	})
	if err == nil && !description.Status.GetConnected() {
		description.Verdict = cmp.Or(c.judgeStrandedRouter(ctx, request.Name), description.Verdict)
	}
	return description, err
}

// Search finds identities, services and routers by name or attribute. An object is online if any reachable controller hears it.
func (c *Client) Search(ctx context.Context, request *apiv1.SearchRequest) (*apiv1.SearchResponse, error) {
	newAttempt := func(sent *apiv1.SearchRequest) attemptFunc[apiv1.SearchResponse] {
		return func(ctx context.Context, e *endpoint) (*apiv1.SearchResponse, error) {
			response, err := e.console.Search(ctx, sent)
			if err == nil && hasIgnoredFlag(response, sent.Flag) {
				return nil, apierror.New(apierror.Unavailable, "controller %s runs v0.4.1, which cannot filter by flag=%q", e.address, sent.Flag)
			}
			return response, err
		}
	}
	request = &apiv1.SearchRequest{Query: request.Query, Flag: request.Flag, Offsets: request.Offsets, MinIndex: max(request.MinIndex, c.Index())}
	responses, err := gatherIndexed(ctx, c, readPolicy, newAttempt(request))
	if err != nil {
		return nil, err
	}
	best, isComplete := selectSearchResponse(responses)
	// After a failure in here, best holds.
	if !isComplete {
		others, _ := gatherIndexed(ctx, c, readPolicy, newAttempt(&apiv1.SearchRequest{RequestsPresence: true, MinIndex: request.MinIndex}))
		completed := &apiv1.SearchRequest{Query: request.Query, Flag: request.Flag, Offsets: request.Offsets, MinIndex: best.Index, Presence: mergePresence(others)}
		if response, err := callIndexed(ctx, c, readPolicy, newAttempt(completed)); err == nil {
			best = response
		}
	}
	c.ObserveIndex(best.Index)
	best.HeardRouterIds = nil
	return best, nil
}

// hasIgnoredFlag reports whether response has a match without flag, which may be empty.
func hasIgnoredFlag(response *apiv1.SearchResponse, flag string) bool {
	lacksFlag := func(match *apiv1.SearchMatch) bool { return flag != "" && !slices.Contains(match.Flags, flag) }
	return slices.ContainsFunc(response.Groups, func(group *apiv1.SearchGroup) bool { return slices.ContainsFunc(group.Matches, lacksFlag) })
}

// selectSearchResponse returns the newest response with the most routers, and whether it has every router that another has.
func selectSearchResponse(responses []*apiv1.SearchResponse) (best *apiv1.SearchResponse, isComplete bool) {
	best = slices.MaxFunc(responses, func(a, b *apiv1.SearchResponse) int {
		return cmp.Or(cmp.Compare(a.Index, b.Index), len(a.HeardRouterIds)-len(b.HeardRouterIds))
	})
	isHeard := map[uint32]bool{}
	for _, response := range responses {
		for _, id := range response.HeardRouterIds {
			isHeard[id] = true
		}
	}
	return best, len(isHeard) == len(best.HeardRouterIds)
}

func mergePresence(responses []*apiv1.SearchResponse) *apiv1.SearchPresence {
	merged := &apiv1.SearchPresence{}
	// A later state of a router replaces an earlier one, and the newest response is first.
	for _, response := range slices.Backward(responses) {
		proto.Merge(merged, response.Presence)
	}
	slices.Sort(merged.IdentityIds)
	slices.Sort(merged.ServiceIds)
	merged.IdentityIds, merged.ServiceIds = slices.Compact(merged.IdentityIds), slices.Compact(merged.ServiceIds)
	return merged
}
