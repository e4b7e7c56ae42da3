package reconcile

import (
	"errors"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/client/failure"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
)

const (
	// Work that nobody waits for is repeated after minRetryDelay, doubling up to
	// MaxRetryDelay. With a waiting caller the delays are foregroundFactor times shorter.
	minRetryDelay    = 640 * time.Millisecond
	MaxRetryDelay    = 32 * time.Second
	foregroundFactor = 32
)

// Retry is the budget of one kind of request: one attempt at a time, with backoff.
type Retry struct {
	backoff liveness.Backoff
	// err is the outcome of the last attempt.
	Err error
	// ForegroundAt and BackgroundAt are when the next attempt may start, with and without a waiting caller.
	ForegroundAt, BackgroundAt clock.Instant
	// IsPending says that an attempt is in progress, and HasCausedLogin that the last failure has discarded the token.
	IsPending, HasCausedLogin bool
}

// IsDue reports whether an attempt may start now, and otherwise runs loop when it may.
func (r *Retry) IsDue(loop *Loop, now clock.Instant, isForeground bool) bool {
	if isForeground {
		return !r.IsPending && loop.PollDeadline(now, r.ForegroundAt)
	}
	return !r.IsPending && loop.PollDeadline(now, r.BackgroundAt)
}

func (r *Retry) Reset() { *r = Retry{IsPending: r.IsPending} }

func (r *Retry) RestartBackoff() { *r = Retry{IsPending: r.IsPending, Err: r.Err} }

// Record takes the outcome of an attempt. A waiting caller repeats the first failure at once, unless the server names a delay.
func (r *Retry) Record(loop *Loop, now clock.Instant, err error) {
	if err == nil {
		r.Reset()
	}
	if err == nil || errors.Is(err, failure.ErrMoved) {
		return
	}
	isFirst := r.backoff.Max == 0
	r.backoff.Min = minRetryDelay
	r.backoff.Max = MaxRetryDelay
	background := r.backoff.Next(loop.Random)
	foreground := background / foregroundFactor
	if isFirst {
		foreground = 0
	} else if failure.IsDenial(err) || failure.IsConclusive(err) {
		foreground = min(foreground, failure.ConclusiveDelay)
	}
	var least time.Duration
	if coded, ok := errors.AsType[*apierror.Error](err); ok {
		least = loop.DrawDuration(coded.RetryAfter, 1, 1.5)
	}
	r.Err = err
	r.ForegroundAt = now.Add(max(foreground, least))
	r.BackgroundAt = now.Add(max(background, least))
}
