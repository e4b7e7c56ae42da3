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

// clearErrorQueue drops the details of reported errors, which would fill the socket's receive buffer. It counts those that ICMP has caused.
func clearErrorQueue(conn net.Conn) (icmpErrorCount int) {
	// originOffset locates ee_origin in a struct sock_extended_err.
	const originOffset = 4
	controlSocket(conn, func(descriptor int) {
		control := make([]byte, 128)
		for {
			_, controlSize, _, _, err := unix.Recvmsg(descriptor, make([]byte, 1), control, unix.MSG_ERRQUEUE|unix.MSG_DONTWAIT)
			if err != nil {
				return
			}
			messages, _ := unix.ParseSocketControlMessage(control[:controlSize])
			if len(messages) > 0 && len(messages[0].Data) > originOffset {
				if origin := messages[0].Data[originOffset]; origin == unix.SO_EE_ORIGIN_ICMP || origin == unix.SO_EE_ORIGIN_ICMP6 {
					icmpErrorCount++
				}
			}
		}
	})
	return icmpErrorCount
}
