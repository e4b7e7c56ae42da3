package intercept

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/miekg/dns"
	"golang.org/x/sys/unix"
)

const (
	// questionOffset is where a query's name starts in its UDP datagram.
	questionOffset = 8 + dnsHeaderSize
	// nftables has no variable offsets, so a wildcard has a rule for each size of the labels before its domain,
	// up to maxWildcardOffset bytes. With many wildcards, maxWildcardRules lowers that.
	maxWildcardOffset = 96
	maxWildcardRules  = 8192
)

func newNameFilterTable(interfaceName string) *nftables.Table {
	return newFirewallTable(interfaceName + "/names")
}

// reconcileNameFilter maintains the table that drops the address queries for covered names on their way to servers.
// It outlives the process, so that a covered name gets no public address during a restart, while other names resolve.
func reconcileNameFilter(interfaceName string, names coveredNames, servers []netip.AddrPort) error {
	digest := sha256.Sum256(fmt.Append(nil, names, servers))
	// A query that was redirected to the tunnel has another port by now.
	postrouting := newBaseChain(fmt.Sprintf("postrouting_%x", digest[:8]), nftables.ChainTypeFilter, nftables.ChainHookPostrouting, classifyPriority)
	postrouting.addRule(matchForwardedQuery(), applyVerdict(expr.VerdictAccept))
	postrouting.addRule(matchDevice(expr.MetaKeyOIFGROUP), applyVerdict(expr.VerdictAccept))
	match := &ruleChain{Chain: nftables.Chain{Name: "match"}}
	for _, server := range servers {
		postrouting.addRule(matchDestination(server.Addr()), matchUDPPort(server.Port()), jumpTo(match))
	}
	table := newNameFilterTable(interfaceName)
	// The other chain is too long to build and list after every change to the system.
	if hasChains(table, postrouting) {
		return nil
	}
	addNameRules(match, names.excluded, 0, 0, expr.VerdictAccept)
	addNameRules(match, names.exact, 0, 0, expr.VerdictDrop)
	addNameRules(match, names.wildcardDomains, 2, min(maxWildcardOffset, maxWildcardRules/max(len(names.wildcardDomains), 1)), expr.VerdictDrop)
	return replaceTable(table, nil, match, postrouting)
}

// addNameRules applies verdict to the A and AAAA queries whose name ends in one of names, after minOffset to maxOffset other bytes.
func addNameRules(chain *ruleChain, names []string, minOffset, maxOffset int, verdict expr.VerdictKind) {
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
		for offset := questionOffset + minOffset; offset <= questionOffset+maxOffset; offset++ {
			rule := matchProtocol(unix.IPPROTO_UDP)
			for start := 0; start < len(packed); start += registerSize {
				end := min(start+registerSize, len(packed))
				part := loadTransportBytes(uint32(offset+start), uint32(end-start)).transform(mask[start:end], make([]byte, end-start))
				rule = slices.Concat(rule, part.equals(packed[start:end]...))
			}
			recordType := loadTransportBytes(uint32(offset+len(packed)), 2)
			isNotBetween := &expr.Range{Op: expr.CmpOpNeq, Register: register, FromData: encodeBigEndian(dns.TypeA + 1), ToData: encodeBigEndian(dns.TypeAAAA - 1)}
			chain.addRule(rule, recordType.compare(expr.CmpOpLte, encodeBigEndian(dns.TypeAAAA)), append(recordType, isNotBetween), applyVerdict(verdict))
		}
	}
}
