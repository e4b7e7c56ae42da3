package cli

import (
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxQueuedLogSize bounds the bytes that wait for a stalled output.
	maxQueuedLogSize = 1 << 20
	// logFlushTimeout is how long an exit waits for a stalled output.
	logFlushTimeout = 2 * time.Second
)

// logQueue is a writer that never waits for output. Routers and endpoints log while they
// hold the lock of their data path, so a stalled disk or pipe would stop every stream.
// It is safe for concurrent use.
type logQueue struct {
	output io.Writer
	// newLogger formats the notice of dropped lines.
	newLogger func(io.Writer) *slog.Logger

	mutex  sync.Mutex
	queued []byte
	// droppedCount is the number of lines that were dropped after queued.
	droppedCount int
	// drained is nil unless a goroutine is writing, which closes it when nothing is left.
	drained chan struct{}
}

// Write queues one line, or drops it if the queue is full.
func (q *logQueue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.queued) >= maxQueuedLogSize {
		q.droppedCount++
		return len(line), nil
	}
	q.queued = append(q.queued, line...)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *logQueue) drain() {
	for batch, droppedCount := q.takeBatch(); len(batch) > 0; batch, droppedCount = q.takeBatch() {
		// There is nowhere to report a failure of the log.
		_, _ = q.output.Write(batch)
		if droppedCount > 0 {
			q.newLogger(q.output).Error("the log's output was stalled", "dropped_count", droppedCount)
		}
	}
}

// takeBatch returns what to write next, and ends the drain if that is nothing.
func (q *logQueue) takeBatch() (batch []byte, droppedCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch = q.queued
	droppedCount = q.droppedCount
	q.queued = nil
	q.droppedCount = 0
	if len(batch) == 0 {
		close(q.drained)
		q.drained = nil
	}
	return batch, droppedCount
}

// flush waits until every line is written, for at most logFlushTimeout.
func (q *logQueue) flush() {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(logFlushTimeout):
	}
}

// newQueuedLogger is newLogger for a command that serves traffic.
func (a *application) newQueuedLogger() *slog.Logger { return a.newLoggerFor(&a.log) }
