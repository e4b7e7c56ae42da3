package intercept

import (
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

// Bits of a packet's mark. Only packets for or from covered addresses and the tunnel's own get one.
const (
	// replyMark lets a packet for a covered address take the ordinary network.
	replyMark = 1 << (24 + iota)
	// outboundMark sends a local packet to the tunnel, whatever its source address.
	outboundMark
	// forwardedQueryMark identifies a tunnel's own DNS queries. The bits above it hold its rank.
	forwardedQueryMark
)

// bypassMark is the whole mark of a tunnel's own connections. No other packet has both bits.
const bypassMark = replyMark | outboundMark

// Bits of a connection's mark.
const (
	// reversedMark is set if conntrack saw the server's packet first, and so has the directions swapped.
	reversedMark = 1 << (24 + iota)
	// redirectedMark is set on a DNS query that was redirected to the tunnel.
	redirectedMark
	// bypassingMark is set on a connection whose SYN had bypassMark, which another ruleset may overwrite.
	bypassingMark
	// acceptedMark is set on a TCP connection whose SYN came from a covered address, outside the tunnel.
	acceptedMark
)

const (
	// classifyPriority follows destination NAT, so the chains see where a packet really goes.
	classifyPriority = -90
	// bypassPriority follows conntrack, and precedes the chains that change marks.
	bypassPriority = -190
	loopbackIndex  = 1
	// tablePrefix starts the name of every tunnel's tables.
	tablePrefix = "holdfast-"
)

// prepareOwnSocket marks a TCP socket before its connect, and returns its local port, or 0.
// The mark needs CAP_NET_ADMIN, without which there is no tunnel.
func prepareOwnSocket(descriptor uintptr, isIPv4 bool) (localPort uint16) {
	_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MARK, bypassMark)
	var anyAddress unix.Sockaddr = &unix.SockaddrInet6{}
	if isIPv4 {
		anyAddress = &unix.SockaddrInet4{}
	}
	_ = unix.Bind(int(descriptor), anyAddress)
	switch local, _ := unix.Getsockname(int(descriptor)); local := local.(type) {
	case *unix.SockaddrInet4:
		return uint16(local.Port)
	case *unix.SockaddrInet6:
		return uint16(local.Port)
	}
	return 0
}

func newFirewallTable(interfaceName string) *nftables.Table {
	return &nftables.Table{Family: nftables.TableFamilyINet, Name: tablePrefix + interfaceName}
}

// firewall builds the table that marks the packets for covered addresses which may take the ordinary network,
// and drops the others unless they leave through a tunnel. It outlives the process.
//
// The direction of a conntrack entry proves nothing by itself: whoever speaks first on a flow that is older
// than its entry passes for the client. So a reply needs acceptedMark, or a server's port too.
type firewall struct {
	deviceAddress netip.Addr
	// prefixes are sorted and disjoint.
	prefixes []netip.Prefix
	exempt   []exemption
	// listeningPorts are the machine's listening TCP ports.
	listeningPorts []uint16
	udpServerPorts []address.PortRange
}

func (f firewall) String() string {
	return fmt.Sprint(f.deviceAddress, f.prefixes, f.exempt, f.listeningPorts, f.udpServerPorts)
}

func listIntervals(version ipVersion, prefixes []netip.Prefix) (elements []nftables.SetElement) {
	for _, prefix := range prefixes {
		if getIPVersion(prefix.Addr()) != version {
			continue
		}
		elements = append(elements, nftables.SetElement{Key: prefix.Addr().AsSlice()})
		// No prefix ends at the highest address, which is a broadcast or multicast address.
		elements = append(elements, nftables.SetElement{Key: getLastAddress(prefix).Next().AsSlice(), IntervalEnd: true})
	}
	return elements
}

func getLastAddress(prefix netip.Prefix) netip.Addr {
	octets := prefix.Addr().AsSlice()
	for bit := prefix.Bits(); bit < prefix.Addr().BitLen(); bit++ {
		octets[bit/8] |= 0x80 >> (bit % 8)
	}
	last, _ := netip.AddrFromSlice(octets)
	return last
}

func matchExemption(entry exemption) statement {
	family := getIPVersion(entry.subnet.Addr())
	mask := net.CIDRMask(entry.subnet.Bits(), entry.subnet.Addr().BitLen())
	match := family.loadAddress(family.destinationOffset).transform(mask, make([]byte, len(mask))).equals(entry.subnet.Addr().AsSlice()...)
	if entry.network == "" {
		return match
	}
	return append(match, matchPort(byte(protocolNumbers[entry.network]), entry.port)...)
}

// Matches that several chains use.
var (
	isOriginalDirection = loadConntrack(expr.CtKeyDIRECTION).equals(originalDirection)
	isReplyDirection    = loadConntrack(expr.CtKeyDIRECTION).equals(replyDirection)
	isNewConnection     = loadConntrack(expr.CtKeySTATE).hasBits(expr.CtStateBitNEW, expr.CtStateBitNEW)
	isConnectSegment    = slices.Concat(matchProtocol(unix.IPPROTO_TCP), matchTransportBits(tcpFlagsOffset, tcpFlagSYN|tcpFlagACK, tcpFlagSYN))
)

func matchConnectionMark(bit uint32) statement {
	return loadConntrack(expr.CtKeyMARK).hasBits(bit, bit)
}

// skipDeviceSources keeps a connection that has begun in the tunnel there.
func (f firewall) skipDeviceSources(chain *ruleChain) {
	for _, deviceAddress := range []netip.Addr{f.deviceAddress, deviceIPv6Address} {
		chain.addRule(matchSource(deviceAddress), applyVerdict(expr.VerdictReturn))
	}
}

// buildExemptions returns a chain that accepts the exempt packets. The routing rules need no mark for them.
func (f firewall) buildExemptions() *ruleChain {
	exempt := newChain("exempt")
	f.skipDeviceSources(exempt)
	for _, entry := range f.exempt {
		exempt.addRule(matchExemption(entry), applyVerdict(expr.VerdictAccept))
	}
	return exempt
}

// buildClassifiers returns the chains that set replyMark on a packet for a covered address: classify for any such packet,
// and then listener for one from a listening port of this machine. Both jump to direction.
func (f firewall) buildClassifiers() (direction, classify, listener *ruleChain) {
	markReply, leaveChain := setPacketMark(replyMark, replyMark), applyVerdict(expr.VerdictReturn)
	direction, classify, listener = newChain("by_direction"), newChain("classify"), newChain("listener")
	// A client can have a server's port too.
	direction.addRule(isReplyDirection, loadConntrack(expr.CtKeyMARK).hasBits(reversedMark, 0), markReply)
	direction.addRule(isOriginalDirection, matchConnectionMark(reversedMark), markReply)

	classify.addRule(setPacketMark(replyMark|outboundMark, 0))
	f.skipDeviceSources(classify)
	// These are the tunnel's own replies to a client that has a covered address.
	classify.addRule(matchDevice(expr.MetaKeyIIFGROUP), markReply, leaveChain)
	classify.addRule(isReplyDirection, matchConnectionMark(redirectedMark), markReply)
	// Otherwise a forged SYN would exempt a later connection with the same ports.
	classify.addRule(isConnectSegment, replaceConnectionMark(acceptedMark, 0), leaveChain)
	classify.addRule(matchProtocol(unix.IPPROTO_TCP), isReplyDirection, matchConnectionMark(acceptedMark), markReply)
	for _, ports := range f.udpServerPorts {
		classify.addRule(matchProtocol(unix.IPPROTO_UDP), loadTransportBytes(sourcePortOffset, 2).
			compare(expr.CmpOpGte, encodeBigEndian(ports.First)).compare(expr.CmpOpLte, encodeBigEndian(ports.Last)), jumpTo(direction))
	}
	classify.addRule(matchProtocol(unix.IPPROTO_ICMP), jumpTo(direction))
	classify.addRule(matchProtocol(unix.IPPROTO_ICMPV6), jumpTo(direction))
	isNeighborDiscovery := loadConntrack(expr.CtKeySTATE).hasBits(expr.CtStateBitUNTRACKED, expr.CtStateBitUNTRACKED)
	classify.addRule(matchProtocol(unix.IPPROTO_ICMPV6), isNeighborDiscovery, markReply)

	f.skipDeviceSources(listener)
	listener.addRule(isConnectSegment, leaveChain)
	listener.addRule(jumpTo(direction))
	return direction, classify, listener
}

func (f firewall) build(version string) ([]filledSet, []*ruleChain) {
	listeningPorts := filledSet{Set: &nftables.Set{Name: "server_ports_" + version, KeyType: nftables.TypeInetService}}
	for _, port := range f.listeningPorts {
		listeningPorts.elements = append(listeningPorts.elements, nftables.SetElement{Key: encodeBigEndian(port)})
	}
	isFromListener := slices.Concat(matchProtocol(unix.IPPROTO_TCP), loadTransportBytes(sourcePortOffset, 2).isIn(listeningPorts))
	sets := []filledSet{listeningPorts}

	bypass := newBaseChain("bypass_"+version, nftables.ChainTypeFilter, nftables.ChainHookOutput, bypassPriority)
	// A socket can inherit the entry of an earlier one.
	bypass.addRule(isConnectSegment, replaceConnectionMark(bypassingMark, 0))
	bypass.addRule(loadMeta(expr.MetaKeyMARK).equals(encodeNative(bypassMark)...), setConnectionMark(bypassingMark))

	prerouting := newBaseChain("prerouting_"+version, nftables.ChainTypeFilter, nftables.ChainHookPrerouting, classifyPriority)
	output := newBaseChain("output_"+version, nftables.ChainTypeRoute, nftables.ChainHookOutput, classifyPriority)
	postrouting := newBaseChain("postrouting_"+version, nftables.ChainTypeFilter, nftables.ChainHookPostrouting, classifyPriority)
	// No connection starts in the tunnel, so this one's server has spoken first.
	prerouting.addRule(matchDevice(expr.MetaKeyIIFGROUP), isOriginalDirection, setConnectionMark(reversedMark))
	// A firewall's lookup of the reverse path has no ports, so only the mark makes it reach routingTable.
	// Another program's mark stays as it is, because its routing rule may have no mask.
	prerouting.addRule(matchDevice(expr.MetaKeyIIFGROUP), loadMeta(expr.MetaKeyMARK).equals(encodeNative(0)...), setPacketMark(outboundMark, outboundMark))
	for _, deviceAddress := range []netip.Addr{f.deviceAddress, deviceIPv6Address} {
		prerouting.addRule(matchDevice(expr.MetaKeyIIFGROUP), matchDestination(deviceAddress), applyVerdict(expr.VerdictAccept))
	}
	for _, chain := range []*ruleChain{output, postrouting} {
		chain.addRule(loadMeta(expr.MetaKeyOIF).equals(encodeNative(loopbackIndex)...), applyVerdict(expr.VerdictAccept))
		chain.addRule(matchConnectionMark(bypassingMark), applyVerdict(expr.VerdictAccept))
	}
	// A reply may be on its way to the device because its server has no routing rule, as a new listener has none yet.
	output.addRule(matchDevice(expr.MetaKeyOIFGROUP), isOriginalDirection, applyVerdict(expr.VerdictAccept))
	postrouting.addRule(matchDevice(expr.MetaKeyOIFGROUP), applyVerdict(expr.VerdictAccept))
	// This connection is older than its entry, such as the SSH session that starts the tunnel. Its address may be covered only later.
	output.addRule(isNewConnection, isFromListener, matchTransportBits(tcpFlagsOffset, tcpFlagACK, tcpFlagACK), setConnectionMark(reversedMark))

	direction, classify, listener := f.buildClassifiers()
	exempt := f.buildExemptions()
	isNotReply := loadMeta(expr.MetaKeyMARK).hasBits(replyMark, 0)
	for _, family := range []ipVersion{ipVersion4, ipVersion6} {
		set := &nftables.Set{Name: family.addressType.Name + "_" + version, KeyType: family.addressType, Interval: true}
		covered := filledSet{set, listIntervals(family, f.prefixes)}
		sets = append(sets, covered)
		isCovered := family.loadAddress(family.destinationOffset).isIn(covered)
		prerouting.addRule(isNewConnection, isConnectSegment, family.loadAddress(family.sourceOffset).isIn(covered), setConnectionMark(acceptedMark))
		prerouting.addRule(isCovered, jumpTo(classify))
		output.addRule(isCovered, jumpTo(exempt))
		output.addRule(isCovered, jumpTo(classify))
		output.addRule(isCovered, isFromListener, jumpTo(listener))
		output.addRule(isCovered, isNotReply, setPacketMark(outboundMark, outboundMark))
		postrouting.addRule(isCovered, jumpTo(exempt))
		postrouting.addRule(isCovered, isNotReply, applyVerdict(expr.VerdictDrop))
	}
	return sets, []*ruleChain{bypass, exempt, direction, classify, listener, prerouting, output, postrouting}
}
