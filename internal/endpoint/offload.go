package endpoint

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/admission"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/fifo"
)

// maxOffloadWait is how long a handshake may wait for a worker and for admission.
const maxOffloadWait = 2 * time.Second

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

// Offload implements Config.Offload with at most one goroutine for each processor. They yield to established streams.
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

func (p *workerPool) runJobs() {
	for job, isFound := p.takeJob(); isFound; job, isFound = p.takeJob() {
		remaining := maxOffloadWait - clock.ReadProcessClock().Sub(job.queuedAt)
		if remaining > 0 && admission.WaitToContinue(context.Background(), remaining) == nil {
			job.work()
		}
		job.driver.Lock()
		job.done(job.driver.now)
		job.driver.Unlock()
		// The goroutines that done and Unlock have woken are queued on this processor, and would otherwise wait for the next job.
		runtime.Gosched()
	}
}
