package relay

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// maxSegmentSize is above Ethernet's, so it matters only on loopback.
const maxSegmentSize = 7000

// LimitSegmentSize is the Control function of a relayed socket. Linux sizes a send
// buffer in segments, so on loopback each stream that waits for a slow line would hold 3.9 MB
// in its application's socket. A few hundred of them put all of TCP under memory pressure.
func LimitSegmentSize(_, _ string, rawConn syscall.RawConn) error {
	return rawConn.Control(func(descriptor uintptr) {
		// A UDP socket refuses the option, and needs none.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, maxSegmentSize)
	})
}

// prepareOutgoingSocket selects the ports of a connection to a server. By default Linux tries every even port
// before an odd one, so with half of the ports in use each connect takes milliseconds. A port range, even the widest, turns that off (Linux 6.8).
func prepareOutgoingSocket(rawConn syscall.RawConn) error {
	return rawConn.Control(func(descriptor uintptr) {
		// The value has the lower bound in its low half, and 0 for no upper bound. The system's range still applies.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, 1)
	})
}
