package apiclient

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxAnswerAge bounds the time since a controller sent a byte, if it has answered the preceding request.
const maxAnswerAge = 5 * time.Second

// sharedPresence is what a request tells each controller of the others' presence, because none of them need hear every router.
type sharedPresence struct{ hostedServices, heardRouters []string }

// presenceGaps says which parts of a sharedPresence could change an answer.
type presenceGaps struct{ hasUnconfirmedService, mayHaveOfflineRouter bool }

func findExplanationGaps(response *apiv1.ExplainResponse) presenceGaps {
	return presenceGaps{
		hasUnconfirmedService: response.GetUnconfirmedServiceCount() > 0,
		mayHaveOfflineRouter:  len(response.GetUnreachableServices()) > 0 || hasCause(response, "host_down", "site_cut_off", "network_down"),
	}
}

func findNetworkGaps(summary *apiv1.NetworkSummary) presenceGaps {
	return presenceGaps{
		hasUnconfirmedService: summary.UnconfirmedServiceCount > 0,
		mayHaveOfflineRouter:  summary.Connectivity.GetOnlineRouterCount() < summary.Connectivity.GetRouterCount(),
	}
}

// callWithSharedPresence repeats call if other controllers can fill a gap in its answer. If that fails, the first answer holds.
func callWithSharedPresence[Response any](ctx context.Context, c *Client, findGaps func(*Response) presenceGaps,
	call func(sharedPresence) (*Response, error),
) (*Response, error) {
	var shared sharedPresence
	response, err := call(shared)
	if err != nil {
		return nil, err
	}
	gaps := findGaps(response)
	if gaps.hasUnconfirmedService {
		shared.hostedServices = c.listHostedServices(ctx)
	}
	if gaps.mayHaveOfflineRouter {
		shared.heardRouters = c.listPartitionedRouters(ctx)
	}
	if len(shared.hostedServices)+len(shared.heardRouters) == 0 {
		return response, nil
	}
	confirmed, _ := call(shared)
	return cmp.Or(confirmed, response), nil
}

// listHostedServices returns the services that any controller knows to be hosted, or nil after a failure.
func (c *Client) listHostedServices(ctx context.Context) (names []string) {
	listed, _ := c.ListTerminators(ctx, &apiv1.ListRuntimeRequest{})
	for _, terminator := range listed.GetTerminators() {
		if terminator.Online && !terminator.CutOff && !terminator.Disabled {
			names = append(names, terminator.Service)
		}
	}
	return mergeNames(names, nil)
}

// listPartitionedRouters returns the routers that one controller hears and another finds offline, or nil after a failure.
// It asks for no index, because the smaller side of a partition is behind.
func (c *Client) listPartitionedRouters(ctx context.Context) (names []string) {
	// The first answer has already waited for the silent controllers.
	answering := slices.DeleteFunc(slices.Clone(c.pool.listEndpoints()), func(e *endpoint) bool {
		receivedAt := clock.Instant(e.lastReceived.Load())
		return receivedAt == 0 || clock.ReadProcessClock().Sub(receivedAt) > maxAnswerAge
	})
	if len(answering) < 2 {
		return nil
	}
	responses, _ := gatherResponses(ctx, newPool(answering), readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.ListRoutersResponse, error) {
		return e.runtime.ListRouters(ctx, &apiv1.ListRuntimeRequest{})
	})
	isHeard, isOffline := map[routerKey]bool{}, map[routerKey]bool{}
	for _, response := range responses {
		for _, status := range response.Routers {
			key := getRouterKey(status)
			isHeard[key] = isHeard[key] || status.Online && status.Connected
			isOffline[key] = isOffline[key] || !status.Online
		}
	}
	for key := range isHeard {
		if isHeard[key] && isOffline[key] {
			names = append(names, key.name)
		}
	}
	return mergeNames(names, nil)
}
