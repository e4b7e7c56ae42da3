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
// queue timeout sees it, so the budget halves whenever sockets wait too long.
const (
	inlinePeriod    = 50 * time.Millisecond
	maxInlineBudget = 512
	probeInterval   = 20 * time.Millisecond
	maxPollDelay    = 30 * time.Millisecond
)

// AdmitInline reports whether lane is idle and within budget. The submitter
// must then run one cheap task itself. It takes no lock.
func (s *Scheduler) AdmitInline(lane *Lane, arrivedAt clock.Instant) bool {
	if lane.unfinishedCount.Load() > 0 {
		return false
	}
	if arrivedAt >= lane.inlinePeriodEnd {
		lane.inlinePeriodEnd, lane.inlineCount = arrivedAt.Add(inlinePeriod), 0
	}
	if lane.inlineCount >= s.inlineBudget.Load() {
		return false
	}
	lane.inlineCount++
	return true
}

func (s *Scheduler) adjustInlineBudget(pollDelay time.Duration) {
	budget := s.inlineBudget.Load()
	if pollDelay > maxPollDelay {
		s.inlineBudget.Store(budget / 2)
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
	received := make(chan struct{}, 1)
	s.workers.Go(func() {
		defer reader.Close()
		var sentAt [8]byte
		for {
			if _, err := io.ReadFull(reader, sentAt[:]); err != nil {
				return
			}
			s.adjustInlineBudget(s.readClock().Sub(clock.Instant(binary.BigEndian.Uint64(sentAt[:]))))
			received <- struct{}{}
		}
	})
	s.workers.Go(func() {
		defer writer.Close()
		for {
			select {
			case <-s.done:
				return
			case <-time.After(probeInterval):
			}
			if _, err := writer.Write(binary.BigEndian.AppendUint64(nil, uint64(s.readClock()))); err != nil {
				return
			}
			<-received
		}
	})
}
