package endpoint

import (
	"context"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/fifo"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// maxAcceptBacklog bounds an AcceptQueue. One identity gets at most half, which includes the streams that it has closed.
const maxAcceptBacklog = 2 * DefaultStreamLimit

// AcceptQueue hands a Listener's streams to blocking callers. Identities take turns, so one's backlog delays no other.
type AcceptQueue struct {
	driver *Driver
	// isManual leaves Confirm or Reject to the caller of Accept.
	isManual bool
	changed  *sync.Cond
	// backlogs holds each identity that has a queued stream, and turns holds them in the order of their next Accept.
	backlogs map[ids.Identity]*backlog
	turns    fifo.Queue[*backlog]
	// connCount is the sum over backlogs.
	connCount int
	// closeCause is nil until Close.
	closeCause error
}

type backlog struct {
	identity ids.Identity
	conns    fifo.Queue[*Conn]
}

// NewAcceptQueue returns an empty queue. Unless isManual is set, it confirms each stream as it arrives.
func NewAcceptQueue(driver *Driver, isManual bool) *AcceptQueue {
	return &AcceptQueue{driver: driver, isManual: isManual, changed: sync.NewCond(driver), backlogs: map[ids.Identity]*backlog{}}
}

// Offer implements ListenerConfig.Accept.
func (q *AcceptQueue) Offer(now clock.Instant, incoming *Stream) {
	caller := incoming.Caller()
	own := q.backlogs[caller.Identity]
	if own == nil {
		own = &backlog{identity: caller.Identity}
	}
	switch {
	case q.closeCause != nil:
		incoming.Fail(now, apierror.New(apierror.Rejected, "the listener is closed"))
	case !isWithinShare(own.conns.Len(), maxAcceptBacklog, q.connCount, maxAcceptBacklog):
		incoming.Fail(now, apierror.New(apierror.Overloaded, "the listener's backlog is full for identity=%q: count=%d total_count=%d limit=%d",
			caller.Name(), own.conns.Len(), q.connCount, maxAcceptBacklog))
	default:
		if !q.isManual {
			incoming.confirm(now)
		}
		if own.conns.IsEmpty() {
			q.backlogs[own.identity] = own
			q.turns.Push(own)
		}
		own.conns.Push(NewConn(q.driver, incoming))
		q.connCount++
		q.changed.Signal()
	}
}

// takeConn removes the oldest stream of the identity whose turn it is. connCount must be positive.
func (q *AcceptQueue) takeConn() *Conn {
	next := q.turns.Pop()
	conn := next.conns.Pop()
	q.connCount--
	if next.conns.IsEmpty() {
		delete(q.backlogs, next.identity)
	} else {
		q.turns.Push(next)
	}
	return conn
}

// Accept returns the next stream, or the cause of Close or of the end of ctx. The caller must not hold the lock.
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
		if q.connCount == 0 {
			if ctx.Err() != nil {
				return nil, context.Cause(ctx)
			}
			q.changed.Wait()
			continue
		}
		conn := q.takeConn()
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
	for q.connCount > 0 {
		q.takeConn().stream.Abort(q.driver.now)
	}
	q.changed.Broadcast()
}
