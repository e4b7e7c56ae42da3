package relay

import (
	"net"

	"golang.org/x/sys/unix"
)

// enableICMPErrors makes a connected UDP socket report an unreachable host or network, which Linux otherwise hides.
func enableICMPErrors(conn net.Conn) {
	controlSocket(conn, func(descriptor int) {
		// A socket refuses the option of the other IP version.
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_RECVERR, 1)
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_RECVERR, 1)
	})
}

// clearErrorQueue drops the details of reported errors, which would fill the socket's receive buffer.
func clearErrorQueue(conn net.Conn) {
	controlSocket(conn, func(descriptor int) {
		for err := error(nil); err == nil; {
			_, _, _, _, err = unix.Recvmsg(descriptor, make([]byte, 1), nil, unix.MSG_ERRQUEUE|unix.MSG_DONTWAIT)
		}
	})
}
