package intercept

import (
	"net"

	"golang.org/x/sys/unix"
)

// allowFragmentation sends IPv4 replies without the DF flag. An ICMP error about a redirected reply is outside
// the reply's conntrackZone, so conn would never learn the path MTU.
func allowFragmentation(conn *net.UDPConn) {
	if rawConn, err := conn.SyscallConn(); err == nil {
		_ = rawConn.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DONT)
		})
	}
}
