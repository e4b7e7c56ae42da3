package apiclient

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"connectrpc.com/connect"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// NewRequestID returns a random request ID.
func NewRequestID() string { return rand.Text() }

// Apply commits one transaction. NO_QUORUM proves that no call of this client
// with the same request ID will ever apply. After OUTCOME_UNKNOWN, repeat the
// call with the same request ID, or call ResolveRequest.
func (c *Client) Apply(ctx context.Context, request *apiv1.ApplyRequest) (*apiv1.ApplyResponse, error) {
	request = &apiv1.ApplyRequest{
		RequestId: request.RequestId, Transaction: request.Transaction, DryRun: request.DryRun, ContentHash: request.ContentHash,
		MinIndex: max(request.MinIndex, c.Index()),
	}
	apicodec.ExcludeOlderControllers(request)
	// A request that is never sent has a known outcome, whatever the network does.
	if err := apicodec.CheckRequestSize(int64(request.SizeVT()), apicodec.MaxApplyRequestSize); err != nil {
		return nil, c.ReportUnsent(request.RequestId, err)
	}
	attempt := func(ctx context.Context, e *endpoint) (*apiv1.ApplyResponse, error) {
		ctx, call := connect.NewClientContext(ctx)
		if request.DryRun {
			call.RequestHeader().Set(apicodec.DryRunHeader, "true")
		}
		response, err := e.config.Apply(ctx, request)
		if fallback := apicodec.BuildFallbackRequest(request, err); fallback != nil {
			response, err = e.config.Apply(ctx, fallback)
		}
		return response, apicodec.ExplainOlderController(err, e.address)
	}
	if request.DryRun {
		return callIndexed(ctx, c, readPolicy, attempt)
	}
	if request.RequestId == "" {
		request.RequestId = NewRequestID()
	}
	sentAt := time.Now()
	response, err := callIndexed(ctx, c, writePolicy, attempt)
	if err == nil || apicodec.IsCommittedOutcome(err) {
		c.state.removeUnknown(request.RequestId)
		return response, err
	}
	return nil, c.reportUnsettled(request.RequestId, sentAt, err)
}

// reportUnsettled returns the error for an attempt that did not learn the outcome of requestID.
func (c *Client) reportUnsettled(requestID string, sentAt time.Time, err error) error {
	if apierror.CodeOf(err) == apierror.OutcomeUnknown {
		c.state.addUnknown(requestID, sentAt)
		return apierror.New(apierror.OutcomeUnknown, "request_id=%s: %s", requestID, decodeAnswer(err).Message)
	}
	return c.ReportUnsent(requestID, err)
}

// ReportUnsent returns err, the failure of an attempt that entered no log, or OUTCOME_UNKNOWN if an earlier attempt of requestID may apply.
func (c *Client) ReportUnsent(requestID string, err error) error {
	if c.state.isUnknown(requestID) {
		return apierror.New(apierror.OutcomeUnknown, "request_id=%s: an earlier attempt may still apply, and this one failed: %v", requestID, err)
	}
	return err
}

// SaveFileAliases keeps aliases while the outcome of requestID is unknown, and then for the last maxSettledRequests requests.
func (c *Client) SaveFileAliases(requestID string, aliases map[string]string) {
	c.state.applyChange(func(record *stateRecord) bool {
		if len(aliases) == 0 {
			return false
		}
		if !slices.Contains(record.UnknownRequests, requestID) {
			record.addSettled(requestID)
		}
		if record.UnknownFileAliases == nil {
			record.UnknownFileAliases = map[string]map[string]string{}
		}
		record.UnknownFileAliases[requestID] = aliases
		return true
	})
}

// GetFileAliases returns the argument of SaveFileAliases, or nil.
func (c *Client) GetFileAliases(requestID string) map[string]string {
	c.state.mutex.Lock()
	defer c.state.mutex.Unlock()
	return c.state.record.UnknownFileAliases[requestID]
}

// ResolveRequest settles an OUTCOME_UNKNOWN. It needs quorum.
func (c *Client) ResolveRequest(ctx context.Context, requestID string) (*apiv1.ResolveRequestResponse, error) {
	response, err := callIndexed(ctx, c, writePolicy, func(ctx context.Context, e *endpoint) (*apiv1.ResolveRequestResponse, error) {
		return e.config.ResolveRequest(ctx, &apiv1.ResolveRequestRequest{RequestId: requestID, AgeMs: c.state.measureUnknownAge(requestID)})
	})
	if err != nil {
		return nil, c.reportUnsettled(requestID, time.Time{}, err)
	}
	c.state.removeUnknown(requestID)
	return response, nil
}

// List reads configuration objects from one snapshot.
func (c *Client) List(ctx context.Context, request *apiv1.ListRequest) (*apiv1.ListResponse, error) {
	request = proto.CloneOf(request)
	request.MinIndex = max(request.MinIndex, c.Index())
	return callIndexed(ctx, c, selectReadPolicy(request.Linearizable), func(ctx context.Context, e *endpoint) (*apiv1.ListResponse, error) {
		return e.config.List(ctx, request)
	})
}

// ObserveNewestIndex keeps later reads from controllers that are behind any other reachable one. It needs no quorum.
// After a failure it does nothing, because the next read then reports the same.
func (c *Client) ObserveNewestIndex(ctx context.Context) {
	responses, _ := gatherIndexed(ctx, c, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.ListResponse, error) {
		return e.config.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_CLUSTER_SETTINGS}})
	})
	if len(responses) > 0 {
		c.ObserveIndex(responses[0].Index)
	}
}

// CreateEnrollment returns a token for Enroll.
func (c *Client) CreateEnrollment(ctx context.Context, request *apiv1.CreateEnrollmentRequest) (*apiv1.CreateEnrollmentResponse, error) {
	request = proto.CloneOf(request)
	if len(request.Secret) == 0 {
		request.Secret = make([]byte, apicodec.SecretSize)
		rand.Read(request.Secret)
	}
	return callIndexed(ctx, c, writePolicy, func(ctx context.Context, e *endpoint) (*apiv1.CreateEnrollmentResponse, error) {
		response, err := e.config.CreateEnrollment(ctx, request)
		return response, apicodec.ExplainUnknownTarget(request, err, e.address)
	})
}

// mergeNames returns the sorted union of first and second.
func mergeNames(first, second []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}
