package relay

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/windows"
)

type socketHandle = syscall.Handle

// optionUrgentInline is SO_OOBINLINE of Winsock.
const optionUrgentInline = 0x100

// readSocket declines, because overlapped I/O needs its buffer while it waits.
func (*readBuffer) readSocket(net.Conn) (data []byte, isSocket bool, err error) {
	return nil, false, nil
}

// tryWriteSocket declines, because Go's sockets have no call that does not block.
func tryWriteSocket(net.Conn, []byte) (int, error) { return 0, syscall.EAGAIN }

// isDisconnectedSocket returns false, because Windows reports a reset to every later call.
func isDisconnectedSocket(net.Conn) bool { return false }

// isPortUnreachable reports whether the peer's machine has answered that nothing listens.
func isPortUnreachable(err error) bool {
	return errors.Is(err, windows.WSAECONNREFUSED) || errors.Is(err, windows.WSAECONNRESET)
}

// isHostUnreachable reports whether a router or a firewall has answered that a datagram cannot pass.
func isHostUnreachable(err error) bool {
	return errors.Is(err, windows.WSAEHOSTUNREACH) || errors.Is(err, windows.WSAENETUNREACH)
}

// isTransientICMPError reports whether a UDP socket's error describes only one earlier datagram.
func isTransientICMPError(err error) bool { return errors.Is(err, windows.WSAENETRESET) }

// disableBroadcast undoes Go's default for a UDP socket, so that it cannot send to a subnet's broadcast address.
func disableBroadcast(descriptor uintptr) {
	_ = windows.SetsockoptInt(windows.Handle(descriptor), windows.SOL_SOCKET, windows.SO_BROADCAST, 0)
}
