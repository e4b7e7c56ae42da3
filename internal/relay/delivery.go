package relay

import (
	"net"
	"time"
)

// minDeliveryPollInterval is the first interval of awaitDelivery. It doubles up to watchDelay.
const minDeliveryPollInterval = 500 * time.Microsecond

// acknowledger is an overlay connection that confirms no data to its sender before Acknowledge.
type acknowledger interface{ Acknowledge() }

// awaitDelivery acknowledges the other connection's data once the peer of conn has it. It also returns if conn fails or is closed.
func (e *endpoint) awaitDelivery() {
	for interval := minDeliveryPollInterval; !e.acknowledgeIfDelivered(); interval = min(2*interval, watchDelay) {
		if getOutputState(e.conn) != OutputPending {
			e.acknowledgeIfDelivered()
			return
		}
		time.Sleep(interval)
	}
}

// acknowledgeIfDelivered returns false if the other connection still awaits its acknowledgment.
func (e *endpoint) acknowledgeIfDelivered() bool {
	source, isManual := e.other.conn.(acknowledger)
	if !isManual {
		return true
	}
	if !e.isOutputDelivered() {
		return false
	}
	source.Acknowledge()
	return true
}

// isOutputDelivered reports whether the peer of conn has acknowledged all data, or conn has taken it and cannot tell.
func (e *endpoint) isOutputDelivered() bool {
	if e.hasUnwrittenData.Load() {
		return false
	}
	switch conn := e.conn.(type) {
	case *net.TCPConn:
		return isSocketOutputDelivered(conn, e.isFinQueued.Load())
	case interface{ IsFinAcknowledged() bool }:
		return e.isFinQueued.Load() && conn.IsFinAcknowledged()
	}
	return true
}

// acknowledgeAndClose closes conn. Afterwards a socket no longer tells what it has delivered, and an overlay connection takes no acknowledgment.
func (e *endpoint) acknowledgeAndClose() {
	e.acknowledgeIfDelivered()
	e.other.acknowledgeIfDelivered()
	e.conn.Close()
}
