// Package tunnel connects unmodified TCP applications to the overlay.
package tunnel

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
)

const bufferSize = 32 << 10

var bufferPool = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// Pipe copies data in both directions until both have ended, then closes a and b.
//
// EOF on one connection becomes a half-close of the other. A read error aborts
// both, so that an application never mistakes a truncated stream for a complete
// one. Pipe returns nil only if both directions ended with EOF.
func Pipe(a, b net.Conn) error {
	setResetOnClose(a, true)
	setResetOnClose(b, true)
	first, second := &endpoint{conn: a}, &endpoint{conn: b}
	reverseResult := make(chan error, 1)
	go func() { reverseResult <- copyUntilEOF(first, second) }()
	err := errors.Join(copyUntilEOF(second, first), <-reverseResult)
	a.Close()
	b.Close()
	return err
}

// Abort closes conn so that its peer reads an error instead of EOF.
func Abort(conn net.Conn) {
	if stream, ok := conn.(interface{ Abort() error }); ok {
		_ = stream.Abort()
	}
	setResetOnClose(conn, true)
	conn.Close()
}

// setResetOnClose selects whether closing a TCP socket sends RST and discards
// its queued data. It also applies when the kernel closes the sockets of a
// killed process, where the default FIN would look like the end of the stream.
func setResetOnClose(conn net.Conn, enabled bool) {
	lingerSeconds := -1
	if enabled {
		lingerSeconds = 0
	}
	if socket, ok := conn.(interface{ SetLinger(int) error }); ok {
		_ = socket.SetLinger(lingerSeconds)
	}
}

type endpoint struct {
	conn net.Conn
	// writeMutex is held during each Write and guards writeError.
	writeMutex sync.Mutex
	writeError error
}

// copyUntilEOF does not abort after a write error, because the opposite
// direction may still hold a reply that destination sent before it closed.
func copyUntilEOF(destination, source *endpoint) error {
	buffer := bufferPool.Get().(*[bufferSize]byte)
	defer bufferPool.Put(buffer)
	for {
		byteCount, err := source.conn.Read(buffer[:])
		if byteCount > 0 {
			if err := destination.write(buffer[:byteCount]); err != nil {
				return err
			}
		}
		if errors.Is(err, io.EOF) {
			if err = source.checkReset(); err == nil {
				return closeWrite(destination.conn)
			}
		}
		if err != nil {
			Abort(destination.conn)
			Abort(source.conn)
			return err
		}
	}
}

func (e *endpoint) write(data []byte) error {
	e.writeMutex.Lock()
	defer e.writeMutex.Unlock()
	_, e.writeError = e.conn.Write(data)
	return e.writeError
}

// checkReset distinguishes a real EOF from a TCP reset. The kernel reports
// ECONNRESET to one system call only; if that was a write, reads return EOF.
func (e *endpoint) checkReset() error {
	if !isDisconnectedSocket(e.conn) {
		return nil
	}
	// A write on a disconnected socket does not block, so neither does this lock.
	e.writeMutex.Lock()
	defer e.writeMutex.Unlock()
	if errors.Is(e.writeError, syscall.ECONNRESET) {
		return e.writeError
	}
	return nil
}

func isDisconnectedSocket(conn net.Conn) bool {
	socket, ok := conn.(*net.TCPConn)
	if !ok {
		return false
	}
	rawConn, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	var peerError error
	err = rawConn.Control(func(descriptor uintptr) { _, peerError = syscall.Getpeername(int(descriptor)) })
	return err == nil && peerError != nil
}

func closeWrite(conn net.Conn) error {
	// The stream is complete, so its queued data must survive the final Close.
	setResetOnClose(conn, false)
	if halfCloser, ok := conn.(interface{ CloseWrite() error }); ok {
		return halfCloser.CloseWrite()
	}
	return conn.Close()
}
