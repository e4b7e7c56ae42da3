// Package overload admits new work at the node that is the bottleneck. A server's Scheduler starts new work in turns
// with the input of established streams, and derives a level from the wait. Each peer obeys that level through a Limit.
// Both are sans-I/O, and not safe for concurrent use. journal/admission-at-the-bottleneck.md has the measurements.
package overload

import (
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/fairqueue"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// OpenTurnLength is the number of opens in one turn. With the frames that follow from them they take about 10 ms.
	OpenTurnLength = 32
	// OpenTimeout is the longest wait of an open for its turn.
	OpenTimeout = 500 * time.Millisecond
	// maxQueueSize bounds the memory of one Scheduler's tasks, in bytes. Each counts as its size plus taskOverhead.
	maxQueueSize = 32 << 20
	taskOverhead = 256
)

// Task is new work. If refusal is not nil, the task was shed, and must only tell its source.
type Task func(now clock.Instant, refusal error)

// AfterInput calls run later, as a step of its own, once the input that is ready now has been handled.
type AfterInput func(run func(now clock.Instant))

// Config describes a Scheduler.
type Config struct {
	// Node names the server in refusals and in its Load.
	Node string
	// TurnLength is the number of tasks that start between two passes over the input.
	TurnLength int
	// Timeout is the wait at which a task is shed.
	Timeout time.Duration
	// AfterInput may be nil if input never waits. Every task then starts at once.
	AfterInput AfterInput
}

// Scheduler starts at most one turn of tasks, and then lets the server handle all waiting input. So the rate of new work
// follows the CPU that established streams leave, and the backlog forms here, where it is fair, bounded and measured.
// The zero value starts every task at once.
type Scheduler struct {
	config Config
	queue  fairqueue.Queue[uint64, Task]
	// startedCount counts the tasks of this turn. At TurnLength, runTurn is due. Otherwise queue is empty.
	startedCount int
	level        Level
	// maxDelay is the longest wait since TakeMaxDelay.
	maxDelay time.Duration
	// notified holds the routes that were sent notifiedLoad.
	notified     map[route]struct{}
	notifiedLoad *wirev1.Load
}

type route struct {
	path    protocol.Path
	binding ids.Binding
}

// NewScheduler returns an idle Scheduler.
func NewScheduler(config Config) Scheduler {
	return Scheduler{config: config, queue: fairqueue.Queue[uint64, Task]{MaxSize: maxQueueSize, Timeout: config.Timeout}, level: Level{Node: config.Node}}
}

// TryStart reports whether the caller may start one task now. Otherwise it must call Enqueue.
func (s *Scheduler) TryStart() bool {
	if s.config.AfterInput != nil && s.startedCount == s.config.TurnLength {
		return false
	}
	s.level.RecordArrival()
	s.recordStart()
	return true
}

func (s *Scheduler) recordStart() {
	s.level.RecordStart()
	if s.config.AfterInput == nil {
		return
	}
	if s.startedCount++; s.startedCount == s.config.TurnLength {
		s.config.AfterInput(s.runTurn)
	}
}

// Enqueue follows a TryStart that has failed. Keys take turns, and size is the memory that task holds.
func (s *Scheduler) Enqueue(now clock.Instant, key uint64, size int, task Task) {
	s.level.RecordArrival()
	if !s.queue.Push(now, key, task, taskOverhead+size) {
		task(now, s.newRefusal("queued_size=%d of this source, total_size=%d, limit=%d", s.queue.KeySize(key), s.queue.Size(), maxQueueSize))
	}
}

// Submit is TryStart or else Enqueue.
func (s *Scheduler) Submit(now clock.Instant, key uint64, size int, task Task) {
	if s.TryStart() {
		task(now, nil)
	} else {
		s.Enqueue(now, key, size, task)
	}
}

// runTurn keeps startedCount at TurnLength while it runs tasks, so that those which they submit overtake none.
func (s *Scheduler) runTurn(now clock.Instant) {
	s.maxDelay = max(s.maxDelay, s.queue.Delay(now))
	s.updateLevel(now)
	if now >= s.queue.Deadline() {
		refusal := s.newRefusal("the request waited for timeout=%s behind queued_count=%d others", s.config.Timeout, s.queue.Len()-1)
		for task, isFound := s.queue.PopExpired(now); isFound; task, isFound = s.queue.PopExpired(now) {
			task(now, refusal)
		}
	}
	for count := range s.config.TurnLength {
		task, isFound := s.queue.Pop()
		if !isFound {
			s.startedCount = count
			return
		}
		s.level.RecordStart()
		task(now, nil)
	}
	s.config.AfterInput(s.runTurn)
}

func (s *Scheduler) newRefusal(format string, arguments ...any) error {
	return &apierror.Error{Code: apierror.Overloaded, RetryAfter: targetDelay, Message: s.config.Node + " is overloaded: " + fmt.Sprintf(format, arguments...)}
}

func (s *Scheduler) updateLevel(now clock.Instant) {
	s.level.Update(now, Backlog{Delay: s.queue.Delay(now), Length: s.queue.Len(), KeyCount: s.queue.KeyCount()})
}

// TakeLoad returns what to tell a peer that starts new work, or nil. The result must not be modified.
func (s *Scheduler) TakeLoad(now clock.Instant) *wirev1.Load {
	s.updateLevel(now)
	return s.level.Load()
}

// TakeNotice is TakeLoad for the ingress of an open. It returns each Load once for each route and listener.
func (s *Scheduler) TakeNotice(now clock.Instant, open *protocol.Header) *wirev1.Load {
	load := s.TakeLoad(now)
	if load != s.notifiedLoad {
		s.notifiedLoad, s.notified = load, nil
	}
	key := route{open.Path, open.Binding}
	if _, isNotified := s.notified[key]; isNotified || load == nil {
		return nil
	}
	if s.notified == nil {
		s.notified = map[route]struct{}{}
	}
	s.notified[key] = struct{}{}
	return load
}

// TakeMaxDelay returns the longest wait of a task since the last call.
func (s *Scheduler) TakeMaxDelay(now clock.Instant) time.Duration {
	delay := max(s.maxDelay, s.queue.Delay(now))
	s.maxDelay = 0
	return delay
}
