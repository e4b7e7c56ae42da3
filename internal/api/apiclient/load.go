package apiclient

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// GetLoad adds up the counts of all reachable controllers, each of which owns and logs a part of the circuits.
func (c *Client) GetLoad(ctx context.Context, request *apiv1.GetLoadRequest) (*apiv1.GetLoadResponse, error) {
	gatherLoads := func(itemizedIngressIDs []uint32) ([]*apiv1.GetLoadResponse, error) {
		return gatherResponses(ctx, c.pool, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.GetLoadResponse, error) {
			response, err := e.console.GetLoad(ctx, &apiv1.GetLoadRequest{SinceMs: request.SinceMs, ItemizedIngressIds: itemizedIngressIDs})
			if name := e.getName(); connect.CodeOf(err) == connect.CodeUnimplemented {
				return &apiv1.GetLoadResponse{Controllers: []string{name}, Gaps: []string{"the counts of " + name + " are missing, because it runs v0.4.1"}}, nil
			}
			return response, err
		})
	}
	responses, err := gatherLoads(nil)
	if shared := listSharedIngresses(responses); len(shared) > 0 {
		responses, err = gatherLoads(shared)
	}
	if err != nil {
		return nil, err
	}
	return mergeLoads(responses), nil
}

// listSharedIngresses returns the ingresses that have had several owners, each of which may have counted the same circuit.
func listSharedIngresses(responses []*apiv1.GetLoadResponse) (shared []uint32) {
	ownerCounts := map[uint32]int{}
	for _, response := range responses {
		for _, id := range response.IngressIds {
			if ownerCounts[id]++; ownerCounts[id] == 2 {
				shared = append(shared, id)
			}
		}
	}
	return shared
}

// countDuplicates returns the number of hashes that seen has, and adds the others.
func countDuplicates(seen map[uint64]bool, hashes []uint64) (duplicateCount uint32) {
	for _, hash := range hashes {
		if seen[hash] {
			duplicateCount++
		}
		seen[hash] = true
	}
	return duplicateCount
}

func mergeLoads(responses []*apiv1.GetLoadResponse) *apiv1.GetLoadResponse {
	merged, links, services := &apiv1.GetLoadResponse{}, map[string]*apiv1.LinkLoad{}, map[string]*apiv1.ServiceLoad{}
	connected, aborted := map[uint64]bool{}, map[uint64]bool{}
	for _, response := range responses {
		for _, load := range response.Links {
			name := load.Link.GetName()
			total := cmp.Or(links[name], &apiv1.LinkLoad{})
			// A controller that hears neither router reports the link as down.
			if !total.Link.GetUp() {
				total.Link, total.IsDirect = load.Link, load.IsDirect
			}
			total.CircuitCount += load.CircuitCount
			links[name] = total
		}
		for _, load := range response.Services {
			total := cmp.Or(services[load.Name], &apiv1.ServiceLoad{Name: load.Name})
			total.CircuitCount += load.CircuitCount
			total.ConnectCount += load.ConnectCount - countDuplicates(connected, load.ConnectHashes)
			total.AbortedCount += load.AbortedCount - countDuplicates(aborted, load.AbortedHashes)
			services[load.Name] = total
		}
		merged.Gaps = mergeNames(merged.Gaps, response.Gaps)
		merged.Controllers = mergeNames(merged.Controllers, response.Controllers)
		merged.UnreachedControllers = mergeNames(merged.UnreachedControllers, response.UnreachedControllers)
	}
	merged.UnreachedControllers = subtractNames(merged.UnreachedControllers, merged.Controllers)
	merged.Links, merged.Services = listByKey(links), listByKey(services)
	return merged
}

func listByKey[Value any](byKey map[string]Value) (values []Value) {
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		values = append(values, byKey[key])
	}
	return values
}
