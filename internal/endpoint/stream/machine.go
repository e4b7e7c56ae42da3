package stream

import (
	"cmp"
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// maxOpenDataSize bounds the data of a first open.
	maxOpenDataSize = 32512
	// maxLazyTimerDistance is the time to a deadline within which a timer is not postponed, but fires early.
	// A transfer then moves its timer once in a round trip, and a request with its reply causes no wake-up.
	maxLazyTimerDistance = time.Second
)

// Side is the client's or the host's part of a stream. Only HandleAccept, HandleOverdue and HandleEnd may call the Machine.
type Side interface {
	// Transmit sends segment, which is valid during the call only. An open goes on both routes.
	Transmit(now clock.Instant, route Route, flags protocol.Flags, segment Segment)
	// ComputeOpenOverhead returns the most that Transmit adds to an open.
	ComputeOpenOverhead() int
	// PeerName returns the verified identity name at a host, and the service's name at a client.
	PeerName() string
	// LocalName returns the PeerName of the other end.
	LocalName() string
	// GetPeerState returns what the stream shares with others. routes is nil before a host's first circuit.
	GetPeerState() (account *Account, routes *Routes)
	// HandleIdle reports that the stream expects no segment soon.
	HandleIdle()
	Events
}

// Events follows the life of a stream.
type Events interface {
	// HandleAccept reports that the dial has succeeded.
	HandleAccept(now clock.Instant)
	// HandleWrite reports that the application has something to send.
	HandleWrite(now clock.Instant)
	// HandleOverdue reports that an answer is overdue, so a router may have failed.
	HandleOverdue(now clock.Instant)
	// ComputeRepairDelay returns the silence that the queues on the way explain. Within it the stream repeats and probes nothing.
	ComputeRepairDelay(now clock.Instant) time.Duration
	// HandleEnd is called once. err is nil if the stream completed. Before HandleAccept it fails the dial.
	HandleEnd(now clock.Instant, err error)
}

// link is a Machine's relation to its circuit.
//
//	linkDetached --Attach--> linkOpening --the host accepts--> linkAttached
//	linkDetached --AttachHost--------------------------------> linkAttached
//	any --Detach--> linkDetached
type link uint8

const (
	linkDetached link = iota
	linkOpening
	linkAttached
)

// Machine is one end of a byte stream or of a flow of datagrams. While idle it has no timer and no buffer.
type Machine struct {
	// Side never changes.
	Side Side
	// Observer may be nil.
	Observer Observer
	// activity is idleActivity while the stream is idle. Then idle holds its state.
	*activity
	idle snapshot
	// options never changes. It is nil for a byte stream without a destination.
	options *options
}

type options struct {
	destination  string
	isPacketFlow bool
	// datagrams has bit n set if the datagram with the counter highestDatagram-n has arrived.
	datagrams, highestDatagram uint64
}

// activity is the part of a Machine that an idle one does not have. A stream that has ended keeps it.
type activity struct {
	owner   *Machine
	account *Account
	// routes is nil before a host's first circuit.
	routes *Routes
	timer  clock.Timer
	// failure is set once the stream has ended, and is errPeerClosed if it completed.
	failure error

	sender   sender
	receiver receiver
	recovery recovery
	flight   flightState
	latency  liveness.Estimator
	// estimate is the round trip that the circuit came with. latency holds it until isMeasured.
	estimate time.Duration
	// measuredAt is when latency got its last sample, or the estimate.
	measuredAt clock.Instant
	// expiresAt is when a host's stream without a circuit ends, and is clock.Never otherwise.
	expiresAt clock.Instant
	// counter is that of the last segment sent.
	counter uint64
	// firstResetCounter is 0 except in a successor from TransferReset.
	firstResetCounter uint64

	link link
	// route carries everything but probes and their answers.
	route      Route
	generation uint8
	isHost     bool
	isAccepted bool
	isMeasured bool
	// isAborted says that each segment is a reset.
	isAborted bool
	// isAbortedAfterDelivery is set by AbortAfterDelivery.
	isAbortedAfterDelivery bool
	// isResetAnswered says that the peer has shown that it has the reset.
	isResetAnswered bool
	// isFailureReported says that the application has caused the failure or was told of it.
	isFailureReported bool
	// isLossRevocable says that the Budget counts a loss of which the application may still learn otherwise.
	isLossRevocable bool
	// isAbortRequested says that the application has called Abort.
	isAbortRequested bool
}

// Initialize prepares m, which must not be copied afterwards, for the stream that the open create describes. Its payload is a client's early data.
func (m *Machine) Initialize(side Side, isHost bool, create *Segment) {
	*m = Machine{Side: side, idle: snapshot{
		isHost: isHost, sendRoom: initialWindow, advertisedRoom: initialWindow, receiveWindow: initialWindow, congestionWindow: initialCongestionWindow,
	}}
	if create.Has(FlagPacketFlow) || create.Destination != "" {
		m.options = &options{destination: create.Destination, isPacketFlow: create.Has(FlagPacketFlow)}
	}
	if m.restore(linkDetached, false); !isHost {
		m.sender.push(m.account, create.Payload)
	}
}

// Attach opens or resumes a client's stream on a new circuit, and repeats the open until the host accepts.
// roundTrip estimates the one to the listener, and is 0 if that is unknown.
func (m *Machine) Attach(now clock.Instant, roundTrip time.Duration) {
	const defaultRoundTrip = 100 * time.Millisecond
	if m.HasEnded() {
		return
	}
	m.activate()
	m.routes.Announce(now, Route(protocol.RouteFirst))
	m.routes.Announce(now, Route(protocol.RouteSecond))
	outgoing, sizeLimit := Segment{Flags: FlagOpen | FlagPing}, m.computeRepeatedOpenSize()
	if m.counter == 0 {
		outgoing, sizeLimit = Segment{Flags: FlagOpen}, min(maxOpenDataSize, protocol.MaxOpenSize-m.computeOpenOverhead())
	}
	m.attach(now, cmp.Or(max(roundTrip, 0), defaultRoundTrip), linkOpening)
	m.generation++
	m.sender.takeSegment(now, &outgoing, sizeLimit)
	outgoing.Flags &^= FlagAckNow
	m.account.recordTransmission()
	m.transmitRequest(now, 0, outgoing)
	m.recovery.isResumption = m.isAccepted
	m.update(now)
}

// AttachHost moves a host's detached end to the circuit of an open that arrived on route. The caller must Receive that open next.
func (m *Machine) AttachHost(now clock.Instant, route Route, roundTrip time.Duration) {
	m.attach(now, roundTrip, linkAttached)
	_, m.routes = m.Side.GetPeerState()
	m.route, m.expiresAt = route, clock.Never
	// The client goes on only when it is answered.
	if m.counter > 0 {
		m.receiver.requestAck(0)
	}
}

// attach assumes that everything in flight was lost.
func (m *Machine) attach(now clock.Instant, roundTrip time.Duration, state link) {
	m.link = state
	m.latency = liveness.Estimator{}
	m.latency.Observe(roundTrip)
	m.estimate = roundTrip
	m.measuredAt = now
	m.isMeasured = false
	m.sender.congestion.restart()
	m.sender.rewind()
	m.recovery.reset()
}

// Detach stops all output until the next circuit.
func (m *Machine) Detach(now clock.Instant) { m.DetachUntil(now, clock.Never) }

// DetachUntil is Detach that also fails the stream unless it has a circuit again by deadline.
func (m *Machine) DetachUntil(now, deadline clock.Instant) {
	m.activate()
	m.link, m.expiresAt = linkDetached, min(m.expiresAt, deadline)
	m.recovery.reset()
	m.update(now)
}

// Route returns the current route.
func (m *Machine) Route() Route { return m.route }

// IsAttached reports whether the stream has a circuit.
func (m *Machine) IsAttached() bool { return m.link != linkDetached }

// IsAnswered reports whether the host was heard on this circuit.
func (m *Machine) IsAnswered() bool {
	return m.link == linkAttached || (m.link == linkOpening && m.recovery.request == 0)
}

// IsNewest reports whether counter is above that of every segment received.
func (m *Machine) IsNewest(counter uint64) bool {
	return counter > max(m.receiver.highestCounter, m.idle.highestCounter)
}

// Receive applies an authentic segment, which may be a replay.
func (m *Machine) Receive(now clock.Instant, route Route, flags protocol.Flags, incoming *Segment) {
	if m.IsDeliveringReset() {
		m.receiveResetAnswer(now, incoming)
		return
	}
	if !m.isHost && !m.isAccepted && incoming.Has(FlagAccepted) {
		m.isAccepted = true
		m.Side.HandleAccept(now)
	}
	m.activate()
	if err := m.applySegment(now, route, flags, incoming); err != nil {
		m.Fail(now, err)
	} else if incoming.Has(FlagReset) && !m.HasEnded() {
		if m.isAccepted && m.link != linkDetached {
			m.transmit(now, route, protocol.FlagUrgent, Segment{})
		}
		// A peer takes no data after its reset.
		m.sender.isLossProven = m.sender.isLossProven || !m.IsDelivered()
		m.end(now, DecodeCause(incoming.Payload))
	}
	m.update(now)
	m.notifyObserver()
}

func (m *Machine) applySegment(now clock.Instant, route Route, flags protocol.Flags, incoming *Segment) error {
	if incoming.Has(FlagDatagram) && (!m.IsPacketFlow() || !m.options.admitDatagram(incoming.Counter)) {
		return nil
	}
	if m.link == linkDetached {
		if m.HasEnded() {
			return nil
		}
		// An acknowledgment that was in flight may still complete the stream.
		return m.receiveAck(now, route, incoming, false)
	}
	isNewest := m.IsNewest(incoming.Counter)
	if isNewest {
		m.receiver.highestCounter = incoming.Counter
		m.routes.recordArrival(now, route)
	}
	if m.HasEnded() {
		m.answerAfterEnd(now, route, incoming)
		return nil
	}
	m.judgeAnswer(now, route, incoming)
	if err := m.receiveAck(now, route, incoming, isNewest); err != nil {
		return err
	}
	if incoming.Has(FlagRoundTrip) && isNewest {
		m.observeRoundTrip(now, now.Add(-incoming.RoundTrip))
	}
	if incoming.Has(FlagAckNow) {
		m.receiver.requestAck(now)
	} else if incoming.Has(FlagAckSoon) || (incoming.Has(FlagOpen) && isNewest) {
		m.receiver.requestAck(now.Add(ackDelay))
	}
	if incoming.Has(FlagOpen) && isNewest {
		m.receiver.isPeerWaiting = true
	}
	if flags&protocol.FlagMarked != 0 && len(incoming.Payload) > 0 && !incoming.Has(FlagDatagram) {
		m.receiver.markCount++
		// The mark of a short request travels with its reply, since a separate acknowledgment would add to the queue.
		if len(incoming.Payload) >= minSegmentSize {
			m.receiver.requestAck(now)
		}
	}
	switch {
	case incoming.Has(FlagReset):
	case incoming.Has(FlagDatagram):
		m.receiver.storeDatagram(m.account, incoming.Payload)
	case m.IsPacketFlow() && len(incoming.Payload) > 0:
		return fmt.Errorf("%w: a flow of datagrams got stream data of size=%d", ErrProtocol, len(incoming.Payload))
	case isNewest || !incoming.Has(FlagOpen) || incoming.Offset+uint64(len(incoming.Payload)) > m.receiver.received:
		// The second copy of an open needs no acknowledgment of its own.
		if err := m.receiver.receiveData(now, m.account, incoming); err != nil {
			return err
		}
	}
	m.updateRoute(now, route, incoming, isNewest)
	if incoming.Has(FlagPing) {
		m.repeatDeferred(now, route)
		m.transmit(now, route, protocol.FlagUrgent, Segment{Flags: FlagPong})
	}
	return nil
}

func (m *Machine) receiveAck(now clock.Instant, route Route, incoming *Segment, isNewest bool) error {
	sender := &m.sender
	if incoming.Ack > sender.highest || incoming.Echo > m.counter {
		return fmt.Errorf("%w: ack=%d sent=%d, echo=%d counter=%d", ErrProtocol, incoming.Ack, sender.highest, incoming.Echo, m.counter)
	}
	if incoming.Has(FlagDiscarded) {
		sender.isDiscarded, sender.isLossProven = true, sender.isLossProven || !incoming.Has(FlagUnconfirmed)
	}
	isMarked := isNewest && incoming.MarkCount != sender.congestion.markCount
	ackedSize := int(incoming.Ack - min(incoming.Ack, sender.acked))
	if ackedSize > 0 {
		if sender.timedOffset != 0 && incoming.Ack >= sender.timedOffset {
			sender.timedOffset = 0
			sender.congestion.queueDelay = max(0, now.Sub(sender.timedAt)-m.latency.Minimum())
			// An answer to a probe or to an open may be for a later copy.
			if m.link == linkAttached && !incoming.Has(FlagPong) && (m.recovery.probe == 0 || route == m.route) {
				m.observeRoundTrip(now, sender.timedAt)
				m.routes.recordDelivery(m.route, sender.timedAt)
			}
		}
		if !isMarked {
			sender.congestion.grow(ackedSize, sender.flightSize())
		}
		sender.advanceAck(m.account, incoming.Ack)
		m.recovery.recordProgress()
	}
	if isNewest {
		sender.limit = incoming.Ack + incoming.Window
	}
	if isMarked {
		sender.congestion.markCount = incoming.MarkCount
		sender.congestion.applyMark(m.latency.Minimum(), sender.acked, sender.next)
	}
	if ackedSize > 0 {
		sender.congestion.startPause(now, ackedSize)
	}
	isLossReported := incoming.Has(FlagGap) && incoming.GapRound == sender.round && incoming.Ack == sender.acked
	if isLossReported && sender.flightSize() > 0 {
		sender.congestion.applyLoss(sender.acked, sender.next)
		sender.rewind()
		m.recovery.recordProgress()
	}
	return nil
}

// observeRoundTrip adds a sample. The first replaces the estimate, which would otherwise stay the minimum.
func (m *Machine) observeRoundTrip(now, sentAt clock.Instant) {
	if !m.isMeasured {
		m.latency = liveness.Estimator{}
	}
	m.latency.Observe(min(now.Sub(sentAt), max(minSampleBound, 2*m.latency.Timeout(0))))
	m.measuredAt = now
	m.isMeasured = true
}

func (m *Machine) transmit(now clock.Instant, route Route, flags protocol.Flags, outgoing Segment) {
	m.Side.Transmit(now, route, flags, m.completeSegment(outgoing))
}

// completeSegment gives outgoing the next counter and the state of the incoming half.
func (m *Machine) completeSegment(outgoing Segment) Segment {
	m.counter++
	outgoing.Counter = m.counter
	outgoing.Round = m.sender.round
	outgoing.Generation = m.generation
	outgoing.RoundTrip = m.latency.Smoothed()
	if m.recovery.isDeferred {
		// This segment may satisfy the peer's timeout, which then no longer covers the deferred one.
		outgoing.Flags |= FlagAckSoon
		m.endDeferral()
	}
	if m.receiver.hasDeferredData && m.isMeasured {
		outgoing.Flags |= FlagRoundTrip
	}
	if m.isHost && m.isAccepted {
		outgoing.Flags |= FlagAccepted
	}
	if outgoing.Has(FlagOpen) && !m.isAccepted {
		outgoing.Flags |= FlagCreate
		outgoing.Destination = m.Destination()
		if m.IsPacketFlow() {
			outgoing.Flags |= FlagPacketFlow
		}
	}
	if m.isAborted {
		outgoing = Segment{Counter: m.counter, Flags: outgoing.Flags&m.selectResetFlags() | FlagReset, RoundTrip: outgoing.RoundTrip, Payload: m.selectAbortCause()}
	}
	m.receiver.fillAck(m.account, &outgoing)
	if m.isEndAckWithheld() {
		outgoing.Ack, outgoing.Window = m.receiver.received, 0
	}
	return outgoing
}

// update ends each change. It sends what is due, also on the streams that waited for this one.
func (m *Machine) update(now clock.Instant) {
	account := m.account
	m.flush(now)
	for account.countWaiters() > 0 && account.flightSize < maxAccountFlight {
		waiter := account.waiters.Pop()
		waiter.flight.isWaiting, waiter.flight.hasTurn = false, true
		waiter.flush(now)
	}
}

// flush sends what is due, and sets the timer.
func (m *Machine) flush(now clock.Instant) {
	if m.IsIdle() {
		return
	}
	m.finishIfComplete(now)
	deadline := m.expiresAt
	if m.link == linkAttached && !m.HasEnded() {
		m.sendPending(now)
		if deadline = m.receiver.ackAt; m.canSend() && !m.flight.isWaiting {
			deadline = min(deadline, m.sender.congestion.sendAt)
		}
	}
	m.flight.hasTurn = false
	m.chargeFlight(now)
	m.updateTimeout(now)
	if deadline = min(deadline, m.recovery.overdueAt, m.recovery.moveAt); deadline.Sub(now) > maxLazyTimerDistance {
		m.account.Budget.Timers.Schedule(&m.timer, deadline)
	} else {
		m.account.Budget.Timers.ScheduleBy(&m.timer, deadline)
	}
	switch {
	case m.receiver.buffer.size() > 0:
	case deadline == clock.Never:
		m.Side.HandleIdle()
		m.deactivateIfIdle()
	case m.shouldReleaseWhileWaiting(now, deadline):
		m.Side.HandleIdle()
	}
}

func (m *Machine) canSend() bool { return m.sender.canSend() && !m.isPeerClosed() }

func (m *Machine) sendPending(now clock.Instant) {
	sender := &m.sender
	if (sender.flightSize() > 0 && !m.recovery.isDeferred) || sender.canSend() || now >= m.receiver.ackAt {
		m.leaveFailedRoute(now)
	}
	for m.canSend() && now >= sender.congestion.sendAt && m.acquireTurn(now) {
		var outgoing Segment
		isFirstTransmission := sender.next == sender.highest
		if isFirstTransmission {
			m.account.recordTransmission()
		}
		wasIdle := sender.flightSize() == 0 && m.recovery.request == 0
		if wasIdle {
			m.recovery.recordProgress()
		}
		sender.takeSegment(now, &outgoing, sender.congestion.computeSegmentSize())
		isDeferred := m.shouldDeferAck(&outgoing, wasIdle && isFirstTransmission)
		if isDeferred {
			outgoing.Flags |= FlagAckLater
			sender.timedOffset = 0
		}
		m.transmit(now, m.route, m.selectSegmentFlags(isDeferred), outgoing)
		m.recovery.isDeferred = isDeferred
	}
	if now >= m.receiver.ackAt {
		m.transmit(now, m.route, m.receiver.ackClass, Segment{})
	}
}
