package apiclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// blockLookupTimeout bounds how long the attempt at a linearizable read delays a block.
const blockLookupTimeout = time.Second

// Block denies identity at every controller that the client reaches, because those may be unable to
// reach each other. If only some refuse, the block stays in force at the others, and the error names both.
// If another person who has that name is not blocked, the block stays in force too, and the error names that person.
func (c *Client) Block(ctx context.Context, identity string) (*apiv1.BlockResponse, error) {
	request, err := c.buildBlockRequest(ctx, identity)
	if err != nil {
		return nil, err
	}
	if request.IdentityId == 0 {
		// No majority has answered, so the caller and the controllers may all have missed the identity's creation.
		request.MinIndex = math.MaxUint64
	}
	response, err := c.sendBlock(ctx, request)
	if err == nil && len(response.UnblockedNamesakes) > 0 {
		return nil, newNamesakeError(identity, response)
	}
	if err == nil && !response.Committed && len(response.Identities) == 0 {
		return nil, apierror.New(apierror.OutcomeUnknown, "no reachable controller knows an identity %q: check the spelling. "+
			"The name is blocked at %s, in case it was created by a write that they have missed", identity, strings.Join(response.Controllers, ", "))
	}
	return response, err
}

// newNamesakeError has no code, because those of a refusal promise that nothing has changed.
func newNamesakeError(name string, response *apiv1.BlockResponse) error {
	return fmt.Errorf("the block of %s is in force (committed=%t), but the name %q also stands for other people, "+
		"who still have access; to deny them too, block these identities: %s",
		cmp.Or(strings.Join(response.Identities, ", "), name), response.Committed, name, strings.Join(response.UnblockedNamesakes, ", "))
}

// sendBlock merges the answers of the reachable controllers to request.
func (c *Client) sendBlock(ctx context.Context, request *apiv1.BlockRequest) (*apiv1.BlockResponse, error) {
	var mutex sync.Mutex
	refusals := map[*endpoint]error{}
	answers, err := c.gatherFromMembers(ctx, func(ctx context.Context, e *endpoint) (*memberAnswer, error) {
		response, err := c.prepareAndBlock(ctx, e, request)
		if err != nil {
			mutex.Lock()
			defer mutex.Unlock()
			refusals[e] = err
			return nil, err
		}
		// The block is in force even if the status is refused.
		status, _ := e.cluster.GetStatus(ctx, &apiv1.GetStatusRequest{})
		return &memberAnswer{endpoint: e, status: status, block: response}, nil
	})
	if err != nil {
		return nil, err
	}
	merged := &apiv1.BlockResponse{}
	for _, answer := range answers {
		response := answer.block
		merged.Committed = merged.Committed || response.Committed
		merged.RegionDurable = merged.RegionDurable || response.RegionDurable
		merged.Identities = mergeNames(merged.Identities, response.Identities)
		merged.UnblockedNamesakes = mergeNames(merged.UnblockedNamesakes, response.UnblockedNamesakes)
		merged.Index = max(merged.Index, response.Index)
		merged.Controllers = mergeNames(merged.Controllers, response.Controllers)
		merged.Unsaved = mergeNames(merged.Unsaved, response.Unsaved)
	}
	c.ObserveIndex(merged.Index)
	mutex.Lock()
	defer mutex.Unlock()
	return merged, describeBlockRefusals(merged, refusals)
}

// prepareAndBlock first asks the controller for the block's time, so that the request undoes no later unblock if it is delayed.
func (c *Client) prepareAndBlock(ctx context.Context, e *endpoint, request *apiv1.BlockRequest) (*apiv1.BlockResponse, error) {
	request = request.CloneVT()
	request.Prepare, request.Proof = true, c.signBlockRequest(request, time.Now())
	response, err := e.blockWhenReady(ctx, request)
	if err != nil || response.DecidedMs == 0 {
		return response, err
	}
	request = request.CloneVT()
	request.Prepare, request.DecidedMs = false, response.DecidedMs
	// The proof is compared with the cluster times of unblocks and deletions, and this machine's clock may be wrong.
	request.Proof = c.signBlockRequest(request, time.UnixMilli(response.DecidedMs))
	return e.blockWhenReady(ctx, request)
}

// signBlockRequest returns nil for a client of the local socket, which has no credentials.
func (c *Client) signBlockRequest(request *apiv1.BlockRequest, decidedAt time.Time) *apiv1.BlockProof {
	credentials := c.Credentials()
	if credentials == nil {
		return nil
	}
	return token.SignBlockRequest(credentials.Key, credentials.ClusterID, request.Identity, request.OperationId, decidedAt)
}

// blockWhenReady repeats request for up to connectionTimeout while the controller is starting.
func (e *endpoint) blockWhenReady(ctx context.Context, request *apiv1.BlockRequest) (*apiv1.BlockResponse, error) {
	for startedAt := clock.ReadProcessClock(); ; time.Sleep(quorumProbeInterval) {
		response, err := e.config.Block(ctx, request)
		if answer := decodeAnswer(err); answer == nil || answer.Code != apierror.NotReady || clock.ReadProcessClock().Sub(startedAt) >= connectionTimeout {
			return response, err
		}
	}
}

// buildBlockRequest binds the block to an ID if a majority can say which identity has the name.
func (c *Client) buildBlockRequest(ctx context.Context, identity string) (*apiv1.BlockRequest, error) {
	if identity == "" {
		return nil, apierror.New(apierror.InvalidArgument, "the identity's name is empty")
	}
	ctx, cancel := context.WithTimeout(ctx, blockLookupTimeout)
	defer cancel()
	listed, err := c.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_IDENTITY}, Name: identity, Linearizable: true})
	if errors.Is(err, apierror.NotFound) {
		return nil, err
	}
	request := &apiv1.BlockRequest{Identity: identity, RequestedName: identity, OperationId: rand.Uint64() | 1, MinIndex: c.Index()}
	for _, object := range listed.GetObjects() {
		// A person's provider may know them by a newer name.
		request.Identity, request.IdentityId = object.GetIdentity().GetName(), object.GetIdentity().GetId()
	}
	return request, nil
}

// describeBlockRefusals returns nil unless a controller answered with an error and got the block from no peer.
func describeBlockRefusals(merged *apiv1.BlockResponse, refusals map[*endpoint]error) error {
	var answers []string
	for e, err := range refusals {
		if answer := decodeAnswer(err); answer != nil && !slices.Contains(merged.Controllers, e.getName()) {
			answers = append(answers, fmt.Sprintf("%s (%s): %v", e.getName(), e.address, answer))
		}
	}
	if len(answers) == 0 {
		return nil
	}
	slices.Sort(answers)
	return fmt.Errorf("the block is in force at %s (committed=%t), but not at these controllers, which refused it: %s",
		strings.Join(merged.Controllers, ", "), merged.Committed, strings.Join(answers, "; "))
}
