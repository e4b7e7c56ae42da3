package relay

import (
	"errors"
	"io"
	"net"
	"syscall"
	"time"
)

// MonitoredConn gives a relay that parses a socket's data, and so cannot use StartPipe, the guarantees of a pipe:
// Read returns io.EOF only after the peer's FIN, and the peer reads EOF only after CloseWrite.
// One Read and one Write may run concurrently.
type MonitoredConn struct {
	net.Conn
	// state belongs to no pipe.
	state endpoint
}

// NewMonitoredConn applies SetResetOnClose to socket.
func NewMonitoredConn(socket net.Conn) *MonitoredConn {
	SetResetOnClose(socket, true)
	return &MonitoredConn{Conn: socket, state: endpoint{conn: socket}}
}

func (c *MonitoredConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if errors.Is(err, io.EOF) {
		if failure := c.state.checkEOF(); failure != nil {
			return size, failure
		}
		c.state.hasEnded.Store(true)
	}
	return size, err
}

// Write repeats an earlier failure, which a socket reports only once.
func (c *MonitoredConn) Write(data []byte) (size int, err error) {
	e := &c.state
	e.writeMutex.Lock()
	defer e.writeMutex.Unlock()
	if e.writeError == nil {
		e.hasUnwrittenData.Store(true)
		size, e.writeError = c.Conn.Write(data)
		e.writtenSize.Add(uint64(size))
		e.hasUnwrittenData.Store(e.writeError != nil)
	}
	return size, e.writeError
}

// CloseWrite may be repeated. It must not run concurrently with Write.
func (c *MonitoredConn) CloseWrite() error {
	e := &c.state
	if e.isComplete.Swap(true) {
		return nil
	}
	if e.mayHideFin() && e.hasEnded.Load() {
		// See recordDeliveryBeforeFin.
		e.isDeliveryProven.Store(c.AwaitDelivery())
	}
	err := closeWrite(c.Conn)
	e.isFinQueued.Store(err == nil)
	return err
}

// AwaitDelivery reports whether the peer has acknowledged all written data. It blocks while the peer may still do so.
// It may run concurrently with Write, whose data it then includes.
func (c *MonitoredConn) AwaitDelivery() bool {
	if state := c.getDeliveryState(); state != deliveryPending {
		return state == deliveryProven
	}
	setMaxBackoff(c.Conn, KeepAlive.Interval)
	return pollDelivery(c.getDeliveryState) == deliveryProven
}

func (c *MonitoredConn) getDeliveryState() deliveryState {
	c.state.writeMutex.Lock()
	defer c.state.writeMutex.Unlock()
	return c.state.getDeliveryState()
}

// StartMonitor finds the failures that a relay between c and other misses while it is blocked: the peer of c has vanished or
// was reset, or other was reset during a stalled Write of c. It then aborts c and calls onFailure, but not after stop has returned.
func (c *MonitoredConn) StartMonitor(other net.Conn, onFailure func()) (stop func()) {
	monitor, otherEnd := new(pipeMonitor), &endpoint{conn: other}
	wasWriting, checkedSize := false, c.state.writtenSize.Load()
	check := func() {
		isWriting, size := c.state.hasUnwrittenData.Load(), c.state.writtenSize.Load()
		isStalled := wasWriting && size == checkedSize
		wasWriting, checkedSize = isWriting, size
		if c.hasPeerFailed(otherEnd) || isStalled && isResetBeforeEOF(other) {
			Abort(c.Conn)
			onFailure()
			return
		}
		monitor.timer.Reset(checkInterval)
	}
	monitor.runUnlessStopped(func() {
		monitor.timer = time.AfterFunc(checkInterval, func() { monitor.runUnlessStopped(check) })
	})
	return monitor.stop
}

func (c *MonitoredConn) hasPeerFailed(other *endpoint) bool {
	e := &c.state
	if hasReceivedFin(c.Conn) {
		e.isInputComplete.Store(true)
	}
	state := getOutputState(c.Conn)
	if state == OutputPending {
		setMaxBackoff(c.Conn, KeepAlive.Interval)
	}
	if e.hasEnded.Load() && e.refusesWrites() {
		return true
	}
	return state == OutputTimedOut || abortIfTruncated(e, other)
}

func isResetBeforeEOF(conn net.Conn) bool {
	cause := getResetCause(conn)
	return cause != nil && !errors.Is(cause, syscall.EPIPE)
}
