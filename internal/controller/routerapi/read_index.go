package routerapi

import (
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// minReadInterval bounds the ReadIndex rounds that all routers together can cause.
	minReadInterval = 10 * time.Millisecond
	// maxReadWaiterCount exceeds the number of routers, each of which has one request at a time.
	maxReadWaiterCount = 1 << 17
)

// answerReadIndex bypasses the scheduler, because it costs nothing and denials wait for it.
func (r *Request) answerReadIndex() {
	r.batch = nil
	r.conn.executor.RunAfterReadIndex(func(isConfirmed bool) {
		reply := &wirev1.ReadIndexReply{Index: r.conn.gateway.options.Store.Current().Index(), IsConfirmed: isConfirmed}
		_ = r.sendReply(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_ReadIndex{ReadIndex: reply}})
	})
}

// readQueue holds the requests that share the next ReadIndex round.
type readQueue struct {
	// mutex is a leaf.
	mutex   sync.Mutex
	waiters []func(isConfirmed bool)
	// isRunning says that a goroutine is in runReadRounds.
	isRunning bool
	// failedAt is the start of the last round that failed, or 0.
	failedAt clock.Instant
}

// RunAfterReadIndex holds neither a worker nor the reader.
func (p workerPool) RunAfterReadIndex(run func(isConfirmed bool)) {
	q := &p.reads
	q.mutex.Lock()
	isQueued := len(q.waiters) < maxReadWaiterCount && q.mayHaveQuorum(p.options.Lease.Status(), p.options.ReadClock())
	if isQueued {
		if q.waiters = append(q.waiters, run); !q.isRunning {
			q.isRunning = true
			go p.runReadRounds()
		}
	}
	q.mutex.Unlock()
	if !isQueued {
		run(false)
	}
}

// mayHaveQuorum requires mutex. After a failed round it is false until the lease is renewed, so that only one round of an outage times out.
func (q *readQueue) mayHaveQuorum(status lease.Status, now clock.Instant) bool {
	return status.Quorum && (q.failedAt == 0 || now.Add(-status.Age) > q.failedAt)
}

// runReadRounds returns when no request waits.
func (g *Gateway) runReadRounds() {
	for {
		startedAt := g.options.ReadClock()
		waiters, mayHaveQuorum := g.takeReadWaiters(startedAt)
		if len(waiters) == 0 {
			return
		}
		pause, isConfirmed := time.After(minReadInterval), false
		if mayHaveQuorum {
			_, err := g.options.Witness.ReadIndex(g.ctx)
			if isConfirmed = err == nil; !isConfirmed {
				g.reads.mutex.Lock()
				g.reads.failedAt = startedAt
				g.reads.mutex.Unlock()
			}
		}
		for _, run := range waiters {
			run(isConfirmed)
		}
		<-pause
	}
}

func (g *Gateway) takeReadWaiters(now clock.Instant) (waiters []func(isConfirmed bool), mayHaveQuorum bool) {
	q := &g.reads
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiters, q.waiters = q.waiters, nil
	q.isRunning = len(waiters) > 0
	return waiters, q.mayHaveQuorum(g.options.Lease.Status(), now)
}
