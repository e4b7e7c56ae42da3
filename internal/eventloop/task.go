package eventloop

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// Priority selects a Task's queue. The queues take turns, so a few High tasks stay
// prompt while thousands of Normal ones wait, and neither kind starves the other.
type Priority uint8

// High is for the work on which other nodes judge whether this process is alive.
const (
	Normal Priority = iota
	High
)

// Task is a function that the loop runs when it is due. Its runs never overlap, and
// it must tolerate one that has nothing to do. It may wait for a mutex, but a longer
// wait delays other tasks by a tick and holds a goroutine. Its methods are safe for concurrent use.
type Task struct {
	run      func()
	priority Priority
	timer    clock.Timer
	// isReady says that the task is in the loop's queue, or joins it when isRunning ends.
	isReady, isRunning bool
	next               *Task
	// readyAt is the earliest time at which the task can have become due. delay is the time from then to its last start.
	readyAt clock.Instant
	delay   time.Duration
	// inputWindow is the loop's windowStart at the last input of the task's socket.
	inputWindow clock.Instant
}

// NewTask returns a Task that is not scheduled.
func NewTask(priority Priority, run func()) *Task {
	task := new(Task)
	task.initialize(priority, run)
	return task
}

func (t *Task) initialize(priority Priority, run func()) {
	t.priority = priority
	t.run = run
	t.timer.Fire = func(clock.Instant) { processLoop.markReady(t) }
}

// Schedule runs the task after the sockets that have input now.
func (t *Task) Schedule() { t.ScheduleBy(clock.ReadProcessClock()) }

// ScheduleBy runs the task at deadline on clock.ReadProcessClock, unless it has an earlier deadline.
func (t *Task) ScheduleBy(deadline clock.Instant) {
	l := &processLoop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.timers.ScheduleBy(&t.timer, deadline)
	// Otherwise a tick is due, and a worker sets the next wake-up when it stops.
	if l.workerCount == 0 && !l.isBusy {
		l.wakeBy(deadline)
	}
}

// Cancel removes the task's deadline. A run that is already due may still happen.
func (t *Task) Cancel() {
	l := &processLoop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.timers.Cancel(&t.timer)
}

// taskQueue is a FIFO that is linked through its tasks. The zero value is empty.
type taskQueue struct{ head, tail *Task }

func (q *taskQueue) push(task *Task) {
	if q.head == nil {
		q.head = task
	} else {
		q.tail.next = task
	}
	q.tail = task
}

// pop requires a queue that is not empty.
func (q *taskQueue) pop() *Task {
	task := q.head
	if q.head = task.next; q.head == nil {
		q.tail = nil
	}
	task.next = nil
	return task
}
