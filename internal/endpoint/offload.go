package endpoint

import (
	"runtime"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/fifo"
)

const (
	// maxOffloadWait is how long a handshake may wait for a worker.
	maxOffloadWait = 2 * time.Second
	// offloadTurn is how long a worker with a backlog runs before it yields. That is half of
	// the event loop's turn, so handshakes get a third of a saturated process.
	offloadTurn = 2 * time.Millisecond
)

type offloadedJob struct {
	driver   *Driver
	work     func()
	done     func(now clock.Instant)
	queuedAt clock.Instant
}

// workerPool runs jobs in their order of arrival. It has no goroutine while it has no job.
type workerPool struct {
	// mutex is a leaf in the lock order.
	mutex       sync.Mutex
	jobs        fifo.Queue[offloadedJob]
	workerCount int
}

// processWorkers is global, because the processors are.
var processWorkers workerPool

var maxWorkerCount = runtime.GOMAXPROCS(0)

// Offload implements Config.Offload with at most one goroutine for each processor. They take turns with established streams.
func (d *Driver) Offload(work func(), done func(now clock.Instant)) {
	p := &processWorkers
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.jobs.Push(offloadedJob{driver: d, work: work, done: done, queuedAt: d.now})
	if p.workerCount < maxWorkerCount {
		p.workerCount++
		go p.runJobs()
	}
}

// takeJob returns the oldest job. If there is none, the caller must stop being a worker.
func (p *workerPool) takeJob() (job offloadedJob, isFound bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.jobs.IsEmpty() {
		p.workerCount--
		return offloadedJob{}, false
	}
	return p.jobs.Pop(), true
}

// runJobs does not wait for admission. Late handshakes cause repeated opens and probes, which
// make the rounds longer, so a share that fell with the rounds would keep an overload going.
func (p *workerPool) runJobs() {
	yieldedAt := clock.ReadProcessClock()
	for job, isFound := p.takeJob(); isFound; job, isFound = p.takeJob() {
		wait := clock.ReadProcessClock().Sub(job.queuedAt)
		if wait < maxOffloadWait {
			job.work()
		}
		job.driver.Lock()
		job.done(job.driver.now)
		isContended := job.driver.waiterCount.Load() > 0
		job.driver.Unlock()
		// The goroutines that done and Unlock have woken are queued on this processor, and would otherwise wait for the next job.
		// One that waits for the lock may be the host's reader, which would get one frame in each turn.
		if isContended || wait < offloadTurn || clock.ReadProcessClock().Sub(yieldedAt) >= offloadTurn {
			runtime.Gosched()
			yieldedAt = clock.ReadProcessClock()
		}
	}
}
