package intercept

import (
	"bufio"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// Bits of a packet's mark. Only packets for covered addresses and the tunnel's own get one.
const (
	// replyMark exempts a packet of a connection that a covered address opened outside the tunnel.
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
	// olderFlowMark is set on a UDP flow that may be older than its entry.
	olderFlowMark
)

const (
	// classifyPriority follows destination NAT, so the chains see where a packet really goes.
	classifyPriority = -90
	// bypassPriority follows conntrack, and precedes the chains that change marks.
	bypassPriority = -190
	// firstEphemeralPort is the start of Linux's default ip_local_port_range.
	firstEphemeralPort = 32768
	loopbackIndex      = 1
	// tablePrefix starts the name of every tunnel's tables.
	tablePrefix = "holdfast-"
)

// markBypassingSocket needs CAP_NET_ADMIN, without which there is no tunnel.
func markBypassingSocket(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MARK, bypassMark)
}

func newFirewallTable(interfaceName string) *nftables.Table {
	return &nftables.Table{Family: nftables.TableFamilyINet, Name: tablePrefix + interfaceName}
}

// firewall builds the table that tells replies from other packets for covered addresses, and drops
// the others unless they leave through a tunnel. It outlives the process.
type firewall struct {
	deviceAddress netip.Addr
	// prefixes are sorted and disjoint.
	prefixes []netip.Prefix
	// serverPorts are the machine's listening TCP ports.
	serverPorts []uint16
	// hasUntrackedFlows is set while a packet without an entry may belong to a flow that is older than conntrack.
	hasUntrackedFlows bool
}

// untrackedChainName names the chain that has a rule while hasUntrackedFlows is set, which also tells the next run.
const untrackedChainName = "untracked"

func (f firewall) String() string {
	return fmt.Sprint(f.deviceAddress, f.prefixes, f.serverPorts, f.hasUntrackedFlows)
}

// listServerPorts returns the sorted ports of the listening TCP sockets, which the kernel lists before the others.
func listServerPorts() (ports []uint16) {
	const localAddressField, stateField, listenState = 1, 3, "0A"
	for _, path := range []string{"/proc/self/net/tcp", "/proc/self/net/tcp6"} {
		file, err := os.Open(path)
		if err != nil {
			continue
		}
		lines := bufio.NewScanner(file)
		for lines.Scan(); lines.Scan(); {
			fields := strings.Fields(lines.Text())
			if len(fields) <= stateField || fields[stateField] != listenState {
				break
			}
			_, portText, _ := strings.Cut(fields[localAddressField], ":")
			port, _ := strconv.ParseUint(portText, 16, 16)
			ports = append(ports, uint16(port))
		}
		file.Close()
	}
	slices.Sort(ports)
	return slices.Compact(ports)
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

// matchClientPorts matches an ephemeral port at clientOffset and a lower one at serverOffset.
func matchClientPorts(clientOffset, serverOffset uint32) statement {
	return slices.Concat(loadTransportBytes(clientOffset, 2).compare(expr.CmpOpGte, encodeBigEndian(firstEphemeralPort)),
		loadTransportBytes(serverOffset, 2).compare(expr.CmpOpLt, encodeBigEndian(firstEphemeralPort)))
}

func (f firewall) build(version string) ([]filledSet, []*ruleChain) {
	direction, connectionMark, state := loadConntrack(expr.CtKeyDIRECTION), loadConntrack(expr.CtKeyMARK), loadConntrack(expr.CtKeySTATE)
	isNew := state.hasBits(expr.CtStateBitNEW, expr.CtStateBitNEW)
	isNotReply, markReply := loadMeta(expr.MetaKeyMARK).hasBits(replyMark, 0), setPacketMark(replyMark, replyMark)

	isUntrackedSegment := slices.Concat(isNew, matchProtocol(unix.IPPROTO_TCP), matchTransportBits(tcpFlagsOffset, tcpFlagACK, tcpFlagACK))
	serverPorts := filledSet{Set: &nftables.Set{Name: "server_ports_" + version, KeyType: nftables.TypeInetService}}
	for _, port := range f.serverPorts {
		serverPorts.elements = append(serverPorts.elements, nftables.SetElement{Key: encodeBigEndian(port)})
	}
	sets := []filledSet{serverPorts}

	bypass := newBaseChain("bypass_"+version, nftables.ChainTypeFilter, nftables.ChainHookOutput, bypassPriority)
	isConnect := slices.Concat(matchProtocol(unix.IPPROTO_TCP), matchTransportBits(tcpFlagsOffset, tcpFlagSYN|tcpFlagACK, tcpFlagSYN))
	// A socket can inherit the entry of an earlier one.
	bypass.addRule(isConnect, replaceConnectionMark(bypassingMark, 0))
	bypass.addRule(loadMeta(expr.MetaKeyMARK).equals(encodeNative(bypassMark)...), setConnectionMark(bypassingMark))

	classify := newChain("classify")
	classify.addRule(setPacketMark(replyMark|outboundMark, 0))
	for _, deviceAddress := range []netip.Addr{f.deviceAddress, deviceIPv6Address} {
		classify.addRule(matchSource(deviceAddress), applyVerdict(expr.VerdictReturn))
	}
	// UDP has no handshake, so only the ports tell a client on a flow that is older than its entry.
	classify.addRule(connectionMark.hasBits(olderFlowMark, olderFlowMark), matchProtocol(unix.IPPROTO_UDP), matchClientPorts(sourcePortOffset, destinationPortOffset), applyVerdict(expr.VerdictReturn))
	classify.addRule(direction.equals(replyDirection), connectionMark.hasBits(reversedMark, 0), markReply)
	classify.addRule(direction.equals(originalDirection), connectionMark.hasBits(reversedMark, reversedMark), markReply)
	// This is neighbor discovery.
	classify.addRule(matchProtocol(unix.IPPROTO_ICMPV6), state.hasBits(expr.CtStateBitUNTRACKED, expr.CtStateBitUNTRACKED), markReply)

	prerouting := newBaseChain("prerouting_"+version, nftables.ChainTypeFilter, nftables.ChainHookPrerouting, classifyPriority)
	// No connection starts in the tunnel, so conntrack had forgotten this one.
	prerouting.addRule(matchDevice(expr.MetaKeyIIFGROUP), isNew, setConnectionMark(reversedMark))
	untracked := newChain(untrackedChainName)
	if f.hasUntrackedFlows {
		untracked.addRule(setConnectionMark(olderFlowMark))
		prerouting.addRule(isNew, matchProtocol(unix.IPPROTO_UDP), jumpTo(untracked))
	}
	input := newBaseChain("input_"+version, nftables.ChainTypeFilter, nftables.ChainHookInput, classifyPriority)
	output := newBaseChain("output_"+version, nftables.ChainTypeRoute, nftables.ChainHookOutput, classifyPriority)
	postrouting := newBaseChain("postrouting_"+version, nftables.ChainTypeFilter, nftables.ChainHookPostrouting, classifyPriority)
	for _, chain := range []*ruleChain{output, postrouting} {
		chain.addRule(matchDevice(expr.MetaKeyOIFGROUP), applyVerdict(expr.VerdictAccept))
		chain.addRule(loadMeta(expr.MetaKeyOIF).equals(encodeNative(loopbackIndex)...), applyVerdict(expr.VerdictAccept))
		chain.addRule(connectionMark.hasBits(bypassingMark, bypassingMark), applyVerdict(expr.VerdictAccept))
	}
	// Conntrack takes whoever speaks first for the client of a connection that is older than its entry, such as the SSH session that starts the tunnel.
	// Its address may be covered only later.
	forward := newBaseChain("forward_"+version, nftables.ChainTypeFilter, nftables.ChainHookForward, classifyPriority)
	output.addRule(isUntrackedSegment, loadTransportBytes(sourcePortOffset, 2).isIn(serverPorts), setConnectionMark(reversedMark))
	input.addRule(isUntrackedSegment, loadTransportBytes(destinationPortOffset, 2).isNotIn(serverPorts), setConnectionMark(reversedMark))
	forward.addRule(isUntrackedSegment, matchClientPorts(destinationPortOffset, sourcePortOffset), setConnectionMark(reversedMark))
	for _, family := range []ipVersion{ipVersion4, ipVersion6} {
		covered := filledSet{&nftables.Set{Name: family.addressType.Name + "_" + version, KeyType: family.addressType, Interval: true}, listIntervals(family, f.prefixes)}
		sets = append(sets, covered)
		isCovered := family.loadAddress(family.destinationOffset).isIn(covered)
		prerouting.addRule(isCovered, jumpTo(classify))
		output.addRule(isCovered, jumpTo(classify))
		output.addRule(isCovered, isNotReply, setPacketMark(outboundMark, outboundMark))
		postrouting.addRule(isCovered, isNotReply, applyVerdict(expr.VerdictDrop))
	}
	return sets, []*ruleChain{bypass, classify, untracked, prerouting, input, forward, output, postrouting}
}
