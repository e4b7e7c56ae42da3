package relay

import (
	"context"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

const hasHalfOpenProbe = true

// dialHalfOpen sends SYN and waits for SYN-ACK. If the caller closes at once, the server never accepts a
// connection. It needs no privilege: without TCP_QUICKACK the kernel holds back the
// handshake's last ACK for 200 ms, and a zero linger time makes Close send RST first.
func dialHalfOpen(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1, Control: func(_, _ string, rawConn syscall.RawConn) error {
		var optionError error
		err := rawConn.Control(func(descriptor uintptr) {
			optionError = errors.Join(
				unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0),
				unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}))
		})
		return errors.Join(err, optionError)
	}}
	return newSocketDialFunc(&dialer)(ctx, network, address)
}
