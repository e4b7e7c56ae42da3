package endpoint

import (
	"context"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// maxAcceptBacklog bounds an AcceptQueue. It exceeds DefaultStreamLimit, so one identity cannot fill it with open streams.
const maxAcceptBacklog = 2 * DefaultStreamLimit

// AcceptQueue hands a Listener's streams to blocking callers.
type AcceptQueue struct {
	driver *Driver
	// isManual leaves Confirm or Reject to the caller of Accept.
	isManual bool
	changed  *sync.Cond
	conns    []*Conn
	// closeCause is nil until Close.
	closeCause error
}

// NewAcceptQueue returns an empty queue. Unless isManual is set, it confirms each stream as it arrives.
func NewAcceptQueue(driver *Driver, isManual bool) *AcceptQueue {
	return &AcceptQueue{driver: driver, isManual: isManual, changed: sync.NewCond(driver)}
}

// Offer implements ListenerConfig.Accept.
func (q *AcceptQueue) Offer(now clock.Instant, incoming *Stream) {
	switch {
	case q.closeCause != nil:
		incoming.Fail(now, apierror.New(apierror.Rejected, "the listener is closed"))
	case len(q.conns) >= maxAcceptBacklog:
		incoming.Fail(now, apierror.New(apierror.Overloaded, "the listener's backlog is full: limit=%d", maxAcceptBacklog))
	default:
		if !q.isManual {
			incoming.confirm(now)
		}
		q.conns = append(q.conns, NewConn(q.driver, incoming))
		q.changed.Signal()
	}
}

// Accept returns the oldest stream, or the cause of Close or of the end of ctx. The caller must not hold the lock.
func (q *AcceptQueue) Accept(ctx context.Context) (*Conn, error) {
	if ctx.Done() != nil {
		defer context.AfterFunc(ctx, func() {
			q.driver.Lock()
			defer q.driver.Unlock()
			q.changed.Broadcast()
		})()
	}
	q.driver.Lock()
	defer q.driver.Unlock()
	for q.closeCause == nil {
		if len(q.conns) == 0 {
			if ctx.Err() != nil {
				return nil, context.Cause(ctx)
			}
			q.changed.Wait()
			continue
		}
		conn := q.conns[0]
		q.conns[0] = nil
		q.conns = q.conns[1:]
		if isAbandoned := conn.stream.HasEnded() && !conn.stream.IsAccepted(); !isAbandoned {
			return conn, nil
		}
	}
	return nil, q.closeCause
}

// Close makes Accept return cause, and rejects or resets the queued streams. The caller must not hold the lock.
func (q *AcceptQueue) Close(cause error) {
	q.driver.Lock()
	defer q.driver.Unlock()
	q.CloseLocked(cause)
}

// CloseLocked is Close for a caller that holds the lock.
func (q *AcceptQueue) CloseLocked(cause error) {
	if q.closeCause != nil {
		return
	}
	q.closeCause = cause
	for _, conn := range q.conns {
		conn.stream.Abort(q.driver.now)
	}
	q.conns = nil
	q.changed.Broadcast()
}
