package intercept

import (
	"cmp"
	"net/netip"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/tunnel"
)

// ListConnections reads the addresses of each reply, which are those that the device sees after NAT.
func (s *linuxSystem) ListConnections() (connections []tunnel.FlowKey) {
	prefixes, _ := s.ListRoutes()
	for _, family := range []netlink.InetFamily{unix.AF_INET, unix.AF_INET6} {
		flows, _ := netlink.ConntrackTableList(netlink.ConntrackTable, family)
		for _, flow := range flows {
			reply := flow.Reverse
			// The entry of a half-closed connection expires, and the tunnel's keepalive creates it again.
			if flow.Mark&reversedMark != 0 {
				reply = flow.Forward
			}
			server, _ := netip.AddrFromSlice(reply.SrcIP)
			client, _ := netip.AddrFromSlice(reply.DstIP)
			if reply.Protocol == unix.IPPROTO_TCP && containsAddress(prefixes, server) {
				connections = append(connections, tunnel.FlowKey{Source: netip.AddrPortFrom(client, reply.DstPort), Destination: netip.AddrPortFrom(server, reply.SrcPort)})
			}
		}
	}
	return connections
}

// FindClient asks conntrack only if the machine forwards packets, and the source is its own.
func (s *linuxSystem) FindClient(connection tunnel.FlowKey) netip.AddrPort {
	if !s.isForwarding.Load() || !tunnel.IsLocalAddress(connection.Source.Addr()) {
		return connection.Source
	}
	original, _ := flowTuple{defaultZone, unix.IPPROTO_TCP, nl.CTA_TUPLE_REPLY, connection.Destination, connection.Source}.findOpposite()
	return cmp.Or(original.Source, connection.Source)
}
