package endpoint

import (
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
)

// activity is the part of a Stream that an idle one does not have. A stream that has ended keeps it.
type activity struct {
	owner   *Stream
	timers  *clock.Queue
	machine stream.Machine
	timer   clock.Timer
	// expiresAt is when a host's stream without a circuit ends, and is clock.Never otherwise.
	expiresAt clock.Instant
	// failure is set once the stream has ended, and is errPeerClosed if it completed.
	failure error
}

var activityPool sync.Pool

// attachActivity gives s an activity whose machine the caller must initialize.
func (s *Stream) attachActivity() {
	acquired, isReused := activityPool.Get().(*activity)
	if !isReused {
		acquired = &activity{}
		acquired.timer.Fire = func(now clock.Instant) { acquired.owner.handleTimer(now) }
	}
	acquired.owner = s
	acquired.timers = s.side.getEndpoint().config.Timers
	acquired.expiresAt = clock.Never
	s.active = acquired
}

// activate returns the stream's machine, and restores it if the stream is idle. The result is
// valid until the next flush, which any callback may cause. The caller must call update.
func (s *Stream) activate() *stream.Machine {
	if s.active == nil {
		s.attachActivity()
		s.active.machine.Restore(s.side, s.side.getAccount(), s.side.getRoutes(), &s.idle)
	}
	return &s.active.machine
}

// deactivate replaces an idle machine with its snapshot. The timer must not be scheduled.
func (s *Stream) deactivate() {
	released := s.active
	s.idle = released.machine.TakeSnapshot()
	s.active = nil
	s.key.Evict()
	*released = activity{timer: released.timer}
	activityPool.Put(released)
}

// getStatus returns a machine for predicates only, without restoring that of an idle stream.
func (s *Stream) getStatus() *stream.Machine {
	if s.active == nil {
		return stream.Idle
	}
	return &s.active.machine
}

// getFailure returns activity.failure, or nil for an idle stream.
func (s *Stream) getFailure() error {
	if s.active == nil {
		return nil
	}
	return s.active.failure
}

// hasDeadline reports whether the stream awaits an answer, or has something to send later.
func (s *Stream) hasDeadline() bool { return s.active != nil && s.active.timer.IsScheduled() }
