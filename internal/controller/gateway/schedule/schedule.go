// Package schedule runs requests on a fixed number of workers and sheds what
// they cannot serve in time.
//
// Classes share the workers by weight. Within a class, lanes take turns, so a
// router with a long backlog delays only itself. Work outside the workers is
// limited by the poll delay, so overload delays consensus and heartbeats by
// tens of milliseconds, not by the backlog.
package schedule

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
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

	// A class is congested once it has had a backlog for congestionInterval.
	// Its queue timeout then falls, so that a burst is absorbed and sustained
	// overload does not build a standing queue.
	congestionInterval = 250 * time.Millisecond
	burstTimeout       = time.Second
	congestedTimeout   = 25 * time.Millisecond

	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond

	// A lane refuses or delays tasks beyond these limits.
	maxLaneLength = 4096
	maxLaneSize   = 8 << 20
	// An identity may fill a quarter of a lane, or congestedTurnCount turns while its class is congested.
	maxIdentityLength   = maxLaneLength / 4
	congestedTurnCount  = 2
	identityBucketCount = 32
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
	Identity uint32
	// Size is the memory that the task holds, in bytes.
	Size      int
	ArrivedAt clock.Instant
}

// Lane is one source's queue. Its zero value runs tasks in parallel.
type Lane struct {
	// Ordered makes each task finish before the next starts.
	Ordered bool

	// unfinishedCount counts the tasks that are queued or on a worker.
	unfinishedCount atomic.Int32
	// usage belongs to the submitter of cheap tasks.
	usage laneUsage

	// The other fields are guarded by Scheduler.mutex.
	requests        queue[Request]
	size            int
	identityLengths [identityBucketCount]uint16
	// scheduled means that the lane is in a class's queue or, if Ordered, on a worker.
	scheduled bool
}

type classState struct {
	lanes queue[*Lane]
	// virtualTime is the worker time that the class has used, divided by its weight.
	virtualTime time.Duration
	queuedCount int
	// backloggedAt is when queuedCount last rose from 0.
	backloggedAt clock.Instant
}

func (c *classState) isCongested(now clock.Instant) bool {
	return c.queuedCount > 0 && now.Sub(c.backloggedAt) > congestionInterval
}

// Scheduler is safe for concurrent use.
type Scheduler struct {
	workers      sync.WaitGroup
	readClock    func() clock.Instant
	done         chan struct{}
	inlineBudget atomic.Int32
	_            [64]byte // Keeps inlineBudget out of the cache line of mutex.
	// previousPollDelay belongs to the poll probe.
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
}

// New starts workerCount workers.
func New(workerCount int) *Scheduler {
	s := newScheduler(clock.ReadProcessClock)
	s.idleBulkCount = (workerCount + 1) / 2
	s.startPollProbe()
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

// Submit queues request on lane, or refuses it at once.
func (s *Scheduler) Submit(lane *Lane, request Request) {
	if reason := s.enqueue(lane, request); reason != "" {
		request.Task.Refuse(nil, NewOverloadError(reason))
	}
}

// NewOverloadError returns OVERLOADED with a random retry delay, so that retries do not arrive together.
func NewOverloadError(reason string) error {
	return &apierror.Error{Code: apierror.Overloaded, Message: reason, RetryAfter: minRetryDelay + rand.N(maxRetryDelay-minRetryDelay)}
}

func (l *Lane) isFull() bool { return l.requests.length >= maxLaneLength || l.size >= maxLaneSize }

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

func (s *Scheduler) enqueue(lane *Lane, request Request) (refusalReason string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	class := &s.classes[request.Class]
	if !request.Required {
		identityLimit := maxIdentityLength
		if class.isCongested(request.ArrivedAt) {
			identityLimit = congestedTurnCount * classes[request.Class].turnLength
		}
		identityLength := &lane.identityLengths[request.Identity%identityBucketCount]
		switch {
		case lane.isFull():
			return "the router has too many queued requests"
		case int(*identityLength) >= identityLimit:
			return "the identity has too many queued requests"
		}
		*identityLength++
	}
	lane.unfinishedCount.Add(1)
	lane.requests.push(request)
	lane.size += request.Size
	if class.queuedCount++; class.queuedCount == 1 {
		class.backloggedAt = request.ArrivedAt
	}
	if !lane.scheduled {
		s.scheduleLane(lane)
	}
	return ""
}

// scheduleLane queues lane, if it has tasks, in the class of its first one.
func (s *Scheduler) scheduleLane(lane *Lane) {
	if lane.scheduled = lane.requests.length > 0; !lane.scheduled {
		return
	}
	class := &s.classes[lane.requests.peek().Class]
	if class.lanes.length == 0 {
		// An idle class saves up no share.
		class.virtualTime = max(class.virtualTime, s.virtualTime)
	}
	class.lanes.push(lane)
	s.laneScheduled.Signal()
}

// turn is what a worker takes from one lane.
type turn struct {
	lane              *Lane
	class             Class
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
		task.Refuse(&current.batch, NewOverloadError("the request timed out in the queue"))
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
	s.classes[finished.class].virtualTime += now.Sub(finished.startedAt) / time.Duration(classes[finished.class].weight)
	if finished.class.isBulk() {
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
	timeout := burstTimeout
	if class.isCongested(now) {
		timeout = congestedTimeout
	}
	s.virtualTime = max(s.virtualTime, class.virtualTime)
	lane := class.lanes.pop()
	if lane.isFull() {
		s.laneDrained.Broadcast()
	}
	next.lane = lane
	next.class = lane.requests.peek().Class
	next.startedAt = now
	next.accepted = next.accepted[:0]
	next.expired = next.expired[:0]
	if next.class.isBulk() {
		s.idleBulkCount--
	}
	for lane.requests.length > 0 && lane.requests.peek().Class == next.class && len(next.accepted) < classes[next.class].turnLength {
		request := lane.requests.pop()
		lane.size -= request.Size
		class.queuedCount--
		if !request.Required {
			lane.identityLengths[request.Identity%identityBucketCount]--
		}
		if !request.Required && now.Sub(request.ArrivedAt) > timeout {
			next.expired = append(next.expired, request.Task)
		} else {
			next.accepted = append(next.accepted, request.Task)
		}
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
		if class := &s.classes[i]; class.lanes.length > 0 && (selected == nil || class.virtualTime < selected.virtualTime) {
			selected = class
		}
	}
	return selected
}
