package stream

import (
	"errors"
	"fmt"
)

// Budget.CheckShutdown counts each accepted stream that has ended with undelivered or unconfirmed data, unless the application
// has aborted it or has got its failure from Read or Write. It can do either after the end, until it calls Close.

var (
	// These describe the losses of streams that the application has not closed.
	errUnclosedLoss              = fmt.Errorf("deliver the data of a connection that was not closed: %w", ErrReset)
	errUnclosedUnconfirmed error = &unconfirmedError{errUnclosedLoss}
)

func (m *Machine) hasUndeliveredData() bool { return !m.IsDelivered() || m.sender.isDiscarded }

// countLoss runs at the end. A peer may discard acknowledged data at a reset, so only the acknowledgment of the close confirms it.
func (m *Machine) countLoss() {
	isUnconfirmed := m.Err() != nil && m.sender.written > 0 && !m.sender.isStopAcked()
	if m.isAccepted && !m.isFailureReported && (m.hasUndeliveredData() || isUnconfirmed) {
		m.isLossRevocable = true
		m.addLossCount(1)
	}
}

// commitLoss runs once the stream is closed and has ended.
func (m *Machine) commitLoss() {
	if m.isLossRevocable {
		m.isLossRevocable = false
		m.account.Budget.lastLoss = fmt.Errorf("deliver queued data to %s: %w", m.Side.PeerName(), m.failure)
	}
}

// markFailureReported records that the application has caused the failure or was told of it.
func (m *Machine) markFailureReported() {
	if m.isFailureReported = true; m.isLossRevocable {
		m.isLossRevocable = false
		m.addLossCount(-1)
	}
}

func (m *Machine) addLossCount(delta int) {
	budget := m.account.Budget
	if budget.lossCount += delta; errors.Is(m.failure, errMayBeDelivered) {
		budget.unknownCount += delta
	}
	switch hasCommittedLoss := budget.lastLoss != nil && !errors.Is(budget.lastLoss, errUnclosedLoss); {
	case hasCommittedLoss:
	case budget.unknownCount > 0:
		budget.lastLoss = errUnclosedUnconfirmed
	case budget.lossCount > 0:
		budget.lastLoss = errUnclosedLoss
	default:
		budget.lastLoss = nil
	}
}
