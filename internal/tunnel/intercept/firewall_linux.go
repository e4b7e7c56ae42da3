package intercept

import (
	"crypto/sha256"
	"fmt"
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// Bits of a packet's mark. Only packets for covered addresses and the tunnel's DNS queries get one.
const (
	// replyMark exempts a packet of a connection that a covered address opened outside the tunnel.
	replyMark = 1 << (24 + iota)
	// outboundMark sends a local packet to the tunnel, whatever its source address.
	outboundMark
	// forwardedQueryMark exempts the tunnel's own DNS queries from redirection.
	forwardedQueryMark
)

// Bits of a connection's mark.
const (
	// reversedMark is set if conntrack saw the server's packet first, and so has the directions swapped.
	reversedMark = 1 << (24 + iota)
	// redirectedMark is set on a DNS query that was redirected to the tunnel.
	redirectedMark
)

const (
	// classifyPriority follows destination NAT, so the chains see where a packet really goes.
	classifyPriority = -90
	// firstEphemeralPort is the start of Linux's default ip_local_port_range.
	firstEphemeralPort = 32768
	loopbackIndex      = 1
)

func newFirewallTable(interfaceName string) *nftables.Table {
	return &nftables.Table{Family: nftables.TableFamilyINet, Name: "holdfast-" + interfaceName}
}

// reconcileFirewall maintains the table that tells replies from other packets for covered addresses, and drops
// the others unless they leave through a tunnel. It outlives the process. prefixes must be sorted and disjoint.
func reconcileFirewall(options Options, prefixes []netip.Prefix) error {
	table, chains := newFirewallTable(options.Interface), buildFirewallChains(options, prefixes)
	if hasChains(table, chains...) {
		return nil
	}
	var sets []filledSet
	for _, version := range []ipVersion{ipVersion4, ipVersion6} {
		set := &nftables.Set{Name: version.getSetName(), KeyType: version.addressType, Interval: true, Constant: true}
		sets = append(sets, filledSet{set, listIntervals(version, prefixes)})
	}
	return replaceTable(table, sets, chains...)
}

func (v ipVersion) getSetName() string { return "covered_" + v.addressType.Name }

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

func buildFirewallChains(options Options, prefixes []netip.Prefix) []*ruleChain {
	const original, reply, tcpFlagsOffset, tcpFlagACK = 0, 1, 13, 0x10
	direction, connectionMark, state := loadConntrack(expr.CtKeyDIRECTION), loadConntrack(expr.CtKeyMARK), loadConntrack(expr.CtKeySTATE)
	isNew := state.hasBits(expr.CtStateBitNEW, expr.CtStateBitNEW)
	isNotReply, markReply := loadMeta(expr.MetaKeyMARK).hasBits(replyMark, 0), setPacketMark(replyMark, replyMark)

	digest := sha256.Sum256(fmt.Append(nil, options.Range, prefixes))
	classify := &ruleChain{Chain: nftables.Chain{Name: fmt.Sprintf("classify_%x", digest[:8])}}
	classify.addRule(setPacketMark(replyMark|outboundMark, 0))
	for _, deviceAddress := range []netip.Addr{options.getDeviceAddress(), deviceIPv6Address} {
		classify.addRule(matchSource(deviceAddress), applyVerdict(expr.VerdictReturn))
	}
	classify.addRule(direction.equals(reply), connectionMark.hasBits(reversedMark, 0), markReply)
	classify.addRule(direction.equals(original), connectionMark.hasBits(reversedMark, reversedMark), markReply)
	// This is neighbor discovery.
	classify.addRule(matchProtocol(unix.IPPROTO_ICMPV6), state.hasBits(expr.CtStateBitUNTRACKED, expr.CtStateBitUNTRACKED), markReply)

	prerouting := newBaseChain("prerouting", nftables.ChainTypeFilter, nftables.ChainHookPrerouting, classifyPriority)
	// No connection starts in the tunnel, so conntrack had forgotten this one.
	prerouting.addRule(matchDevice(expr.MetaKeyIIFGROUP), isNew, setConnectionMark(reversedMark))
	output := newBaseChain("output", nftables.ChainTypeRoute, nftables.ChainHookOutput, classifyPriority)
	postrouting := newBaseChain("postrouting", nftables.ChainTypeFilter, nftables.ChainHookPostrouting, classifyPriority)
	for _, chain := range []*ruleChain{output, postrouting} {
		chain.addRule(matchDevice(expr.MetaKeyOIFGROUP), applyVerdict(expr.VerdictAccept))
		chain.addRule(loadMeta(expr.MetaKeyOIF).equals(encodeNative(loopbackIndex)...), applyVerdict(expr.VerdictAccept))
	}
	for _, version := range []ipVersion{ipVersion4, ipVersion6} {
		isCovered := append(version.loadAddress(version.destinationOffset), &expr.Lookup{SourceRegister: register, SetName: version.getSetName()})
		prerouting.addRule(isCovered, jumpTo(classify))
		// A server's connection that is older than this table, such as the SSH session that starts the tunnel.
		output.addRule(isCovered, isNew, matchProtocol(unix.IPPROTO_TCP),
			loadTransportBytes(tcpFlagsOffset, 1).transform([]byte{tcpFlagACK}, []byte{0}).equals(tcpFlagACK),
			loadTransportBytes(0, 2).compare(expr.CmpOpLt, encodeBigEndian(firstEphemeralPort)), setConnectionMark(reversedMark))
		output.addRule(isCovered, jumpTo(classify))
		output.addRule(isCovered, isNotReply, setPacketMark(outboundMark, outboundMark))
		postrouting.addRule(isCovered, isNotReply, applyVerdict(expr.VerdictDrop))
	}
	return []*ruleChain{classify, prerouting, output, postrouting}
}
