package relay

import (
	"net"
	"time"
)

// minDeliveryPollInterval is the first interval of awaitDelivery. It doubles up to watchDelay.
const minDeliveryPollInterval = 500 * time.Microsecond

// acknowledger is an overlay connection that confirms no data to its sender before Acknowledge.
type acknowledger interface{ Acknowledge() }

// deliveryState is what a connection proves about the data that was written to it.
type deliveryState uint8

const (
	// deliveryUnknown means that the connection has failed, or does not tell. The sender gets no confirmation.
	deliveryUnknown deliveryState = iota
	// deliveryPending means that the peer may still acknowledge the rest.
	deliveryPending
	// deliveryProven means that the peer has acknowledged all of it.
	deliveryProven
)

// awaitDelivery acknowledges the other connection's data once the peer of conn has it. It also returns if conn fails or is closed.
func (e *endpoint) awaitDelivery() {
	if source, isManual := e.other.conn.(acknowledger); isManual && pollDelivery(e.getDeliveryState) == deliveryProven {
		source.Acknowledge()
		e.isDeliveryAcknowledged.Store(true)
	}
}

// flushBeforeReset waits up to drainTimeout until the peer of an overlay connection has its data, such as a server's refusal.
// A reset overtakes the data that waits behind other streams, and discards it.
func flushBeforeReset(conn net.Conn) {
	output, isOverlay := conn.(interface{ RequestFlush() (isPending bool) })
	if !isOverlay {
		return
	}
	deadline := time.Now().Add(drainTimeout)
	pollDelivery(func() deliveryState {
		if output.RequestFlush() && time.Now().Before(deadline) {
			return deliveryPending
		}
		return deliveryUnknown
	})
}

// pollDelivery returns the first result of getState that is not deliveryPending.
func pollDelivery(getState func() deliveryState) deliveryState {
	for interval := minDeliveryPollInterval; ; interval = min(2*interval, watchDelay) {
		if state := getState(); state != deliveryPending {
			return state
		}
		time.Sleep(interval)
	}
}

// recordDeliveryBeforeFin follows the last write. Outside Linux a socket whose connection has ended proves nothing,
// and the acknowledgment of the FIN ends it if the peer has half-closed. The FIN then waits for the delivery.
func (e *endpoint) recordDeliveryBeforeFin() {
	if _, isManual := e.other.conn.(acknowledger); !isManual || !e.mayHideFin() {
		return
	}
	state := e.getDeliveryState()
	if e.hasEnded.Load() {
		state = pollDelivery(e.getDeliveryState)
	}
	e.isDeliveryProven.Store(state == deliveryProven)
}

func (e *endpoint) acknowledgeIfDelivered() {
	source, isManual := e.other.conn.(acknowledger)
	if !isManual || e.isDeliveryAcknowledged.Load() {
		return
	}
	// Acknowledge covers all that has been read, so no read may follow the query.
	e.other.input.readMutex.Lock()
	defer e.other.input.readMutex.Unlock()
	if e.getDeliveryState() == deliveryProven {
		source.Acknowledge()
	}
}

// getDeliveryState takes a write to a connection that is neither a socket nor the tunnel's for its delivery.
func (e *endpoint) getDeliveryState() deliveryState {
	if e.hasUnwrittenData.Load() {
		return deliveryUnknown
	}
	if e.isDeliveryProven.Load() {
		return deliveryProven
	}
	switch conn := e.conn.(type) {
	case *net.TCPConn:
		return queryDelivery(conn, e.writtenSize.Load(), e.isFinQueued.Load())
	case interface{ IsFinAcknowledged() bool }:
		// The order allows for an acknowledgment between the two calls.
		isPending := getOutputState(e.conn) == OutputPending
		if e.isFinQueued.Load() && conn.IsFinAcknowledged() {
			return deliveryProven
		} else if isPending {
			return deliveryPending
		}
		return deliveryUnknown
	}
	return deliveryProven
}

// acknowledgeAndClose closes conn. Afterwards a socket no longer tells what it has delivered, and an overlay connection takes no acknowledgment.
func (e *endpoint) acknowledgeAndClose() {
	e.acknowledgeIfDelivered()
	e.other.acknowledgeIfDelivered()
	closeConn(e.conn)
}
