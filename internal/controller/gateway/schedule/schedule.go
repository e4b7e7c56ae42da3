// Package schedule runs requests on a fixed number of workers and sheds what
// they cannot serve in time.
//
// Classes share the workers by weight. Within a class, lanes take turns, and within a lane identities,
// so a router or a device with a long backlog delays only itself. Work outside the workers is
// limited by the poll delay, so overload delays consensus and heartbeats by
// tens of milliseconds, not by the backlog.
package schedule

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/fifo"
	"github.com/wirrin-logistics/holdfast/internal/fairqueue"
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
	// ClassCount exceeds every Class.
	ClassCount
)

// classes gives each class its weight and the tasks in one turn of a lane.
// Cheap tasks run in batches, whose replies share one write.
var classes = [ClassCount]struct{ weight, turnLength int }{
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

	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond

	// maxLaneSize bounds the memory of a lane's required tasks, and that of its others. Each counts as its size plus requestOverhead.
	maxLaneSize     = 8 << 20
	requestOverhead = 2 << 10
)

// Task is one request. Exactly one of its methods is called, unless the Scheduler closes first.
// The caller flushes batch, which may be nil, so that the replies of one turn share a write.
type Task interface {
	Run(batch *transport.Batch)
	// Refuse reports an OVERLOADED error.
	Refuse(batch *transport.Batch, err error)
}

// Request is a Task and what scheduling it depends on.
type Request struct {
	Task  Task
	Class Class
	// Required tasks are never shed. Their source must call WaitForRoom instead.
	Required bool
	// Source is the router, and Identity the device.
	Source   uint64
	Identity uint32
	// Size is the memory that the task holds, in bytes.
	Size      int
	ArrivedAt clock.Instant
}

// Lane is one source's queue in one class. Its zero value runs tasks in parallel.
type Lane struct {
	// Ordered makes each task finish before the next starts. Those of one identity start in order.
	Ordered bool

	// unfinishedCount counts the tasks that are queued or on a worker.
	unfinishedCount atomic.Int32
	// usage belongs to the submitter of cheap tasks.
	usage laneUsage

	// The other fields are guarded by Scheduler.mutex.
	requests     fairqueue.Queue[uint32, Request]
	class        Class
	requiredSize int
	// scheduled means that the lane is in a class's queue or, if Ordered, on a worker.
	scheduled bool
}

type classState struct {
	lanes fifo.Queue[*Lane]
	// virtualTime is the worker time that the class has used, divided by its weight.
	virtualTime time.Duration
	queuedCount int
	// delay is the wait of the task that left last.
	delay time.Duration
}

// Scheduler is safe for concurrent use.
type Scheduler struct {
	workers      sync.WaitGroup
	readClock    func() clock.Instant
	done         chan struct{}
	inlineBudget atomic.Int32
	_            [64]byte // Keeps inlineBudget out of the cache line of mutex.
	// previousPollDelay belongs to probeInput.
	previousPollDelay time.Duration

	// mutex is a leaf: no Task method runs under it.
	mutex         sync.Mutex
	laneScheduled sync.Cond
	laneDrained   sync.Cond
	classes       [ClassCount]classState
	virtualTime   time.Duration
	// idleBulkCount is how many more workers may run bulk classes.
	idleBulkCount int
	closed        bool
	// level spaces the logins of each router, which are most of the public-key work. load is its last value.
	level overload.Level
	load  atomic.Pointer[wirev1.Load]
}

// New starts workerCount workers. node names the controller in refusals.
func New(node string, workerCount int) *Scheduler {
	s := newScheduler(clock.ReadProcessClock)
	s.idleBulkCount = (workerCount + 1) / 2
	s.level.Node = node
	s.workers.Go(s.probeInput)
	for range workerCount {
		s.workers.Go(s.runWorker)
	}
	return s
}

func newScheduler(readClock func() clock.Instant) *Scheduler {
	s := &Scheduler{readClock: readClock, idleBulkCount: 1, done: make(chan struct{})}
	s.laneScheduled.L, s.laneDrained.L = &s.mutex, &s.mutex
	return s
}

// Close drops the queued tasks and waits for the running ones.
func (s *Scheduler) Close() {
	s.mutex.Lock()
	if !s.closed {
		close(s.done)
	}
	s.closed = true
	s.laneScheduled.Broadcast()
	s.laneDrained.Broadcast()
	s.mutex.Unlock()
	s.workers.Wait()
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

// Load returns what to tell the routers, or nil. The result must not be modified. A nil Scheduler has none.
func (s *Scheduler) Load() *wirev1.Load {
	if s == nil || s.load.Load() == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateLevel(s.readClock())
	return s.level.Load()
}

func (s *Scheduler) updateLevel(now clock.Instant) {
	var backlog overload.Backlog
	if logins := &s.classes[Login]; logins.queuedCount > 0 {
		backlog = overload.Backlog{Delay: logins.delay, Length: logins.queuedCount, KeyCount: max(logins.lanes.Len(), 1)}
	}
	s.level.Update(now, backlog)
	s.load.Store(s.level.Load())
}

// Submit queues request on lane, or refuses it at once.
func (s *Scheduler) Submit(lane *Lane, request Request) {
	if !s.enqueue(lane, request) {
		request.Task.Refuse(nil, NewOverloadError("%s has queued the share of identity_id=%d of limit=%d bytes for this router", s.level.Node, request.Identity, maxLaneSize))
	}
}

// NewOverloadError returns OVERLOADED with a random retry delay, so that retries do not arrive together.
func NewOverloadError(format string, arguments ...any) error {
	return &apierror.Error{Code: apierror.Overloaded, Message: fmt.Sprintf(format, arguments...), RetryAfter: minRetryDelay + rand.N(maxRetryDelay-minRetryDelay)}
}

func (l *Lane) isFull() bool { return l.requiredSize >= maxLaneSize }

// WaitForRoom blocks while lane is full. A task must not call it.
func (s *Scheduler) WaitForRoom(lane *Lane) {
	if lane.unfinishedCount.Load() == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for lane.isFull() && !s.closed {
		s.laneDrained.Wait()
	}
}

func (s *Scheduler) enqueue(lane *Lane, request Request) (isQueued bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	size := requestOverhead + request.Size
	if request.Required {
		lane.requiredSize += size
		size = 0
	}
	if request.Class == Login {
		s.level.RecordArrival(request.Source)
	}
	lane.class, lane.requests.MaxSize = request.Class, maxLaneSize
	if !lane.requests.Push(request.ArrivedAt, request.Identity, request, size) {
		return false
	}
	lane.unfinishedCount.Add(1)
	s.classes[lane.class].queuedCount++
	if !lane.scheduled {
		s.scheduleLane(lane)
	}
	return true
}

// scheduleLane queues lane in its class, if it has tasks.
func (s *Scheduler) scheduleLane(lane *Lane) {
	if lane.scheduled = lane.requests.Len() > 0; !lane.scheduled {
		return
	}
	class := &s.classes[lane.class]
	if class.lanes.IsEmpty() {
		// An idle class saves up no share.
		class.virtualTime = max(class.virtualTime, s.virtualTime)
	}
	class.lanes.Push(lane)
	s.laneScheduled.Signal()
}

// turn is what a worker takes from one lane.
type turn struct {
	lane              *Lane
	startedAt         clock.Instant
	accepted, expired []Task
	batch             transport.Batch
}

// runWorker never yields between turns. It would queue behind the readers of
// every busy connection, and requests would time out while processors read more.
func (s *Scheduler) runWorker() {
	var current turn
	for s.runTurn(&current) {
	}
}

// runTurn reuses the buffers of current. It returns false once s is closed.
func (s *Scheduler) runTurn(current *turn) bool {
	if !s.advanceTurn(current) {
		return false
	}
	for _, task := range current.expired {
		task.Refuse(&current.batch, NewOverloadError("%s is overloaded: the request waited for timeout=%s", s.level.Node, overload.RefusalTimeout))
	}
	for _, task := range current.accepted {
		task.Run(&current.batch)
	}
	current.batch.Flush()
	current.lane.unfinishedCount.Add(-int32(len(current.expired) + len(current.accepted)))
	clear(current.expired)
	clear(current.accepted)
	s.finishTurn(current)
	return true
}

func (s *Scheduler) finishTurn(finished *turn) {
	now := s.readClock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.classes[finished.lane.class].virtualTime += now.Sub(finished.startedAt) / time.Duration(classes[finished.lane.class].weight)
	if finished.lane.class.isBulk() {
		s.idleBulkCount++
	}
	if finished.lane.Ordered {
		s.scheduleLane(finished.lane)
	}
}

// advanceTurn waits for the next turn. It returns false once s is closed.
func (s *Scheduler) advanceTurn(next *turn) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	class := s.selectClass()
	for ; class == nil && !s.closed; class = s.selectClass() {
		s.laneScheduled.Wait()
	}
	if s.closed {
		return false
	}
	now := s.readClock()
	s.virtualTime = max(s.virtualTime, class.virtualTime)
	lane := class.lanes.Pop()
	if lane.isFull() {
		s.laneDrained.Broadcast()
	}
	next.lane = lane
	next.startedAt = now
	next.accepted = next.accepted[:0]
	next.expired = next.expired[:0]
	if lane.class.isBulk() {
		s.idleBulkCount--
	}
	for lane.requests.Len() > 0 && len(next.accepted) < classes[lane.class].turnLength {
		request, _ := lane.requests.Pop()
		class.queuedCount--
		class.delay = now.Sub(request.ArrivedAt)
		if request.Required {
			lane.requiredSize -= requestOverhead + request.Size
		} else if class.delay >= overload.RefusalTimeout {
			next.expired = append(next.expired, request.Task)
			continue
		}
		next.accepted = append(next.accepted, request.Task)
	}
	if lane.class == Login {
		s.level.RecordStarts(len(next.accepted))
		s.updateLevel(now)
	}
	if !lane.Ordered {
		s.scheduleLane(lane)
	}
	return true
}

// selectClass returns the backlogged class that is furthest below its share, or nil.
func (s *Scheduler) selectClass() *classState {
	var selected *classState
	for i := range s.classes {
		if Class(i).isBulk() && s.idleBulkCount == 0 {
			continue
		}
		if class := &s.classes[i]; !class.lanes.IsEmpty() && (selected == nil || class.virtualTime < selected.virtualTime) {
			selected = class
		}
	}
	return selected
}
