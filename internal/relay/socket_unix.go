//go:build unix

package relay

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"

	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

type socketHandle = int

const optionUrgentInline = syscall.SO_OOBINLINE

// readSocket holds the buffer only during the system call, unless that returns data.
func (b *readBuffer) readSocket(conn net.Conn) (data []byte, isSocket bool, err error) {
	_, isStream := conn.(*net.TCPConn)
	if _, isDatagram := conn.(*net.UDPConn); !isStream && !isDatagram {
		return nil, false, nil
	}
	rawConn, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, true, err
	}
	var byteCount int
	var readError error
	err = rawConn.Read(func(descriptor uintptr) (isDone bool) {
		for readError = syscall.EINTR; errors.Is(readError, syscall.EINTR); {
			byteCount, readError = transport.ReadSocket(int(descriptor), b.acquire())
		}
		if errors.Is(readError, syscall.EAGAIN) {
			b.release()
			return b.isNonBlocking
		}
		return true
	})
	switch {
	case err != nil:
		return nil, true, err
	case errors.Is(readError, syscall.EAGAIN):
		return nil, true, readError
	case readError != nil:
		return nil, true, os.NewSyscallError("read", readError)
	case byteCount == 0 && isStream:
		return nil, true, io.EOF
	}
	return (*b.data)[:byteCount], true, nil
}

// tryWriteSocket is TryWrite. It returns syscall.EAGAIN if conn is no socket.
func tryWriteSocket(conn net.Conn, data []byte) (size int, err error) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return 0, syscall.EAGAIN
	}
	rawConn, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	var writeError error
	err = rawConn.Write(func(descriptor uintptr) (isDone bool) {
		size, writeError = transport.WriteSocket(int(descriptor), data)
		return true
	})
	switch {
	case err != nil:
		return 0, err
	case writeError == nil && size == len(data):
		return size, nil
	case writeError == nil, errors.Is(writeError, syscall.EAGAIN), errors.Is(writeError, syscall.EINTR):
		return max(size, 0), syscall.EAGAIN
	}
	return 0, os.NewSyscallError("write", writeError)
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

// hasHiddenError returns false, because the kernel reports each failure to some call.
func hasHiddenError(net.Conn) bool { return false }

// isPortUnreachable reports whether the peer's machine has answered that nothing listens.
func isPortUnreachable(err error) bool { return errors.Is(err, syscall.ECONNREFUSED) }

// isHostUnreachable reports whether a router or a firewall has answered that a datagram cannot pass.
func isHostUnreachable(err error) bool {
	code, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.EHOSTUNREACH, syscall.ENETUNREACH, syscall.EHOSTDOWN, syscall.ENOPROTOOPT, syscall.EACCES}, code)
}

// isTransientICMPError reports whether a UDP socket's error describes only one earlier datagram.
func isTransientICMPError(err error) bool {
	return errors.Is(err, syscall.EMSGSIZE) || errors.Is(err, syscall.EPROTO)
}

// disableBroadcast undoes Go's default for a UDP socket, so that it cannot send to a subnet's broadcast address.
func disableBroadcast(descriptor uintptr) {
	_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_BROADCAST, 0)
}
