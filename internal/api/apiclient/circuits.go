package apiclient

import (
	"cmp"
	"context"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// ListCircuits gathers the open circuits from all reachable controllers, sorted by ID.
//
// Only its ingress knows whether a circuit is open. It tells one owner at a time, and states its epoch to every
// controller. So a record counts by its epoch, whatever its owner's index. The index is that of the newest names.
func (c *Client) ListCircuits(ctx context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListCircuitsResponse, error) {
	request = c.addMinIndex(request)
	merged, err := c.gatherCircuits(ctx, request)
	if err == nil && merged.Truncated && len(merged.Circuits) < int(request.Limit) {
		// Outdated records have used up an owner's limit.
		request.MinEpochs = computeMinEpochs(merged.Ingresses)
		merged, err = c.gatherCircuits(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	if limit := int(request.Limit); limit > 0 && len(merged.Circuits) > limit {
		merged.Circuits, merged.Truncated = merged.Circuits[:limit], true
	}
	merged.Ingresses = nil
	c.newNameResolver().resolveCircuits(ctx, merged.Circuits)
	c.ObserveIndex(merged.Index)
	return merged, nil
}

// gatherCircuits merges the answers of all reachable controllers, without their outdated records.
func (c *Client) gatherCircuits(ctx context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListCircuitsResponse, error) {
	gatherFromIndex := func(minIndex uint64) ([]*apiv1.ListCircuitsResponse, error) {
		sent := proto.CloneOf(request)
		sent.MinIndex = minIndex
		return gatherIndexed(ctx, c, selectReadPolicy(request.Linearizable), func(ctx context.Context, e *endpoint) (*apiv1.ListCircuitsResponse, error) {
			return e.runtime.ListCircuits(ctx, sent)
		})
	}
	// An owner may be behind. One controller at request.MinIndex suffices for the merged index.
	responses, err := gatherFromIndex(0)
	if err == nil && responses[0].Index < request.MinIndex {
		responses, err = gatherFromIndex(request.MinIndex)
	}
	if err != nil {
		return nil, err
	}
	merged := &apiv1.ListCircuitsResponse{Index: responses[0].Index}
	for _, response := range responses {
		merged.Truncated = merged.Truncated || response.Truncated
		merged.Circuits = append(merged.Circuits, response.Circuits...)
		merged.Ingresses = append(merged.Ingresses, listIngresses(response)...)
	}
	minEpochs := computeMinEpochs(merged.Ingresses)
	merged.Circuits = slices.DeleteFunc(merged.Circuits, func(circuit *apiv1.CircuitStatus) bool {
		return circuit.Epoch < minEpochs[ids.GetCircuitPrefix(circuit.Id)]
	})
	slices.SortFunc(merged.Circuits, func(a, b *apiv1.CircuitStatus) int {
		return cmp.Or(cmp.Compare(a.Id, b.Id), cmp.Compare(b.Epoch, a.Epoch))
	})
	merged.Circuits = slices.CompactFunc(merged.Circuits, func(a, b *apiv1.CircuitStatus) bool { return a.Id == b.Id })
	return merged, nil
}

// listIngresses takes the ingresses of an owner of v0.4.0 for online. It reports none, and may be the only controller that hears them.
func listIngresses(response *apiv1.ListCircuitsResponse) (ingresses []*apiv1.IngressEpoch) {
	if len(response.Ingresses) > 0 {
		return response.Ingresses
	}
	for _, circuit := range response.Circuits {
		ingresses = append(ingresses, &apiv1.IngressEpoch{Id: ids.GetCircuitPrefix(circuit.Id), Epoch: circuit.Epoch, Online: true})
	}
	return ingresses
}

// computeMinEpochs returns the greatest epoch of each ingress, or math.MaxUint64 if no element reports it as online.
func computeMinEpochs(ingresses []*apiv1.IngressEpoch) map[string]uint64 {
	minEpochs, isOnline := map[string]uint64{}, map[string]bool{}
	for _, ingress := range ingresses {
		minEpochs[ingress.Id] = max(minEpochs[ingress.Id], ingress.Epoch)
		isOnline[ingress.Id] = isOnline[ingress.Id] || ingress.Online
	}
	for id := range minEpochs {
		if !isOnline[id] {
			minEpochs[id] = math.MaxUint64
		}
	}
	return minEpochs
}
