package relay

import (
	"net"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	overlay "github.com/wirrin-logistics/holdfast/internal/endpoint"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxFlushSize bounds the data for which a reset waits longer than drainTimeout. It exceeds a server's refusal, and
// keeps a canceled transfer from occupying a slow path.
const maxFlushSize = 64 << 10

// statusReporter is an overlay connection.
type statusReporter interface{ GetStatus() overlay.Status }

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

// flushBeforeReset waits until the peer of an overlay connection has its data, such as a server's refusal. A reset overtakes
// the data that waits behind other streams, and discards it. After drainTimeout it waits only while awaitsOnlyNetwork.
func flushBeforeReset(conn net.Conn) {
	output, isOverlay := conn.(interface{ RequestFlush() (isPending bool) })
	if !isOverlay {
		return
	}
	deadline := time.Now().Add(drainTimeout)
	pollDelivery(func() deliveryState {
		if output.RequestFlush() && (time.Now().Before(deadline) || awaitsOnlyNetwork(conn)) {
			return deliveryPending
		}
		return deliveryUnknown
	})
}

// awaitsOnlyNetwork reports whether the pending data of conn is small and needs no read by the peer, which may be blocked in a write.
// The stream's own timeout bounds such a wait.
func awaitsOnlyNetwork(conn net.Conn) bool {
	reporter, isOverlay := conn.(statusReporter)
	if !isOverlay {
		return false
	}
	status := reporter.GetStatus()
	return status.IsWithinPeerWindow && status.WrittenSize-status.DeliveredSize <= maxFlushSize
}

// IsEndDelivered reports whether the server behind a half-closed overlay connection has received all data. It is true for another connection.
func IsEndDelivered(conn net.Conn) bool {
	reporter, isOverlay := conn.(statusReporter)
	return !isOverlay || reporter.GetStatus().IsEndDelivered
}

// IsResetAfterDelivery reports whether err, the failure of conn, is the stop of a relay whose server had received all data of conn.
func IsResetAfterDelivery(conn net.Conn, err error) bool {
	reporter, isOverlay := conn.(statusReporter)
	if !isOverlay || !apierror.HasReason(err, apiv1.ErrorReason_ERROR_REASON_STOPPED_AFTER_DELIVERY) {
		return false
	}
	status := reporter.GetStatus()
	return status.DeliveredSize == status.WrittenSize
}

// abortSourceIfDelivered gives the other connection the reset of IsResetAfterDelivery, if the peer of conn has all of its data.
func (e *endpoint) abortSourceIfDelivered() {
	source, isOverlay := e.other.conn.(interface{ AbortAfterDelivery() })
	if !isOverlay {
		return
	}
	e.other.input.readMutex.Lock()
	defer e.other.input.readMutex.Unlock()
	if !isDisconnectedSocket(e.conn) && e.getDeliveryState() == deliveryProven {
		source.AbortAfterDelivery()
	}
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
