package apiclient

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// takeoverTimeout outlasts an ingress's replacement of a dead owner.
	takeoverTimeout      = 4 * time.Second
	takeoverPollInterval = 100 * time.Millisecond
)

// ListCircuits gathers the open circuits from all reachable controllers, sorted by ID.
//
// Only its ingress knows whether a circuit is open. It tells one owner at a time, and states its epoch to every
// controller. So a record counts by its epoch, whatever its owner's index. The index is that of the newest names.
// The list is complete unless it has MissingOwners or UnansweredControllers, or the client is restricted to one controller.
func (c *Client) ListCircuits(ctx context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListCircuitsResponse, error) {
	request = c.addMinIndex(request)
	merged, err := c.gatherFromOwners(ctx, request)
	if err == nil && merged.Truncated && len(merged.Circuits) < int(request.Limit) {
		// Outdated records have used up an owner's limit.
		request.MinEpochs = computeMinEpochs(merged.Ingresses)
		merged, err = c.gatherFromOwners(ctx, request)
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

// gatherFromOwners repeats gatherCircuits while an ingress may be replacing a silent owner, or the owner may be a new member.
func (c *Client) gatherFromOwners(ctx context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListCircuitsResponse, error) {
	for deadline := time.Now().Add(takeoverTimeout); ; time.Sleep(takeoverPollInterval) {
		merged, silentOwners, err := c.gatherCircuits(ctx, request)
		if err != nil || len(silentOwners) == 0 || c.isPinned || c.Credentials() == nil {
			return merged, err
		}
		if time.Now().After(deadline) {
			merged.MissingOwners = append(merged.MissingOwners, silentOwners...)
			return merged, nil
		}
		if status, err := c.GetStatus(ctx); err == nil {
			c.applyMembers(status, map[string]bool{})
		}
	}
}

// requestCircuits asks each owner whatever its index, unless it needs minIndex to know the reader.
func (e *endpoint) requestCircuits(ctx context.Context, request *apiv1.ListRuntimeRequest, minIndex uint64) (*apiv1.ListCircuitsResponse, error) {
	sent := proto.CloneOf(request)
	sent.MinIndex = minIndex
	response, err := e.runtime.ListCircuits(ctx, sent)
	if refusal := decodeAnswer(err); refusal != nil && minIndex < request.MinIndex && isDenial(refusal) {
		if response, retryError := e.runtime.ListCircuits(ctx, request); retryError == nil {
			return response, nil
		}
	}
	return response, err
}

// gatherCircuits merges the answers of all reachable controllers, without their outdated records.
// The result's MissingOwners are those that refused, and silentOwners the members that may own what no answer lists.
func (c *Client) gatherCircuits(ctx context.Context, request *apiv1.ListRuntimeRequest) (merged *apiv1.ListCircuitsResponse, silentOwners []string, _ error) {
	var mutex sync.Mutex
	// names is for v0.4.1, whose response lacks its name.
	refusals, names := map[string]*apierror.Error{}, map[*apiv1.ListCircuitsResponse]string{}
	gatherFromIndex := func(minIndex uint64) ([]*apiv1.ListCircuitsResponse, error) {
		return gatherIndexed(ctx, c, selectReadPolicy(request.Linearizable), func(ctx context.Context, e *endpoint) (*apiv1.ListCircuitsResponse, error) {
			response, err := e.requestCircuits(ctx, request, minIndex)
			mutex.Lock()
			defer mutex.Unlock()
			// A controller that is not ready owns nothing.
			if refusal := decodeAnswer(err); err == nil {
				names[response] = e.getName()
				delete(refusals, e.getName())
			} else if refusal != nil && refusal.Code != apierror.NotReady {
				refusals[e.getName()] = refusal
			}
			return response, err
		})
	}
	// An owner may be behind. One controller at request.MinIndex suffices for the merged index.
	responses, err := gatherFromIndex(0)
	if err == nil && responses[0].Index < request.MinIndex {
		responses, err = gatherFromIndex(request.MinIndex)
	}
	if err != nil {
		return nil, nil, err
	}
	mutex.Lock()
	defer mutex.Unlock()
	merged, unanswered := mergeCircuits(responses), responses[0].Members
	for _, response := range responses {
		unanswered = subtractNames(unanswered, []string{cmp.Or(response.Controller, names[response])})
	}
	if !c.isPinned && c.Credentials() != nil {
		merged.UnansweredControllers = unanswered
	}
	for _, name := range slices.Sorted(maps.Keys(refusals)) {
		// A removed controller may still run, and refuse every request.
		if isMember := responses[0].Members == nil || slices.Contains(unanswered, name); isMember {
			merged.MissingOwners = append(merged.MissingOwners, fmt.Sprintf("%s (%v)", name, refusals[name]))
		}
	}
	if len(merged.MissingOwners) == 0 && hasUnlistedIngress(responses) {
		for _, name := range unanswered {
			silentOwners = append(silentOwners, name+" (no answer)")
		}
	}
	return merged, silentOwners, nil
}

// hasUnlistedIngress reports whether an online ingress has circuits whose owner is none of those that have answered.
func hasUnlistedIngress(responses []*apiv1.ListCircuitsResponse) bool {
	var ingresses []*apiv1.IngressEpoch
	for _, response := range responses {
		if response.Controller == "" {
			// v0.4.1 does not say what it owns.
			return false
		}
		ingresses = append(ingresses, response.Ingresses...)
	}
	minEpochs, isOwned := computeMinEpochs(ingresses), map[string]bool{}
	for _, ingress := range ingresses {
		isOwned[ingress.Id] = isOwned[ingress.Id] || ingress.IsOwned && ingress.Epoch == minEpochs[ingress.Id]
	}
	return slices.ContainsFunc(ingresses, func(ingress *apiv1.IngressEpoch) bool {
		// A controller that has missed the latest epoch has an old count too.
		return ingress.Epoch == minEpochs[ingress.Id] && ingress.CircuitCount > 0 && !isOwned[ingress.Id]
	})
}

func mergeCircuits(responses []*apiv1.ListCircuitsResponse) *apiv1.ListCircuitsResponse {
	merged := &apiv1.ListCircuitsResponse{Index: responses[0].Index}
	for _, response := range responses {
		merged.Truncated = merged.Truncated || response.Truncated
		merged.Circuits = append(merged.Circuits, response.Circuits...)
		merged.Ingresses = append(merged.Ingresses, response.Ingresses...)
	}
	minEpochs := computeMinEpochs(merged.Ingresses)
	merged.Circuits = slices.DeleteFunc(merged.Circuits, func(circuit *apiv1.CircuitStatus) bool {
		return circuit.Epoch < minEpochs[ids.GetCircuitPrefix(circuit.Id)]
	})
	slices.SortFunc(merged.Circuits, func(a, b *apiv1.CircuitStatus) int {
		return cmp.Or(cmp.Compare(a.Id, b.Id), cmp.Compare(b.Epoch, a.Epoch))
	})
	merged.Circuits = slices.CompactFunc(merged.Circuits, func(a, b *apiv1.CircuitStatus) bool { return a.Id == b.Id })
	return merged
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
