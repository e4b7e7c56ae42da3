package relay

import (
	"context"
	"errors"
	"net"
	"syscall"

	"github.com/wirrin-logistics/holdfast/internal/system/resources"
)

// ListenTCP returns a listener whose connections are prepared for StartPipe. They inherit SetResetOnClose,
// so that one which the process has accepted and not yet served reads a reset after a crash.
func ListenTCP(ctx context.Context, hostPort string) (net.Listener, error) {
	config := net.ListenConfig{KeepAliveConfig: KeepAlive, Control: func(network, address string, rawConn syscall.RawConn) error {
		return errors.Join(PrepareSocket(network, address, rawConn), enableResetOnClose(rawConn))
	}}
	// Go's default is MPTCP where the kernel has it, and such a listener passes no SO_OOBINLINE to its connections.
	config.SetMultipathTCP(false)
	return config.Listen(ctx, "tcp", hostPort)
}

// PrepareSocket is the Control function of a relayed socket or of its listener.
// It keeps a TCP urgent byte in the stream, from which the kernel would otherwise remove it.
func PrepareSocket(network, address string, rawConn syscall.RawConn) error {
	return errors.Join(LimitSegmentSize(network, address, rawConn), rawConn.Control(func(descriptor uintptr) {
		// A UDP socket may refuse the option, and needs none.
		_ = syscall.SetsockoptInt(socketHandle(descriptor), syscall.SOL_SOCKET, optionUrgentInline, 1)
	}))
}

// prepareServerSocket applies SetResetOnClose before the connect. A canceled dial closes
// a socket that may have just connected, and its FIN would read as a complete, empty request.
func prepareServerSocket(network, address string, rawConn syscall.RawConn) error {
	if err := resources.CheckHeadroom(rawConn); err != nil {
		return err
	}
	return errors.Join(PrepareSocket(network, address, rawConn), prepareOutgoingSocket(rawConn), enableResetOnClose(rawConn))
}

func enableResetOnClose(rawConn syscall.RawConn) error {
	return rawConn.Control(func(descriptor uintptr) {
		_ = syscall.SetsockoptLinger(socketHandle(descriptor), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
	})
}

// controlSocket calls control with the descriptor of conn, if that is an open socket.
func controlSocket(conn net.Conn, control func(descriptor socketHandle)) {
	if socket, isSocket := conn.(syscall.Conn); isSocket {
		if rawConn, err := socket.SyscallConn(); err == nil {
			_ = rawConn.Control(func(descriptor uintptr) { control(socketHandle(descriptor)) })
		}
	}
}
