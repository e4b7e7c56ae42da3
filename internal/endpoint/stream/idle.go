package stream

import (
	"math"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
)

// idleActivity answers the predicates of every idle Machine, and is never modified.
// So each method that changes a Machine calls activate first, and again after anything that may call update.
var idleActivity = &activity{
	account: &Account{Budget: new(Budget)}, link: linkAttached, isAccepted: true,
}

var activityPool sync.Pool

// snapshot replaces the activity of an idle Machine. It has a quarter of the size and no pointers.
type snapshot struct {
	written, received       uint64
	counter, highestCounter uint64
	latency                 liveness.Estimator
	measuredAt              clock.Instant
	estimateUs              uint32
	// sendRoom and advertisedRoom are the rest of the peer's window and of this end's.
	sendRoom, advertisedRoom                     int32
	receiveWindow, congestionWindow, avoidedSize int32
	route                                        Route
	generation, round                            uint8
	// peerMarkCount is congestion.markCount, and markCount is the receiver's.
	peerMarkCount, markCount uint8
	isHost, isMeasured       bool
}

// restore gives m an activity that continues from its snapshot.
func (m *Machine) restore(state link, isAccepted bool) {
	restored, isReused := activityPool.Get().(*activity)
	if !isReused {
		restored = new(activity)
		restored.timer.Fire = func(now clock.Instant) { restored.owner.handleTimer(now) }
	}
	s := &m.idle
	*restored = activity{
		owner: m, timer: restored.timer, expiresAt: clock.Never, link: state, isAccepted: isAccepted, isHost: s.isHost,
		counter: s.counter, route: s.route, generation: s.generation,
		latency: s.latency, measuredAt: s.measuredAt, isMeasured: s.isMeasured, estimate: time.Duration(s.estimateUs) * time.Microsecond,
		sender: sender{
			written: s.written, acked: s.written, next: s.written, highest: s.written, limit: s.written + uint64(s.sendRoom), round: s.round,
			congestion: congestion{window: s.congestionWindow, avoidedSize: s.avoidedSize, markCount: s.peerMarkCount},
		},
		receiver: receiver{
			received: s.received, limit: s.received + uint64(s.advertisedRoom), highestCounter: s.highestCounter,
			window: s.receiveWindow, markCount: s.markCount, ackAt: clock.Never,
		},
	}
	restored.recovery.reset()
	restored.account, restored.routes = m.Side.GetPeerState()
	m.activity = restored
}

// IsIdle reports whether the stream is reduced to its snapshot.
func (m *Machine) IsIdle() bool { return m.activity == idleActivity }

func (m *Machine) activate() {
	if m.IsIdle() {
		m.restore(linkAttached, true)
	}
}

// shouldReleaseWhileWaiting reports whether the stream is one of many that wait for long, such as for a deferred acknowledgment.
// Among few it is cheaper to keep the cipher, since a close usually follows at once.
func (m *Machine) shouldReleaseWhileWaiting(now, deadline clock.Instant) bool {
	const manyTimers = 1024
	return deadline.Sub(now) > maxLazyTimerDistance && m.account.Budget.Timers.Len() > manyTimers
}

// deactivateIfIdle releases the activity of a stream that is open in both directions, and holds and awaits nothing.
func (m *Machine) deactivateIfIdle() {
	s, r := &m.sender, &m.receiver
	isOpen := m.link == linkAttached && m.isAccepted && !m.HasEnded() && s.endFlags|r.endFlags == 0
	if !isOpen || m.hasUndeliveredData() || s.congestion.pause > 0 || m.flight.isWaiting || r.hasGap || r.isAcknowledged || m.recovery.probe != 0 {
		return
	}
	m.idle = snapshot{
		written: s.written, received: r.received, counter: m.counter, highestCounter: r.highestCounter,
		latency: m.latency, measuredAt: m.measuredAt, estimateUs: uint32(min(m.estimate.Microseconds(), math.MaxUint32)),
		sendRoom: computeDistance(s.written, s.limit), advertisedRoom: computeDistance(r.received, r.limit),
		receiveWindow: r.window, congestionWindow: s.congestion.window, avoidedSize: s.congestion.avoidedSize,
		route: m.route, generation: m.generation, round: s.round,
		peerMarkCount: s.congestion.markCount, markCount: r.markCount, isHost: m.isHost, isMeasured: m.isMeasured,
	}
	*m.activity = activity{timer: m.timer}
	activityPool.Put(m.activity)
	m.activity = idleActivity
}

// computeDistance returns limit-offset, within 0 and math.MaxInt32.
func computeDistance(offset, limit uint64) int32 {
	return int32(min(limit-min(limit, offset), math.MaxInt32))
}
