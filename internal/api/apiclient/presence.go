package apiclient

import (
	"cmp"
	"context"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// callBestInformed returns the first answer of gatherRanked.
func callBestInformed[Response any, Pointer indexed[Response]](ctx context.Context, c *Client, policy retryPolicy, attempt attemptFunc[Response],
	compare func(a, b *Response) int, hasSameConfiguration func(newest, older *Response) bool,
) (*Response, error) {
	responses, err := gatherRanked[Response, Pointer](ctx, c, policy, attempt, compare, hasSameConfiguration)
	if err != nil {
		return nil, err
	}
	return responses[0], nil
}

// gatherRanked asks every responsive controller and returns the answers, the greatest by compare first. Presence is not
// replicated, so controllers differ after a restart or in a partition. An answer from behind the newest
// counts only if hasSameConfiguration finds that it shows the same objects and verdicts.
func gatherRanked[Response any, Pointer indexed[Response]](ctx context.Context, c *Client, policy retryPolicy, attempt attemptFunc[Response],
	compare func(a, b *Response) int, hasSameConfiguration func(newest, older *Response) bool,
) ([]*Response, error) {
	responses, err := gatherIndexed[Response, Pointer](ctx, c, policy, attempt)
	if err != nil {
		return nil, err
	}
	newest := responses[0]
	responses = slices.DeleteFunc(responses, func(other *Response) bool {
		return Pointer(other).GetIndex() < Pointer(newest).GetIndex() && !hasSameConfiguration(newest, other)
	})
	bestIndex := slices.Index(responses, slices.MaxFunc(responses, compare))
	responses[0], responses[bestIndex] = responses[bestIndex], responses[0]
	c.ObserveIndex(Pointer(responses[0]).GetIndex())
	return responses, nil
}

// Explain tells why identity can or cannot connect to service, which may be empty.
func (c *Client) Explain(ctx context.Context, identity, service string) (*apiv1.ExplainResponse, error) {
	return c.ExplainHost(ctx, identity, service, "")
}

// ExplainHost is Explain for one host of an addressable service.
func (c *Client) ExplainHost(ctx context.Context, identity, service, host string) (*apiv1.ExplainResponse, error) {
	response, err := callWithSharedPresence(ctx, c, findExplanationGaps, func(shared sharedPresence) (*apiv1.ExplainResponse, error) {
		request := &apiv1.ExplainRequest{
			Identity: identity, Service: service, Host: host, MinIndex: c.Index(), HostedServices: shared.hostedServices, HeardRouters: shared.heardRouters,
		}
		return callBestInformed(ctx, c, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.ExplainResponse, error) {
			return e.config.Explain(ctx, request)
		}, compareExplanations, hasSameVerdicts)
	})
	c.correctStrandedExplanation(ctx, response)
	return response, err
}

// PredictLoss returns the prediction of the reachable controller that hears the most routers.
func (c *Client) PredictLoss(ctx context.Context, regions, routers []string) (*apiv1.PredictLossResponse, error) {
	request := &apiv1.PredictLossRequest{Regions: regions, Routers: routers, MinIndex: c.Index()}
	countQuorums := func(response *apiv1.PredictLossResponse) int {
		return countMatches(response.Items, (*apiv1.LossPrediction).GetKeepsQuorum)
	}
	return callBestInformed(ctx, c, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.PredictLossResponse, error) {
		return e.runtime.PredictLoss(ctx, request)
	}, func(a, b *apiv1.PredictLossResponse) int {
		return cmp.Or(cmp.Compare(a.OnlineRouterCount, b.OnlineRouterCount), cmp.Compare(countQuorums(a), countQuorums(b)))
	}, func(newest, _ *apiv1.PredictLossResponse) bool {
		// A prediction does not show its configuration, and is void at a controller that hears no router.
		return newest.OnlineRouterCount == 0
	})
}

// configurationCauses are the values of ExplainStep.cause that depend on no presence.
var configurationCauses = []string{
	"unknown_identity", "unknown_service", "tied_services", "not_enrolled", "blocked", "no_policy", "no_router_policy",
}

func hasCause(response *apiv1.ExplainResponse, causes ...string) bool {
	return slices.ContainsFunc(response.GetSteps(), func(step *apiv1.ExplainStep) bool { return slices.Contains(causes, step.Cause) })
}

// hasSameVerdicts reports whether older differs from newest in presence only.
func hasSameVerdicts(newest, older *apiv1.ExplainResponse) bool {
	lacksHost := func(response *apiv1.ExplainResponse) bool {
		return hasCause(response, "host_down", "never_hosted", "host_unconfirmed", "partition")
	}
	// A host that only older has may have lost its permission.
	return (lacksHost(older) || !lacksHost(newest)) && newest.GetService() == older.GetService() &&
		slices.Equal(newest.GetPolicies(), older.GetPolicies()) && newest.GetDevice().GetKeyPrefix() == older.GetDevice().GetKeyPrefix() &&
		!slices.ContainsFunc(configurationCauses, func(cause string) bool { return hasCause(newest, cause) != hasCause(older, cause) })
}

// compareExplanations prefers a controller that serves the device now, then newer
// configuration, a pending block, and newer knowledge of the device.
func compareExplanations(a, b *apiv1.ExplainResponse) int {
	isServed := func(response *apiv1.ExplainResponse) bool {
		return response.GetDevice().GetOnline() && !response.Device.Stale
	}
	compareCause := func(cause string) int { return ordered.CompareBools(hasCause(a, cause), hasCause(b, cause)) }
	recency := 0
	if !isServed(a) {
		recency = cmp.Compare(a.GetDevice().GetObservedMs(), b.GetDevice().GetObservedMs())
	}
	return cmp.Or(
		ordered.CompareBools(isServed(a), isServed(b)),
		cmp.Compare(a.GetIndex(), b.GetIndex()),
		compareCause("blocked"),
		// Only a controller that refused the login knows of it.
		compareCause("login_refused"),
		recency,
		countMatches(a.GetSteps(), (*apiv1.ExplainStep).GetPassed)-countMatches(b.GetSteps(), (*apiv1.ExplainStep).GetPassed),
		compareCause("host_down"),
		cmp.Compare(len(b.GetUnreachableServices()), len(a.GetUnreachableServices())),
		// Only a controller that denied a dial knows of it.
		cmp.Compare(len(a.GetDeniedServices()), len(b.GetDeniedServices())),
	)
}
