package clock

import "math"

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
	// Lateness is kept by the owner that advances the queue in real time.
	Lateness Lateness
	timers   []heapEntry
}

// Schedule sets the deadline of timer. Never cancels it.
func (q *Queue) Schedule(timer *Timer, deadline Instant) {
	switch {
	case deadline == Never:
		q.Cancel(timer)
	case timer.IsScheduled():
		q.settle(timer.position-1, heapEntry{deadline, timer})
	default:
		q.timers = append(q.timers, heapEntry{})
		q.settle(len(q.timers)-1, heapEntry{deadline, timer})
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
	if !timer.IsScheduled() {
		return
	}
	lastIndex := len(q.timers) - 1
	last := q.timers[lastIndex]
	q.timers[lastIndex] = heapEntry{}
	q.timers = q.timers[:lastIndex]
	if last.timer != timer {
		q.settle(timer.position-1, last)
	}
	timer.position = 0
}

// Len returns the number of scheduled timers.
func (q *Queue) Len() int { return len(q.timers) }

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
	q.Cancel(timer)
	timer.Fire(now)
}

// heapEntry holds the deadline itself, so that a comparison follows no pointer.
type heapEntry struct {
	deadline Instant
	timer    *Timer
}

// heapArity is the number of children of an entry. They share a cache line, and each level
// costs a write to a Timer that is not in the cache, so container/heap's two are too few.
const heapArity = 4

// settle stores entry at index, which is vacant, or as far above or below it as the order requires.
func (q *Queue) settle(index int, entry heapEntry) {
	for index > 0 && entry.deadline < q.timers[(index-1)/heapArity].deadline {
		parent := (index - 1) / heapArity
		q.store(index, q.timers[parent])
		index = parent
	}
	for first := index*heapArity + 1; first < len(q.timers); first = index*heapArity + 1 {
		earliest := first
		for child := first + 1; child < min(first+heapArity, len(q.timers)); child++ {
			if q.timers[child].deadline < q.timers[earliest].deadline {
				earliest = child
			}
		}
		if entry.deadline <= q.timers[earliest].deadline {
			break
		}
		q.store(index, q.timers[earliest])
		index = earliest
	}
	q.store(index, entry)
}

func (q *Queue) store(index int, entry heapEntry) {
	q.timers[index] = entry
	entry.timer.position = index + 1
}
