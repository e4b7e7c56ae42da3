package schedule

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// A cheap task costs less than reading it, so handing it to a worker only adds
// work. Each lane may instead run a budget of them per inlinePeriod on the
// submitter's goroutine. The backlog of such tasks forms in the kernel, where no
// queue timeout sees it, so the budget falls whenever sockets wait too long.
const (
	inlinePeriod    = 50 * time.Millisecond
	maxInlineBudget = 1024
	maxPollDelay    = 50 * time.Millisecond
)

// AdmitInline reports whether the submitter may run a cheap task itself, because its lane
// is idle and within its budget. It takes no lock. Calls for one source must not overlap.
func (s *Scheduler) AdmitInline(source *Source, class Class, arrivedAt clock.Instant) bool {
	own := &source.lanes[class]
	if own.isScheduled.Load() {
		return false
	}
	if arrivedAt >= own.periodEnd {
		own.inlineCount, own.periodEnd = 0, arrivedAt.Add(inlinePeriod)
	}
	own.inlineCount++
	return own.inlineCount <= s.inlineBudget.Load()
}

// AdjustInlineBudget takes each overload.MeasureInputDelay. It ignores a single long delay,
// which a collection or a sweep causes too. Calls must not overlap.
func (s *Scheduler) AdjustInlineBudget(latestDelay time.Duration) {
	budget, pollDelay := s.inlineBudget.Load(), min(latestDelay, s.previousPollDelay)
	if s.previousPollDelay = latestDelay; pollDelay > maxPollDelay {
		s.inlineBudget.Store(int32(time.Duration(budget) * maxPollDelay / pollDelay * 3 / 4))
	} else {
		s.inlineBudget.Store(min(budget+1+budget/8, maxInlineBudget))
	}
}
