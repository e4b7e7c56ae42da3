// Package eventloop runs a process's socket handlers and timers on as few goroutines
// as keep up with them. An idle connection needs no goroutine, a timer fires only after
// the input that preceded it, and a busy process wakes once for many frames.
// journal/event-loop.md has the measurements.
package eventloop

import (
	"runtime"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// tickInterval is the time between two polls of a busy process. A worker that
	// runs for longer is joined by another.
	tickInterval = time.Millisecond
	// yieldInterval is the longest time in which a worker lets no other goroutine run. It is
	// below the runtime's 10 ms, whose preemption would stop a task that holds a lock.
	yieldInterval = 4 * time.Millisecond
	// A process is busy if busySocketCount different sockets had input within one activityWindow.
	// So a few connections never wait for a tick, however much they carry.
	busySocketCount = 24
	activityWindow  = 16 * time.Millisecond
)

// loop is safe for concurrent use. A worker is a goroutine that is in work.
type loop struct {
	// mutex guards the fields below, and those of every Task. It is a leaf in every lock order.
	mutex  sync.Mutex
	timers clock.Queue
	// ready holds the tasks that are due, by Priority. lastPriority is that of the task that started last.
	ready        [2]taskQueue
	lastPriority Priority
	// collectedAt is when ready was last filled.
	collectedAt clock.Instant
	// poller is nil until the first Socket.
	poller *poller

	// workerCount counts the workers, of which runningCount are inside a task.
	workerCount, runningCount int
	// startedAt is when a worker last started a task.
	startedAt clock.Instant
	// wakeTimer calls handleWakeTimer at wakeAt. It is nil until the first call is due.
	wakeTimer *time.Timer
	wakeAt    clock.Instant

	// isBusy says that input wakes no worker, and waits for the next tick.
	isBusy bool
	// activeCount counts the sockets that had input since windowStart.
	activeCount int
	windowStart clock.Instant
}

// processLoop is global, because its purpose is to share wake-ups.
var processLoop = loop{wakeAt: clock.Never}

// wakeBy requires mutex, as do the other methods that do not lock it.
func (l *loop) wakeBy(deadline clock.Instant) {
	if deadline >= l.wakeAt {
		return
	}
	l.wakeAt = deadline
	delay := deadline.Sub(clock.ReadProcessClock())
	if l.wakeTimer == nil {
		l.wakeTimer = time.AfterFunc(delay, l.handleWakeTimer)
	} else {
		l.wakeTimer.Reset(delay)
	}
}

// handleWakeTimer adds a worker if a processor is free for it, or if long tasks hold all the
// others. Otherwise those may wait in the runtime's queue, so it runs the High tasks itself.
func (l *loop) handleWakeTimer() {
	growStack()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := clock.ReadProcessClock()
	l.wakeAt = clock.Never
	isStalled := l.runningCount == l.workerCount && now.Sub(l.startedAt) >= tickInterval
	if l.workerCount == 0 || isStalled || l.workerCount < runtime.GOMAXPROCS(0) {
		l.work(Normal)
	} else {
		l.work(High)
	}
}

// growStack makes a new goroutine's stack grow once while it is shallow.
// Otherwise it is copied several times inside the first task.
//
//go:noinline
func growStack() {
	var padding [10 << 10]byte
	runtime.KeepAlive(&padding)
}

// handleInput is called by the poller's goroutine when a socket has an event and the process is not busy, or when a tick is late.
func (l *loop) handleInput() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.work(Normal)
}

// work runs tasks of at least minPriority until none is ready. It releases mutex while a task runs.
func (l *loop) work(minPriority Priority) {
	l.workerCount++
	now := clock.ReadProcessClock()
	for yieldAt := now.Add(yieldInterval); ; now = clock.ReadProcessClock() {
		if now >= yieldAt && minPriority == High {
			break
		}
		if now >= yieldAt {
			l.mutex.Unlock()
			runtime.Gosched()
			l.mutex.Lock()
			now = clock.ReadProcessClock()
			yieldAt = now.Add(yieldInterval)
		}
		if l.selectQueue(Normal) == nil || now.Sub(l.collectedAt) >= tickInterval {
			l.collectReadyTasks(now)
		}
		queue := l.selectQueue(minPriority)
		if queue == nil {
			break
		}
		l.wakeBy(now.Add(tickInterval))
		l.runTask(now, queue.pop())
	}
	l.workerCount--
	if l.isBusy {
		// While the collector marks on idle processors, Go serves descriptors at once but timers only every 20 ms.
		// A timer of one tick may fire after two, so an earlier watchdog would add wake-ups.
		l.poller.setWatchdog(3 * tickInterval)
	}
	// A remaining worker may be the poller's goroutine, and stay inside a task.
	if l.isBusy || l.workerCount > 0 || l.selectQueue(Normal) != nil {
		l.wakeBy(now.Add(tickInterval))
	} else {
		l.wakeBy(l.timers.Deadline())
	}
}

// selectQueue returns the queue whose turn it is, or nil if no task of at least minPriority is ready.
func (l *loop) selectQueue(minPriority Priority) *taskQueue {
	hasNormal := minPriority == Normal && l.ready[Normal].head != nil
	switch {
	case l.ready[High].head != nil && (!hasNormal || l.lastPriority == Normal):
		return &l.ready[High]
	case hasNormal:
		return &l.ready[Normal]
	}
	return nil
}

// collectReadyTasks queues the sockets before the timers, so that no timeout overtakes the answer that it waits for.
func (l *loop) collectReadyTasks(now clock.Instant) {
	// Unless the loop was waiting for input, that may have arrived at any time since the last call.
	if !l.isBusy {
		l.collectedAt = now
	}
	if l.poller != nil {
		l.poller.poll(l.recordInput)
		l.updateMode(now)
	}
	l.timers.Advance(now)
	l.collectedAt = now
}

// recordInput queues the task of a socket that has input.
func (l *loop) recordInput(task *Task) {
	if task.inputWindow != l.windowStart {
		task.inputWindow = l.windowStart
		l.activeCount++
	}
	l.markReady(task)
}

func (l *loop) updateMode(now clock.Instant) {
	elapsed := now.Sub(l.windowStart)
	if elapsed < activityWindow {
		return
	}
	isBusy := time.Duration(l.activeCount)*activityWindow >= busySocketCount*elapsed
	if isBusy != l.isBusy {
		l.isBusy = isBusy
		l.poller.setNotifying(!isBusy)
	}
	l.activeCount = 0
	l.windowStart = now
}

func (l *loop) markReady(task *Task) {
	if task.isReady {
		return
	}
	task.isReady = true
	task.readyAt = l.collectedAt
	if !task.isRunning {
		l.ready[task.priority].push(task)
	}
}

func (l *loop) runTask(now clock.Instant, task *Task) {
	task.isReady = false
	task.isRunning = true
	task.delay = now.Sub(task.readyAt)
	l.runningCount++
	l.startedAt = now
	l.lastPriority = task.priority
	l.mutex.Unlock()
	task.run()
	l.mutex.Lock()
	l.runningCount--
	task.isRunning = false
	if task.isReady {
		l.ready[task.priority].push(task)
	}
}
