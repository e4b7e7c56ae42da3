package stream

import (
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// maxOpenDataSize bounds the data of a first open.
const maxOpenDataSize = 32512

// Output carries a Machine's segments. Its methods must not call the Machine.
type Output interface {
	// Transmit sends segment, which is valid during the call only. An open goes on both routes.
	Transmit(now clock.Instant, route Route, flags protocol.Flags, segment Segment)
	// ComputeOpenOverhead returns the most that Transmit adds to the data of an open.
	ComputeOpenOverhead() int
}

// link is a Machine's relation to its circuit.
//
//	linkDetached --Open--> linkOpening --the host accepts--> linkAttached
//	linkDetached --Attach (at a host)----------------------> linkAttached
//	any --Detach--> linkDetached
type link uint8

const (
	linkDetached link = iota
	linkOpening
	linkAttached
)

// Machine is one end of a stream. After any call the caller must call Flush,
// then Account.TakeWaiter, and Advance at Deadline.
type Machine struct {
	output  Output
	account *Account
	// routes is nil before the first circuit.
	routes *Routes

	sender   sender
	receiver receiver
	recovery recovery
	flight   flightState
	latency  liveness.Estimator
	// estimate is the round trip that the circuit came with. latency holds it until isMeasured.
	estimate time.Duration
	// measuredAt is when latency got its last sample, or the estimate.
	measuredAt clock.Instant
	// counter is that of the last segment sent.
	counter uint64
	// resetCause is the payload of FlagReset, and is empty unless this end has aborted.
	resetCause string

	link link
	// route carries everything but probes and their answers.
	route      Route
	generation uint8
	isAccepted bool
	isHost     bool
	isMeasured bool
	// isStopped means that the stream has ended, and only repeats its last acknowledgment or its reset.
	isStopped bool
}

// Initialize prepares m. It must not be copied afterwards.
func (m *Machine) Initialize(output Output, account *Account, isHost bool) {
	*m = Machine{output: output, account: account, isHost: isHost}
	m.sender.limit = initialWindow
	m.sender.congestion.restart()
	m.receiver = receiver{limit: initialWindow, window: initialWindow, ackAt: clock.Never}
	m.recovery.reset()
}

// Open sends a client's open on a new circuit, and repeats it until the host accepts.
func (m *Machine) Open(now clock.Instant, routes *Routes, roundTrip time.Duration) {
	sizeLimit := m.computeRepeatedOpenSize()
	if m.counter == 0 {
		sizeLimit = min(maxOpenDataSize, protocol.MaxOpenSize-m.output.ComputeOpenOverhead())
	}
	outgoing := Segment{Flags: FlagOpen}
	if m.counter > 0 {
		outgoing.Flags |= FlagPing
	}
	m.attach(now, routes, roundTrip, linkOpening)
	m.generation++
	m.sender.takeSegment(now, &outgoing, sizeLimit)
	outgoing.Flags &^= FlagAckNow
	m.account.recordTransmission()
	m.transmitRequest(now, 0, outgoing)
	m.recovery.isResumption = m.isAccepted
}

// Attach moves a host's end to the circuit of an open that arrived on route.
func (m *Machine) Attach(now clock.Instant, routes *Routes, route Route, roundTrip time.Duration) {
	m.attach(now, routes, roundTrip, linkAttached)
	m.route = route
	// The client goes on only when it is answered.
	if m.counter > 0 {
		m.receiver.ackAt = 0
	}
}

// attach assumes that everything in flight was lost.
func (m *Machine) attach(now clock.Instant, routes *Routes, roundTrip time.Duration, state link) {
	const defaultRoundTrip = 100 * time.Millisecond
	if roundTrip <= 0 && !m.isHost {
		roundTrip = defaultRoundTrip
	}
	m.routes = routes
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

// Detach stops all output and timers until the next circuit.
func (m *Machine) Detach() {
	m.link = linkDetached
	m.recovery.reset()
}

// Accept records that the host has accepted. A host tells the client at once,
// except that its first answer to early data waits for a reply to travel with.
func (m *Machine) Accept(now clock.Instant) {
	m.isAccepted = true
	if m.isHost && (m.counter > 0 || m.receiver.buffer.size() == 0) {
		m.receiver.requestAck(now)
	}
}

// IsAccepted reports whether the host has accepted the stream.
func (m *Machine) IsAccepted() bool { return m.isAccepted }

// Route returns the current route.
func (m *Machine) Route() Route { return m.route }

// IsAttached reports whether the stream has a circuit.
func (m *Machine) IsAttached() bool { return m.link != linkDetached }

// IsAnswered reports whether the host was heard on this circuit.
func (m *Machine) IsAnswered() bool {
	return m.link == linkAttached || (m.link == linkOpening && m.recovery.request == 0)
}

// IsNewest reports whether counter is above that of every segment received.
func (m *Machine) IsNewest(counter uint64) bool { return counter > m.receiver.highestCounter }

// Receive applies an authentic segment, which may be a replay. The caller handles FlagReset
// afterwards, and removes a replayed datagram before. After an error it must abort the stream.
func (m *Machine) Receive(now clock.Instant, route Route, flags protocol.Flags, incoming *Segment) error {
	if m.link == linkDetached {
		if m.isStopped {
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
	if m.isStopped {
		m.answerAfterEnd(now, route, incoming)
		return nil
	}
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
		m.receiver.requestAck(now)
	}
	switch {
	case incoming.Has(FlagReset):
	case incoming.Has(FlagDatagram):
		m.receiver.storeDatagram(m.account, incoming.Payload)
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

// transmit completes outgoing with the state of the incoming half, and sends it.
func (m *Machine) transmit(now clock.Instant, route Route, flags protocol.Flags, outgoing Segment) {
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
	if m.resetCause != "" {
		outgoing = Segment{Counter: m.counter, Flags: outgoing.Flags&(FlagAccepted|FlagOpen) | FlagReset, Payload: []byte(m.resetCause)}
	}
	m.receiver.fillAck(m.account, &outgoing)
	m.output.Transmit(now, route, flags, outgoing)
}

// Flush sends what is due.
func (m *Machine) Flush(now clock.Instant) {
	if m.link == linkAttached && !m.isStopped {
		m.sendPending(now)
	}
	m.flight.hasTurn = false
	m.chargeFlight(now)
	m.updateTimeout(now)
}

func (m *Machine) canSend() bool { return m.sender.canSend() && !m.IsPeerClosed() }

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
		m.transmit(now, m.route, 0, outgoing)
		m.recovery.isDeferred = isDeferred
	}
	if now >= m.receiver.ackAt {
		m.transmit(now, m.route, m.receiver.selectAckClass(), Segment{})
	}
}

// Deadline returns when Advance is due, or clock.Never for an idle stream.
func (m *Machine) Deadline() clock.Instant {
	deadline := min(m.recovery.overdueAt, m.recovery.moveAt)
	if m.link != linkAttached || m.isStopped {
		return deadline
	}
	if m.canSend() && !m.flight.isWaiting {
		deadline = min(deadline, m.sender.congestion.sendAt)
	}
	return min(deadline, m.receiver.ackAt)
}
