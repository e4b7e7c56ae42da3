package apiclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// gatherWindow is the silence after which gatherOutcomes omits a controller, once another has answered a probe.
const gatherWindow = 500 * time.Millisecond

// gatherResponses sends a request to every responsive controller. It fails only if none serves it.
func gatherResponses[Response any](ctx context.Context, p *pool, policy retryPolicy, attempt attemptFunc[Response]) ([]*Response, error) {
	responses, failures := gatherOutcomes(ctx, p, policy, attempt)
	if len(responses) == 0 {
		return nil, selectFailure(failures)
	}
	return responses, nil
}

// memberAnswer is one controller's status and, for a block, its response.
type memberAnswer struct {
	endpoint *endpoint
	status   *apiv1.ClusterStatus
	block    *apiv1.BlockResponse
	pending  *apiv1.ListPendingBlocksResponse
}

// gatherFromMembers is gatherResponses for every reachable member, also one that only another controller's status lists.
// It omits a controller only once its probe has failed, and no request waits for that.
func (c *Client) gatherFromMembers(ctx context.Context, attempt attemptFunc[memberAnswer]) (answers []*memberAnswer, _ error) {
	var (
		asked                 []*endpoint
		failures, probeErrors []error
		pendingCount          int
	)
	results, failedProbes := make(chan attemptResult[memberAnswer]), make(chan error)
	ask := func(e *endpoint) {
		asked = append(asked, e)
		pendingCount++
		go func() {
			if err := probeEndpoint(ctx, e); err != nil {
				failedProbes <- err
				return
			}
			answer, err := callWithFailover(ctx, newSinglePool(e), readPolicy, attempt)
			results <- attemptResult[memberAnswer]{response: answer, err: err}
		}()
	}
	for _, e := range c.pool.listEndpoints() {
		ask(e)
	}
	// An address of the identity file may be this machine's alias of a member, which only its handshake shows.
	aliasWindow := time.After(gatherWindow)
	for pendingCount > 0 {
		select {
		case <-aliasWindow:
			aliasWindow = nil
		case err := <-failedProbes:
			pendingCount--
			probeErrors = append(probeErrors, err)
		case result := <-results:
			pendingCount--
			if result.err != nil {
				failures = append(failures, result.err)
			} else {
				answers = append(answers, result.response)
			}
		}
		if c.isPinned || aliasWindow != nil && pendingCount > 0 {
			continue
		}
		for _, answer := range answers {
			for _, member := range answer.status.GetMembers() {
				if !slices.ContainsFunc(asked, func(e *endpoint) bool { return e.address == member.Address || e.getName() == member.Name }) {
					ask(c.addEndpoint(member.Address))
				}
			}
		}
	}
	switch {
	case len(answers) > 0:
		return answers, nil
	case len(failures) > 0:
		return nil, selectFailure(failures)
	}
	return nil, describeUnreachable(probeErrors)
}

// probeEndpoint returns nil once e has answered a probe.
func probeEndpoint(ctx context.Context, e *endpoint) error {
	probes := make(chan probeResult, 1)
	probeExcept([]*endpoint{e}, nil, probes)
	select {
	case probe := <-probes:
		return probe.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// gatherOutcomes returns the response or the failure of each responsive controller, and at least one of either.
func gatherOutcomes[Response any](ctx context.Context, p *pool, policy retryPolicy, attempt attemptFunc[Response]) ([]*Response, []error) {
	ctx = WithOperationID(ctx)
	endpoints := p.listEndpoints()
	probes := make(chan probeResult, len(endpoints))
	probeExcept(endpoints, nil, probes)
	var (
		attempts    sync.WaitGroup
		responses   = make([]*Response, len(endpoints))
		failures    = make([]error, len(endpoints))
		probeErrors []error
		windowEnd   <-chan time.Time
		// refusalDue is set if a refusal at windowEnd would miss the promised second.
		refusalDue <-chan time.Time
		hasRefusal atomic.Bool
	)
	if policy.needsQuorum {
		ctx = context.WithValue(ctx, startedAtKey{}, clock.ReadProcessClock())
		ctx = context.WithValue(ctx, hasRefusalKey{}, &hasRefusal)
	}
collect:
	for pending := slices.Clone(endpoints); len(pending) > 0; {
		select {
		case probe := <-probes:
			index := slices.Index(pending, probe.endpoint)
			pending = slices.Delete(pending, index, index+1)
			if probe.err != nil {
				probeErrors = append(probeErrors, probe.err)
				continue
			}
			if windowEnd == nil && !policy.awaitsEveryProbe {
				roundTrip := probe.endpoint.getRoundTrip()
				windowEnd = time.After(gatherWindow + roundTrip)
				// The connection has taken two round trips.
				if remaining := refusalTimeout - 2*roundTrip; policy.needsQuorum && roundTrip <= maxPromptRoundTrip && remaining < gatherWindow+roundTrip {
					refusalDue = time.After(remaining)
				}
			}
			order := len(endpoints) - len(pending) - 1
			attempts.Go(func() {
				responses[order], failures[order] = callWithFailover(ctx, newSinglePool(probe.endpoint), policy, attempt)
				if apierror.CodeOf(failures[order]) == apierror.NoQuorum {
					hasRefusal.Store(true)
				}
			})
		case <-refusalDue:
			attempts.Wait()
			if !slices.ContainsFunc(responses, func(response *Response) bool { return response != nil }) {
				break collect
			}
		case <-windowEnd:
			remaining := gatherWindow - measureLeastSilence(pending)
			if policy.needsQuorum || remaining <= 0 {
				break collect
			}
			windowEnd = time.After(remaining)
		case <-ctx.Done():
			probeErrors = append(probeErrors, ctx.Err())
			break collect
		}
	}
	attempts.Wait()
	responses = slices.DeleteFunc(responses, func(response *Response) bool { return response == nil })
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(responses)+len(failures) == 0 {
		return nil, []error{describeUnreachable(probeErrors)}
	}
	return responses, failures
}

// measureLeastSilence returns the time since any of endpoints accepted a TCP connection or sent a byte, up to gatherWindow.
func measureLeastSilence(endpoints []*endpoint) time.Duration {
	now, silence := clock.ReadProcessClock(), gatherWindow
	for _, e := range endpoints {
		if heardAt := clock.Instant(max(e.lastDialed.Load(), e.lastReceived.Load())); heardAt != 0 {
			silence = min(silence, now.Sub(heardAt))
		}
	}
	return silence
}
