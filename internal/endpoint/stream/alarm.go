package stream

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// graceCheckInterval is how often a postponed timeout reads its grace again, which falls meanwhile.
	graceCheckInterval = 250 * time.Millisecond
	// maxFirstTolerance exceeds the usual queues of a busy network, and leaves time to repair a route within half a second.
	maxFirstTolerance = 250 * time.Millisecond
	// exemptionPause follows an answer that has exceeded maxFirstTolerance and was only late, because such lateness lasts.
	exemptionPause = 8 * time.Second
)

// alarm is the first timeout of a wait. It lasts until an answer shows whether the awaited one was late or lost.
type alarm struct {
	// dueAt is when that timeout expired, or 0 if there is no alarm.
	dueAt clock.Instant
	// counter is that of the last segment before the timeout.
	counter uint64
	// route is the one that the last probe suspected.
	route Route
	// isExempt says that the stream has probed within its tolerance, and isRefused that the budget has not allowed that.
	isExempt, isRefused bool
}

func (m *Machine) raiseAlarm() (isNew bool) {
	r := &m.recovery
	if isNew = r.timeoutCount == 0 && r.alarm.dueAt != r.dueAt; isNew {
		r.alarm = alarm{dueAt: r.dueAt, counter: m.counter, route: m.route}
	}
	return isNew
}

// IsTimeoutPostponed reports whether an answer has missed its usual timeout, and the stream has not yet acted on that.
func (m *Machine) IsTimeoutPostponed() bool {
	return m.recovery.alarm.dueAt != 0 && m.recovery.timeoutCount == 0
}

// postponeTimeout lets a timeout wait for as long as answers, or this process, have lately been late. The report of a failed route ends the first wait.
//
// Both waits are a multiple of a past lateness, and a router may die meanwhile. A few probes are no load, so the first timeouts of
// a few established streams wait for at most maxFirstTolerance beyond the round trip. A host gets no exemption, because its lateness may stand for a backlog at its egress.
func (m *Machine) postponeTimeout(now clock.Instant) {
	r, budget := &m.recovery, m.account.Budget
	toleranceEnd := r.dueAt
	if m.isAwaitingAnswer() && !m.hasOpenMetFailure() {
		toleranceEnd = r.dueAt.Add(m.account.computeTolerance(now))
	}
	end := max(toleranceEnd, r.armedAt.Add(budget.Timers.Lateness.Grace(now)))
	if now < end && !m.isHost && m.isFirstTimeoutOfData() && !r.alarm.isRefused {
		if exemptAt := min(toleranceEnd, max(r.armedAt.Add(m.computeFirstTimeoutLimit()), budget.nextExemptionAt)); now < exemptAt {
			end = exemptAt
		} else if r.alarm.isRefused = !budget.takeGraceExemption(now); !r.alarm.isRefused {
			r.alarm.isExempt = now < toleranceEnd
			return
		}
	}
	if now < end {
		r.overdueAt = min(end, now.Add(graceCheckInterval))
	}
}

// computeFirstTimeoutLimit returns the time that past lateness lets a request wait before its first probe.
func (m *Machine) computeFirstTimeoutLimit() time.Duration {
	return m.latency.Minimum() + maxFirstTolerance
}

func (m *Machine) isFirstTimeoutOfData() bool {
	return m.link == linkAttached && m.recovery.timeoutCount == 0 && !m.recovery.isDeferred && m.sender.flightSize() > 0
}

// hasOpenMetFailure reports whether a route has failed while the stream's open was unanswered.
func (m *Machine) hasOpenMetFailure() bool {
	return m.link == linkOpening && m.routes.hasFailureSince(m.recovery.requestedAt)
}

// judgeAnswer tells the account whether incoming shows an answer in time, or a late one. It precedes receiveAck.
func (m *Machine) judgeAnswer(now clock.Instant, route Route, incoming *Segment) {
	r := &m.recovery
	isAnswer := incoming.Ack > m.sender.acked || r.request != 0 && incoming.Echo >= r.request
	switch {
	case r.alarm.dueAt == 0:
		if isAnswer {
			m.account.Budget.tolerance.RecordAnswer()
		}
		return
	case m.link == linkOpening && r.isResumption:
		// It may have waited for spare capacity.
	case isAnswer && incoming.Echo <= r.alarm.counter:
		m.recordLateAnswer(now, now.Sub(r.alarm.dueAt))
	case incoming.Has(FlagPong) && route == r.alarm.route && r.probedAt >= r.alarm.dueAt:
		if excess := now.Sub(r.probedAt) - m.latency.Minimum() - overdueMargin; excess > 0 {
			m.recordLateAnswer(now, excess)
		}
	case incoming.Has(FlagPong), !isAnswer:
		// The suspected route may still answer.
		return
	}
	r.alarm = alarm{}
}

func (m *Machine) recordLateAnswer(now clock.Instant, excess time.Duration) {
	m.account.recordLateAnswer(now, excess, m.link == linkOpening)
	if m.recovery.alarm.isExempt {
		m.account.Budget.nextExemptionAt = now.Add(exemptionPause)
	}
}
