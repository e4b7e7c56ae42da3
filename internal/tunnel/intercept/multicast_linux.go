package intercept

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/miekg/dns"
	"golang.org/x/sys/unix"
)

const (
	multicastDNSPort, llmnrPort = 5353, 5355
	// questionOffset is where the name of a query starts in a UDP packet.
	questionOffset = 8 + dnsHeaderSize
	// nftables has no variable offsets, so a wildcard has a rule for each size of the labels before its domain,
	// up to maxWildcardOffset bytes. With many wildcards, maxWildcardRules lowers that.
	minWildcardOffset, maxWildcardOffset = 2, 96
	maxWildcardRules                     = 8192
)

// selectMulticastNames returns the names for which a resolver asks its neighbors: single labels, and those in .local.
func selectMulticastNames(coverage dnsCoverage) dnsCoverage {
	selectNames := func(names []string, includesSingleLabels bool) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			isSingleLabel := !strings.Contains(name, ".")
			return !isInDomain(name, "local") && (!isSingleLabel || !includesSingleLabels)
		})
	}
	return dnsCoverage{
		Names: selectNames(coverage.Names, true), WildcardDomains: selectNames(coverage.WildcardDomains, false),
		ExcludedNames: selectNames(coverage.ExcludedNames, true),
	}
}

// buildMulticastChains drops the LLMNR and multicast DNS queries for the addresses of names. Those have no server to
// forward to, and any neighbor's answer could precede the tunnel's.
func buildMulticastChains(names dnsCoverage, version string) []*ruleChain {
	const flagsOffset, responseAndOpcodeMask = 8 + 2, 0xf8
	byTypeOffset := map[int]*ruleChain{}
	dropByType := func(typeOffset int) statement {
		if byTypeOffset[typeOffset] == nil {
			byTypeOffset[typeOffset] = newChain(fmt.Sprint("type_at_", typeOffset))
			for _, recordType := range addressTypes {
				isType := loadTransportBytes(uint32(typeOffset), 2).equals(encodeBigEndian(recordType)...)
				byTypeOffset[typeOffset].addRule(isType, applyVerdict(expr.VerdictDrop))
			}
		}
		return jumpTo(byTypeOffset[typeOffset])
	}
	match := newChain("match")
	addNameRules(match, names.ExcludedNames, questionOffset, func(int) statement { return applyVerdict(expr.VerdictAccept) })
	addNameRules(match, names.Names, questionOffset, dropByType)
	for offset := minWildcardOffset; offset <= min(maxWildcardOffset, maxWildcardRules/max(len(names.WildcardDomains), 1)); offset++ {
		addNameRules(match, names.WildcardDomains, questionOffset+offset, dropByType)
	}
	output := newBaseChain("multicast_"+version, nftables.ChainTypeFilter, nftables.ChainHookOutput, untranslatePriority)
	for _, port := range []uint16{multicastDNSPort, llmnrPort} {
		output.addRule(matchPort(unix.IPPROTO_UDP, port), matchTransportBits(flagsOffset, responseAndOpcodeMask, 0), jumpTo(match))
	}
	return append(slices.Collect(maps.Values(byTypeOffset)), match, output)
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
