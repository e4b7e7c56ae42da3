package intercept

import (
	"net/netip"
	"slices"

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
			server, _ := netip.AddrFromSlice(reply.SrcIP)
			client, _ := netip.AddrFromSlice(reply.DstIP)
			if reply.Protocol == unix.IPPROTO_TCP && containsAddress(prefixes, server) {
				connections = append(connections, tunnel.FlowKey{Source: netip.AddrPortFrom(client, reply.DstPort), Destination: netip.AddrPortFrom(server, reply.SrcPort)})
			}
		}
	}
	return connections
}

// The kernel decides on redirection at a UDP flow's first packet, and a later socket with the same port inherits that.
// These functions end such flows. They ignore errors, which mean that there is no such flow, or no conntrack.

// deleteDNSFlows deletes the flows that were redirected, and those that redirects now apply to.
func deleteDNSFlows(redirects []redirect) {
	for _, family := range []netlink.InetFamily{unix.AF_INET, unix.AF_INET6} {
		_, _ = netlink.ConntrackDeleteFilters(netlink.ConntrackTable, family, dnsFlowFilter(redirects))
	}
}

type dnsFlowFilter []redirect

// MatchConntrackFlow implements netlink.CustomConntrackFilter.
func (f dnsFlowFilter) MatchConntrackFlow(flow *netlink.ConntrackFlow) bool {
	isDestination := func(entry redirect) bool {
		return flow.Forward.DstIP.Equal(entry.server.Addr().AsSlice()) && flow.Forward.DstPort == entry.server.Port()
	}
	return flow.Forward.Protocol == unix.IPPROTO_UDP && (flow.Mark&redirectedMark != 0 || slices.ContainsFunc(f, isDestination))
}

// deleteUDPFlow precedes and follows a forwarded query. Otherwise the query could be
// redirected to the tunnel itself, and a later client's could reach the name server.
func deleteUDPFlow(source, destination netip.AddrPort) {
	family, sourceType, destinationType := unix.AF_INET, nl.CTA_IP_V4_SRC, nl.CTA_IP_V4_DST
	if destination.Addr().Is6() {
		family, sourceType, destinationType = unix.AF_INET6, nl.CTA_IP_V6_SRC, nl.CTA_IP_V6_DST
	}
	tuple := nl.NewRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_ORIG, nil)
	addresses := tuple.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_IP, nil)
	addresses.AddRtAttr(sourceType, source.Addr().AsSlice())
	addresses.AddRtAttr(destinationType, destination.Addr().AsSlice())
	ports := tuple.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_PROTO, nil)
	ports.AddRtAttr(nl.CTA_PROTO_NUM, []byte{unix.IPPROTO_UDP})
	ports.AddRtAttr(nl.CTA_PROTO_SRC_PORT, encodeBigEndian(source.Port()))
	ports.AddRtAttr(nl.CTA_PROTO_DST_PORT, encodeBigEndian(destination.Port()))
	request := nl.NewNetlinkRequest(unix.NFNL_SUBSYS_CTNETLINK<<8|nl.IPCTNL_MSG_CT_DELETE, unix.NLM_F_ACK)
	request.AddData(&nl.Nfgenmsg{NfgenFamily: uint8(family), Version: nl.NFNETLINK_V0})
	request.AddData(tuple)
	_, _ = request.Execute(unix.NETLINK_NETFILTER, 0)
}
