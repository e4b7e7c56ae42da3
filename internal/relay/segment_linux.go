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

const canReuseClosedPorts = true

// bindReusablePort lets a later socket bind this one's port in TIME_WAIT, and binds port unless that is 0. Linux lets the connect of a bound
// socket replace such a connection if it had TCP timestamps, by which the peer tells old segments from new ones (RFC 6191).
func bindReusablePort(family string, rawConn syscall.RawConn, port uint16) error {
	return rawConn.Control(func(descriptor uintptr) {
		if unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) != nil || port == 0 {
			return
		}
		var local unix.Sockaddr = &unix.SockaddrInet4{Port: int(port)}
		if family == "tcp6" {
			local = &unix.SockaddrInet6{Port: int(port)}
		}
		// If another program has the port, the connect selects a free one.
		_ = unix.Bind(int(descriptor), local)
	})
}
