package consensus

import (
	"context"
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// indexWaitTimeout is how long a read waits for min_index before its caller tries another controller.
const indexWaitTimeout = 250 * time.Millisecond

// WriteResult is the first result of a request ID. The local state includes it.
type WriteResult struct {
	Index  uint64
	Result []byte
	// RegionDurable means that controllers in two regions have applied the write.
	RegionDurable bool
}

// servedIndex is the latest publication. superseded is closed by the next one.
type servedIndex struct {
	index       uint64
	controllers []*wirev1.ControllerInfo
	superseded  chan struct{}
}

// callCore runs start on the loop and waits until it, or a later input, calls its argument.
func callCore[T any](ctx context.Context, n *Node, start func(done func(T))) (result T, err error) {
	results := make(chan T, 1)
	n.enqueue(func() { start(func(value T) { results <- value }) })
	select {
	case result = <-results:
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-n.ctx.Done():
		err = context.Cause(n.ctx)
	}
	return result, err
}

type quorumTimeoutKey struct{}

// WithQuorumTimeout returns a context whose requests have timeout as their core.Request.QuorumTimeout.
func WithQuorumTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, quorumTimeoutKey{}, timeout)
}

type minIndexKey struct{}

// WithMinIndex returns a context whose requests get STALE_REPLICA from a node of an earlier cluster epoch than that of minIndex.
func WithMinIndex(ctx context.Context, minIndex uint64) context.Context {
	return context.WithValue(ctx, minIndexKey{}, minIndex)
}

// WaitForEpoch is WaitForIndex if minIndex is of a later cluster epoch.
// An old majority that has not heard of a recovery would acknowledge a write that is lost.
func (n *Node) WaitForEpoch(ctx context.Context, minIndex uint64) error {
	if GetEpochNumber(minIndex) <= GetEpochNumber(n.served.Load().index) {
		return nil
	}
	return n.WaitForIndex(ctx, minIndex)
}

func (n *Node) submit(ctx context.Context, request core.Request) core.Response {
	if minIndex, isSet := ctx.Value(minIndexKey{}).(uint64); isSet {
		if err := n.WaitForEpoch(ctx, minIndex); err != nil {
			return core.Response{Err: err}
		}
	}
	request.QuorumTimeout, _ = ctx.Value(quorumTimeoutKey{}).(time.Duration)
	response, err := callCore(ctx, n, func(done func(core.Response)) {
		request.Done = done
		n.core.Submit(request)
	})
	if err != nil && request.Kind == core.KindRead {
		response.Err = apierror.New(apierror.Unavailable, "the read was interrupted: %v", err)
	} else if err != nil {
		response.Err = apierror.New(apierror.OutcomeUnknown, "the write was interrupted and may commit later: %v", err)
	}
	return response
}

func convertResponse(response core.Response) (WriteResult, error) {
	outcome := response.Outcome
	if response.Err != nil {
		return WriteResult{}, response.Err
	}
	return WriteResult{Index: outcome.Index, Result: outcome.Result, RegionDurable: response.RegionDurable}, outcome.Err
}

// Write applies command, unless requestID got an outcome in the last hour, and
// returns the first outcome. An error with an index is a committed rejection.
// OUTCOME_UNKNOWN means that this attempt may still apply. Any other error
// means that it entered no log. If contentHash and that of the first outcome
// are both nonzero and differ, the error is CONFLICT.
func (n *Node) Write(ctx context.Context, requestID string, command []byte, contentHash uint64) (WriteResult, error) {
	return convertWriteResponse(n.submit(ctx, core.Request{Kind: core.KindWrite, ID: requestID, Command: command, ContentHash: contentHash}), contentHash)
}

// RejectWrite is Write for a request that must not apply. It returns the first
// outcome if requestID has one, and otherwise commits an abort and returns reason with its index.
func (n *Node) RejectWrite(ctx context.Context, requestID string, contentHash uint64, reason *apierror.Error) (WriteResult, error) {
	response := n.submit(ctx, core.Request{Kind: core.KindAbort, ID: requestID})
	if response.Outcome.Aborted {
		return WriteResult{}, reason.WithIndex(response.Outcome.Index)
	}
	return convertWriteResponse(response, contentHash)
}

func convertWriteResponse(response core.Response, contentHash uint64) (WriteResult, error) {
	first := response.Outcome
	if first.Aborted {
		return WriteResult{}, apierror.New(apierror.Conflict, "this request ID was aborted at index=%d, so it never applies", first.Index).WithIndex(first.Index)
	}
	if contentHash != 0 && first.ContentHash != 0 && first.ContentHash != contentHash {
		return WriteResult{}, apierror.New(apierror.Conflict,
			"this request ID was used for other content at index=%d, so nothing was applied; use a new request ID", first.Index).WithIndex(first.Index)
	}
	return convertResponse(response)
}

// UnknownAge is the age of a request whose caller cannot say when it was first sent.
const UnknownAge time.Duration = -1

// Resolution is the settled outcome of a request ID.
type Resolution struct {
	// Index is that of the write if Applied, and otherwise that of the abort.
	Index   uint64
	Applied bool
	// RegionDurable is as in WriteResult.
	RegionDurable bool
	// UnknownReason, if not empty, says why a write that the abort now prevents may have applied earlier.
	UnknownReason string
}

// LookupWrite returns the outcome of requestID, and commits an abort if it has none. requestID
// is SCOPE/ID, and age is the time since it was first sent in that scope. Errors are as for Write.
func (n *Node) LookupWrite(ctx context.Context, requestID string, age time.Duration) (Resolution, error) {
	response := n.submit(ctx, core.Request{Kind: core.KindAbort, ID: requestID})
	result, err := convertResponse(response)
	outcome := response.Outcome
	resolution := Resolution{Index: result.Index, Applied: err == nil && !outcome.Aborted, RegionDurable: result.RegionDurable}
	switch {
	case !outcome.Aborted || age >= 0 && age < replica.MinRequestRetention:
	case outcome.OtherScopeIndex != 0:
		resolution.UnknownReason = fmt.Sprintf("this identity has no recent write with this request ID, but another identity applied one at index=%d", outcome.OtherScopeIndex)
	case outcome.MayHaveExpired:
		resolution.UnknownReason = "no write with this request ID has applied in the last hour, and earlier outcomes are no longer stored"
	}
	return resolution, err
}

// ReadIndex returns the served index once it includes every write that was acknowledged before the call.
func (n *Node) ReadIndex(ctx context.Context) (uint64, error) {
	response := n.submit(ctx, core.Request{Kind: core.KindRead})
	return response.Outcome.Index, response.Err
}

// WaitForIndex waits briefly for the served index to reach minIndex, and otherwise returns STALE_REPLICA.
func (n *Node) WaitForIndex(ctx context.Context, minIndex uint64) error {
	served := n.served.Load()
	if served.index >= minIndex {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, indexWaitTimeout)
	defer cancel()
	for ; served.index < minIndex; served = n.served.Load() {
		select {
		case <-served.superseded:
		case <-ctx.Done():
			return apierror.New(apierror.StaleReplica, "the controller is behind: index=%d min_index=%d", served.index, minIndex).WithIndex(served.index)
		}
	}
	return nil
}

// ReadQuorumAge returns the time since the last proof of quorum while a request is open, and otherwise 0.
func (n *Node) ReadQuorumAge() time.Duration { return time.Duration(n.quorumAge.Load()) }
