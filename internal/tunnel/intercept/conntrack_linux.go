package intercept

import (
	"net/netip"

	"github.com/vishvananda/netlink"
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
			server, _ := netip.AddrFromSlice(reply.SrcIP)
			client, _ := netip.AddrFromSlice(reply.DstIP)
			if reply.Protocol == unix.IPPROTO_TCP && containsAddress(prefixes, server) {
				connections = append(connections, tunnel.FlowKey{Source: netip.AddrPortFrom(client, reply.DstPort), Destination: netip.AddrPortFrom(server, reply.SrcPort)})
			}
		}
	}
	return connections
}
