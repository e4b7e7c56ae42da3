package intercept

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

// The kernel decides on redirection at a flow's first packet, and a later socket with the same port inherits that.
// The functions that delete such flows ignore errors, which mean that there is no such flow, or no conntrack.

// flowFilter selects the flows to delete.
type flowFilter func(flow *netlink.ConntrackFlow) bool

// MatchConntrackFlow implements netlink.CustomConntrackFilter.
func (f flowFilter) MatchConntrackFlow(flow *netlink.ConntrackFlow) bool { return f(flow) }

func deleteFlows(filter flowFilter) {
	for _, family := range []netlink.InetFamily{unix.AF_INET, unix.AF_INET6} {
		_, _ = netlink.ConntrackDeleteFilters(netlink.ConntrackTable, family, filter)
	}
}

// deleteUnredirectedFlows deletes the flows that reach port 53 or one of servers directly.
func deleteUnredirectedFlows(servers []netip.AddrPort) {
	deleteFlows(func(flow *netlink.ConntrackFlow) bool {
		ip, _ := netip.AddrFromSlice(flow.Forward.DstIP)
		isQuery := flow.Forward.DstPort == dnsPort || slices.Contains(servers, netip.AddrPortFrom(ip.Unmap(), flow.Forward.DstPort))
		return isQuery && flow.Mark&redirectedMark == 0
	})
}

// deleteRedirectedFlows deletes the flows that lead to ports.
func deleteRedirectedFlows(ports redirectPorts) {
	deleteFlows(func(flow *netlink.ConntrackFlow) bool {
		return flow.Mark&redirectedMark != 0 && flow.Reverse.SrcPort == ports.getPort(flow.Reverse.Protocol)
	})
}

// deleteAbandonedFlows deletes the UDP flows that were redirected to a process which has ended.
func deleteAbandonedFlows() {
	// Whichever process reads the device serves these two.
	isClosed := map[uint16]bool{dnsPort: false, forwardedQueryPort: false}
	deleteFlows(func(flow *netlink.ConntrackFlow) bool {
		if flow.Mark&redirectedMark == 0 || flow.Reverse.Protocol != unix.IPPROTO_UDP {
			return false
		}
		port := flow.Reverse.SrcPort
		if _, isKnown := isClosed[port]; !isKnown {
			socket, err := net.ListenPacket(address.UDP, ":"+strconv.Itoa(int(port)))
			if isClosed[port] = err == nil; err == nil {
				socket.Close()
			}
		}
		return isClosed[port]
	})
}

// deleteUDPFlow precedes and follows a forwarded query. Otherwise the query could be
// redirected to the tunnel itself, and a later client's could reach the name server.
func deleteUDPFlow(source, destination netip.AddrPort) {
	_, _ = requestFlow(nl.IPCTNL_MSG_CT_DELETE, nl.CTA_TUPLE_ORIG, unix.IPPROTO_UDP, source, destination)
}

// findOriginalDestination returns where client has sent what arrives at local, or false if that was not redirected.
func findOriginalDestination(network string, client, local netip.AddrPort) (netip.AddrPort, bool) {
	protocol := byte(unix.IPPROTO_UDP)
	if network == address.TCP {
		protocol = unix.IPPROTO_TCP
	}
	messages, _ := requestFlow(nl.IPCTNL_MSG_CT_GET, nl.CTA_TUPLE_REPLY, protocol, local, client)
	if len(messages) == 0 || len(messages[0]) < nl.SizeofNfgenmsg {
		return netip.AddrPort{}, false
	}
	flow := messages[0][nl.SizeofNfgenmsg:]
	addressType := uint16(nl.CTA_IP_V4_DST)
	if client.Addr().Is6() {
		addressType = nl.CTA_IP_V6_DST
	}
	ip, hasAddress := netip.AddrFromSlice(findAttribute(flow, nl.CTA_TUPLE_ORIG, nl.CTA_TUPLE_IP, addressType))
	port := findAttribute(flow, nl.CTA_TUPLE_ORIG, nl.CTA_TUPLE_PROTO, nl.CTA_PROTO_DST_PORT)
	if !hasAddress || len(port) != 2 {
		return netip.AddrPort{}, false
	}
	original := netip.AddrPortFrom(ip, binary.BigEndian.Uint16(port))
	return original, original != removeZone(local)
}

// findAttribute returns the value at a path of nested netlink attributes, or nil.
func findAttribute(encoded []byte, path ...uint16) []byte {
	if len(path) == 0 {
		return encoded
	}
	attributes, _ := nl.ParseRouteAttr(encoded)
	for _, attribute := range attributes {
		if attribute.Attr.Type&nl.NLA_TYPE_MASK == path[0] {
			return findAttribute(attribute.Value, path[1:]...)
		}
	}
	return nil
}

// requestFlow sends a message about the conntrack entry whose tuple of tupleType leads from source to destination.
func requestFlow(messageType, tupleType int, protocol byte, source, destination netip.AddrPort) ([][]byte, error) {
	family, sourceType, destinationType := unix.AF_INET, nl.CTA_IP_V4_SRC, nl.CTA_IP_V4_DST
	if destination.Addr().Is6() {
		family, sourceType, destinationType = unix.AF_INET6, nl.CTA_IP_V6_SRC, nl.CTA_IP_V6_DST
	}
	tuple := nl.NewRtAttr(unix.NLA_F_NESTED|tupleType, nil)
	addresses := tuple.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_IP, nil)
	addresses.AddRtAttr(sourceType, source.Addr().AsSlice())
	addresses.AddRtAttr(destinationType, destination.Addr().AsSlice())
	ports := tuple.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_PROTO, nil)
	ports.AddRtAttr(nl.CTA_PROTO_NUM, []byte{protocol})
	ports.AddRtAttr(nl.CTA_PROTO_SRC_PORT, encodeBigEndian(source.Port()))
	ports.AddRtAttr(nl.CTA_PROTO_DST_PORT, encodeBigEndian(destination.Port()))
	request := nl.NewNetlinkRequest(unix.NFNL_SUBSYS_CTNETLINK<<8|messageType, unix.NLM_F_ACK)
	request.AddData(&nl.Nfgenmsg{NfgenFamily: uint8(family), Version: nl.NFNETLINK_V0})
	request.AddData(tuple)
	return request.Execute(unix.NETLINK_NETFILTER, 0)
}
