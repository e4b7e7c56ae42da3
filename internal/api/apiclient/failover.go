package apiclient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// quorumTimeout is how long a request that needs quorum outlives its first attempt or the last proof of quorum, to keep the promised second.
	quorumTimeout = 875 * time.Millisecond
	// refusalTimeout is the time from the start of a request at which its first refusal is due. It leaves time for the controller's timer and the start of a process.
	refusalTimeout = 850 * time.Millisecond
	// maxPromptRoundTrip is the round trip above which a new client cannot get any answer within the promised second.
	maxPromptRoundTrip = time.Second / 3
)

// retryPolicy says how long a request may look for a controller that can serve it.
type retryPolicy struct {
	// hasEffect means that an unanswered attempt is an OUTCOME_UNKNOWN.
	hasEffect bool
	// needsQuorum means that the request ends at failover.deadline.
	needsQuorum bool
	// awaitsEveryProbe means that gatherOutcomes omits a controller only once its probe has failed.
	awaitsEveryProbe bool
	// acceptsLesserIndex means that the answer is no read, so its index may be less than one already seen.
	acceptsLesserIndex bool
}

const (
	// quorumWindow is the time from the first attempt in which NO_QUORUM starts
	// another at any controller. It is short because each one can take most of the 1 s limit. See findQuorum.
	quorumWindow = 150 * time.Millisecond
	// retryWindow is how long, after another refusal, a request waits for a controller to answer its probe.
	retryWindow = 700 * time.Millisecond
)

var (
	readPolicy  = retryPolicy{}
	loginPolicy = retryPolicy{acceptsLesserIndex: true}
	writePolicy = retryPolicy{hasEffect: true, needsQuorum: true}
	// completePolicy is for a request whose success speaks for every reachable controller.
	completePolicy = retryPolicy{awaitsEveryProbe: true}
)

func selectReadPolicy(linearizable bool) retryPolicy { return retryPolicy{needsQuorum: linearizable} }

// pool is the set of controllers that a client may use.
type pool struct {
	// endpoints is replaced as a whole when the members change. A request uses one version throughout.
	endpoints atomic.Pointer[[]*endpoint]
	// preferred served the last request.
	preferred atomic.Pointer[endpoint]
}

func (p *pool) listEndpoints() []*endpoint { return *p.endpoints.Load() }

type probeResult struct {
	endpoint *endpoint
	err      error
}

// probeExcept sends one result for each endpoint but skipped, fastest first.
func probeExcept(endpoints []*endpoint, skipped *endpoint, results chan<- probeResult) {
	for _, e := range endpoints {
		if e != skipped {
			go func() {
				eligibleAt := time.Now().Add(e.selectHandicap(endpoints))
				err := e.waitForAnswer()
				time.Sleep(time.Until(eligibleAt))
				results <- probeResult{e, err}
			}()
		}
	}
}

type attemptResult[Response any] struct {
	monitor  *silenceMonitor
	response *Response
	err      error
}

type attemptFunc[Response any] func(context.Context, *endpoint) (*Response, error)

// failover is the state of one request across controllers.
type failover[Response any] struct {
	pool      *pool
	endpoints []*endpoint
	policy    retryPolicy
	attempt   attemptFunc[Response]

	probes        chan probeResult
	pendingProbes int
	probeErrors   []error
	// first is the endpoint that was tried without a probe, until the others are probed.
	first *endpoint
	// startedAt is when the request began, and probedAt when the probes were sent.
	startedAt, probedAt clock.Instant

	results        chan attemptResult[Response]
	running        []*silenceMonitor
	attemptCount   int
	firstAttemptAt clock.Instant
	// grace lengthens every limit on a path that is too slow for the promised second.
	grace time.Duration
	// deadline is quorumTimeout after the first attempt, or after the last proof of quorum at a controller that has the request.
	deadline clock.Instant
	// checkedAt is when isOverdue last ran.
	checkedAt clock.Instant
	refusal   *apierror.Error
	// retryable holds the controllers that timed out while they heard a majority. findQuorum takes them.
	retryable []*endpoint
}

// startedAtKey is the context key of failover.startedAt, for a request whose caller has already waited for the connection.
type startedAtKey struct{}

// hasRefusalKey is the context key of an *atomic.Bool, which is set once another controller has refused the same read with NO_QUORUM.
type hasRefusalKey struct{}

// callWithFailover sends a request to one responsive controller at a time, until one serves
// it. A silent controller receives the request only if it falls silent within
// responsiveWindow of the send.
func callWithFailover[Response any](ctx context.Context, p *pool, policy retryPolicy, attempt attemptFunc[Response]) (*Response, error) {
	ctx, cancel := context.WithCancel(WithOperationID(ctx))
	defer cancel()
	return startFailover(ctx, p, policy, attempt).run(ctx)
}

// startFailover sends the request to the preferred controller, or else the probes.
func startFailover[Response any](ctx context.Context, p *pool, policy retryPolicy, attempt attemptFunc[Response]) *failover[Response] {
	endpoints := p.listEndpoints()
	f := &failover[Response]{
		pool: p, endpoints: endpoints, policy: policy, attempt: attempt, pendingProbes: len(endpoints),
		probes:  make(chan probeResult, len(endpoints)),
		results: make(chan attemptResult[Response], len(endpoints)),
	}
	f.startedAt = clock.ReadProcessClock()
	f.probedAt = f.startedAt
	if startedAt, isSet := ctx.Value(startedAtKey{}).(clock.Instant); isSet {
		f.startedAt = startedAt
	}
	if preferred := p.preferred.Load(); slices.Contains(endpoints, preferred) && preferred.canSkipProbe(policy) {
		f.first = preferred
		f.pendingProbes--
		f.startAttempt(ctx, preferred)
	} else {
		probeExcept(endpoints, nil, f.probes)
	}
	return f
}

func (f *failover[Response]) run(ctx context.Context) (*Response, error) {
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	for {
		var candidates <-chan probeResult
		allSilent := f.checkRunningAttempts()
		if now := clock.ReadProcessClock(); f.isOverdue(now) || f.delaysRefusal(ctx, now) {
			return nil, f.abandonAttempts()
		}
		if allSilent && f.mayStartAttempt() {
			f.probeOthers()
			candidates = f.probes
		} else if lacksQuorum := f.refusal != nil && f.refusal.Code == apierror.NoQuorum; len(f.running) == 0 || allSilent && !f.policy.hasEffect && lacksQuorum {
			// A linearizable read is due within 1 s, so it does not outwait a silent controller.
			if !lacksQuorum && len(f.retryable) == 0 {
				return nil, f.describeFailure()
			}
			proven := f.findQuorum(ctx)
			if proven == nil {
				return nil, f.refusal
			}
			f.checkedAt = clock.ReadProcessClock()
			f.deadline = max(f.deadline, f.checkedAt.Add(hedgeSilence+proven.getRoundTrip()))
			f.startAttempt(ctx, proven)
		}
		select {
		case <-ticker.C:
		case probe := <-candidates:
			f.pendingProbes--
			if probe.err != nil {
				f.probeErrors = append(f.probeErrors, probe.err)
			} else {
				f.startAttempt(ctx, probe.endpoint)
			}
		case result := <-f.results:
			if result.err == nil {
				f.recordSuccess(result.monitor.endpoint)
				return result.response, nil
			}
			if final := f.recordFailure(result); final != nil {
				return nil, final
			}
		case <-ctx.Done():
			for _, monitor := range f.running {
				f.recordUnanswered(monitor.endpoint, ctx.Err().Error())
			}
			f.probeErrors = append(f.probeErrors, ctx.Err())
			return nil, f.describeFailure()
		}
	}
}

// probeOthers sends the probes that the first attempt skipped, if it did.
func (f *failover[Response]) probeOthers() {
	if f.first != nil {
		probeExcept(f.endpoints, f.first, f.probes)
		f.first, f.probedAt = nil, clock.ReadProcessClock()
	}
}

func (f *failover[Response]) startAttempt(ctx context.Context, e *endpoint) {
	now := clock.ReadProcessClock()
	if f.attemptCount++; f.attemptCount == 1 {
		if roundTrip := e.getRoundTrip(); roundTrip > maxPromptRoundTrip {
			f.grace = silenceRoundTrips * roundTrip
		} else if f.policy.needsQuorum {
			// A connection takes two round trips. Any further delay was this machine's, and is no reason to hurry the controller.
			connectDuration := min(now.Sub(f.startedAt), 2*roundTrip)
			ctx = context.WithValue(ctx, quorumTimeoutKey{}, max(refusalTimeout-connectDuration-roundTrip, time.Millisecond))
		}
		f.firstAttemptAt = now
		f.checkedAt = now
		f.deadline = now.Add(quorumTimeout + f.grace)
	}
	monitor := &silenceMonitor{endpoint: e, startedAt: now}
	f.running = append(f.running, monitor)
	go func() {
		response, err := f.attempt(ctx, e)
		f.results <- attemptResult[Response]{monitor, response, err}
	}()
}

// checkRunningAttempts reports whether every attempt is silent. It abandons them once one is also past connectionTimeout.
func (f *failover[Response]) checkRunningAttempts() bool {
	allSilent, expired := true, false
	for _, monitor := range f.running {
		silence := monitor.measureSilence()
		allSilent = allSilent && monitor.isSilent()
		expired = expired || silence >= monitor.endpoint.scaleTimeout(connectionTimeout)
	}
	if expired && allSilent {
		for _, monitor := range f.running {
			f.recordUnanswered(monitor.endpoint, "no response")
		}
		f.running, f.pendingProbes = nil, 0
	}
	return allSilent
}

// hasElapsed reports whether limit has passed since the first attempt.
func (f *failover[Response]) hasElapsed(limit time.Duration) bool {
	return clock.ReadProcessClock().Sub(f.firstAttemptAt) >= limit+f.grace
}

// isOverdue advances deadline, and reports whether it has passed. It never holds while the
// only controller that was asked is punctual, because that one refuses in time by itself.
func (f *failover[Response]) isOverdue(now clock.Instant) bool {
	if !f.policy.needsQuorum || f.attemptCount == 0 {
		return false
	}
	if gap := now.Sub(f.checkedAt); gap > maxMonitorGap {
		f.extendDeadlineAfterPause(now, gap)
	}
	f.checkedAt = now
	for _, monitor := range f.running {
		f.deadline = max(f.deadline, monitor.probeQuorum(now).Add(quorumTimeout+f.grace))
	}
	awaitsOwnRefusal := f.attemptCount == 1 && len(f.running) == 1 && f.running[0].isPunctual(now)
	return now >= f.deadline && !awaitsOwnRefusal
}

// extendDeadlineAfterPause allows for a pause of this process, in which it could neither probe nor read an answer.
// If no second controller has been asked yet, the time that remains must also suffice to find the first one silent.
func (f *failover[Response]) extendDeadlineAfterPause(now clock.Instant, pause time.Duration) {
	answerDueAt := now.Add(hedgeSilence + f.grace)
	if f.attemptCount == 1 && f.pendingProbes > 0 {
		f.deadline = max(f.deadline, min(f.deadline.Add(pause), answerDueAt.Add(responsiveWindow+hedgeSilence)))
	}
	f.deadline = max(f.deadline, answerDueAt)
}

// delaysRefusal reports whether another controller's refusal is due, and the one that has the request has not answered a probe in time.
func (f *failover[Response]) delaysRefusal(ctx context.Context, now clock.Instant) bool {
	hasRefusal, isGathered := ctx.Value(hasRefusalKey{}).(*atomic.Bool)
	if !isGathered || !hasRefusal.Load() || len(f.running) == 0 || now.Sub(f.startedAt) < refusalTimeout {
		return false
	}
	monitor := f.running[0]
	return now.Sub(monitor.startedAt) >= monitor.endpoint.getRoundTrip()+2*quorumProbeInterval && !monitor.endpoint.isHeard(now)
}

func (f *failover[Response]) abandonAttempts() error {
	now := clock.ReadProcessClock()
	for _, monitor := range f.running {
		if f.policy.hasEffect || !monitor.endpoint.isHeard(now) {
			f.recordUnanswered(monitor.endpoint, "no response")
		} else {
			f.recordRefusal(apierror.New(apierror.NoQuorum, "controller %s confirmed no majority within timeout=%s", monitor.endpoint.address, quorumTimeout))
		}
	}
	return f.describeFailure()
}

func (f *failover[Response]) mayStartAttempt() bool {
	switch {
	case f.pendingProbes == 0:
		return false
	case f.refusal == nil || f.refusal.Code == apierror.Unavailable:
		return true
	case f.refusal.Code == apierror.NoQuorum || f.refusal.Code == apierror.OutcomeUnknown:
		return !f.hasElapsed(quorumWindow)
	default:
		// However late the refusal came, a controller that answers gets the request.
		return len(f.probes) > 0 || f.first != nil || clock.ReadProcessClock().Sub(max(f.firstAttemptAt, f.probedAt)) < retryWindow+f.grace
	}
}

func (f *failover[Response]) recordSuccess(e *endpoint) {
	f.pool.preferred.Store(e)
	if f.policy.hasEffect {
		e.lastCommitted.Store(int64(clock.ReadProcessClock()))
	}
}

// recordFailure returns the request's error if result settles it.
func (f *failover[Response]) recordFailure(result attemptResult[Response]) error {
	f.running = slices.DeleteFunc(f.running, func(monitor *silenceMonitor) bool { return monitor == result.monitor })
	f.pool.preferred.CompareAndSwap(result.monitor.endpoint, nil)
	if _, neverSent := errors.AsType[dialError](result.err); neverSent {
		f.probeErrors = append(f.probeErrors, result.err)
		return nil
	}
	answer := decodeAnswer(result.err)
	switch {
	case answer == nil:
		f.recordUnanswered(result.monitor.endpoint, result.err.Error())
		return nil
	case slices.Contains(apicodec.Refusals, answer.Code):
		f.recordRefusal(answer)
		if answer.RetryAfter > 0 && (answer.Code == apierror.NoQuorum || answer.Code == apierror.OutcomeUnknown) {
			f.retryable = append(f.retryable, result.monitor.endpoint)
		}
		return nil
	case !f.policy.hasEffect || apicodec.IsCommittedOutcome(answer):
		return answer
	}
	// The answer describes this attempt only. An earlier one may still apply.
	for _, monitor := range f.running {
		f.recordUnanswered(monitor.endpoint, "no response")
	}
	if f.refusal != nil && f.refusal.Code == apierror.OutcomeUnknown {
		return f.refusal
	}
	return answer
}

// decodeAnswer returns nil if err is a transport failure.
func decodeAnswer(err error) *apierror.Error {
	if answer, ok := errors.AsType[*apierror.Error](err); ok {
		return answer
	}
	return apicodec.DecodeError(err)
}

func (f *failover[Response]) recordUnanswered(e *endpoint, reason string) {
	if f.policy.hasEffect {
		f.recordRefusal(apierror.New(apierror.OutcomeUnknown, "the request may have reached controller %s: %s", e.address, reason))
	} else {
		f.recordRefusal(apierror.New(apierror.Unavailable, "controller %s: %s", e.address, reason))
	}
}

func (f *failover[Response]) recordRefusal(refusal *apierror.Error) {
	if f.refusal == nil || slices.Index(apicodec.Refusals, refusal.Code) > slices.Index(apicodec.Refusals, f.refusal.Code) {
		f.refusal = refusal
	}
}

func (f *failover[Response]) describeFailure() error {
	if f.refusal != nil {
		return f.refusal
	}
	return describeUnreachable(f.probeErrors)
}

func describeUnreachable(causes []error) error {
	code := apierror.Unavailable
	messages := make([]string, len(causes))
	for index, cause := range causes {
		messages[index] = cause.Error()
		if errors.Is(cause, pki.ErrUntrusted) {
			code = apierror.Unauthenticated
		}
	}
	return apierror.New(code, "no controller answered: %s", strings.Join(messages, "; "))
}

// selectFailure returns the most informative of failures.
func selectFailure(failures []error) error {
	return slices.MaxFunc(failures, func(a, b error) int {
		return cmp.Or(rankFailure(a)-rankFailure(b), cmp.Compare(getOutcomeIndex(a), getOutcomeIndex(b)))
	})
}

// getOutcomeIndex returns the index of the committed state that decided err, or 0.
func getOutcomeIndex(err error) uint64 {
	if !apicodec.IsCommittedOutcome(err) {
		return 0
	}
	return decodeAnswer(err).Index
}

// rankFailure puts a final answer above every refusal.
func rankFailure(err error) int {
	if rank := slices.Index(apicodec.Refusals, apierror.CodeOf(err)); rank >= 0 {
		return rank
	}
	return len(apicodec.Refusals)
}

func newPool(endpoints []*endpoint) *pool {
	p := &pool{}
	p.endpoints.Store(&endpoints)
	return p
}

func newSinglePool(e *endpoint) *pool {
	single := newPool([]*endpoint{e})
	single.preferred.Store(e)
	return single
}
