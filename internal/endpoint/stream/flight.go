package stream

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/fifo"
)

const (
	// maxAccountFlight bounds the bytes in flight of all streams to one peer. It is below what a router queues for
	// one identity, so thousands of streams that start together wait here, and not in a queue that would drop them.
	maxAccountFlight = 7 << 20
	// maxExemptSize bounds the data that a stream with nothing in flight sends without waiting for its turn.
	maxExemptSize = 512
	// maxChargedSilence is longer than a pause of a busy peer, which must not admit more data.
	maxChargedSilence = 3 * time.Second
)

// flightState is a Machine's part in its Account's limit.
type flightState struct {
	// chargedSize is what the Machine has added to Account.flightSize.
	chargedSize int32
	// isWaiting says that the Machine is in Account.waiters.
	isWaiting bool
	// hasTurn is true during the flush that follows the wait.
	hasTurn bool
}

// chargeFlight brings the account up to date. Data to a peer that answers no ping delays no other stream.
func (m *Machine) chargeFlight(now clock.Instant) {
	size := m.sender.flightSize()
	if m.link == linkDetached || m.HasEnded() || m.recovery.isDeferred || m.measureSilence(now) > maxChargedSilence {
		size = 0
	}
	m.account.flightSize += size - int(m.flight.chargedSize)
	m.flight.chargedSize = int32(size)
}

// acquireTurn reports whether the account lets m send a segment. Otherwise m joins its waiters.
func (m *Machine) acquireTurn(now clock.Instant) bool {
	m.chargeFlight(now)
	account := m.account
	isExempt := m.sender.flightSize() == 0 && m.sender.buffer.size() <= maxExemptSize
	if isExempt || (account.flightSize < maxAccountFlight && (m.flight.hasTurn || account.countWaiters() == 0)) {
		return true
	}
	if !m.flight.isWaiting {
		m.flight.isWaiting = true
		if account.waiters == nil {
			account.waiters = new(fifo.Queue[*Machine])
		}
		account.waiters.Push(m)
	}
	return false
}
