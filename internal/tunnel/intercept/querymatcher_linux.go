package intercept

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// These are from the start of the UDP header.
const (
	queryFlagsOffset, questionCountOffset       = 8 + 2, 8 + 4
	authorityCountOffset, additionalCountOffset = 8 + 8, 8 + 10
	firstLabelOffset                            = 8 + 12
)

// queryMatcher describes the packets that are DNS queries for one tunnel to inspect: all to port 53, and those to the
// system's name servers on other ports. Its redirectTables and its refusalTable share it.
type queryMatcher struct {
	rank          rank
	interfaceName string
	// servers are the system's name servers, without zones.
	servers []netip.AddrPort
	// exempt holds the covered addresses whose port 53 is outside the tunnel.
	exempt []exemption
	// forwardedFamilies holds the IP versions in which the machine forwards packets.
	forwardedFamilies []ipVersion
	bridges           []bridge
}

// listServerPorts returns every destination port that a query can have.
func (m queryMatcher) listServerPorts() []uint16 {
	ports := []uint16{dnsPort}
	for _, server := range m.servers {
		ports = appendMissing(ports, server.Port())
	}
	return ports
}

// matchOtherUDPPorts matches the datagrams to none of listServerPorts.
func (m queryMatcher) matchOtherUDPPorts() statement {
	match := matchProtocol(unix.IPPROTO_UDP)
	for _, port := range m.listServerPorts() {
		match = append(match, loadTransportBytes(destinationPortOffset, 2).compare(expr.CmpOpNeq, encodeBigEndian(port))...)
	}
	return match
}

// actionFunc returns the end of a rule for the queries of an IP version and a transport protocol, or nil for no rule.
type actionFunc func(family ipVersion, protocol byte) statement

// restrictTo returns an action that has rules only for the selected protocol.
func (f actionFunc) restrictTo(selected byte) actionFunc {
	return func(family ipVersion, protocol byte) statement {
		if protocol != selected {
			return nil
		}
		return f(family, protocol)
	}
}

func repeatAction(action ...statement) actionFunc {
	return func(ipVersion, byte) statement { return slices.Concat(action...) }
}

var ipVersions, dnsProtocols = []ipVersion{ipVersion4, ipVersion6}, []byte{unix.IPPROTO_UDP, unix.IPPROTO_TCP}

// addServerRules adds the rules for the queries to server. A server on another port than 53 may use TCP for TLS.
func addServerRules(chain *ruleChain, server netip.AddrPort, getAction actionFunc) {
	for _, protocol := range dnsProtocols {
		if action := getAction(getIPVersion(server.Addr()), protocol); action != nil && (protocol == unix.IPPROTO_UDP || server.Port() == dnsPort) {
			chain.addRule(matchDestination(server.Addr()), matchPort(protocol, server.Port()), action)
		}
	}
}

// addPortRules adds the rules for the queries to port 53 that meet conditions. Replies and other protocols on that UDP port pass.
func addPortRules(chain *ruleChain, families []ipVersion, getAction actionFunc, conditions ...statement) {
	const responseFlag, labelTypeMask = 0x80, 0xc0
	// A query has one question, which starts with an uncompressed label, and under 256 records in each other section.
	// The third byte at questionCountOffset starts the count of answers.
	isQuery := slices.Concat(matchTransportBits(queryFlagsOffset, responseFlag, 0), loadTransportBytes(questionCountOffset, 3).equals(0, 1, 0),
		loadTransportBytes(authorityCountOffset, 1).equals(0), loadTransportBytes(additionalCountOffset, 1).equals(0),
		matchTransportBits(firstLabelOffset, labelTypeMask, 0))
	for _, family := range families {
		isFamily := slices.Concat(matchFamily(family), slices.Concat(conditions...))
		if action := getAction(family, unix.IPPROTO_UDP); action != nil {
			chain.addRule(isFamily, matchPort(unix.IPPROTO_UDP, dnsPort), isQuery, action)
		}
		if action := getAction(family, unix.IPPROTO_TCP); action != nil {
			chain.addRule(isFamily, matchPort(unix.IPPROTO_TCP, dnsPort), action)
		}
	}
}

// chainPair holds the chains for this machine's queries, and for those of other machines and of containers.
type chainPair struct{ output, prerouting *ruleChain }

func (p chainPair) list() []*ruleChain { return []*ruleChain{p.output, p.prerouting} }

func (p chainPair) addRule(statements ...statement) {
	p.output.addRule(statements...)
	p.prerouting.addRule(statements...)
}

// newChains returns chains that so far pass the queries which have been inspected or refused.
func (m queryMatcher) newChains(nameFormat string, chainType nftables.ChainType, priority nftables.ChainPriority) chainPair {
	output := newBaseChain(fmt.Sprintf(nameFormat, "output"), chainType, nftables.ChainHookOutput, priority)
	for sender := m.rank; sender < rankCount; sender++ {
		output.addRule(sender.matchMark(), applyVerdict(expr.VerdictAccept))
		output.addRule(loadMeta(expr.MetaKeyPRIORITY).equals(encodeNative(sender.getTrafficClass())...), applyVerdict(expr.VerdictAccept))
	}
	for _, mark := range []uint32{bypassMark, uninspectedMark} {
		output.addRule(loadMeta(expr.MetaKeyMARK).equals(encodeNative(mark)...), applyVerdict(expr.VerdictAccept))
	}
	prerouting := newBaseChain(fmt.Sprintf(nameFormat, "prerouting"), chainType, nftables.ChainHookPrerouting, priority)
	prerouting.addRule(loadMeta(expr.MetaKeyMARK).equals(encodeNative(refusedMark)...), applyVerdict(expr.VerdictAccept))
	passBridgedFrames(prerouting, m.bridges)
	return chainPair{output, prerouting}
}

// newUntranslatedChains is newChains for a priority after destination NAT. They also pass what that has taken,
// so a remaining query has a conntrack entry that would lead it to its name server.
func (m queryMatcher) newUntranslatedChains(nameFormat string, priority nftables.ChainPriority) chainPair {
	chains := m.newChains(nameFormat, nftables.ChainTypeFilter, priority)
	chains.addRule(loadConntrack(expr.CtKeySTATUS).hasBits(destinationNATStatus, destinationNATStatus), applyVerdict(expr.VerdictAccept))
	// A probe keeps its destination. Over UDP, its zone identifies it after another ruleset has overwritten its mark.
	chains.prerouting.addRule(matchProtocol(unix.IPPROTO_UDP), matchZone(probeZone), applyVerdict(expr.VerdictAccept))
	chains.prerouting.addRule(matchConnectionMark(redirectedMark), applyVerdict(expr.VerdictAccept))
	return chains
}

// addOutputRules ends an output chain of newChains. A name server behind a tunnel is a service like any other.
func (m queryMatcher) addOutputRules(chain *ruleChain, getAction actionFunc) {
	chain.addRule(matchDevice(expr.MetaKeyOIFGROUP), applyVerdict(expr.VerdictAccept))
	for _, server := range m.servers {
		if server.Port() != dnsPort {
			addServerRules(chain, server, getAction)
		}
	}
	addPortRules(chain, ipVersions, getAction)
}

// addPreroutingRules ends a prerouting chain of newChains. It leaves the queries to this machine's own servers alone.
// getExemptAction serves the addresses in m.exempt.
func (m queryMatcher) addPreroutingRules(chain *ruleChain, getExemptAction, getAction actionFunc) {
	outputName := statement{&expr.Fib{Register: register, FlagDADDR: true, FlagMARK: true, ResultOIFNAME: true}}
	isQuery := loadTransportBytes(destinationPortOffset, 2).equals(encodeBigEndian(dnsPort)...)
	chain.addRule(isQuery, loadDestinationType().compare(expr.CmpOpNeq, encodeNative(unix.RTN_UNICAST)), applyVerdict(expr.VerdictAccept))
	for _, entry := range m.exempt {
		if family := getIPVersion(entry.subnet.Addr()); slices.Contains(m.forwardedFamilies, family) {
			addPortRules(chain, []ipVersion{family}, getExemptAction, matchExemption(entry))
		}
	}
	// This lookup has no ports, so only outboundMark makes it reach routingTable.
	clearMark := setPacketMark(outboundMark, 0)
	chain.addRule(isQuery, setPacketMark(outboundMark, outboundMark), outputName.equals(encodeInterfaceName(m.interfaceName)...), clearMark, applyVerdict(expr.VerdictAccept))
	chain.addRule(isQuery, clearMark)
	addPortRules(chain, m.forwardedFamilies, getAction)
}
