package wire

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// socketBufferSize bounds the requests that share one read, and so one write.
const socketBufferSize = 32 << 10

var socketBuffers = sync.Pool{New: func() any { return new([socketBufferSize]byte) }}

// socketReader takes everything that a socket holds in one system call, where
// crypto/tls would take about a kilobyte. It holds no buffer while it waits.
type socketReader struct {
	// raw is nil if the connection is not a socket.
	raw        syscall.RawConn
	tryReceive func(descriptor uintptr) (done bool)
	buffer     *[socketBufferSize]byte
	unread     []byte
	err        error
}

func (r *socketReader) attach(conn net.Conn) {
	if socket, ok := conn.(*net.TCPConn); ok {
		// SyscallConn fails only for a nil connection.
		r.raw, _ = socket.SyscallConn()
		r.tryReceive = r.readDescriptor
	}
}

func (r *socketReader) hasUnread() bool { return len(r.unread) > 0 }

func (r *socketReader) read(conn net.Conn, output []byte) (int, error) {
	if r.raw == nil {
		return conn.Read(output)
	}
	if !r.hasUnread() {
		if err := r.raw.Read(r.tryReceive); err != nil {
			return 0, err
		}
		if r.err != nil {
			return 0, r.err
		}
	}
	size := copy(output, r.unread)
	if r.unread = r.unread[size:]; !r.hasUnread() {
		socketBuffers.Put(r.buffer)
		r.buffer, r.unread = nil, nil
	}
	return size, nil
}

func (r *socketReader) readDescriptor(descriptor uintptr) (done bool) {
	buffer := socketBuffers.Get().(*[socketBufferSize]byte)
	size, err := syscall.Read(int(descriptor), buffer[:])
	for err == syscall.EINTR {
		size, err = syscall.Read(int(descriptor), buffer[:])
	}
	if size > 0 {
		r.buffer, r.unread = buffer, buffer[:size]
		return true
	}
	socketBuffers.Put(buffer)
	switch err {
	case syscall.EAGAIN:
		return false
	case nil:
		r.err = io.EOF
	default:
		r.err = os.NewSyscallError("read", err)
	}
	return true
}
