package relay

import (
	"errors"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTimeoutConsumedByWriteIsNotEOF(t *testing.T) {
	listener := listenLoopback(t)
	socket := dialListener(t, listener)
	// The peer never reads, so the kernel ends the connection with ETIMEDOUT, as it does for a vanished one.
	_ = mustSucceed(socket.SyscallConn()).Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 100)
	})
	if err := copyAfterFailedWrite(socket, dialListener(t, listener), make([]byte, 1<<20)); !errors.Is(err, syscall.ETIMEDOUT) {
		t.Errorf("error = %v, expected ETIMEDOUT", err)
	}
}
