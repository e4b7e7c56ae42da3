// Package relay joins overlay connections to ordinary sockets. It serves the
// host, proxy and tunnel commands and the terminators that a router hosts.
package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// drainTimeout bounds each write of the incomplete data that a connection sent before it was reset.
// Without it, a receiver that is itself blocked in a write never gets a reset.
const drainTimeout = 2 * time.Second

// maxDiscardedSize bounds what a connection may send to a closed peer while it reads none of that peer's data.
const maxDiscardedSize = 16 << 20

// watchDelay is how long a connect or a pipe runs before it acts on its client's reset. Most end sooner.
const watchDelay = 100 * time.Millisecond

// maxInlineSize bounds a read that is written on the goroutine that has found it.
const maxInlineSize = 16 << 10

// KeepAlive detects a vanished TCP peer after 25 s.
var KeepAlive = net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: 5 * time.Second, Count: 3}

// StartPipe copies data in both directions until both have ended, then closes a and b, and calls done.
// It uses the caller's goroutine until a has no more input.
//
// EOF on one connection becomes a half-close of the other. A read error, a reset or the end of ctx
// aborts both, so that an application never mistakes a truncated stream for a
// complete one. done gets nil only if both directions ended with EOF.
// A stream that has arrived with its EOF is delivered whole, even if its sender then closes or is reset.
// The pipe calls the Acknowledge method of a connection that has one only once the other's peer has received the data.
// It calls touch, unless that is nil, whenever data passes.
func StartPipe(ctx context.Context, a, b net.Conn, touch func(), done func(err error)) {
	SetResetOnClose(a, true)
	SetResetOnClose(b, true)
	p := newPipe(a, b)
	p.touch = touch
	stopAborting := context.AfterFunc(ctx, p.abort)
	p.start(func(err error) {
		stopAborting()
		done(err)
	})
}

// pipe joins two connections. While neither has input it has no goroutine, timer or buffer.
type pipe struct {
	first, second endpoint
	touch         func()
	monitor       pipeMonitor
	// endedCount counts the directions that have ended. The second calls done.
	endedCount atomic.Int32
	done       func(err error)
}

// newPipe requires that SetResetOnClose is in effect for both connections.
func newPipe(first, second net.Conn) *pipe {
	p := new(pipe)
	p.first.attach(p, first, &p.second)
	p.second.attach(p, second, &p.first)
	return p
}

func (p *pipe) start(done func(err error)) {
	p.done = done
	p.monitor.start(&p.first, &p.second)
	p.first.input.watch(p.first.reportReset)
	p.second.input.watch(p.second.reportReset)
	p.second.input.start()
	p.first.input.run(nil)
}

func (p *pipe) abort() {
	Abort(p.second.conn)
	Abort(p.first.conn)
}

func (p *pipe) endDirection() {
	if p.endedCount.Add(1) < 2 {
		return
	}
	// The kernel gives up on a closed socket whose peer does not read for some minutes.
	for isFlushing(p.first.conn) || isFlushing(p.second.conn) {
		time.Sleep(watchDelay)
	}
	p.monitor.stop()
	p.first.close()
	p.second.close()
	p.done(errors.Join(p.first.copyError, p.second.copyError))
}

// watchLater calls watch on a goroutine after watchDelay. stop closes the channel of a watch that has begun, and waits for its return.
func watchLater(watch func(stopped <-chan struct{})) (stop func()) {
	stopped := make(chan struct{})
	var watcher sync.WaitGroup
	watcher.Add(1)
	timer := time.AfterFunc(watchDelay, func() {
		defer watcher.Done()
		watch(stopped)
	})
	return func() {
		if !timer.Stop() {
			close(stopped)
			watcher.Wait()
		}
	}
}

// IsEOF reports whether err is the clean end of a connection's input. A stream's reset may wrap the EOF of a router's connection.
func IsEOF(err error) bool { return errors.Is(err, io.EOF) && !errors.Is(err, stream.ErrReset) }

// Abort closes conn so that its peer reads an error instead of EOF. A socket that is complete in both directions keeps its queue.
func Abort(conn net.Conn) {
	if stream, ok := conn.(interface{ Abort() error }); ok {
		_ = stream.Abort()
	}
	if isFlushing(conn) {
		// The kernel drops the queue of a closed socket once its window probes reach the bound.
		setMaxBackoff(conn, defaultMaxBackoff)
	} else {
		SetResetOnClose(conn, true)
	}
	closeConn(conn)
}

// SetResetOnClose selects whether closing a TCP socket sends RST and discards
// its queued data. It also applies when the kernel closes the sockets of a
// killed process, where the default FIN would look like the end of the stream.
func SetResetOnClose(conn net.Conn, enabled bool) {
	lingerSeconds := -1
	if enabled {
		lingerSeconds = 0
	}
	if socket, ok := conn.(interface{ SetLinger(int) error }); ok {
		_ = socket.SetLinger(lingerSeconds)
	}
}

// endpoint is one connection of a pipe.
type endpoint struct {
	conn net.Conn
	pipe *pipe
	// other is the pipe's other endpoint.
	other *endpoint
	// input passes the data of conn to other. copyError is what has ended that, or nil.
	input     reader
	copyError error
	// isReset is set once conn has reported a reset.
	isReset atomic.Bool
	// stopCounting, if set, is called whenever conn is no evidence of a live peer: it has ended, or a stalled write would hide its end.
	stopCounting func()
	// isDraining is set once the other connection was reset before its EOF.
	isDraining atomic.Bool
	// isClosing is set once the other connection accepts no more data, although its own is intact.
	// The input of conn is then discarded until closeIfDelivered sets isClosed.
	isClosing, isClosed atomic.Bool
	// discardedSize counts the bytes that were discarded since the last Write.
	discardedSize atomic.Int64
	// isComplete is set once every byte for conn has been written to it, which was at completedAt.
	isComplete  atomic.Bool
	completedAt time.Time
	// hasUnwrittenData is set during each write, from the read on if the other connection is an acknowledger,
	// and stays set if the write fails. isFinQueued is set once CloseWrite has succeeded.
	hasUnwrittenData, isFinQueued atomic.Bool
	// writtenSize counts the bytes that conn has taken since its creation.
	writtenSize atomic.Uint64
	// isDeliveryProven is set if the peer had acknowledged all data before the FIN was queued.
	isDeliveryProven atomic.Bool
	// isDeliveryAcknowledged is set once awaitDelivery has acknowledged the complete input of the other connection.
	isDeliveryAcknowledged atomic.Bool
	// isInputComplete is set once the pipeMonitor has seen the peer's FIN, which may be behind unread data.
	isInputComplete atomic.Bool
	// hasEnded is set once conn has returned EOF.
	hasEnded atomic.Bool
	// closesFirst is set if conn was half-closed before hasEnded. It is valid once both directions have ended.
	closesFirst bool
	// hasLimitedBackoff says that the pipeMonitor has called setMaxBackoff.
	hasLimitedBackoff bool
	// writeSequence is odd during a Write. checkedWriteSequence is its value at the pipeMonitor's last check.
	writeSequence        atomic.Uint64
	checkedWriteSequence uint64
	// writeMutex is held during each Write and CloseWrite, and guards writeError.
	writeMutex sync.Mutex
	writeError error
}

func (e *endpoint) attach(owner *pipe, conn net.Conn, other *endpoint) {
	e.pipe, e.conn, e.other = owner, conn, other
	e.input.conn, e.input.buffer.isStream = conn, true
	if _, isManual := conn.(acknowledger); isManual {
		e.input.hasData = &other.hasUnwrittenData
	}
	e.input.tryHandle = e.tryCopyInput
	e.input.handle = func(data []byte, err error) (isDone bool) {
		if e.copyError == nil {
			isDone = e.copyInput(data, err)
		} else {
			isDone = e.discardInput(data, err)
		}
		if isDone {
			e.pipe.endDirection()
		}
		return isDone
	}
}

// tryCopyInput leaves bulk data to the reader's own goroutine, so that another processor can prepare the next.
func (e *endpoint) tryCopyInput(batch *transport.Batch, data []byte) (rest []byte, isHandled bool) {
	destination := e.other
	isSmall := 0 < len(data) && len(data) <= maxInlineSize
	if !isSmall || e.copyError != nil || !destination.writeMutex.TryLock() {
		return data, false
	}
	defer destination.writeMutex.Unlock()
	size, err := destination.writeLocked(data, func(data []byte) (int, error) { return TryWrite(batch, destination.conn, data) })
	return data[size:], err == nil
}

// copyInput takes the result of a read. It does not abort after a write error, because
// the opposite direction may still hold a reply that the destination sent before it closed.
func (e *endpoint) copyInput(data []byte, err error) (isDone bool) {
	destination := e.other
	if len(data) > 0 {
		if e.copyError = destination.write(data); e.copyError != nil {
			if destination.isInputIntact(e.copyError) || destination.mayHideFin() {
				e.startClosing()
				return false
			}
			e.startDraining()
			return true
		}
	}
	if IsEOF(err) {
		if err = e.checkEOF(); err == nil {
			e.input.buffer.release()
			e.recordEOF()
			destination.recordDeliveryBeforeFin()
			e.copyError = destination.completeOutput()
			destination.awaitDelivery()
			return true
		}
	}
	if e.copyError = err; err != nil {
		if !errors.Is(err, net.ErrClosed) {
			flushBeforeReset(destination.conn)
		}
		Abort(destination.conn)
		if !e.isClosed.Load() {
			Abort(e.conn)
		}
	}
	return err != nil
}

// isInputIntact reports whether the input of conn can still end in EOF after failure.
// Linux and the overlay give EPIPE if the peer has closed, or if a reset follows its FIN.
func (e *endpoint) isInputIntact(failure error) bool {
	return e.hasEnded.Load() || e.isInputComplete.Load() || errors.Is(failure, syscall.EPIPE)
}

// mayHideFin reports whether conn is a socket that does not tell whether its unread input is complete.
// All that it still yields must then be delivered, even after a failed write.
func (e *endpoint) mayHideFin() bool {
	_, isSocket := e.conn.(*net.TCPConn)
	return isSocket && !hasFullSocketState
}

func (e *endpoint) recordEOF() {
	e.hasEnded.Store(true)
	e.requestCheck()
	if e.stopCounting != nil {
		e.stopCounting()
	}
}

func (e *endpoint) completeOutput() error {
	e.writeMutex.Lock()
	defer e.writeMutex.Unlock()
	e.closesFirst = !e.hasEnded.Load()
	err := closeWrite(e.conn)
	e.isFinQueued.Store(err == nil)
	e.completedAt = time.Now()
	e.isComplete.Store(true)
	e.closeIfDelivered()
	e.requestCheck()
	return err
}

func (e *endpoint) requestCheck() { e.pipe.monitor.requestCheck() }

func (e *endpoint) startClosing() {
	e.isClosing.Store(true)
	e.closeIfDelivered()
	e.requestCheck()
}

// closeIfDelivered closes conn if isClosing, but not before its peer has acknowledged the output.
// A closed socket answers input with RST and drops its queue, which a slow printer may still be reading.
func (e *endpoint) closeIfDelivered() {
	if !e.isClosing.Load() || !e.isComplete.Load() {
		return
	}
	if e.isOutputSettled() {
		e.isClosed.Store(true)
		e.acknowledgeAndClose()
	}
}

// isOutputSettled reports whether waiting would deliver no more of a complete output.
func (e *endpoint) isOutputSettled() bool {
	if state := getOutputState(e.conn); state != outputUnknown {
		return state == OutputIdle
	}
	delivery := e.getDeliveryState()
	return delivery == deliveryProven || delivery == deliveryUnknown && time.Since(e.completedAt) >= PeerTimeout
}

// closeIfComplete leaves a complete output to the kernel, which goes on sending it after the process has exited.
func (e *endpoint) closeIfComplete() {
	if e.isComplete.Load() && getOutputState(e.conn) == OutputPending {
		setMaxBackoff(e.conn, defaultMaxBackoff)
		e.isClosed.Store(true)
		closeConn(e.conn)
	}
}

// discardInput takes the reads until conn ends or is closed, so that a peer that writes before it reads is not blocked.
func (e *endpoint) discardInput(data []byte, err error) (isDone bool) {
	if err != nil {
		return true
	}
	if e.closeIfDelivered(); e.discardedSize.Add(int64(len(data))) > maxDiscardedSize && !e.isClosed.Load() {
		Abort(e.conn)
	}
	return false
}

func (e *endpoint) startDraining() {
	e.isDraining.Store(true)
	_ = e.conn.SetWriteDeadline(time.Now().Add(drainTimeout))
}

func (e *endpoint) write(data []byte) error {
	e.hasUnwrittenData.Store(true)
	e.writeMutex.Lock()
	defer e.writeMutex.Unlock()
	_, err := e.writeLocked(data, e.conn.Write)
	return err
}

// writeLocked takes conn.Write, or a form of it that may return syscall.EAGAIN. It repeats an earlier failure, which a socket reports only once.
func (e *endpoint) writeLocked(data []byte, write func(data []byte) (int, error)) (int, error) {
	if e.writeError != nil {
		return 0, e.writeError
	}
	e.hasUnwrittenData.Store(true)
	if touch := e.pipe.touch; touch != nil {
		touch()
	}
	if e.isDraining.Load() {
		e.startDraining()
	}
	// The first check is for a Write that blocks, and the second for the data that it leaves in the queue.
	e.requestCheck()
	e.writeSequence.Add(1)
	size, err := write(data)
	e.writtenSize.Add(uint64(size))
	if !errors.Is(err, syscall.EAGAIN) {
		e.writeError = err
	}
	e.writeSequence.Add(1)
	e.hasUnwrittenData.Store(err != nil)
	e.requestCheck()
	e.discardedSize.Store(0)
	return size, err
}

// close requires that both directions have ended.
func (e *endpoint) close() {
	if errors.Is(e.writeError, os.ErrDeadlineExceeded) {
		Abort(e.conn)
	}
	e.acknowledgeAndClose()
}

// checkEOF returns nil only if the peer has sent FIN. The kernel reports a reset, a timeout or an
// ICMP error to one system call only; if that was a write, reads return EOF.
func (e *endpoint) checkEOF() error {
	if hasHiddenError(e.conn) {
		return syscall.ECONNRESET
	}
	if e.isInputComplete.Load() || !isDisconnectedSocket(e.conn) {
		return nil
	}
	// A write on a disconnected socket does not block, so neither does this lock.
	e.writeMutex.Lock()
	defer e.writeMutex.Unlock()
	// Linux gives EPIPE for a reset that follows FIN. A deadline takes no error from the socket.
	if errors.Is(e.writeError, syscall.EPIPE) || errors.Is(e.writeError, os.ErrDeadlineExceeded) {
		return nil
	}
	return e.writeError
}

func closeWrite(conn net.Conn) error {
	// The stream is complete, so its queued data must survive the final Close.
	SetResetOnClose(conn, false)
	if halfCloser, ok := conn.(interface{ CloseWrite() error }); ok {
		return halfCloser.CloseWrite()
	}
	return conn.Close()
}
