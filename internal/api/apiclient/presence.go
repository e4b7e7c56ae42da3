package apiclient

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/ordered"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// callBestInformed asks every responsive controller and returns the greatest answer by
// compare. Presence is not replicated, so controllers differ after a restart or in a partition.
func callBestInformed[Response any, Pointer indexed[Response]](ctx context.Context, c *Client, attempt attemptFunc[Response], compare func(a, b *Response) int) (*Response, error) {
	responses, err := gatherResponses(ctx, c.pool, readPolicy, attempt)
	if err != nil {
		return nil, err
	}
	best := slices.MaxFunc(responses, func(a, b *Response) int {
		return cmp.Or(compare(a, b), cmp.Compare(Pointer(a).GetIndex(), Pointer(b).GetIndex()))
	})
	c.ObserveIndex(Pointer(best).GetIndex())
	return best, nil
}

// Explain tells why identity can or cannot connect to service, which may be empty.
func (c *Client) Explain(ctx context.Context, identity, service string) (*apiv1.ExplainResponse, error) {
	request := &apiv1.ExplainRequest{Identity: identity, Service: service, MinIndex: c.Index()}
	return callBestInformed(ctx, c, func(ctx context.Context, e *endpoint) (*apiv1.ExplainResponse, error) {
		return e.config.Explain(ctx, request)
	}, compareExplanations)
}

// PredictLoss returns the prediction of the reachable controller that hears the most routers.
func (c *Client) PredictLoss(ctx context.Context, regions, routers []string) (*apiv1.PredictLossResponse, error) {
	request := &apiv1.PredictLossRequest{Regions: regions, Routers: routers, MinIndex: c.Index()}
	countQuorums := func(response *apiv1.PredictLossResponse) int {
		return countMatches(response.Items, (*apiv1.LossPrediction).GetKeepsQuorum)
	}
	return callBestInformed(ctx, c, func(ctx context.Context, e *endpoint) (*apiv1.PredictLossResponse, error) {
		return e.runtime.PredictLoss(ctx, request)
	}, func(a, b *apiv1.PredictLossResponse) int {
		return cmp.Or(cmp.Compare(a.OnlineRouterCount, b.OnlineRouterCount), cmp.Compare(countQuorums(a), countQuorums(b)))
	})
}

// compareExplanations prefers a controller that serves the device now, then newer
// configuration, a pending block, and newer knowledge of the device.
func compareExplanations(a, b *apiv1.ExplainResponse) int {
	isServed := func(response *apiv1.ExplainResponse) bool {
		return response.GetDevice().GetOnline() && !response.Device.Stale
	}
	hasCause := func(cause string) int {
		isCause := func(step *apiv1.ExplainStep) bool { return step.Cause == cause }
		return ordered.CompareBools(slices.ContainsFunc(a.GetSteps(), isCause), slices.ContainsFunc(b.GetSteps(), isCause))
	}
	recency := 0
	if !isServed(a) {
		recency = cmp.Compare(a.GetDevice().GetObservedMs(), b.GetDevice().GetObservedMs())
	}
	return cmp.Or(
		ordered.CompareBools(isServed(a), isServed(b)),
		cmp.Compare(a.GetIndex(), b.GetIndex()),
		hasCause("blocked"),
		// Only a controller that refused the login knows of it.
		hasCause("login_refused"),
		recency,
		countMatches(a.GetSteps(), (*apiv1.ExplainStep).GetPassed)-countMatches(b.GetSteps(), (*apiv1.ExplainStep).GetPassed),
		hasCause("host_down"),
		cmp.Compare(len(b.GetUnreachableServices()), len(a.GetUnreachableServices())),
		// Only a controller that denied a dial knows of it.
		cmp.Compare(len(a.GetDeniedServices()), len(b.GetDeniedServices())),
	)
}

// ListDevices reads page after page up to request.Limit, or all if that is 0. For each
// device it returns the newest knowledge among the reachable controllers.
func (c *Client) ListDevices(ctx context.Context, request *apiv1.ListDevicesRequest) (*apiv1.ListDevicesResponse, error) {
	limit := int(request.Limit)
	request = proto.CloneOf(request)
	request.MinIndex = max(request.MinIndex, c.Index())
	merged := &apiv1.ListDevicesResponse{}
	for {
		pages, err := gatherResponses(ctx, c.pool, selectReadPolicy(request.Linearizable), func(ctx context.Context, e *endpoint) (*apiv1.ListDevicesResponse, error) {
			return e.runtime.ListDevices(ctx, request)
		})
		if err != nil {
			return nil, err
		}
		page := mergeDevicePages(pages)
		merged.Index = max(merged.Index, page.Index)
		merged.Devices = append(merged.Devices, page.Devices...)
		if limit > 0 && len(merged.Devices) >= limit {
			merged.Truncated = page.Truncated || len(merged.Devices) > limit
			merged.Devices = merged.Devices[:limit]
			break
		}
		if !page.Truncated {
			break
		}
		request.After = page.Devices[len(page.Devices)-1].Name
	}
	c.ObserveIndex(merged.Index)
	return merged, nil
}

// mergeDevicePages ends its result where the first truncated page ends.
func mergeDevicePages(pages []*apiv1.ListDevicesResponse) *apiv1.ListDevicesResponse {
	merged := &apiv1.ListDevicesResponse{}
	var lastName string
	for _, page := range pages {
		merged.Index = max(merged.Index, page.Index)
		merged.Devices = append(merged.Devices, page.Devices...)
		if count := len(page.Devices); page.Truncated && count > 0 && (!merged.Truncated || page.Devices[count-1].Name < lastName) {
			merged.Truncated = true
			lastName = page.Devices[count-1].Name
		}
	}
	merged.Devices = slices.DeleteFunc(merged.Devices, func(device *apiv1.DeviceStatus) bool { return merged.Truncated && device.Name > lastName })
	slices.SortFunc(merged.Devices, func(a, b *apiv1.DeviceStatus) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(b.ObservedMs, a.ObservedMs), ordered.CompareBools(b.Online, a.Online))
	})
	merged.Devices = slices.CompactFunc(merged.Devices, func(a, b *apiv1.DeviceStatus) bool { return a.Name == b.Name })
	return merged
}
