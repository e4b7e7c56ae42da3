package stream

import (
	"math"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
)

// Idle answers the predicates of every Snapshot, other than IsNewest, as its Machine would. It must not be modified.
var Idle = func() *Machine {
	idle := new(Machine)
	idle.Restore(nil, &Account{Budget: new(Budget)}, nil, new(Snapshot))
	return idle
}()

// Snapshot replaces an idle Machine. It has a quarter of the size and no pointers.
type Snapshot struct {
	written, received       uint64
	counter, highestCounter uint64
	latency                 liveness.Estimator
	measuredAt              clock.Instant
	estimateUs              uint32
	// sendRoom and advertisedRoom are the rest of the peer's window and of this end's.
	sendRoom, advertisedRoom        int32
	receiveWindow, congestionWindow int32
	avoidedSize                     int32
	route                           Route
	generation, round               uint8
	// peerMarkCount is congestion.markCount, and markCount is the receiver's.
	peerMarkCount, markCount uint8
	isHost, isMeasured       bool
}

// IsIdle reports, after Flush, whether the stream is open in both directions, and holds and awaits nothing.
func (m *Machine) IsIdle() bool {
	isOpen := m.link == linkAttached && m.isAccepted && !m.isStopped && m.sender.endFlags == 0 && m.receiver.endFlags == 0
	isSenderIdle := m.IsDelivered() && m.sender.congestion.pause == 0 && !m.flight.isWaiting
	isReceiverIdle := !m.HasUnreadData() && !m.receiver.hasGap && !m.receiver.isDiscarding
	return isOpen && isSenderIdle && isReceiverIdle && m.recovery.probe == 0 && m.Deadline() == clock.Never
}

// TakeSnapshot returns the state of a Machine for which IsIdle is true.
func (m *Machine) TakeSnapshot() Snapshot {
	return Snapshot{
		written:          m.sender.written,
		received:         m.receiver.received,
		counter:          m.counter,
		highestCounter:   m.receiver.highestCounter,
		latency:          m.latency,
		measuredAt:       m.measuredAt,
		estimateUs:       uint32(min(m.estimate.Microseconds(), math.MaxUint32)),
		sendRoom:         computeDistance(m.sender.written, m.sender.limit),
		advertisedRoom:   computeDistance(m.receiver.received, m.receiver.limit),
		receiveWindow:    m.receiver.window,
		congestionWindow: m.sender.congestion.window,
		avoidedSize:      m.sender.congestion.avoidedSize,
		route:            m.route,
		generation:       m.generation,
		round:            m.sender.round,
		peerMarkCount:    m.sender.congestion.markCount,
		markCount:        m.receiver.markCount,
		isHost:           m.isHost,
		isMeasured:       m.isMeasured,
	}
}

// computeDistance returns limit-offset, within 0 and math.MaxInt32.
func computeDistance(offset, limit uint64) int32 {
	return int32(min(limit-min(limit, offset), math.MaxInt32))
}

// Restore is Initialize for a stream that continues from s, with the account and routes that it had.
func (m *Machine) Restore(output Output, account *Account, routes *Routes, s *Snapshot) {
	m.Initialize(output, account, s.isHost)
	m.routes = routes
	m.link = linkAttached
	m.isAccepted = true
	m.counter = s.counter
	m.latency = s.latency
	m.measuredAt = s.measuredAt
	m.isMeasured = s.isMeasured
	m.estimate = time.Duration(s.estimateUs) * time.Microsecond
	m.route = s.route
	m.generation = s.generation
	m.sender = sender{
		written: s.written, acked: s.written, next: s.written, highest: s.written,
		limit:      s.written + uint64(s.sendRoom),
		congestion: congestion{window: s.congestionWindow, avoidedSize: s.avoidedSize, markCount: s.peerMarkCount},
		round:      s.round,
	}
	m.receiver.received = s.received
	m.receiver.limit = s.received + uint64(s.advertisedRoom)
	m.receiver.highestCounter = s.highestCounter
	m.receiver.window = s.receiveWindow
	m.receiver.markCount = s.markCount
}
