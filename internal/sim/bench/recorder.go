package bench

import (
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	latencyLimit = 50 * time.Millisecond
	// usefulLatency is the latency up to which an answer counts as goodput.
	usefulLatency    = 500 * time.Millisecond
	windowLength     = 100 * time.Millisecond
	windowsPerSecond = int(time.Second / windowLength)

	bucketWidth = 100 * time.Microsecond
	// bucketCount makes a latency above 2 s count as a failure.
	bucketCount = 20_000
)

// errWrongAnswer ends a benchmark. Any other error only fails its operation.
var errWrongAnswer = errors.New("wrong answer")

type histogram [bucketCount]atomic.Int64

func (h *histogram) add(duration time.Duration) {
	if bucket := max(0, duration/bucketWidth); bucket < bucketCount {
		h[bucket].Add(1)
	}
}

func (h *histogram) total() (count int64) {
	for i := range h {
		count += h[i].Load()
	}
	return count
}

// findPercentile returns an upper bound in milliseconds, or nil if the rank falls on a missing sample.
func (h *histogram) findPercentile(quantile float64, attemptedCount int64) *float64 {
	remaining := max(1, int64(math.Ceil(quantile*float64(attemptedCount))))
	for i := range h {
		if remaining -= h[i].Load(); remaining <= 0 {
			return new(float64(time.Duration(i+1)*bucketWidth) / float64(time.Millisecond))
		}
	}
	return nil
}

// window counts the operations that were due within one windowLength.
type window struct {
	all timeliness
	// misses counts the circuits that waited for a dial.
	misses      timeliness
	usefulCount atomic.Int64
	// answeredCount counts the correct answers that arrived in this window, whenever they were due.
	answeredCount atomic.Int64
}

// timeliness counts operations, and those of them that were answered within latencyLimit.
type timeliness struct{ attemptedCount, timelyCount atomic.Int64 }

func isP99WithinLimit(attemptedCount, timelyCount int64) bool {
	return 100*timelyCount >= 99*attemptedCount
}

// recorder collects the outcomes of one stream's operations.
type recorder struct {
	startedAt       clock.Instant
	latencies, lags histogram
	windows         []window
	shedCount       atomic.Int64
	pendingCount    atomic.Int64
	wrongAnswer     atomic.Pointer[error]
	// missLatencies and missCount cover the circuits that waited for a dial.
	missLatencies histogram
	missCount     atomic.Int64
	// background holds the recorders of the streams that ran beside this one, by name.
	background map[string]*recorder
}

func (r *recorder) countAttempted() (count int64) {
	for i := range r.windows {
		count += r.windows[i].all.attemptedCount.Load()
	}
	return count
}

// listSlowSeconds returns the seconds from the start in which p99 was not within latencyLimit.
func (r *recorder) listSlowSeconds() (seconds []int) {
	for second := 0; second*windowsPerSecond < len(r.windows); second++ {
		var attemptedCount, timelyCount int64
		for i := second * windowsPerSecond; i < min((second+1)*windowsPerSecond, len(r.windows)); i++ {
			attemptedCount += r.windows[i].all.attemptedCount.Load()
			timelyCount += r.windows[i].all.timelyCount.Load()
		}
		if !isP99WithinLimit(attemptedCount, timelyCount) {
			seconds = append(seconds, second)
		}
	}
	return seconds
}

// operation is one request in flight.
type operation struct {
	recorder *recorder
	// dueAt is the intended start, so that a slow generator cannot hide latency.
	dueAt  clock.Instant
	isMiss bool
}

func (r *recorder) startOperation(dueAt, now clock.Instant) operation {
	started := operation{recorder: r, dueAt: dueAt}
	r.pendingCount.Add(1)
	r.lags.add(now.Sub(dueAt))
	started.findWindow().all.attemptedCount.Add(1)
	return started
}

func (o operation) findWindow() *window {
	return &o.recorder.windows[o.dueAt.Sub(o.recorder.startedAt)/windowLength]
}

// finish must be called once. answeredAt excludes the time that verification takes.
func (o operation) finish(answeredAt clock.Instant, err error) {
	o.finishFrom(o.dueAt, answeredAt, err)
}

func (o operation) markMiss() operation {
	o.recorder.missCount.Add(1)
	o.findWindow().misses.attemptedCount.Add(1)
	o.isMiss = true
	return o
}

// finishFrom is finish for an operation that was meant to wait until sentAt for its batch.
func (o operation) finishFrom(sentAt, answeredAt clock.Instant, err error) {
	defer o.recorder.pendingCount.Add(-1)
	if err != nil {
		if errors.Is(err, errWrongAnswer) {
			o.recorder.wrongAnswer.CompareAndSwap(nil, new(err))
		} else if errors.Is(err, apierror.Overloaded) {
			o.recorder.shedCount.Add(1)
		}
		return
	}
	latency, counts := answeredAt.Sub(sentAt), o.findWindow()
	o.recorder.latencies.add(latency)
	if index := int(answeredAt.Sub(o.recorder.startedAt) / windowLength); index >= 0 && index < len(o.recorder.windows) {
		o.recorder.windows[index].answeredCount.Add(1)
	}
	if o.isMiss {
		o.recorder.missLatencies.add(latency)
	}
	if latency < latencyLimit {
		counts.all.timelyCount.Add(1)
		if o.isMiss {
			counts.misses.timelyCount.Add(1)
		}
	}
	if latency < usefulLatency {
		counts.usefulCount.Add(1)
	}
}
