package netdial

import (
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// safeSegmentSize makes packets of at most 1,280 bytes, which every IPv6 path and nearly every tunnel carries.
	safeSegmentSize = 1220
	ethernetMTU     = 1500
)

// limitSegmentSize lowers the segment size of both directions before socket connects to address. A path that drops
// larger packets and sends no ICMP error would stall the connection at any time, and TCP cannot lower the size later.
// Loopback and private networks with jumbo frames keep theirs. journal/blocked-handshakes.md has the alternatives.
func limitSegmentSize(address string, socket syscall.RawConn, control ControlFunc) {
	peer, _ := netip.ParseAddrPort(address)
	if peer.Addr().IsLoopback() || !isPublic(peer.Addr()) && findRouteMTU(peer, control) > ethernetMTU {
		return
	}
	_ = socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, safeSegmentSize)
	})
}

// sharedAddresses is the range of RFC 6598, which clusters of containers use too.
var sharedAddresses = netip.MustParsePrefix("100.64.0.0/10")

func isPublic(ip netip.Addr) bool {
	return ip.IsGlobalUnicast() && !ip.IsPrivate() && !sharedAddresses.Contains(ip.Unmap())
}

// findRouteMTU returns 0 after an error. It sends nothing.
func findRouteMTU(peer netip.AddrPort, control ControlFunc) (mtu int) {
	conn, err := (&net.Dialer{Control: control}).Dial("udp", peer.String())
	if err != nil {
		return 0
	}
	defer conn.Close()
	level, option := unix.IPPROTO_IPV6, unix.IPV6_MTU
	if peer.Addr().Unmap().Is4() {
		level, option = unix.IPPROTO_IP, unix.IP_MTU
	}
	if socket, err := conn.(*net.UDPConn).SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) { mtu, _ = unix.GetsockoptInt(int(descriptor), level, option) })
	}
	return mtu
}
