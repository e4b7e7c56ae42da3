package relay

import (
	"errors"
	"net"
	"syscall"
)

// readSocket declines, because overlapped I/O needs its buffer while it waits.
func (*readBuffer) readSocket(net.Conn) (data []byte, isSocket bool, err error) {
	return nil, false, nil
}

// isDisconnectedSocket returns false, because Windows reports a reset to every later call.
func isDisconnectedSocket(net.Conn) bool { return false }

// isICMPError reports whether a UDP socket's error describes one earlier datagram.
func isICMPError(err error) bool { return errors.Is(err, syscall.WSAECONNRESET) }
