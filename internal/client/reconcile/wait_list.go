package reconcile

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/client/failure"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// Cancel ends an operation with cause and its last transient error. It has no effect once the operation has ended.
type Cancel func(now clock.Instant, cause error)

// operation is a caller that waits for the outcome of shared requests.
type operation struct {
	startedAt clock.Instant
	done      func(error)
}

type WaitList []*operation

// Add puts done on the list, and runs loop. explain returns the error of an operation that is canceled with cause.
func (l *WaitList) Add(loop *Loop, now clock.Instant, explain func(cause error) error, done func(error)) Cancel {
	added := &operation{startedAt: now, done: done}
	*l = append(*l, added)
	if loop.IsClosed() {
		l.Fail(now, now, failure.ErrClosed)
	}
	loop.Run(now)
	return func(_ clock.Instant, cause error) {
		l.finish(explain(cause), func(other *operation) bool { return other == added })
	}
}

// SucceedCovered ends the operations that covered holds too: those that were waiting when an answered request was sent.
func (l *WaitList) SucceedCovered(covered WaitList) {
	l.finish(nil, func(waiting *operation) bool { return slices.Contains(covered, waiting) })
}

// finish ends the selected operations with err.
func (l *WaitList) finish(err error, isSelected func(*operation) bool) {
	*l = slices.DeleteFunc(*l, func(waiting *operation) bool {
		if !isSelected(waiting) {
			return false
		}
		waiting.done(err)
		return true
	})
}

func (l *WaitList) Succeed() { l.finish(nil, func(*operation) bool { return true }) }

// Fail ends the operations for which err, the outcome of a request from requestedAt, is final.
func (l *WaitList) Fail(now, requestedAt clock.Instant, err error) {
	l.finish(err, func(waiting *operation) bool {
		return failure.IsFinal(err, now.Sub(waiting.startedAt)) && !failure.IsOutdatedDenial(err, requestedAt, waiting.startedAt)
	})
}
