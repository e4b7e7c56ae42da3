package stream

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// graceCheckInterval is how often a postponed timeout reads its grace again, which falls meanwhile.
const graceCheckInterval = 250 * time.Millisecond

// alarm is the first timeout of a wait. It lasts until an answer shows whether the awaited one was late or lost.
type alarm struct {
	// dueAt is when that timeout expired, or 0 if there is no alarm.
	dueAt clock.Instant
	// counter is that of the last segment before the timeout.
	counter uint64
	// route is the one that the last probe suspected.
	route Route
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

// applyTolerance postpones a timeout for as long as the peer's answers, or those of many peers, have lately been late.
// The report of a failed route ends the wait.
func (m *Machine) applyTolerance(now clock.Instant) {
	r := &m.recovery
	if end := r.dueAt.Add(m.account.computeTolerance(now)); now < end && !m.hasOpenMetFailure() {
		r.overdueAt = min(end, now.Add(graceCheckInterval))
	}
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
		m.account.recordLateAnswer(now, now.Sub(r.alarm.dueAt), m.link == linkOpening)
	case incoming.Has(FlagPong) && route == r.alarm.route && r.probedAt >= r.alarm.dueAt:
		if excess := now.Sub(r.probedAt) - m.latency.Minimum() - overdueMargin; excess > 0 {
			m.account.recordLateAnswer(now, excess, m.link == linkOpening)
		}
	case incoming.Has(FlagPong), !isAnswer:
		// The suspected route may still answer.
		return
	}
	r.alarm = alarm{}
}
