package intercept

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/miekg/dns"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

const (
	// discoveryName has only the IPv4 addresses of discoveryAddresses, so its IPv6 addresses show the prefixes of DNS64 (RFC 7050).
	discoveryName     = "ipv4only.arpa."
	discoveryInterval = time.Minute
	// maxNAT64Prefixes bounds the discovered prefixes. A new one replaces the oldest.
	maxNAT64Prefixes = 8
	// reservedOctet of an IPv6 address is zero, and never holds a part of an IPv4 address (RFC 6052).
	reservedOctet = 8
)

var (
	wellKnownNAT64Prefix = netip.MustParsePrefix("64:ff9b::/96")
	discoveryAddresses   = []netip.Addr{netip.MustParseAddr("192.0.0.170"), netip.MustParseAddr("192.0.0.171")}
	// nat64PrefixLengths is in the order of the codes of RFC 8781.
	nat64PrefixLengths = []int{96, 64, 56, 48, 40, 32}
)

// nat64Prefixes holds prefixes under which a network translates IPv6 addresses to the IPv4 addresses in them.
type nat64Prefixes []netip.Prefix

// listOctetOffsets returns where an IPv6 address with a prefix of prefixLength holds each octet of an IPv4 address.
func listOctetOffsets(prefixLength int) (offsets [4]int) {
	offset := prefixLength / 8
	for index := range offsets {
		if offset == reservedOctet {
			offset++
		}
		offsets[index] = offset
		offset++
	}
	return offsets
}

func extractIPv4Address(ip netip.Addr, prefixLength int) netip.Addr {
	var octets [4]byte
	for index, offset := range listOctetOffsets(prefixLength) {
		octets[index] = ip.As16()[offset]
	}
	return netip.AddrFrom4(octets)
}

// embedSubnet returns the IPv6 addresses under prefix that stand for an IPv4 subnet.
func embedSubnet(prefix, subnet netip.Prefix) netip.Prefix {
	octets, offsets := prefix.Addr().As16(), listOctetOffsets(prefix.Bits())
	for index, offset := range offsets {
		octets[offset] = subnet.Addr().As4()[index]
	}
	if subnet.Bits() == 0 {
		return prefix
	}
	lastBit := subnet.Bits() - 1
	return netip.PrefixFrom(netip.AddrFrom16(octets), 8*offsets[lastBit/8]+lastBit%8+1)
}

// extractAddress returns the IPv4 address for which ip stands under its longest prefix, or else ip.
func (p nat64Prefixes) extractAddress(ip netip.Addr) netip.Addr {
	prefixLength := 0
	for _, prefix := range p {
		if prefix.Contains(ip) {
			prefixLength = max(prefixLength, prefix.Bits())
		}
	}
	if prefixLength == 0 {
		return ip
	}
	return extractIPv4Address(ip, prefixLength)
}

// translateRoutes returns the routes for the IPv6 addresses that stand for those of the IPv4 routes.
func (p nat64Prefixes) translateRoutes(routes []netip.Prefix) (translated []netip.Prefix) {
	for _, prefix := range p {
		for _, route := range routes {
			if route.Addr().Is4() {
				translated = append(translated, embedSubnet(prefix, route))
			}
		}
	}
	return translated
}

// translateExemptions is translateRoutes for exemptions.
func (p nat64Prefixes) translateExemptions(exempt []exemption) (translated []exemption) {
	for _, entry := range exempt {
		for _, entry.subnet = range p.translateRoutes([]netip.Prefix{entry.subnet}) {
			translated = append(translated, entry)
		}
	}
	return translated
}

// findNAT64Prefixes returns the prefixes under which one of translated stands for one of subnets.
func findNAT64Prefixes(translated, subnets []netip.Prefix) (prefixes nat64Prefixes) {
	for _, candidate := range translated {
		for _, length := range nat64PrefixLengths {
			prefix, err := candidate.Addr().Prefix(length)
			isMatch := func(subnet netip.Prefix) bool {
				embedded := embedSubnet(prefix, subnet)
				return embedded.Addr() == candidate.Addr() && (candidate.IsSingleIP() || embedded == candidate)
			}
			if err == nil && isUsableNAT64Prefix(prefix) && slices.ContainsFunc(subnets, isMatch) {
				prefixes = appendMissing(prefixes, prefix)
			}
		}
	}
	return prefixes
}

func isUsableNAT64Prefix(prefix netip.Prefix) bool {
	return prefix.Addr().Is6() && !prefix.Addr().Is4In6() && prefix.Addr().IsGlobalUnicast()
}

func hasGlobalIPv6Address(localSubnets []netip.Prefix) bool {
	return slices.ContainsFunc(localSubnets, func(local netip.Prefix) bool { return local.Addr().Is6() && local.Addr().IsGlobalUnicast() })
}

func (t *Tunnel) discoverNAT64Prefixes(ctx context.Context) {
	// Without a prefix, the machine has no IPv6 address.
	if coverage := t.getAddressCoverage(); len(coverage.NAT64Prefixes) > 0 && coverage.hasSubnets(dns.TypeA) {
		t.queryNAT64Prefixes(ctx, t.addNAT64Prefixes)
	}
}

// queryNAT64Prefixes asks each of the system's name servers. No other answer is a source: any domain could claim a prefix.
func (r *responder) queryNAT64Prefixes(ctx context.Context, addPrefixes func(nat64Prefixes)) {
	ctx, cancel := context.WithTimeout(ctx, preferenceTimeout)
	defer cancel()
	var known []netip.Prefix
	for _, ip := range discoveryAddresses {
		known = append(known, toHostPrefix(ip))
	}
	var lookups sync.WaitGroup
	query, servers := dnsQuery{network: address.UDP}.deriveQuery(discoveryName, dns.TypeAAAA), r.nameServers.Load()
	for _, server := range slices.DeleteFunc(slices.Concat(servers.forwarders...), r.isOwnAddress) {
		lookups.Go(func() {
			reply := new(dns.Msg)
			_ = reply.Unpack(servers.exchangeQuery(ctx, server, query))
			for _, ip := range listAddresses(reply.Answer) {
				addPrefixes(findNAT64Prefixes([]netip.Prefix{toHostPrefix(ip)}, known))
			}
		})
	}
	lookups.Wait()
}

// addNAT64Prefixes changes the routes before it returns.
func (t *Tunnel) addNAT64Prefixes(prefixes nat64Prefixes) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.nat64.AddPrefixes(prefixes) {
		t.requestSave()
		t.reconcileRoutes()
	}
}

// nat64State is what a tunnel knows about its networks' NAT64.
type nat64State struct {
	// discovered has the newest prefix last.
	discovered nat64Prefixes
	// saved is discovered as of its last new prefix, so that a repeated one causes no write. It is replaced, never modified.
	saved nat64Prefixes
	// network describes the addresses and name servers at the last request for a discovery.
	network string
}

func (s *nat64State) AddPrefixes(prefixes nat64Prefixes) (hasNewPrefix bool) {
	for _, prefix := range prefixes {
		if !isUsableNAT64Prefix(prefix) || !slices.Contains(nat64PrefixLengths, prefix.Bits()) {
			continue
		}
		hasNewPrefix = hasNewPrefix || !slices.Contains(s.discovered, prefix)
		older := slices.DeleteFunc(s.discovered, func(known netip.Prefix) bool { return known == prefix })
		s.discovered = append(older[max(0, len(older)+1-maxNAT64Prefixes):], prefix)
	}
	if hasNewPrefix {
		s.saved = slices.Clone(s.discovered)
	}
	return hasNewPrefix
}

// RestorePrefixes adds the prefixes that only an earlier process has seen, which are in its routes for addressRange.
// It returns the untranslated routes.
func (s *nat64State) RestorePrefixes(routes []netip.Prefix, addressRange netip.Prefix) []netip.Prefix {
	found := findNAT64Prefixes(slices.DeleteFunc(slices.Clone(routes), netip.Prefix.IsSingleIP), []netip.Prefix{addressRange})
	translated := appendMissing(slices.Clone(s.discovered), found...).translateRoutes(routes)
	s.AddPrefixes(slices.DeleteFunc(found, func(prefix netip.Prefix) bool {
		return prefix == wellKnownNAT64Prefix || slices.Contains(s.discovered, prefix)
	}))
	slices.SortFunc(translated, netip.Prefix.Compare)
	return slices.DeleteFunc(slices.Clone(routes), func(route netip.Prefix) bool {
		_, isTranslated := slices.BinarySearchFunc(translated, route, netip.Prefix.Compare)
		return isTranslated
	})
}

// addTranslatedRoutes returns sorted, disjoint routes that also cover each IPv4 route under each NAT64 prefix.
// It requires t.mutex.
func (t *Tunnel) addTranslatedRoutes(routes, localSubnets []netip.Prefix) []netip.Prefix {
	if t.nat64.AddPrefixes(t.system.TakeAdvertisedNAT64Prefixes()) {
		t.requestSave()
	}
	isRange := func(route netip.Prefix) bool { return route == t.options.Range }
	coverage := addressCoverage{Subnets: slices.DeleteFunc(slices.Clone(routes), isRange)}
	if hasGlobalIPv6Address(localSubnets) {
		coverage.NAT64Prefixes = nat64Prefixes{wellKnownNAT64Prefix}
	}
	coverage.NAT64Prefixes = appendMissing(coverage.NAT64Prefixes, t.nat64.discovered...)
	slices.SortFunc(coverage.NAT64Prefixes, netip.Prefix.Compare)
	t.addressCoverage.Store(&coverage)
	if network := fmt.Sprint(localSubnets, t.nameServers.Load().forwarders, coverage.hasSubnets(dns.TypeA)); network != t.nat64.network {
		t.nat64.network = network
		notify(t.discoveryRequests)
	}
	return mergeRoutes(slices.Concat(routes, coverage.NAT64Prefixes.translateRoutes(routes)))
}

// extractServerAddress returns the covered IPv4 address for which ip stands, unless a service lists ip itself.
func (t *Tunnel) extractServerAddress(table *address.Table, ip netip.Addr) netip.Addr {
	if ip.Is4() || table.HasHost(address.Host{IP: ip}) {
		return ip
	}
	return t.getAddressCoverage().NAT64Prefixes.extractAddress(ip)
}

func appendMissing[Slice ~[]Element, Element comparable](elements Slice, added ...Element) Slice {
	for _, element := range added {
		if !slices.Contains(elements, element) {
			elements = append(elements, element)
		}
	}
	return elements
}
