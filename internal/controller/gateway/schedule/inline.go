package schedule

import (
	"encoding/binary"
	"io"
	"os"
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
	probeInterval   = 20 * time.Millisecond
	// idleProbeInterval replaces probeInterval while sockets hardly wait.
	idleProbeInterval = 10 * probeInterval
	maxPollDelay      = 50 * time.Millisecond
)

// laneUsage counts a lane's cheap tasks in one inlinePeriod.
type laneUsage struct {
	periodEnd   clock.Instant
	inlineCount int32
}

func (u *laneUsage) refresh(now clock.Instant) *laneUsage {
	if now >= u.periodEnd {
		*u = laneUsage{periodEnd: now.Add(inlinePeriod)}
	}
	return u
}

// AdmitInline reports whether the submitter may run a cheap task of lane itself, because the lane
// is idle and within its budget. It takes no lock. Calls for one lane must not overlap.
func (s *Scheduler) AdmitInline(lane *Lane, arrivedAt clock.Instant) bool {
	if lane.unfinishedCount.Load() > 0 || lane.usage.refresh(arrivedAt).inlineCount >= s.inlineBudget.Load() {
		return false
	}
	lane.usage.inlineCount++
	return true
}

// adjustInlineBudget ignores a single long delay, which a collection or a sweep causes too.
func (s *Scheduler) adjustInlineBudget(latestDelay time.Duration) {
	budget, pollDelay := s.inlineBudget.Load(), min(latestDelay, s.previousPollDelay)
	if s.previousPollDelay = latestDelay; pollDelay > maxPollDelay {
		s.inlineBudget.Store(int32(time.Duration(budget) * maxPollDelay / pollDelay * 3 / 4))
	} else {
		s.inlineBudget.Store(min(budget+1+budget/8, maxInlineBudget))
	}
}

// startPollProbe measures how long a readable descriptor waits for its
// goroutine, by sending the time through a pipe. Without a pipe the inline
// budget stays 0.
func (s *Scheduler) startPollProbe() {
	reader, writer, err := os.Pipe()
	if err != nil {
		return
	}
	// nextInterval carries the time until the next probe.
	nextInterval := make(chan time.Duration, 1)
	s.workers.Go(func() {
		defer reader.Close()
		var sentAt [8]byte
		for {
			if _, err := io.ReadFull(reader, sentAt[:]); err != nil {
				return
			}
			s.adjustInlineBudget(s.readClock().Sub(clock.Instant(binary.BigEndian.Uint64(sentAt[:]))))
			if s.inlineBudget.Load() == maxInlineBudget && s.previousPollDelay < maxPollDelay/10 {
				nextInterval <- idleProbeInterval
			} else {
				nextInterval <- probeInterval
			}
		}
	})
	s.workers.Go(func() {
		defer writer.Close()
		for interval := probeInterval; ; interval = <-nextInterval {
			select {
			case <-s.done:
				return
			case <-time.After(interval):
			}
			if _, err := writer.Write(binary.BigEndian.AppendUint64(nil, uint64(s.readClock()))); err != nil {
				return
			}
		}
	})
}
