package stream

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// overdueMargin is the least time beyond the round trip and any ackDelay that an acknowledgment may take.
	overdueMargin = 15 * time.Millisecond
	// moveMargin is the least time beyond the round trip that a ping's answer may take.
	moveMargin = 10 * time.Millisecond
	// These three define computeCongestedMargin.
	maxUncongestedDelay   = 100 * time.Millisecond
	congestedMarginFactor = 8
	maxCongestedMargin    = 8 * time.Second
	// maxProbeInterval bounds the backoff of probes for an overdue acknowledgment.
	maxProbeInterval = 2 * time.Second
	// maxIdleProbeInterval bounds the backoff of probes for a closed window.
	maxIdleProbeInterval = 4 * time.Second
	// A round trip counts as at most twice the timeout, or minSampleBound. Otherwise one stall of a process would delay each later repair as long.
	minSampleBound = 4 * time.Second
	// queueMemory is the idle time after which the queueing in past round trips no longer counts.
	queueMemory = 5 * time.Second
	// maxRepairSize bounds the data that a probe repeats.
	maxRepairSize = 1 << 10
	// minUnansweredPings is the number of pings in a row before silence counts,
	// so that neither a queue nor a pause of this process ends a stream.
	minUnansweredPings = 3
	// maxSharedProofs is the number of timeouts in a row that other streams' success can explain.
	maxSharedProofs = 2
	// maxUnprobedSilence is the silence after which a stream pings without credit.
	maxUnprobedSilence = 15 * time.Second
	// silentHostLimit is how long a client's probes may stay unanswered.
	silentHostLimit = time.Minute
	// SlowClientLimit is how long a client whose circuit still exists may leave probes unanswered.
	// It is only short of CPU: an ingress closes the circuits of a client that is gone, and audits find an ingress that is.
	SlowClientLimit = 5 * time.Minute
)

// recovery finds out why an acknowledgment is overdue.
//
// It sends an urgent ping on the current route, and a small repair on another.
// An answer on the current route means that data is queued or was dropped, and a
// probe behind the data tells which. An answer only on the other route moves the stream.
type recovery struct {
	// overdueAt ends the wait that began at armedAt. It is clock.Never if nothing is awaited.
	overdueAt clock.Instant
	armedAt   clock.Instant
	// dueAt is overdueAt before any postponement.
	dueAt clock.Instant
	alarm alarm
	// silentSince is the later of the last segment's arrival and the start of the wait, or 0.
	silentSince clock.Instant
	// request is the counter of a segment without data whose echo is awaited, or 0.
	request     uint64
	requestedAt clock.Instant
	// probe is the counter of the last probe until the current route answers it, or 0.
	probe    uint64
	probedAt clock.Instant
	// moveAt is when the stream moves to candidate, which has answered. It is clock.Never otherwise.
	moveAt    clock.Instant
	candidate Route
	// timeoutCount counts timeouts since the last progress, and unansweredCount since the last segment.
	timeoutCount    uint8
	unansweredCount uint8
	// pingCount counts the pings since the last segment.
	pingCount uint8
	// idleProbeCount counts probes of a closed window.
	idleProbeCount uint8
	// isDeferred says that all that is in flight is one segment with FlagAckLater. needsImmediateAck forbids that for a close.
	isDeferred, needsImmediateAck bool
	// isRequestOverdue says that a timeout has followed request. The echo of a later segment then measures an outage.
	isRequestOverdue bool
	// isResumption says that the stream was accepted before its last open.
	isResumption bool
}

func (r *recovery) reset() { *r = recovery{overdueAt: clock.Never, moveAt: clock.Never} }

// recordProgress restarts the wait, without backoff.
func (r *recovery) recordProgress() {
	r.overdueAt = clock.Never
	r.timeoutCount = 0
	r.idleProbeCount = 0
	r.isDeferred = false
}

func (r *recovery) cancelProbe() {
	r.probe = 0
	r.moveAt = clock.Never
}

// increment counts up, and then cycles so that routes still alternate.
func increment(count *uint8) {
	*count++
	if *count == 0 {
		*count = 128
	}
}

// isAwaitingAnswer reports whether a segment is unanswered.
func (m *Machine) isAwaitingAnswer() bool {
	if m.HasEnded() {
		return m.recovery.request != 0
	}
	return m.link == linkOpening || (m.sender.flightSize() > 0 && !m.sender.isEndBlocked()) || m.recovery.request != 0
}

// updateTimeout starts or ends the wait for the peer.
func (m *Machine) updateTimeout(now clock.Instant) {
	r := &m.recovery
	isAwaitingAnswer := m.isAwaitingAnswer()
	isAwaitingWindow := (m.sender.isBlocked() || m.sender.isEndBlocked()) && !m.HasEnded()
	if m.link == linkDetached || (!isAwaitingAnswer && !isAwaitingWindow) {
		r.recordProgress()
		r.silentSince = 0
		return
	}
	wasIdle := r.silentSince == 0
	if wasIdle {
		r.silentSince = now
	}
	if r.overdueAt != clock.Never {
		return
	}
	timeout := m.computeTimeout(now, wasIdle)
	// A probe that nothing has answered has tested every route, and is more likely queued than lost, so it doubles the backoff again.
	backoff := min(timeout<<min(int(r.timeoutCount)+int(r.pingCount), 8), maxProbeInterval)
	if !isAwaitingAnswer {
		backoff = min(timeout<<min(r.idleProbeCount+1, 8), maxIdleProbeInterval)
	}
	r.armedAt = now
	r.overdueAt = now.Add(max(timeout, backoff) + m.computeDeferral())
	r.dueAt = r.overdueAt
}

// computeTimeout returns the time after which an answer is overdue, without backoff.
func (m *Machine) computeTimeout(now clock.Instant, wasIdle bool) time.Duration {
	margin := overdueMargin
	if m.sender.ackRequested <= m.sender.acked {
		margin += ackDelay
	}
	switch age := now.Sub(m.measuredAt); {
	case wasIdle && age > queueMemory:
		// A stream's only sample may have been queued too.
		return min(m.latency.Minimum(), m.estimate*5/4) + margin
	case wasIdle && !m.isHost && m.isFirstTimeoutOfData() && m.sender.flightSize() <= maxRepairSize:
		// One late sample lengthens the estimate for many round trips. The tolerance covers lateness that lasts.
		return min(m.latency.Timeout(margin), m.computeFirstTimeoutLimit())
	case m.isHost && !m.isMeasured && age <= ackDelay:
		// An open has just proven the route, and its estimate leaves out queues and the host's own line.
		return 3 * m.latency.Timeout(margin)
	}
	return m.latency.Timeout(margin)
}

// measureSilence returns for how long the peer has left repeated probes unanswered, or 0.
func (m *Machine) measureSilence(now clock.Instant) time.Duration {
	if m.recovery.pingCount < minUnansweredPings || m.recovery.silentSince == 0 {
		return 0
	}
	return now.Sub(m.recovery.silentSince)
}

// GetSilenceStart returns since when the peer has left repeated probes unanswered, or now if it has not.
func (m *Machine) GetSilenceStart(now clock.Instant) clock.Instant {
	return now.Add(-m.measureSilence(now))
}

// PingCount returns the pings that were sent since the peer was last heard.
func (m *Machine) PingCount() int { return int(m.recovery.pingCount) }

// IsUnreachable reports whether a probe on each known route has failed.
func (m *Machine) IsUnreachable() bool {
	return m.recovery.pingCount > 1 && !slices.ContainsFunc(m.routes[:], func(health routeHealth) bool { return health.provenAt >= m.recovery.silentSince })
}

func (m *Machine) handleTimer(now clock.Instant) {
	if r := &m.recovery; r.silentSince != 0 && now.Sub(r.overdueAt) > maxProbeInterval {
		// The process was paused, and has sent no probe meanwhile.
		r.silentSince = min(now, r.silentSince.Add(now.Sub(r.overdueAt)))
	}
	silence := m.measureSilence(now)
	switch {
	case now >= m.expiresAt:
		m.Fail(now, apierror.New(apierror.CircuitLost, "the client lost its circuit and did not resume"))
	case !m.HasEnded() && (silence >= SlowClientLimit || (silence >= silentHostLimit && !m.isHost)):
		m.Fail(now, apierror.New(apierror.CircuitLost, "the peer answered nothing for %s", silence.Round(time.Second)))
	default:
		isOverdue := m.advance(now)
		if m.update(now); isOverdue && !m.HasEnded() {
			m.Side.HandleOverdue(now)
		}
	}
}

// advance acts on the deadlines up to now, and reports whether an answer has become overdue.
func (m *Machine) advance(now clock.Instant) (isOverdue bool) {
	r := &m.recovery
	isNewAlarm := now >= r.overdueAt && m.isAwaitingAnswer() && m.raiseAlarm()
	if now >= r.overdueAt {
		m.postponeTimeout(now)
	}
	if now >= r.moveAt {
		m.routes.RecordFailure(now, m.route)
		m.move(r.candidate, m.generation+1)
	}
	if now < r.overdueAt {
		// One peer's late answers say nothing about the first hop, which all peers share.
		return isNewAlarm && !m.account.Budget.isLate(now, r.dueAt)
	}
	m.endDeferral()
	if !m.isAwaitingAnswer() {
		r.idleProbeCount = min(r.idleProbeCount+1, 8)
		m.leaveFailedRoute(now)
		m.transmitRequest(now, 0, Segment{Flags: FlagAckNow, Offset: m.sender.next})
		return false
	}
	r.isRequestOverdue = true
	if r.moveAt != clock.Never || m.leaveFailedRoute(now) {
		return false
	}
	increment(&r.timeoutCount)
	increment(&r.unansweredCount)
	isRouteProven := m.link == linkAttached && m.routes[m.route].provenAt > r.armedAt && r.unansweredCount <= maxSharedProofs
	switch {
	case m.isOpenFirstOverdue() && !m.routes.hasFailureSince(r.requestedAt):
		// Two copies are more likely late than lost, so at first only the ingress is checked.
	case now.Sub(r.silentSince) < m.Side.ComputeRepairDelay(now):
	case !m.account.takeProbe(now) && now.Sub(r.silentSince) < maxUnprobedSilence:
	case m.link == linkOpening:
		m.repeatOpen(now)
	case isRouteProven:
		m.sendLossProbe(now)
	default:
		m.probeRoutes(now)
	}
	return !isRouteProven
}

// isOpenFirstOverdue reports whether an open that took both routes has had exactly one timeout.
func (m *Machine) isOpenFirstOverdue() bool {
	return m.link == linkOpening && m.recovery.timeoutCount == 1 && m.sender.flightSize() <= m.computeRepeatedOpenSize()
}

func (m *Machine) repeatOpen(now clock.Instant) {
	increment(&m.recovery.pingCount)
	outgoing := Segment{Flags: FlagOpen | FlagPing}
	m.sender.fillSegment(&outgoing, m.sender.acked, m.computeRepeatedOpenSize())
	m.transmit(now, m.route, 0, outgoing)
}

// computeRepeatedOpenSize returns the data that an open can carry and still take both routes.
func (m *Machine) computeRepeatedOpenSize() int {
	return min(max(0, protocol.MaxDuplicatedOpenSize-m.computeOpenOverhead()), maxRepairSize)
}

func (m *Machine) computeOpenOverhead() int {
	if m.isAccepted {
		return m.Side.ComputeOpenOverhead() + MaxHeaderSize
	}
	return m.Side.ComputeOpenOverhead() + MaxHeaderSize + len(m.Destination())
}

// transmitRequest sends outgoing on the current route, and awaits its echo.
func (m *Machine) transmitRequest(now clock.Instant, flags protocol.Flags, outgoing Segment) {
	m.transmit(now, m.route, flags, outgoing)
	m.recovery.request = m.counter
	m.recovery.requestedAt = now
	m.recovery.isRequestOverdue = false
}

// sendLossProbe queues an empty segment behind the data. It draws FlagGap if some is missing.
func (m *Machine) sendLossProbe(now clock.Instant) {
	m.transmit(now, m.route, 0, Segment{Flags: FlagAckNow, Offset: m.sender.next})
}

// probeRoutes sends the ping last, so that an idle peer that gets both stays on the current route.
func (m *Machine) probeRoutes(now clock.Instant) {
	r := &m.recovery
	r.probe = m.counter + 1
	r.probedAt = now
	r.alarm.route = m.route
	increment(&r.pingCount)
	if alternate := m.routes.Select(m.route, int(r.timeoutCount-1)); alternate != m.route {
		// Data is repeated until the current route first answers. From then on it is known to be queued.
		isQueued := r.timeoutCount != r.unansweredCount || m.routes[m.route].provenAt > r.armedAt
		if m.sender.isRepairable() && !m.HasEnded() && !isQueued {
			m.sendRepair(now, alternate, FlagPing)
		} else {
			m.transmit(now, alternate, protocol.FlagRepair|protocol.FlagUrgent, Segment{Flags: FlagPing})
		}
	}
	m.transmit(now, m.route, protocol.FlagUrgent|protocol.FlagPing, Segment{Flags: FlagPing})
}

// sendRepair repeats the oldest unacknowledged bytes on route.
func (m *Machine) sendRepair(now clock.Instant, route Route, flags Flags) {
	repair := Segment{Flags: flags}
	m.sender.fillSegment(&repair, m.sender.acked, min(maxRepairSize, m.sender.flightSize()))
	m.transmit(now, route, protocol.FlagRepair, repair)
}

// updateRoute applies what a segment's arrival on route says about the peer and the routes.
func (m *Machine) updateRoute(now clock.Instant, route Route, incoming *Segment, isNewest bool) {
	r := &m.recovery
	if isNewest {
		r.silentSince = now
		r.unansweredCount = 0
		r.pingCount = 0
	}
	if r.request != 0 && incoming.Echo >= r.request {
		m.completeRequest(now, incoming)
	}
	switch lead := int8(incoming.Generation - m.generation); {
	case m.link == linkOpening:
		m.handleOpenAnswer(route, incoming, isNewest)
	case isNewest && lead > 0 && route != m.route:
		m.move(route, incoming.Generation)
	case isNewest && lead > 0:
		m.generation = incoming.Generation
	case incoming.Has(FlagPong):
		if r.probe != 0 && incoming.Echo >= r.probe {
			m.handlePong(now, route)
		}
	case isNewest && lead == 0 && route != m.route && m.sender.flightSize() == 0:
		// Nothing can be reordered, so the route that has just worked is the better choice.
		m.route = route
		r.cancelProbe()
	}
}

func (m *Machine) completeRequest(now clock.Instant, incoming *Segment) {
	r := &m.recovery
	// A resumption may have waited for spare capacity.
	if !r.isRequestOverdue || (incoming.Echo == r.request && (m.link != linkOpening || !r.isResumption)) {
		m.observeRoundTrip(now, r.requestedAt)
	}
	r.request = 0
	r.timeoutCount = 0
	r.overdueAt = clock.Never
}

func (m *Machine) handleOpenAnswer(route Route, incoming *Segment, isNewest bool) {
	if !isNewest || m.recovery.request != 0 {
		return
	}
	m.route = route
	if !incoming.Has(FlagAccepted) {
		// The host's application is deciding. The open is repeated only in case its verdict gets lost.
		m.recovery.timeoutCount = max(m.recovery.timeoutCount, 2)
		return
	}
	m.link = linkAttached
	m.recovery.recordProgress()
}

func (m *Machine) handlePong(now clock.Instant, route Route) {
	r := &m.recovery
	m.routes.recordDelivery(route, r.probedAt)
	if route == m.route {
		r.cancelProbe()
		if m.sender.flightSize() > 0 {
			m.sendLossProbe(now)
		}
		return
	}
	if r.moveAt == clock.Never {
		r.candidate = route
		r.moveAt = r.probedAt.Add(max(now.Sub(r.probedAt), min(m.latency.Minimum(), m.estimate*5/4))*5/4 + moveMargin)
		if m.sender.flightSize() >= minSegmentSize {
			r.moveAt = r.moveAt.Add(computeCongestedMargin(now.Sub(r.probedAt) - m.latency.Minimum()))
		}
		// The first repair may have repeated bytes whose acknowledgment was lost. These are the ones that the peer lacks.
		if m.sender.isRepairable() && r.timeoutCount == 0 {
			m.sendRepair(now, route, 0)
		}
	}
}

// computeCongestedMargin returns the extra wait before a move to a route whose answer took queueDelay
// too long. Both routes then share a full line, on which the data in flight is queued and not lost.
func computeCongestedMargin(queueDelay time.Duration) time.Duration {
	return min(congestedMarginFactor*max(0, queueDelay-maxUncongestedDelay), maxCongestedMargin)
}

// leaveFailedRoute moves the stream to a better route if its own has failed, or is retired and idle.
func (m *Machine) leaveFailedRoute(now clock.Instant) (hasMoved bool) {
	if m.link != linkAttached {
		return false
	}
	hasFailed := m.routes.HasFailed(now, m.route)
	if !hasFailed && (!m.routes[m.route].isRetired || m.recovery.silentSince != 0) {
		return false
	}
	alternate := m.routes.Select(m.route, 0)
	if m.routes.HasFailed(now, alternate) || (!hasFailed && m.routes[alternate].isRetired) {
		return false
	}
	m.move(alternate, m.generation+1)
	return true
}

// move makes route current, and assumes that everything in flight was lost.
func (m *Machine) move(route Route, generation uint8) {
	m.route = route
	m.generation = generation
	m.sender.congestion.restart()
	m.sender.rewind()
	m.recovery.cancelProbe()
	m.recovery.recordProgress()
}

// HandleRouteFailed moves a client's stream, even one that only receives, and the others to its listener away from route.
func (m *Machine) HandleRouteFailed(now clock.Instant, route protocol.Route) {
	if route >= protocol.RouteBoth {
		return
	}
	m.activate()
	if m.routes.RecordFailure(now, Route(route)); m.leaveFailedRoute(now) {
		m.receiver.requestAck(now)
	} else if m.link == linkOpening && m.recovery.alarm.dueAt != 0 && m.recovery.pingCount == 0 {
		// The host replies on one route only, so the repetition that has been withheld is due.
		m.recovery.overdueAt = now
	}
	m.update(now)
}

// HasDeadline reports whether the stream awaits an answer, or has something to send later.
func (m *Machine) HasDeadline() bool { return m.timer.IsScheduled() }

// ApplyRoutes lets a stream that awaits an answer react to a change of its Routes.
func (m *Machine) ApplyRoutes(now clock.Instant) {
	if m.HasDeadline() {
		m.update(now)
	}
}

// Retransmit assumes that everything was lost which the peer has not answered, and sends it without backoff.
func (m *Machine) Retransmit(now clock.Instant) {
	switch {
	case !m.HasDeadline() || m.HasEnded():
	case m.link == linkOpening:
		m.recovery.recordProgress()
		m.repeatOpen(now)
	case m.link == linkAttached:
		m.move(m.route, m.generation)
		m.receiver.requestAck(now)
	}
	m.ApplyRoutes(now)
}
