package endpoint

import (
	"net"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/wire/driver"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/fairqueue"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// maxAcceptBacklog bounds an AcceptQueue. One identity gets at most half, which includes the streams that it has closed.
const maxAcceptBacklog = 2 * DefaultStreamLimit

var errListenerClosed = apierror.New(apierror.Rejected, "the listener is closed")

// AcceptQueue hands a Listener's streams to blocking callers. Identities take turns, so one's backlog delays no other.
type AcceptQueue struct {
	driver *driver.Driver
	// isManual leaves Confirm or Reject to the caller of Accept.
	isManual bool
	changed  *sync.Cond
	conns    fairqueue.Queue[ids.Identity, *Conn]
	isClosed bool
}

// NewAcceptQueue returns an empty queue. Unless isManual is set, it confirms each stream as it arrives.
func NewAcceptQueue(driver *driver.Driver, isManual bool) *AcceptQueue {
	return &AcceptQueue{driver: driver, isManual: isManual, changed: sync.NewCond(driver), conns: fairqueue.Queue[ids.Identity, *Conn]{MaxSize: maxAcceptBacklog}}
}

// Offer implements ListenerConfig.Accept.
func (q *AcceptQueue) Offer(now clock.Instant, incoming *Stream) {
	caller := incoming.Caller()
	switch {
	case q.isClosed:
		incoming.Fail(now, errListenerClosed)
	case !q.conns.Push(now, caller.Identity, NewConn(q.driver, incoming), 1):
		incoming.Fail(now, apierror.New(apierror.Overloaded, "the listener's backlog is full for identity=%q: count=%d total_count=%d limit=%d",
			caller.Name(), q.conns.KeySize(caller.Identity), q.conns.Len(), maxAcceptBacklog))
	default:
		if !q.isManual {
			incoming.confirm(now)
		}
		q.changed.Signal()
	}
}

// Accept returns the next stream, or net.ErrClosed. The caller must not hold the lock.
func (q *AcceptQueue) Accept() (*Conn, error) {
	q.driver.Lock()
	defer q.driver.Unlock()
	for !q.isClosed {
		conn, isFound := q.conns.Pop()
		if !isFound {
			q.changed.Wait()
			continue
		}
		if isAbandoned := conn.stream.HasEnded() && !conn.stream.IsAccepted(); !isAbandoned {
			return conn, nil
		}
	}
	return nil, net.ErrClosed
}

// CloseLocked makes Accept fail, and rejects or resets the queued streams. The caller holds the lock.
func (q *AcceptQueue) CloseLocked() {
	q.isClosed = true
	for conn, isFound := q.conns.Pop(); isFound; conn, isFound = q.conns.Pop() {
		conn.stream.Abort(q.driver.Now())
	}
	q.changed.Broadcast()
}
