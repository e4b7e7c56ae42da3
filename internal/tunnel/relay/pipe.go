// Package relay joins overlay connections to ordinary sockets. It serves the
// host, proxy and tunnel commands and the terminators that a router hosts.
package relay

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/stack"
)

// drainTimeout bounds each write of the data that a connection sent before it stopped
// accepting data. Without it, a receiver that is itself blocked in a write never gets a reset.
const drainTimeout = 2 * time.Second

// watchDelay is how long a connect or a pipe runs before a goroutine watches for its client's reset. Most end sooner.
const watchDelay = 100 * time.Millisecond

// KeepAlive detects a vanished TCP peer after 25 s.
var KeepAlive = net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: 5 * time.Second, Count: 3}

// resetNotifier is a connection whose Done channel is closed when it is reset.
type resetNotifier interface{ Done() <-chan struct{} }

// Pipe copies data in both directions until both have ended, then closes a and b.
//
// EOF on one connection becomes a half-close of the other. A read error or a reset
// aborts both, so that an application never mistakes a truncated stream for a
// complete one. Pipe returns nil only if both directions ended with EOF.
// It calls touch, unless that is nil, whenever data passes.
func Pipe(a, b net.Conn, touch func()) error {
	_, err := runPipe(a, b, touch)
	return err
}

// runPipe is Pipe that also reports whether the first direction to end was the one from a, with EOF.
func runPipe(a, b net.Conn, touch func()) (aEndedFirst bool, err error) {
	SetResetOnClose(a, true)
	SetResetOnClose(b, true)
	first, second := &endpoint{conn: a, touch: touch}, &endpoint{conn: b, touch: touch}
	// A direction that is blocked in a write cannot see that its source was reset.
	stopWatching := watchLater(func(stopped <-chan struct{}) {
		for firstReset, secondReset := getResetChannel(a), getResetChannel(b); firstReset != nil || secondReset != nil; {
			select {
			case <-stopped:
				return
			case <-firstReset:
				firstReset = nil
				second.handlePeerReset()
			case <-secondReset:
				secondReset = nil
				first.handlePeerReset()
			}
		}
	})
	result := make(chan error, 1)
	go func() {
		stack.GrowTo8KiB()
		result <- copyUntilEOF(first, second)
	}()
	err = errors.Join(copyUntilEOF(second, first), <-result)
	stopWatching()
	first.close()
	second.close()
	return second.closesFirst, err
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

// getResetChannel returns nil if conn has none.
func getResetChannel(conn net.Conn) <-chan struct{} {
	if notifier, ok := conn.(resetNotifier); ok {
		return notifier.Done()
	}
	return nil
}

// Abort closes conn so that its peer reads an error instead of EOF.
func Abort(conn net.Conn) {
	if stream, ok := conn.(interface{ Abort() error }); ok {
		_ = stream.Abort()
	}
	SetResetOnClose(conn, true)
	conn.Close()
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

// endpoint is one connection of a Pipe.
type endpoint struct {
	conn  net.Conn
	touch func()
	// isDraining is set once the other connection has refused a write.
	isDraining atomic.Bool
	// isComplete is set once every byte for conn has been written to it.
	isComplete atomic.Bool
	// hasEnded is set once conn has returned EOF.
	hasEnded atomic.Bool
	// closesFirst is set if conn was half-closed before hasEnded. It is valid once both directions have ended.
	closesFirst bool
	// writeMutex is held during each Write and guards writeError.
	writeMutex sync.Mutex
	writeError error
}

// copyUntilEOF does not abort after a write error, because the opposite
// direction may still hold a reply that destination sent before it closed.
func copyUntilEOF(destination, source *endpoint) error {
	buffer := readBuffer{isStream: true}
	defer buffer.release()
	for {
		data, err := buffer.read(source.conn)
		if len(data) > 0 {
			if err := destination.write(data); err != nil {
				source.startDraining()
				return err
			}
		}
		if errors.Is(err, io.EOF) {
			if err = source.checkEOF(); err == nil {
				source.hasEnded.Store(true)
				destination.closesFirst = !destination.hasEnded.Load()
				err = closeWrite(destination.conn)
				destination.isComplete.Store(true)
				return err
			}
		}
		if err != nil {
			Abort(destination.conn)
			Abort(source.conn)
			return err
		}
	}
}

// handlePeerReset keeps a complete stream in the socket's queue, where a slow printer may still be reading it.
func (e *endpoint) handlePeerReset() {
	if e.isComplete.Load() {
		e.conn.Close()
	} else {
		Abort(e.conn)
	}
}

func (e *endpoint) startDraining() {
	e.isDraining.Store(true)
	_ = e.conn.SetWriteDeadline(time.Now().Add(drainTimeout))
}

func (e *endpoint) write(data []byte) error {
	if e.touch != nil {
		e.touch()
	}
	if e.isDraining.Load() {
		e.startDraining()
	}
	e.writeMutex.Lock()
	defer e.writeMutex.Unlock()
	_, e.writeError = e.conn.Write(data)
	return e.writeError
}

// close requires that both directions have ended.
func (e *endpoint) close() {
	if errors.Is(e.writeError, os.ErrDeadlineExceeded) {
		Abort(e.conn)
	}
	e.conn.Close()
}

// checkEOF returns nil only if the peer has sent FIN. The kernel reports a reset, a timeout or an
// ICMP error to one system call only; if that was a write, reads return EOF.
func (e *endpoint) checkEOF() error {
	if !isDisconnectedSocket(e.conn) {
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
