package clock

import (
	"container/heap"
	"math"
	"time"
)

// Never is later than every reading of a clock.
const Never = Instant(math.MaxInt64)

// Timer is an entry of a Queue. It must not be copied while it is scheduled.
type Timer struct {
	// Fire is called by Queue.Advance, after the timer has left the queue.
	Fire func(now Instant)
	// position is the index in Queue.timers plus one, or 0 if the timer is not scheduled.
	position int
}

// IsScheduled reports whether the timer is in a queue.
func (t *Timer) IsScheduled() bool { return t.position != 0 }

// Queue is the deadline heap of a sans-I/O state machine. The order in which
// timers fire depends only on the calls made. The zero value is ready to use.
// It is not safe for concurrent use.
type Queue struct {
	timers timerHeap
	// MeasureGrace returns for how long an answer may be late because the
	// process that advances the queue is short of CPU. It is nil in simulated time.
	MeasureGrace func() time.Duration
}

// ExtendWait returns now if a wait that started at startedAt has
// outlasted the process's own lateness, and otherwise when to ask again.
func (q *Queue) ExtendWait(now, startedAt Instant) Instant {
	if q.MeasureGrace == nil {
		return now
	}
	grace := q.MeasureGrace()
	return max(now, min(startedAt.Add(grace), now.Add(grace/4)))
}

// Schedule sets the deadline of timer. Never cancels it.
func (q *Queue) Schedule(timer *Timer, deadline Instant) {
	switch {
	case deadline == Never:
		q.Cancel(timer)
	case timer.IsScheduled():
		q.timers[timer.position-1].deadline = deadline
		heap.Fix(&q.timers, timer.position-1)
	default:
		heap.Push(&q.timers, timer)
		q.Schedule(timer, deadline)
	}
}

// ScheduleBy is Schedule, unless timer already has an earlier deadline.
func (q *Queue) ScheduleBy(timer *Timer, deadline Instant) {
	if !timer.IsScheduled() || deadline < q.timers[timer.position-1].deadline {
		q.Schedule(timer, deadline)
	}
}

// Cancel removes timer if it is scheduled.
func (q *Queue) Cancel(timer *Timer) {
	if timer.IsScheduled() {
		heap.Remove(&q.timers, timer.position-1)
	}
}

// Deadline returns the earliest deadline, or Never.
func (q *Queue) Deadline() Instant {
	if len(q.timers) == 0 {
		return Never
	}
	return q.timers[0].deadline
}

// Advance fires every timer whose deadline is at most now, earliest first.
func (q *Queue) Advance(now Instant) {
	for q.Deadline() <= now {
		q.FireNext(now)
	}
}

// FireNext fires the earliest timer, whose deadline must be at most now.
func (q *Queue) FireNext(now Instant) {
	timer := q.timers[0].timer
	heap.Pop(&q.timers)
	timer.Fire(now)
}

// heapEntry holds the deadline itself, so that a comparison follows no pointer.
type heapEntry struct {
	deadline Instant
	timer    *Timer
}

type timerHeap []heapEntry

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(a, b int) bool { return h[a].deadline < h[b].deadline }

func (h timerHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].timer.position = a + 1
	h[b].timer.position = b + 1
}

// Push adds a *Timer whose deadline is Never.
func (h *timerHeap) Push(value any) {
	timer := value.(*Timer)
	*h = append(*h, heapEntry{Never, timer})
	timer.position = len(*h)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	timer := (*h)[last].timer
	(*h)[last] = heapEntry{}
	*h = (*h)[:last]
	timer.position = 0
	return timer
}
