package intercept

import (
	"bytes"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/miekg/dns"
	"golang.org/x/sys/unix"
)

const (
	// nameFilterPriority, plus any rank, follows classifyPriority. A query that was redirected to the tunnel has another port by then.
	nameFilterPriority = classifyPriority + 1
	// nftables has no variable offsets, so a wildcard has a rule for each size of the labels before its domain,
	// up to maxWildcardOffset bytes. With many wildcards, maxWildcardRules for each queryLayout lowers that.
	minWildcardOffset = 2
	maxWildcardOffset = 96
	maxWildcardRules  = 8192

	// undivertedPriority precedes the other chains of its hook.
	undivertedPriority = -1000
	// refusedClass is the traffic class of a refused query, which identifies it even if another ruleset overwrites its mark.
	refusedClass = deviceGroup<<16 | dnsPort

	multicastDNSPort, llmnrPort = 5353, 5355
)

func newNameFilterTable(interfaceName string) *nftables.Table {
	return newFirewallTable(interfaceName + "/names")
}

// queryLayout is a kind of packet in which a query starts at a fixed offset.
type queryLayout struct {
	protocol   byte
	headerSize int
}

// queryLayouts has TCP without options and with timestamps. systemd-resolved changes to TCP as soon as UDP is refused.
var queryLayouts = []queryLayout{{unix.IPPROTO_UDP, 8}, {unix.IPPROTO_TCP, 20}, {unix.IPPROTO_TCP, 32}}

func (l queryLayout) getMessageOffset() int {
	const lengthFieldSize = 2
	if l.protocol == unix.IPPROTO_TCP {
		return l.headerSize + lengthFieldSize
	}
	return l.headerSize
}

func (l queryLayout) matchPacket(port uint16) statement {
	const dataOffsetField = 12
	if l.protocol == unix.IPPROTO_UDP {
		return matchPort(l.protocol, port)
	}
	return slices.Concat(matchPort(l.protocol, port), matchTransportBits(dataOffsetField, 0xf0, byte(l.headerSize/4<<4)))
}

// matchQuery matches a standard query to port. requiredFlags are further bits of the header's third byte.
func (l queryLayout) matchQuery(port uint16, requiredFlags byte) statement {
	const flagsOffset, responseAndOpcodeMask = 2, 0xf8
	return slices.Concat(l.matchPacket(port), matchTransportBits(uint32(l.getMessageOffset()+flagsOffset), responseAndOpcodeMask|requiredFlags, requiredFlags))
}

// nameFilter builds the table that refuses the address queries for covered names on their way to any name server.
// It outlives the process, so that a covered name gets no public address during a restart, while other names resolve.
type nameFilter struct {
	names coveredNames
	// servers are the system's name servers.
	servers []netip.AddrPort
	rank    rank
}

func (f nameFilter) String() string { return fmt.Sprint(f.names, f.servers, f.rank) }

func (f nameFilter) build(version string) ([]filledSet, []*ruleChain) {
	// A recursive server on this machine asks authoritative ones without this flag, also to resolve other names.
	const recursionDesired = 0x01
	refusals, wildcards, entry := newRefusalChains(f.rank), newChain("match"), f.newEntryChain()
	chains, wildcardOffsets := []*ruleChain{wildcards}, map[int]bool{}
	for _, layout := range queryLayouts {
		nameOffset := layout.getMessageOffset() + dnsHeaderSize
		chain := newChain(fmt.Sprint("name_at_", nameOffset))
		addNameRules(chain, f.listExceptions(), nameOffset, func(int) statement { return applyVerdict(expr.VerdictAccept) })
		addNameRules(chain, f.names.exact, nameOffset, refusals.jumpByType)
		chain.addRule(jumpTo(wildcards))
		chains = append(chains, chain)
		for offset := minWildcardOffset; offset <= min(maxWildcardOffset, maxWildcardRules/max(len(f.names.wildcardDomains), 1)); offset++ {
			wildcardOffsets[nameOffset+offset] = true
		}
		for _, server := range f.servers {
			entry.addRule(matchDestination(server.Addr()), layout.matchQuery(server.Port(), 0), jumpTo(chain))
		}
		entry.addRule(layout.matchQuery(dnsPort, recursionDesired), jumpTo(chain))
		if layout.protocol == unix.IPPROTO_UDP {
			entry.addRule(layout.matchQuery(multicastDNSPort, 0), jumpTo(chain))
			entry.addRule(layout.matchQuery(llmnrPort, 0), jumpTo(chain))
		}
	}
	for _, offset := range slices.Sorted(maps.Keys(wildcardOffsets)) {
		addNameRules(wildcards, f.names.wildcardDomains, offset, refusals.jumpByType)
	}
	wildcards.addRule(applyVerdict(expr.VerdictAccept))
	chains = append(chains, entry)
	for name, hook := range map[string]*nftables.ChainHook{"output_": nftables.ChainHookOutput, "forward_": nftables.ChainHookForward} {
		base := newBaseChain(name+version, nftables.ChainTypeFilter, hook, f.rank.addTo(nameFilterPriority))
		if hook == nftables.ChainHookOutput {
			base.Type = nftables.ChainTypeRoute
		}
		for _, port := range f.listPorts() {
			base.addRule(loadTransportBytes(destinationPortOffset, 2).equals(encodeBigEndian(port)...), jumpTo(entry))
		}
		chains = append(chains, base)
	}
	undiverted := newBaseChain("postrouting_"+version, nftables.ChainTypeFilter, nftables.ChainHookPostrouting, undivertedPriority)
	undiverted.addRule(matchDevice(expr.MetaKeyOIFGROUP), applyVerdict(expr.VerdictAccept))
	mark, mask := f.rank.getDiversionMark()
	for _, isRefused := range []statement{loadMeta(expr.MetaKeyMARK).hasBits(mask, mark), loadMeta(expr.MetaKeyPRIORITY).equals(encodeNative(refusedClass)...)} {
		undiverted.addRule(isRefused, applyVerdict(expr.VerdictDrop))
	}
	return nil, append(refusals.list(), append(chains, undiverted)...)
}

func (f nameFilter) listPorts() []uint16 {
	ports := []uint16{dnsPort, multicastDNSPort, llmnrPort}
	for _, server := range f.servers {
		if !slices.Contains(ports, server.Port()) {
			ports = append(ports, server.Port())
		}
	}
	return ports
}

// newEntryChain returns the rules that precede any look at a query.
func (f nameFilter) newEntryChain() *ruleChain {
	const minTCPHeaderSize, maxTCPHeaderSize = 20, 60
	entry := newChain("query")
	for _, isExempt := range []statement{
		f.rank.matchMark(), matchDevice(expr.MetaKeyOIFGROUP), loadMeta(expr.MetaKeyMARK).hasBits(outboundMark, outboundMark),
		// These pass a query to the tunnel, or else to a server that this table guards.
		matchDestination(resolvedStub.Addr()), matchDestination(resolvedProxyStub.Addr()),
	} {
		entry.addRule(isExempt, applyVerdict(expr.VerdictAccept))
	}
	// TCP Fast Open puts a query behind a SYN's options. The client then connects without data. No query has 32 KiB, so the last match only requires a payload.
	for size := minTCPHeaderSize; size <= maxTCPHeaderSize; size += 4 {
		entry.addRule(queryLayout{unix.IPPROTO_TCP, size}.matchPacket(dnsPort), matchTransportBits(tcpFlagsOffset, tcpFlagSYN, tcpFlagSYN),
			matchTransportBits(uint32(size), 0x80, 0), applyVerdict(expr.VerdictDrop))
	}
	return entry
}

// listExceptions returns the excluded names, and each wildcard's own domain unless that is covered.
// The layouts share the wildcards' rules, which take the end of a longer header for a label.
func (f nameFilter) listExceptions() []string {
	isCovered := func(name string) bool {
		_, isListed := slices.BinarySearch(f.names.exact, name)
		return isListed || slices.ContainsFunc(f.names.wildcardDomains, func(domain string) bool { return strings.HasSuffix(name, "."+domain) })
	}
	return append(slices.DeleteFunc(slices.Clone(f.names.wildcardDomains), isCovered), f.names.excluded...)
}

// refusalChains refuses the queries for one of addressTypes.
type refusalChains struct {
	refuse *ruleChain
	// byOffset holds a chain for each offset of the type.
	byOffset map[int]*ruleChain
}

func newRefusalChains(owner rank) refusalChains {
	refuse := newChain("refuse")
	// A dropped segment would hold up the connection's later queries.
	refuse.addRule(matchProtocol(unix.IPPROTO_TCP), statement{&expr.Reject{Type: unix.NFT_REJECT_TCP_RST}})
	// A running tunnel answers a local query, such as a forwarder's for the target of an alias. Any other is dropped after routing.
	mark, mask := owner.getDiversionMark()
	refuse.addRule(matchPort(unix.IPPROTO_UDP, dnsPort), setPacketMark(mask, mark), setTrafficClass(refusedClass), applyVerdict(expr.VerdictAccept))
	refuse.addRule(applyVerdict(expr.VerdictDrop))
	return refusalChains{refuse, map[int]*ruleChain{}}
}

func (c refusalChains) jumpByType(typeOffset int) statement {
	if c.byOffset[typeOffset] == nil {
		c.byOffset[typeOffset] = newChain(fmt.Sprint("type_at_", typeOffset))
		for _, recordType := range addressTypes {
			c.byOffset[typeOffset].addRule(loadTransportBytes(uint32(typeOffset), 2).equals(encodeBigEndian(recordType)...), jumpTo(c.refuse))
		}
	}
	return jumpTo(c.byOffset[typeOffset])
}

func (c refusalChains) list() []*ruleChain {
	return slices.AppendSeq([]*ruleChain{c.refuse}, maps.Values(c.byOffset))
}

// addNameRules adds a rule for each of names at offset, in any case. getAction takes the offset at which the name ends.
func addNameRules(chain *ruleChain, names []string, offset int, getAction func(endOffset int) statement) {
	const registerSize, caseBit = 16, 0x20
	for _, name := range names {
		packed := make([]byte, len(name)+2)
		if _, err := dns.PackDomainName(dns.Fqdn(name), packed, 0, nil, false); err != nil {
			continue
		}
		// The first length stays exact, so that it matches no character of a longer label.
		mask := append([]byte{0xff}, bytes.Repeat([]byte{0xff &^ caseBit}, len(packed)-1)...)
		for index := range packed {
			packed[index] &= mask[index]
		}
		var rule statement
		for start := 0; start < len(packed); start += registerSize {
			end := min(start+registerSize, len(packed))
			part := loadTransportBytes(uint32(offset+start), uint32(end-start)).transform(mask[start:end], make([]byte, end-start))
			rule = append(rule, part.equals(packed[start:end]...)...)
		}
		chain.addRule(rule, getAction(offset+len(packed)))
	}
}
