package relay

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// PeerTimeout is the silence after which a TCP peer has vanished, if it has also left KeepAlive.Count transmissions unanswered.
	PeerTimeout = 25 * time.Second
	// checkInterval separates the checks of a pipe that has unacknowledged data, is blocked or is half-closed.
	checkInterval = 2 * time.Second
	// defaultMaxBackoff is the kernel's own bound on the time between two retransmissions or window probes.
	defaultMaxBackoff = 2 * time.Minute
)

// OutputState says what has become of the data and the FIN that were written to a TCP connection.
type OutputState uint8

const (
	// OutputIdle means that nothing awaits an acknowledgment.
	OutputIdle OutputState = iota
	// OutputPending means that something does. The peer may keep its window closed for any time.
	OutputPending
	// OutputTimedOut means that the peer has vanished. TCP sends no keepalive while output is pending.
	OutputTimedOut
	// outputUnknown means that the operating system does not tell.
	outputUnknown
)

// getOutputState returns OutputIdle for an overlay connection, which has its own timeouts and delivers after Close.
func getOutputState(conn net.Conn) OutputState {
	switch conn := conn.(type) {
	case interface{ GetOutputState() OutputState }:
		return conn.GetOutputState()
	case *net.TCPConn:
		return getSocketOutputState(conn)
	}
	return OutputIdle
}

// pipeMonitor finds the failures that neither direction of a pipe sees, because it has ended or is blocked on the other connection.
// Its timer does not run while the pipe is idle and open in both directions.
type pipeMonitor struct {
	startedAt        time.Time
	timer            *time.Timer
	isCheckRequested atomic.Bool
	// mutex is held during each check, and guards isStopped. It precedes every other lock of the pipe.
	mutex     sync.Mutex
	isStopped bool
}

func (m *pipeMonitor) start(first, second *endpoint) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.startedAt = time.Now()
	m.isCheckRequested.Store(true)
	m.timer = time.AfterFunc(checkInterval, func() {
		m.runUnlessStopped(func() {
			m.isCheckRequested.Store(false)
			checkEndpoint(first, second)
			checkEndpoint(second, first)
		})
	})
}

// stop waits for a check in progress.
func (m *pipeMonitor) stop() {
	m.runUnlessStopped(func() {
		m.isStopped = true
		m.timer.Stop()
	})
}

func (m *pipeMonitor) runUnlessStopped(action func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isStopped {
		action()
	}
}

// requestCheck causes a check within checkInterval.
func (m *pipeMonitor) requestCheck() {
	if !m.isCheckRequested.Load() && !m.isCheckRequested.Swap(true) {
		m.timer.Reset(checkInterval)
	}
}

// reportReset does not block. A new pipe first gets watchDelay to pass on the data that has preceded the reset.
func (e *endpoint) reportReset() {
	if m := &e.pipe.monitor; !e.isReset.Swap(true) {
		time.AfterFunc(watchDelay-time.Since(m.startedAt), func() {
			m.runUnlessStopped(func() { propagateFailure(e, e.other, getResetCause(e.conn)) })
		})
	}
}

// getResetCause returns nil if conn does not tell.
func getResetCause(conn net.Conn) error {
	if reporter, ok := conn.(interface{ Err() error }); ok {
		return reporter.Err()
	}
	return nil
}

// checkEndpoint requests another check for as long as checked needs one.
func checkEndpoint(checked, other *endpoint) {
	// After a timeout a socket no longer tells whether its FIN had arrived. That takes PeerTimeout, and so spans several checks.
	if hasReceivedFin(checked.conn) {
		checked.isInputComplete.Store(true)
	}
	if checked.stopCounting != nil && (other.checkWriteStalled() || checked.isInputComplete.Load()) {
		checked.stopCounting()
	}
	if isWriting := other.writeSequence.Load()%2 == 1; isWriting && abortIfTruncated(checked, other) {
		return
	}
	state := getOutputState(checked.conn)
	if state == OutputTimedOut {
		if checked.isInputComplete.Load() && !checked.hasEnded.Load() {
			// A close would discard the unread input, so only the output ends until that is read.
			_ = checked.conn.SetWriteDeadline(time.Now())
			checked.requestCheck()
		} else {
			Abort(checked.conn)
		}
		propagateFailure(checked, other, net.ErrClosed)
		return
	}
	if state == OutputPending && !checked.hasLimitedBackoff {
		checked.hasLimitedBackoff = true
		setMaxBackoff(checked.conn, KeepAlive.Interval)
	}
	checked.closeIfDelivered()
	isHalfClosed := checked.hasEnded.Load() && !other.isClosing.Load()
	if isHalfClosed && checked.refusesWrites() {
		other.startClosing()
	}
	mayHaveUnreadFin := other.hasUnwrittenData.Load() && !checked.isInputComplete.Load()
	if state == OutputPending || mayHaveUnreadFin || isHalfClosed || checked.isClosing.Load() {
		checked.requestCheck()
	}
}

// checkWriteStalled reports whether one Write has blocked since the previous call.
func (e *endpoint) checkWriteStalled() bool {
	previous := e.checkedWriteSequence
	e.checkedWriteSequence = e.writeSequence.Load()
	return previous%2 == 1 && previous == e.checkedWriteSequence
}

// abortIfTruncated aborts both endpoints if checked was reset or timed out before its FIN. Its reader would see that only after the unread data.
func abortIfTruncated(checked, other *endpoint) (isAborted bool) {
	// The query may consume the socket's error, after which a read returns EOF. The lock blocks checkEOF until other is aborted.
	// A write on a failed connection does not block, so a later check gets the lock.
	if checked.isInputIntact(nil) || !checked.writeMutex.TryLock() {
		return false
	}
	defer checked.writeMutex.Unlock()
	switch conn := checked.conn.(type) {
	case interface{ IsInputTruncated() bool }:
		isAborted = conn.IsInputTruncated()
	case *net.TCPConn:
		isAborted = isSocketInputTruncated(conn, checked.writeError != nil)
	}
	if isAborted {
		Abort(other.conn)
		Abort(checked.conn)
	}
	return isAborted
}

// propagateFailure ends other, because failed has ended with failure.
func propagateFailure(failed, other *endpoint, failure error) {
	if failed.isInputIntact(failure) {
		other.startClosing()
	} else {
		Abort(other.conn)
	}
}

// refusesWrites finds a close, a reset or a keepalive's timeout after EOF, when nothing reads conn. It sends nothing.
func (e *endpoint) refusesWrites() bool {
	if !e.writeMutex.TryLock() {
		return false
	}
	defer e.writeMutex.Unlock()
	if e.isComplete.Load() {
		return false
	}
	_, err := e.conn.Write(nil)
	return err != nil
}
