package endpoint

import (
	"net"
	"os"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
)

// operation is a direction of a monitor.
type operation uint8

const (
	reading operation = iota
	writing
)

// monitor blocks the calls of a Conn, an AcceptQueue or a PacketQueue. The Driver's lock guards it.
type monitor struct {
	driver *driver.Group
	// conditions is indexed by operation. It is nil unless a call waits or a deadline is set.
	conditions *[2]condition
	isClosed   bool
}

// condition is what the calls of one direction wait for.
type condition struct {
	deadline time.Time
	// changed is nil unless a call has begun to wait since the last wake.
	changed chan struct{}
}

// update changes the condition of direction.
func (m *monitor) update(direction operation, change func(c *condition)) {
	if m.conditions == nil {
		m.conditions = new([2]condition)
	}
	if change(&m.conditions[direction]); *m.conditions == ([2]condition{}) {
		m.conditions = nil
	}
}

func (m *monitor) getCondition(direction operation) condition {
	if m.conditions == nil {
		return condition{}
	}
	return m.conditions[direction]
}

func (m *monitor) wake(direction operation) {
	if changed := m.getCondition(direction).changed; changed != nil {
		close(changed)
		m.update(direction, func(c *condition) { c.changed = nil })
	}
}

// waitUntil releases the lock until isReady. It fails if the monitor is closed or the deadline has passed, even if isReady.
func (m *monitor) waitUntil(direction operation, isReady func() bool) error {
	for {
		var timeout <-chan time.Time
		switch c := m.getCondition(direction); {
		case m.isClosed:
			return net.ErrClosed
		case !c.deadline.IsZero() && time.Until(c.deadline) <= 0:
			return os.ErrDeadlineExceeded
		case isReady():
			return nil
		case !c.deadline.IsZero():
			timeout = time.After(time.Until(c.deadline))
		}
		changed := m.getCondition(direction).changed
		if changed == nil {
			changed = make(chan struct{})
			m.update(direction, func(c *condition) { c.changed = changed })
		}
		m.driver.Unlock()
		select {
		case <-changed:
		case <-timeout:
		}
		m.driver.Lock()
	}
}

func (m *monitor) close() {
	m.isClosed = true
	m.wake(reading)
	m.wake(writing)
}

// SetDeadline implements net.Conn and net.PacketConn.
func (m *monitor) SetDeadline(deadline time.Time) error {
	return m.setDeadline(deadline, reading, writing)
}

// SetReadDeadline implements net.Conn and net.PacketConn.
func (m *monitor) SetReadDeadline(deadline time.Time) error { return m.setDeadline(deadline, reading) }

// SetWriteDeadline implements net.Conn and net.PacketConn.
func (m *monitor) SetWriteDeadline(deadline time.Time) error {
	return m.setDeadline(deadline, writing)
}

func (m *monitor) setDeadline(deadline time.Time, directions ...operation) error {
	m.driver.Lock()
	defer m.driver.Unlock()
	if m.isClosed {
		return net.ErrClosed
	}
	for _, direction := range directions {
		m.update(direction, func(c *condition) { c.deadline = deadline })
		m.wake(direction)
	}
	return nil
}
