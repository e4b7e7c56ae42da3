// Package schedule runs requests on a fixed number of workers and sheds what
// they cannot serve in time.
//
// Classes share the workers by weight. Within a class, lanes take turns, and within a lane identities,
// so a router or a device with a long backlog delays only itself. Work outside the workers is
// limited by the poll delay, so overload delays consensus and heartbeats by
// tens of milliseconds, not by the backlog.
package schedule

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/fairqueue"
	"github.com/wirrin-logistics/holdfast/internal/container/fifo"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Class is a kind of request with a guaranteed share of the workers.
type Class uint8

// Reroute covers routes and blocks. Background covers tickets, circuit reports and other work that no user waits for.
const (
	Reroute Class = iota
	Dial
	Login
	Lookup
	Background
	classCount
)

// classes gives each class its weight and the tasks in one turn of a lane.
// Cheap tasks run in batches, whose replies share one write.
var classes = [classCount]struct{ weight, turnLength int }{
	Reroute:    {4, 1},
	Dial:       {4, maxTurnLength},
	Login:      {3, 2},
	Lookup:     {2, maxTurnLength},
	Background: {1, 1},
}

// isBulk reports whether the class arrives in bursts that could occupy every processor.
func (c Class) isBulk() bool { return c == Reroute || c == Background }

const (
	maxTurnLength = 32

	// burstDelay is long enough for the readers to queue what has waited in the kernel during a stall.
	burstDelay = 40 * time.Millisecond

	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond

	// maxLaneSize bounds the memory of a lane's tasks, and half of it that of one identity. That exceeds
	// what a router leaves unanswered. Each task counts as its size plus taskOverhead.
	maxLaneSize  = 16 << 20
	taskOverhead = 2 << 10
)

// Task is one request, and what scheduling it depends on.
type Task struct {
	// Run is called once, unless the Scheduler closes first. It must only report refusal, if that is not nil.
	// The caller flushes batch, which may be nil, so that the replies of one turn share a write.
	Run   func(batch *transport.Batch, refusal error)
	Class Class
	// IsRequired exempts the task from the timeout.
	IsRequired bool
	Identity   uint32
	// Size is the memory that the task holds, in bytes.
	Size      int
	ArrivedAt clock.Instant
}

// Source holds the queues of one router. The zero value is ready to use.
type Source struct {
	ID    uint64
	lanes [classCount]lane
}

// lane is one source's queue in one class. Outside the class Login its tasks run one at a time, and those of one identity in order.
type lane struct {
	// isScheduled means that the lane is in its class's queue or keeps its turn on a worker. It is written under Scheduler.mutex, which guards tasks.
	isScheduled atomic.Bool
	tasks       fairqueue.Queue[uint32, Task]
	// inlineCount counts the tasks of AdmitInline in the inlinePeriod until periodEnd.
	inlineCount int32
	periodEnd   clock.Instant
}

type classState struct {
	lanes fifo.Queue[*lane]
	// virtualTime is the worker time that the class has used, divided by its weight.
	virtualTime time.Duration
	queuedCount int
	// delay is the wait of the task that left last.
	delay time.Duration
}

// Scheduler is safe for concurrent use.
type Scheduler struct {
	readClock    func() clock.Instant
	inlineBudget atomic.Int32
	_            [64]byte // Keeps inlineBudget out of the cache line of mutex.
	// previousPollDelay belongs to AdjustInlineBudget.
	previousPollDelay time.Duration

	// mutex is a leaf: no task runs under it.
	mutex         sync.Mutex
	laneScheduled sync.Cond
	classes       [classCount]classState
	virtualTime   time.Duration
	// idleBulkCount is how many more workers may run bulk classes.
	idleBulkCount int
	isClosed      bool
	// level spaces the logins of each router, which are most of the public-key work. load is its last value.
	level overload.Level
	load  atomic.Pointer[wirev1.Load]
	// burstLength is the number of queued logins when one last waited for less than burstDelay.
	burstLength int
}

// New returns a Scheduler with no workers. node names the controller in refusals.
func New(node string, readClock func() clock.Instant) *Scheduler {
	s := &Scheduler{readClock: readClock, idleBulkCount: 1, level: overload.Level{Node: node}}
	s.laneScheduled.L = &s.mutex
	return s
}

// Run serves tasks on workerCount workers until ctx ends. It then drops the queued tasks, and waits for the running ones.
func (s *Scheduler) Run(ctx context.Context, workerCount int) {
	s.idleBulkCount = (workerCount + 1) / 2
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			// A worker never yields between turns. It would queue behind the readers of
			// every busy connection, and requests would time out while processors read more.
			for current := new(turn); s.startTurn(current); {
				s.runTurn(current)
			}
		})
	}
	<-ctx.Done()
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.laneScheduled.Broadcast()
	workers.Wait()
}

// QueuedCount returns the number of tasks that wait for a worker.
func (s *Scheduler) QueuedCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := 0
	for i := range s.classes {
		count += s.classes[i].queuedCount
	}
	return count
}

// Load returns what to tell the routers, or nil. The result must not be modified.
func (s *Scheduler) Load() *wirev1.Load {
	if s.load.Load() == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateLevel(s.readClock())
	return s.level.Load()
}

// updateLevel starts a level only for a backlog that keeps growing, or nears the timeout. One from a stall or a takeover drains
// by itself, and a level would make routers hold logins back for a second after it.
func (s *Scheduler) updateLevel(now clock.Instant) {
	logins := &s.classes[Login]
	if logins.queuedCount == 0 || logins.delay < burstDelay {
		s.burstLength = logins.queuedCount
	}
	var backlog overload.Backlog
	isPersistent := logins.queuedCount > 2*s.burstLength || logins.delay > overload.RefusalTimeout/2
	if logins.queuedCount > 0 && (isPersistent || s.level.Load() != nil) {
		backlog = overload.Backlog{Delay: logins.delay, Length: logins.queuedCount, KeyCount: max(logins.lanes.Len(), 1)}
	}
	s.level.Update(now, backlog)
	s.load.Store(s.level.Load())
}

// NewOverloadError returns OVERLOADED with a random retry delay, so that retries do not arrive together.
func NewOverloadError(format string, arguments ...any) error {
	return &apierror.Error{Code: apierror.Overloaded, Message: fmt.Sprintf(format, arguments...), RetryAfter: minRetryDelay + rand.N(maxRetryDelay-minRetryDelay)}
}

// Submit queues task, or refuses it at once.
func (s *Scheduler) Submit(source *Source, task Task) {
	own := &source.lanes[task.Class]
	s.mutex.Lock()
	if task.Class == Login {
		s.level.RecordArrival(source.ID)
	}
	own.tasks.MaxSize = maxLaneSize
	isQueued := own.tasks.Push(task.ArrivedAt, task.Identity, task, taskOverhead+task.Size)
	if isQueued {
		s.classes[task.Class].queuedCount++
	}
	if !own.isScheduled.Load() {
		s.scheduleLane(own, &s.classes[task.Class])
		s.laneScheduled.Signal()
	}
	s.mutex.Unlock()
	if !isQueued {
		task.Run(nil, NewOverloadError("%s has queued the share of identity_id=%d of limit=%d bytes for this router", s.level.Node, task.Identity, maxLaneSize))
	}
}

// scheduleLane queues own in class, if it has tasks.
func (s *Scheduler) scheduleLane(own *lane, class *classState) {
	if own.isScheduled.Store(own.tasks.Len() > 0); own.tasks.Len() == 0 {
		return
	}
	if class.lanes.IsEmpty() {
		// An idle class saves up no share.
		class.virtualTime = max(class.virtualTime, s.virtualTime)
	}
	class.lanes.Push(own)
}

// turn is what a worker takes from one lane.
type turn struct {
	class             Class
	lane              *lane
	startedAt         clock.Instant
	accepted, expired []Task
	batch             transport.Batch
}

// startTurn waits for tasks, and fills next with them. It returns false once s is closed.
func (s *Scheduler) startTurn(next *turn) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for next.class = s.selectClass(); next.class == classCount && !s.isClosed; next.class = s.selectClass() {
		s.laneScheduled.Wait()
	}
	if s.isClosed {
		return false
	}
	class := &s.classes[next.class]
	s.virtualTime = max(s.virtualTime, class.virtualTime)
	next.lane, next.startedAt = class.lanes.Pop(), s.readClock()
	for next.lane.tasks.Len() > 0 && len(next.accepted) < classes[next.class].turnLength {
		task, _ := next.lane.tasks.Pop()
		class.queuedCount--
		if class.delay = next.startedAt.Sub(task.ArrivedAt); task.IsRequired || class.delay < overload.RefusalTimeout {
			next.accepted = append(next.accepted, task)
		} else {
			next.expired = append(next.expired, task)
		}
	}
	if next.class.isBulk() {
		s.idleBulkCount--
	} else if next.class == Login {
		s.level.RecordStarts(len(next.accepted))
		// A login costs too much for one router's to share one worker, and none depends on an earlier one.
		if s.scheduleLane(next.lane, class); next.lane.tasks.Len() > 0 {
			s.laneScheduled.Signal()
		}
		s.updateLevel(next.startedAt)
	}
	return true
}

func (s *Scheduler) runTurn(current *turn) {
	for _, task := range current.expired {
		task.Run(&current.batch, NewOverloadError("%s is overloaded: the request waited for timeout=%s", s.level.Node, overload.RefusalTimeout))
	}
	for _, task := range current.accepted {
		task.Run(&current.batch, nil)
	}
	current.batch.Flush()
	current.expired = slices.Delete(current.expired, 0, len(current.expired))
	current.accepted = slices.Delete(current.accepted, 0, len(current.accepted))
	class, elapsed := &s.classes[current.class], s.readClock().Sub(current.startedAt)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	class.virtualTime += elapsed / time.Duration(classes[current.class].weight)
	if current.class.isBulk() {
		s.idleBulkCount++
	}
	if current.class != Login {
		s.scheduleLane(current.lane, class)
	}
}

// selectClass returns the backlogged class that is furthest below its share, or classCount.
func (s *Scheduler) selectClass() Class {
	selected := classCount
	for class := range classCount {
		canRun := !s.classes[class].lanes.IsEmpty() && (s.idleBulkCount > 0 || !class.isBulk())
		if canRun && (selected == classCount || s.classes[class].virtualTime < s.classes[selected].virtualTime) {
			selected = class
		}
	}
	return selected
}
