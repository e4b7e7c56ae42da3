package intercept

import (
	"encoding/binary"
	"errors"
	"net/netip"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
)

// findOriginalFlow returns the addresses before NAT of what arrives at local from client, or false if conntrack has no entry.
func findOriginalFlow(network string, zone conntrackZone, client, local netip.AddrPort) (tunnel.FlowKey, bool) {
	protocol := byte(unix.IPPROTO_UDP)
	if network == address.TCP {
		protocol = unix.IPPROTO_TCP
	}
	return flowTuple{zone, protocol, nl.CTA_TUPLE_REPLY, local, client}.findOpposite()
}

// flowTuple identifies a conntrack entry by one of its two tuples.
type flowTuple struct {
	zone     conntrackZone
	protocol byte
	// tupleType is nl.CTA_TUPLE_ORIG or nl.CTA_TUPLE_REPLY.
	tupleType           int
	source, destination netip.AddrPort
}

// findOpposite returns the entry's other tuple.
func (t flowTuple) findOpposite() (opposite tunnel.FlowKey, isFound bool) {
	messages, _ := t.request(nl.IPCTNL_MSG_CT_GET, 0)
	if len(messages) == 0 || len(messages[0]) < nl.SizeofNfgenmsg {
		return opposite, false
	}
	tuple := findAttribute(messages[0][nl.SizeofNfgenmsg:], uint16(nl.CTA_TUPLE_ORIG+nl.CTA_TUPLE_REPLY-t.tupleType))
	readEndpoint := func(addressType, portType uint16) netip.AddrPort {
		ip, _ := netip.AddrFromSlice(findAttribute(tuple, nl.CTA_TUPLE_IP, addressType))
		if port := findAttribute(tuple, nl.CTA_TUPLE_PROTO, portType); len(port) == 2 {
			return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(port))
		}
		return netip.AddrPort{}
	}
	sourceType, destinationType := getAddressAttributes(t.source.Addr())
	opposite.Source, opposite.Destination = readEndpoint(sourceType, nl.CTA_PROTO_SRC_PORT), readEndpoint(destinationType, nl.CTA_PROTO_DST_PORT)
	return opposite, opposite.Source.IsValid() && opposite.Destination.IsValid()
}

// redirectUDPFlow creates or renews the conntrack entry that a redirection of query to local would have, which is
// the way back for the reply. It returns the addresses with which a socket would have received the query.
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
	entry := flowTuple{getSocketZone(local.Port()), unix.IPPROTO_UDP, nl.CTA_TUPLE_ORIG, query.Source, query.Destination}
	timeout := nl.NewRtAttr(nl.CTA_TIMEOUT, nl.BEUint32Attr(timeoutSeconds))
	_, err := entry.request(nl.IPCTNL_MSG_CT_NEW, unix.NLM_F_CREATE|unix.NLM_F_EXCL, timeout, translation,
		encodeTuple(nl.CTA_TUPLE_REPLY, unix.IPPROTO_UDP, query.Destination, query.Source), nl.NewRtAttr(nl.CTA_MARK, nl.BEUint32Attr(redirectedMark)))
	// The kernel changes the client's port if that has a flow to another server.
	reply, isFound := entry.findOpposite()
	// An entry with another address, which the machine may have lost, is left to expire.
	if errors.Is(err, unix.EEXIST) && reply.Source == local {
		_, _ = entry.request(nl.IPCTNL_MSG_CT_NEW, 0, timeout)
	}
	return tunnel.FlowKey{Source: reply.Destination, Destination: reply.Source}, isFound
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

// request sends a message about the entry.
func (t flowTuple) request(messageType, flags int, attributes ...nl.NetlinkRequestData) ([][]byte, error) {
	request := nl.NewNetlinkRequest(unix.NFNL_SUBSYS_CTNETLINK<<8|messageType, unix.NLM_F_ACK|flags)
	request.AddData(&nl.Nfgenmsg{NfgenFamily: getIPVersion(t.destination.Addr()).protocol, Version: nl.NFNETLINK_V0})
	request.AddData(encodeTuple(t.tupleType, t.protocol, t.source, t.destination))
	request.AddData(nl.NewRtAttr(nl.CTA_ZONE, encodeBigEndian(uint16(t.zone))))
	request.Data = append(request.Data, attributes...)
	return request.Execute(unix.NETLINK_NETFILTER, 0)
}
