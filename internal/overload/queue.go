package overload

import (
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/fairqueue"
)

const (
	// RefusalTimeout is the longest wait at a full server of work whose source can be told that it was shed.
	RefusalTimeout = 500 * time.Millisecond
	// TransientTimeout is its longest wait at a server that is not full.
	TransientTimeout = 2 * time.Second
	// LateOpenDelay is the wait after which an open that has left its device no longer delays newer ones.
	LateOpenDelay = 200 * time.Millisecond
	// LateOpenTimeout is the longest wait of such an open at a router, which cannot prove to the device that it has shed it.
	LateOpenTimeout = 5 * time.Second
	// maxQueueSize bounds the memory of a queue's recent tasks, and that of its late ones, in bytes.
	// Each task counts as its size plus taskOverhead.
	maxQueueSize = 32 << 20
	taskOverhead = 256
	// minSourceLimit sources may wait at a full server, however low its measured capacity is.
	minSourceLimit = 64
)

// progressClock measures the time in which a server makes progress. A stall counts as maxGap, however long
// it is, so only a standing queue makes a wait long on this clock.
type progressClock struct {
	maxGap          time.Duration
	now, advancedAt clock.Instant
}

// advance follows a step of the server.
func (c *progressClock) advance(now clock.Instant) {
	c.now, c.advancedAt = c.now.Add(min(now.Sub(c.advancedAt), c.maxGap)), now
}

// Task is new work that waits for its turn.
type Task struct {
	// Key is the source. Keys take turns.
	Key uint64
	// Size is the memory that Run holds, in bytes.
	Size int
	// Timeout is the wait at which the task is shed. See Config.CountsStalls.
	Timeout time.Duration
	// LateTimeout, unless it is 0, replaces Timeout. At Timeout the task then joins the late tasks, which get every second start.
	LateTimeout time.Duration
	// IsRefusable says that LateTimeout does not apply while the server is full.
	IsRefusable bool
	// Run is called once. If refusal is not nil, the task was shed, and must only tell its source.
	Run func(now clock.Instant, refusal error)

	// queuedAt is on the queue's progressClock, and arrivedAt is the same instant in real time.
	queuedAt, arrivedAt clock.Instant
}

// NewRefusableTask returns a task that is shed after RefusalTimeout only if the server is full.
func NewRefusableTask(key uint64, size int, run func(now clock.Instant, refusal error)) Task {
	return Task{Key: key, Size: size, Timeout: RefusalTimeout, LateTimeout: TransientTimeout, IsRefusable: true, Run: run}
}

// queue holds the tasks that wait for one bottleneck, sheds those that wait too long, and derives a level from them.
type queue struct {
	// late holds the excess that arrives before a level takes effect. In one line it would delay every admitted task.
	recent, late fairqueue.Queue[uint64, Task]
	isLateTurn   bool
	progress     progressClock
	level        Level
	// maxWait, unless it is 0, is the real time after which any task is shed.
	maxWait time.Duration
}

// newQueue returns the queue of a server that has stalled if two of its steps are over maxGap apart.
func newQueue(node string, maxGap time.Duration) queue {
	tasks := fairqueue.Queue[uint64, Task]{MaxSize: maxQueueSize}
	return queue{recent: tasks, late: tasks, progress: progressClock{maxGap: maxGap}, level: Level{Node: node}}
}

func (q *queue) countTasks() int { return q.recent.Len() + q.late.Len() }

// HasBacklog reports whether a task waits.
func (q *queue) HasBacklog() bool { return q.countTasks() > 0 }

// Enqueue follows a TryStart that has failed. A full server refuses a task at once if each source's first
// already takes it until RefusalTimeout. The refusal then shares a write with the level, and delays no live task.
func (q *queue) Enqueue(now clock.Instant, task Task) {
	if limit := max(int(q.level.capacity*RefusalTimeout.Seconds()), minSourceLimit); task.IsRefusable && q.level.isFull && q.recent.KeyCount() >= limit {
		task.Run(now, q.newRefusal("waiting_source_count=%d, limit=%d", q.recent.KeyCount(), limit))
		return
	}
	task.queuedAt, task.arrivedAt = q.progress.now, now
	q.pushTask(now, &q.recent, task)
}

func (q *queue) pushTask(now clock.Instant, tasks *fairqueue.Queue[uint64, Task], task Task) {
	if !tasks.Push(q.progress.now, task.Key, task, taskOverhead+task.Size) {
		task.Run(now, q.newRefusal("queued_size=%d of this source, total_size=%d, limit=%d", tasks.KeySize(task.Key), tasks.Size(), maxQueueSize))
	}
}

// startTask starts the next task that has not waited too long, and reports whether there was one. It sheds the
// expired tasks of a source together, so that their refusals share a write, and gives up once shedBudget sources have had that.
func (q *queue) startTask(now clock.Instant, shedBudget *int) bool {
	for q.countTasks() > 0 && *shedBudget > 0 {
		isLate := q.late.Len() > 0 && (q.isLateTurn || q.recent.Len() == 0)
		tasks := &q.recent
		if isLate {
			tasks = &q.late
		}
		switch task, _ := tasks.Pop(); {
		case q.maxWait > 0 && now.Sub(task.arrivedAt) >= q.maxWait:
			task.Run(now, q.newTimeoutRefusal(now.Sub(task.arrivedAt), q.maxWait))
		case q.isExpired(task):
			*shedBudget--
			q.shedTask(now, task)
			q.shedExpiredTasks(now, task.Key)
		case q.measureWait(task) >= task.Timeout:
			task.Timeout = task.LateTimeout
			q.pushTask(now, &q.late, task)
		default:
			q.isLateTurn = !isLate
			q.level.RecordStarts(1)
			task.Run(now, nil)
			return true
		}
	}
	return false
}

func (q *queue) measureWait(task Task) time.Duration { return q.progress.now.Sub(task.queuedAt) }

// selectTimeout returns the wait at which task is shed.
func (q *queue) selectTimeout(task Task) time.Duration {
	if task.IsRefusable && q.level.isFull {
		return min(task.Timeout, RefusalTimeout)
	}
	return max(task.Timeout, task.LateTimeout)
}

func (q *queue) isExpired(task Task) bool { return q.measureWait(task) >= q.selectTimeout(task) }

func (q *queue) shedTask(now clock.Instant, task Task) {
	task.Run(now, q.newTimeoutRefusal(q.measureWait(task), q.selectTimeout(task)))
}

func (q *queue) newTimeoutRefusal(wait, limit time.Duration) error {
	return q.newRefusal("the request waited for queue_delay=%s, limit=%s", wait.Round(time.Millisecond), limit)
}

func (q *queue) shedExpiredTasks(now clock.Instant, key uint64) {
	for _, tasks := range []*fairqueue.Queue[uint64, Task]{&q.late, &q.recent} {
		for task, isFound := tasks.PopKeyIf(key, q.isExpired); isFound; task, isFound = tasks.PopKeyIf(key, q.isExpired) {
			q.shedTask(now, task)
		}
	}
}

func (q *queue) newRefusal(format string, arguments ...any) error {
	return &apierror.Error{Code: apierror.Overloaded, RetryAfter: targetDelay, Message: q.level.Node + " is overloaded: " + fmt.Sprintf(format, arguments...)}
}

// updateLevel counts no backlog for coveredCount tasks. pendingWait is time that the progress clock has yet to count.
func (q *queue) updateLevel(now clock.Instant, coveredCount int, pendingWait time.Duration) {
	backlog := Backlog{Delay: q.recent.Delay(q.progress.now.Add(pendingWait)), Length: max(0, q.countTasks()-coveredCount), KeyCount: max(q.recent.KeyCount(), q.late.KeyCount())}
	if q.late.Len() > 0 {
		// New work does not wait for the late tasks, so Delay only says that there is a backlog.
		backlog.Delay = max(backlog.Delay, 2*targetDelay)
	}
	q.level.Update(now, backlog)
}
