package endpoint

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/fairqueue"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
)

// maxAcceptBacklog bounds an AcceptQueue. One identity gets at most half, which includes the streams that it has closed.
const maxAcceptBacklog = 2 * DefaultStreamLimit

var errListenerClosed = apierror.New(apierror.Rejected, "the listener is closed")

// AcceptQueue hands a Listener's streams to blocking callers. Identities take turns, so one's backlog delays no other.
type AcceptQueue struct {
	monitor monitor
	// isManual leaves Confirm or Reject to the caller of Accept.
	isManual bool
	conns    fairqueue.Queue[ids.Identity, *Conn]
}

// NewAcceptQueue returns an empty queue. Unless isManual is set, it confirms each stream as it arrives.
func NewAcceptQueue(owner *driver.Driver, isManual bool) *AcceptQueue {
	return &AcceptQueue{monitor: monitor{driver: &driver.Group{Driver: owner}}, isManual: isManual, conns: fairqueue.Queue[ids.Identity, *Conn]{MaxSize: maxAcceptBacklog}}
}

// Offer implements ListenerConfig.Accept.
func (q *AcceptQueue) Offer(now clock.Instant, incoming *Stream) {
	caller, conn := incoming.Caller(), NewConn(q.monitor.driver.Driver, incoming)
	conn.isQueued = true
	switch {
	case q.monitor.isClosed:
		incoming.Fail(now, errListenerClosed)
	case !q.conns.Push(now, caller.Identity, conn, 1):
		incoming.Fail(now, apierror.New(apierror.Overloaded, "the listener's backlog is full for identity=%q: count=%d total_count=%d limit=%d",
			caller.Name(), q.conns.KeySize(caller.Identity), q.conns.Len(), maxAcceptBacklog))
	default:
		if !q.isManual {
			_ = incoming.Confirm(now) // Accept skips a stream that ended first.
		}
		q.monitor.wake(reading)
	}
}

// Accept returns the next stream, or net.ErrClosed. The caller must not hold the lock.
func (q *AcceptQueue) Accept() (*Conn, error) {
	q.monitor.driver.Lock()
	defer q.monitor.driver.Unlock()
	for {
		if err := q.monitor.waitUntil(reading, func() bool { return q.conns.Len() > 0 }); err != nil {
			return nil, err
		}
		// A client may have abandoned its dial meanwhile.
		if conn, _ := q.conns.Pop(); conn.stream.IsAccepted() || !conn.stream.HasEnded() {
			conn.isQueued = false
			conn.stream.HandleRelease(q.monitor.driver.Now())
			return conn, nil
		}
	}
}

// SetDeadline makes Accept fail with os.ErrDeadlineExceeded from deadline on. The caller must not hold the lock.
func (q *AcceptQueue) SetDeadline(deadline time.Time) error {
	return q.monitor.SetReadDeadline(deadline)
}

// CloseLocked makes Accept fail, and rejects or resets the queued streams. The caller holds the lock.
func (q *AcceptQueue) CloseLocked() {
	q.monitor.close()
	for conn, isFound := q.conns.Pop(); isFound; conn, isFound = q.conns.Pop() {
		conn.stream.Abort(q.monitor.driver.Now())
	}
}
