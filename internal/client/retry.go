package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// Work that nobody waits for is repeated after minRetryDelay, doubling up to
	// maxRetryDelay. With a waiting caller the delays are foregroundFactor times shorter.
	minRetryDelay    = 640 * time.Millisecond
	maxRetryDelay    = 32 * time.Second
	foregroundFactor = 32
	// conclusiveDelay is how long an operation repeats an error that waiting
	// is unlikely to cure, and the longest delay between those repetitions.
	// It covers a host whose binding has not reached every controller.
	conclusiveDelay = 300 * time.Millisecond
	// maxConclusiveDelay is how long a dial with such an error waits for another router.
	maxConclusiveDelay = 750 * time.Millisecond
)

// errMoved ends the requests to an ingress that has been replaced or lost.
// They are repeated through the next one with no delay.
var errMoved = apierror.New(apierror.Unavailable, "the request's router was replaced")

// retry is the budget of one kind of request: one attempt at a time, with backoff.
type retry struct {
	backoff liveness.Backoff
	// err is the outcome of the last attempt.
	err error
	// foregroundAt and backgroundAt are when the next attempt may start, with and without a waiting caller.
	foregroundAt, backgroundAt clock.Instant
	// isPending says that an attempt is in progress, and hasCausedLogin that the last failure has discarded the token.
	isPending, hasCausedLogin bool
}

// isDue reports whether an attempt may start now, and otherwise runs reconcile when it may.
func (r *retry) isDue(m *Machine, now clock.Instant, isForeground bool) bool {
	if isForeground {
		return !r.isPending && m.pollDeadline(now, r.foregroundAt)
	}
	return !r.isPending && m.pollDeadline(now, r.backgroundAt)
}

func (r *retry) reset() { *r = retry{isPending: r.isPending} }

func (r *retry) restartBackoff() { *r = retry{isPending: r.isPending, err: r.err} }

// record takes the outcome of an attempt. A waiting caller repeats the first failure at once, unless the server names a delay.
func (r *retry) record(m *Machine, now clock.Instant, err error) {
	if err == nil {
		r.reset()
	}
	if err == nil || errors.Is(err, errMoved) {
		return
	}
	isFirst := r.backoff.Max == 0
	r.backoff.Min = minRetryDelay
	r.backoff.Max = maxRetryDelay
	background := r.backoff.Next(m.config.Random)
	foreground := background / foregroundFactor
	if isFirst {
		foreground = 0
	} else if isDenial(err) || isConclusive(err) {
		foreground = min(foreground, conclusiveDelay)
	}
	var least time.Duration
	if coded, ok := errors.AsType[*apierror.Error](err); ok {
		least = m.drawDuration(coded.RetryAfter, 1, 1.5)
	}
	r.err = err
	r.foregroundAt = now.Add(max(foreground, least))
	r.backgroundAt = now.Add(max(background, least))
}

// renewToken discards the token that serial numbers if err refuses it, but not twice in a row. It reports whether it did.
func (r *retry) renewToken(m *Machine, now clock.Instant, serial uint32, err error) bool {
	r.hasCausedLogin = !r.hasCausedLogin && isProofRefusal(err)
	if r.hasCausedLogin {
		m.session.discardToken(m, now, serial)
	}
	return r.hasCausedLogin
}

// isDenial reports whether repeating the request cannot change err.
func isDenial(err error) bool {
	switch apierror.CodeOf(err) {
	case apierror.PermissionDenied, apierror.Unauthenticated, apierror.NotFound, apierror.InvalidArgument:
		return true
	}
	return false
}

// isConclusive reports whether err lasts until an operator acts.
func isConclusive(err error) bool {
	coded, isCoded := errors.AsType[*apierror.Error](err)
	hasNoRecentHost := isCoded && coded.Code == apierror.NoTerminator && coded.RetryAfter == 0 && coded.Reason == 0
	return hasNoRecentHost || isCoded && coded.Code == apierror.LeaseExpired
}

// isProofRefusal reports whether a token or a beacon could not be verified.
func isProofRefusal(err error) bool {
	return errors.Is(err, apierror.Unauthenticated) || errors.Is(err, apierror.UnknownKey)
}

// isFinal reports whether err ends an operation that has run for elapsed.
func isFinal(err error, elapsed time.Duration) bool {
	return isDenial(err) || errors.Is(err, ErrClosed) || (isConclusive(err) && elapsed >= conclusiveDelay)
}

// isOutdatedDenial reports whether err denies a request from requestedAt, and so may precede a grant on which an operation from startedAt relies.
func isOutdatedDenial(err error, requestedAt, startedAt clock.Instant) bool {
	return requestedAt < startedAt && isDenial(err)
}

// convertError decodes an error from the router. A denial that
// another controller or another router may not repeat becomes UNAVAILABLE.
func (a *Attachment) convertError(now clock.Instant, message *apiv1.Error) error {
	m := a.machine
	err := apierror.FromProto(message)
	if !isDenial(err) {
		return err
	}
	if message.Index != 0 && message.Index < m.knownIndex {
		return apierror.New(apierror.Unavailable, "a controller at index=%d, behind known_index=%d, answered %v", message.Index, m.knownIndex, err)
	}
	if message.Reason == apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN && m.selection.forbidRouter(now, a.router, err) {
		return apierror.New(apierror.Unavailable, "router %q answered %v", a.router.Name, err)
	}
	return err
}

// Cancel ends an operation with cause and its last transient error. It has no effect once the operation has ended.
type Cancel func(now clock.Instant, cause error)

// joinLastError explains a cancellation by the first step that is failing. ownError is that of the operation's own step.
func (m *Machine) joinLastError(cause, ownError error) error {
	last := ownError
	switch {
	case m.selection.ingress == nil && m.selection.err != nil:
		last = m.selection.err
	case m.selection.ingress != nil && m.selection.ingress.isSuspect():
		last = m.selection.ingress.newSilenceError()
	case m.session.retry.err != nil && !m.hasToken() && m.needsSessionNow():
		last = m.session.retry.err
	}
	if last == nil {
		return cause
	}
	if isDenial(last) {
		// A final denial would have ended the operation.
		last = apierror.New(apierror.Unavailable, "the request was being repeated after %v", last)
	}
	return fmt.Errorf("%w; last error: %w", cause, last)
}

// operation is a caller that waits for the outcome of shared requests.
type operation struct {
	startedAt clock.Instant
	done      func(error)
}

type waitList []*operation

// addOperation puts done on list. budget is that of the request that it waits for.
func (m *Machine) addOperation(now clock.Instant, list *waitList, budget *retry, done func(error)) Cancel {
	added := &operation{startedAt: now, done: done}
	*list = append(*list, added)
	if m.isClosed {
		list.fail(now, now, ErrClosed)
	}
	m.reconcile(now)
	return func(_ clock.Instant, cause error) {
		list.finish(m.joinLastError(cause, budget.err), func(other *operation) bool { return other == added })
	}
}

// finish ends the selected operations with err.
func (l *waitList) finish(err error, isSelected func(*operation) bool) {
	*l = slices.DeleteFunc(*l, func(waiting *operation) bool {
		if !isSelected(waiting) {
			return false
		}
		waiting.done(err)
		return true
	})
}

func (l *waitList) succeed() { l.finish(nil, func(*operation) bool { return true }) }

// fail ends the operations for which err, the outcome of a request from requestedAt, is final.
func (l *waitList) fail(now, requestedAt clock.Instant, err error) {
	l.finish(err, func(waiting *operation) bool {
		return isFinal(err, now.Sub(waiting.startedAt)) && !isOutdatedDenial(err, requestedAt, waiting.startedAt)
	})
}
