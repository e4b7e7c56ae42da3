package endpoint

import (
	"math"
	"net"
	"os"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
)

// operation is a direction of a monitor.
type operation uint8

const (
	reading operation = iota
	writing
)

// closedDeadline is both deadlines of a closed monitor.
const closedDeadline = clock.Instant(math.MinInt64)

// monitor blocks the reads and writes of a Conn or a PacketQueue, and holds their deadlines.
type monitor struct {
	driver *driver.Group
	// deadlines is indexed by operation. An entry is clock.Never if there is none.
	deadlines [2]clock.Instant
	// blocked is nil unless a call waits.
	blocked *blockedCalls
}

type blockedCalls struct {
	// changed is indexed by operation.
	changed [2]sync.Cond
	count   int
}

var blockedCallsPool = sync.Pool{New: func() any { return &blockedCalls{} }}

func newMonitor(driver *driver.Group) monitor {
	return monitor{driver: driver, deadlines: [2]clock.Instant{clock.Never, clock.Never}}
}

func (m *monitor) wake(direction operation) {
	if m.blocked != nil {
		m.blocked.changed[direction].Broadcast()
	}
}

// wait releases the lock until wake or the deadline.
func (m *monitor) wait(direction operation) {
	if m.blocked == nil {
		m.blocked = blockedCallsPool.Get().(*blockedCalls)
		m.blocked.changed[reading].L = m.driver
		m.blocked.changed[writing].L = m.driver
	}
	if deadline := m.deadlines[direction]; deadline != clock.Never {
		timer := &clock.Timer{Fire: func(clock.Instant) { m.wake(direction) }}
		m.driver.Timers().Schedule(timer, deadline)
		defer m.driver.Timers().Cancel(timer)
	}
	m.blocked.count++
	m.blocked.changed[direction].Wait()
	if m.blocked.count--; m.blocked.count == 0 {
		blockedCallsPool.Put(m.blocked)
		m.blocked = nil
	}
}

func (m *monitor) isClosed() bool { return m.deadlines[reading] == closedDeadline }

func (m *monitor) close() { m.storeDeadline(closedDeadline, reading, writing) }

func (m *monitor) checkUsable(direction operation) error {
	if m.isClosed() {
		return net.ErrClosed
	}
	if m.driver.Now() >= m.deadlines[direction] {
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (m *monitor) storeDeadline(deadline clock.Instant, directions ...operation) {
	for _, direction := range directions {
		m.deadlines[direction] = deadline
		m.wake(direction)
	}
}

// SetDeadline implements net.Conn and net.PacketConn.
func (m *monitor) SetDeadline(deadline time.Time) error {
	return m.lockAndSetDeadline(deadline, reading, writing)
}

// SetReadDeadline implements net.Conn and net.PacketConn.
func (m *monitor) SetReadDeadline(deadline time.Time) error {
	return m.lockAndSetDeadline(deadline, reading)
}

// SetWriteDeadline implements net.Conn and net.PacketConn.
func (m *monitor) SetWriteDeadline(deadline time.Time) error {
	return m.lockAndSetDeadline(deadline, writing)
}

func (m *monitor) lockAndSetDeadline(deadline time.Time, directions ...operation) error {
	m.driver.Lock()
	defer m.driver.Unlock()
	if m.isClosed() {
		return net.ErrClosed
	}
	m.storeDeadline(convertDeadline(m.driver.Now(), deadline), directions...)
	return nil
}

// convertDeadline returns a deadline of package net on the process clock.
func convertDeadline(now clock.Instant, deadline time.Time) clock.Instant {
	// time.Until saturates, and the sum must not overflow.
	const maxTimeout = 100 * 365 * 24 * time.Hour
	if deadline.IsZero() {
		return clock.Never
	}
	return now.Add(min(max(time.Until(deadline), 0), maxTimeout))
}
