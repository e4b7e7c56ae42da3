package schedule

import (
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// A dial costs twice as much through the queue as inline, and a refusal from the
// queue almost as much. So the dials beyond the inline budget enter the queue at
// a bounded rate, and the rest are refused before anything is allocated for them.
const (
	// overflowRatePerWorker is in dials per second.
	overflowRatePerWorker = 4000
	// overflowBurst is how much of that rate can be saved up.
	overflowBurst = time.Second
	// maxLaneOverflow is a lane's limit per inlinePeriod once half of the burst is spent.
	maxLaneOverflow = 128
	// identityBudgetDivisor leaves most of a lane's inline budget to other identities.
	identityBudgetDivisor = 4
)

// Admission says how a dial is to be served.
type Admission uint8

const (
	// RunInline means that the submitter runs the dial itself.
	RunInline Admission = iota
	// Enqueue means that the submitter passes it to Submit, without Cheap.
	Enqueue
	// Shed means that the submitter refuses it with OVERLOADED.
	Shed
)

// overflowLimiter is a token bucket. It is safe for concurrent use.
type overflowLimiter struct {
	interval time.Duration
	// fullAt is the clock.Instant at which the bucket will be full again.
	fullAt atomic.Int64
}

// tryTake takes a token unless more than maxSpent of the burst is spent.
func (l *overflowLimiter) tryTake(now clock.Instant, maxSpent time.Duration) bool {
	for {
		fullAt := l.fullAt.Load()
		if clock.Instant(fullAt).Sub(now) > maxSpent {
			return false
		}
		if l.fullAt.CompareAndSwap(fullAt, max(fullAt, int64(now))+int64(l.interval)) {
			return true
		}
	}
}

// AdmitDial decides about a dial, which may overtake the tasks in lane. It
// takes no lock. Submissions to lane must not overlap.
func (s *Scheduler) AdmitDial(lane *Lane, identity uint32, arrivedAt clock.Instant) Admission {
	usage, budget := lane.usage.refresh(arrivedAt), s.inlineBudget.Load()
	identityCount := &usage.identityCounts[identity%uint32(len(usage.identityCounts))]
	if usage.inlineCount < budget && int32(*identityCount) <= budget/identityBudgetDivisor {
		usage.inlineCount++
		*identityCount++
		return RunInline
	}
	maxSpent := overflowBurst
	if usage.overflowCount >= maxLaneOverflow {
		maxSpent /= 2
	}
	if !s.overflow.tryTake(arrivedAt, maxSpent) {
		return Shed
	}
	usage.overflowCount++
	return Enqueue
}
