package intercept

import (
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"

	"github.com/wirrin-logistics/holdfast/internal/relay"
)

// silenceMeter derives from a connection's counters when its peer was last heard, which the stack does not report.
type silenceMeter struct {
	mutex sync.Mutex
	// heardAt is when receivedCount was first seen, together with timeoutCount.
	heardAt                     time.Time
	receivedCount, timeoutCount uint64
}

// hasTimedOut reports whether the peer has left retransmissions or window probes unanswered for relay.PeerTimeout.
func (m *silenceMeter) hasTimedOut(now time.Time, stats *tcp.Stats) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	receivedCount, timeoutCount := stats.SegmentsReceived.Value(), stats.SendErrors.Timeouts.Value()
	if receivedCount != m.receivedCount || m.heardAt.IsZero() {
		m.heardAt, m.receivedCount, m.timeoutCount = now, receivedCount, timeoutCount
	}
	return now.Sub(m.heardAt) >= relay.PeerTimeout && timeoutCount-m.timeoutCount >= uint64(relay.KeepAlive.Count)
}

// GetOutputState counts output as pending from CloseWrite until its FIN is acknowledged.
func (c *streamConn) GetOutputState() relay.OutputState {
	hasReceivedFin := c.hasReceivedFin()
	switch state := tcp.EndpointState(c.endpoint.State()); {
	case state == tcp.StateFinWait2 || state == tcp.StateTimeWait || c.hasEnded():
		return relay.OutputIdle
	case c.window.isSendQueueEmpty(c.endpoint) && !c.isWriteClosed.Load():
		return relay.OutputIdle
	case c.silence.hasTimedOut(time.Now(), c.endpoint.Stats().(*tcp.Stats)):
		if !hasReceivedFin {
			return relay.OutputTimedOut
		}
		// The relay would abort the connection, and so drop a complete upload. The deadline ends a blocked Write.
		c.isAbandoned.Store(true)
		_ = c.SetWriteDeadline(time.Now())
		return relay.OutputIdle
	}
	return relay.OutputPending
}

// IsFinAcknowledged requires that CloseWrite has succeeded.
func (c *streamConn) IsFinAcknowledged() bool {
	state := tcp.EndpointState(c.endpoint.State())
	if state == tcp.StateClose {
		// A reset in CLOSE-WAIT also leads here. Only its error tells, and the stack returns that once.
		c.resetCheck.Do(func() { _, c.wasReset = c.endpoint.LastError().(*tcpip.ErrAborted) })
		return !c.wasReset
	}
	return state == tcp.StateFinWait2 || state == tcp.StateTimeWait
}

// IsInputTruncated reports whether a reset or a timeout has preceded the client's FIN, so that Read will end in an error.
func (c *streamConn) IsInputTruncated() bool {
	return tcp.EndpointState(c.endpoint.State()) == tcp.StateError && !c.hasReceivedFin() && !c.isClosed.Load()
}

func (c *streamConn) hasEnded() bool {
	state := tcp.EndpointState(c.endpoint.State())
	return state == tcp.StateClose || state == tcp.StateError || c.isAbandoned.Load()
}
