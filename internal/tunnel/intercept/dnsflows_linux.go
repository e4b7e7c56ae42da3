package intercept

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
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
	original, isFound := findOppositeTuple(protocol, nl.CTA_TUPLE_REPLY, local, client)
	return original.Destination, isFound && original.Destination != removeZone(local)
}

// findOppositeTuple returns the other tuple of the conntrack entry whose tuple of tupleType leads from source to destination.
func findOppositeTuple(protocol byte, tupleType int, source, destination netip.AddrPort) (opposite tunnel.FlowKey, isFound bool) {
	messages, _ := requestFlow(nl.IPCTNL_MSG_CT_GET, tupleType, protocol, source, destination)
	if len(messages) == 0 || len(messages[0]) < nl.SizeofNfgenmsg {
		return opposite, false
	}
	tuple := findAttribute(messages[0][nl.SizeofNfgenmsg:], uint16(nl.CTA_TUPLE_ORIG+nl.CTA_TUPLE_REPLY-tupleType))
	readEndpoint := func(addressType, portType uint16) netip.AddrPort {
		ip, _ := netip.AddrFromSlice(findAttribute(tuple, nl.CTA_TUPLE_IP, addressType))
		if port := findAttribute(tuple, nl.CTA_TUPLE_PROTO, portType); len(port) == 2 {
			return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(port))
		}
		return netip.AddrPort{}
	}
	sourceType, destinationType := getAddressAttributes(source.Addr())
	opposite.Source, opposite.Destination = readEndpoint(sourceType, nl.CTA_PROTO_SRC_PORT), readEndpoint(destinationType, nl.CTA_PROTO_DST_PORT)
	return opposite, opposite.Source.IsValid() && opposite.Destination.IsValid()
}

// redirectUDPFlow creates the conntrack entry that a redirection of query to local would have, unless
// query has one. It returns the addresses with which a socket would have received the query.
func redirectUDPFlow(query tunnel.FlowKey, local netip.AddrPort) (received tunnel.FlowKey, isRedirected bool) {
	// These are from linux/netfilter/nfnetlink_conntrack.h.
	const destinationNAT, natIPv4Address, natPorts, natIPv6Address, firstPort = 13, 1, 3, 4, 1
	const timeoutSeconds = 30
	translation := nl.NewRtAttr(unix.NLA_F_NESTED|destinationNAT, nil)
	if local.Addr().Is4() {
		translation.AddRtAttr(natIPv4Address, local.Addr().AsSlice())
	} else {
		translation.AddRtAttr(natIPv6Address, local.Addr().AsSlice())
	}
	translation.AddRtAttr(unix.NLA_F_NESTED|natPorts, nil).AddRtAttr(firstPort, encodeBigEndian(local.Port()))
	// The forward rules have accepted the flow. As an established one, a further query of its socket passes the input rules before the first reply.
	// Kernels differ in whether a new entry is already confirmed here, and refuse a status that changes that bit.
	const seenReply, confirmed = 1 << 1, 1 << 3
	for _, status := range []uint32{seenReply | confirmed, seenReply} {
		_, err := requestFlow(nl.IPCTNL_MSG_CT_NEW, nl.CTA_TUPLE_ORIG, unix.IPPROTO_UDP, query.Source, query.Destination,
			encodeTuple(nl.CTA_TUPLE_REPLY, unix.IPPROTO_UDP, query.Destination, query.Source), translation,
			nl.NewRtAttr(nl.CTA_TIMEOUT, nl.BEUint32Attr(timeoutSeconds)), nl.NewRtAttr(nl.CTA_MARK, nl.BEUint32Attr(redirectedMark)),
			nl.NewRtAttr(nl.CTA_STATUS, nl.BEUint32Attr(status)))
		if !errors.Is(err, unix.EBUSY) {
			break
		}
	}
	// The kernel changes the client's port if that has a flow to another server.
	reply, isFound := findOppositeTuple(unix.IPPROTO_UDP, nl.CTA_TUPLE_ORIG, query.Source, query.Destination)
	if isFound && reply.Source == query.Destination {
		// This entry predates the redirection, and the client's next attempt gets a new one.
		deleteUDPFlow(query.Source, query.Destination)
	}
	return tunnel.FlowKey{Source: reply.Destination, Destination: reply.Source}, isFound && reply.Source.Port() == local.Port()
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

func getAddressAttributes(ip netip.Addr) (sourceType, destinationType uint16) {
	if ip.Is6() {
		return nl.CTA_IP_V6_SRC, nl.CTA_IP_V6_DST
	}
	return nl.CTA_IP_V4_SRC, nl.CTA_IP_V4_DST
}

func encodeTuple(tupleType int, protocol byte, source, destination netip.AddrPort) *nl.RtAttr {
	sourceType, destinationType := getAddressAttributes(destination.Addr())
	tuple := nl.NewRtAttr(unix.NLA_F_NESTED|tupleType, nil)
	addresses := tuple.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_IP, nil)
	addresses.AddRtAttr(int(sourceType), source.Addr().AsSlice())
	addresses.AddRtAttr(int(destinationType), destination.Addr().AsSlice())
	ports := tuple.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_PROTO, nil)
	ports.AddRtAttr(nl.CTA_PROTO_NUM, []byte{protocol})
	ports.AddRtAttr(nl.CTA_PROTO_SRC_PORT, encodeBigEndian(source.Port()))
	ports.AddRtAttr(nl.CTA_PROTO_DST_PORT, encodeBigEndian(destination.Port()))
	return tuple
}

// requestFlow sends a message about the conntrack entry whose tuple of tupleType leads from source to destination.
func requestFlow(messageType, tupleType int, protocol byte, source, destination netip.AddrPort, attributes ...nl.NetlinkRequestData) ([][]byte, error) {
	flags := unix.NLM_F_ACK
	if messageType == nl.IPCTNL_MSG_CT_NEW {
		flags |= unix.NLM_F_CREATE | unix.NLM_F_EXCL
	}
	request := nl.NewNetlinkRequest(unix.NFNL_SUBSYS_CTNETLINK<<8|messageType, flags)
	request.AddData(&nl.Nfgenmsg{NfgenFamily: getIPVersion(destination.Addr()).protocol, Version: nl.NFNETLINK_V0})
	request.AddData(encodeTuple(tupleType, protocol, source, destination))
	request.Data = append(request.Data, attributes...)
	return request.Execute(unix.NETLINK_NETFILTER, 0)
}
