//go:build unix && !linux

package relay

import (
	"errors"
	"syscall"
)

// hasPendingReadError leaves the error to the next read. Go's sockets do not block.
func hasPendingReadError(descriptor socketHandle) bool {
	_, _, err := syscall.Recvfrom(descriptor, make([]byte, 1), syscall.MSG_PEEK)
	return err != nil && !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EINTR)
}
