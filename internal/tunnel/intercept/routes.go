package intercept

import (
	"fmt"
	"net/netip"
	"slices"
)

// linkScopedPrefixes are not part of a wider subnet such as 0.0.0.0/0.
var linkScopedPrefixes = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/32"), netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("169.254.0.0/16"),
	netip.MustParsePrefix("224.0.0.0/4"), netip.MustParsePrefix("255.255.255.255/32"), netip.MustParsePrefix("fe80::/10"), netip.MustParsePrefix("ff00::/8"),
}

// planRoutes returns the sorted, disjoint routes that intercept addressRange and subnets, and an error for each subnet that it leaves out.
// It cuts out each local subnet that lies within a subnet, so that the machine keeps its own LAN.
func planRoutes(addressRange netip.Prefix, subnets, localSubnets []netip.Prefix) (routes []netip.Prefix, problems []error) {
	routes = []netip.Prefix{addressRange}
	holes := slices.Clone(linkScopedPrefixes)
	for _, local := range localSubnets {
		holes = append(holes, local.Masked(), toHostPrefix(local.Addr()))
	}
	for _, subnet := range subnets {
		// A forwarding host on this machine listens and connects on loopback. Multicast is not carried.
		if subnet.Addr().IsLoopback() || subnet.Addr().IsMulticast() {
			continue
		}
		pieces := subtractPrefixes(nil, subnet, holes)
		if len(pieces) == 0 {
			problems = append(problems, fmt.Errorf("subnet=%s is this machine's own: use the names ADDRESS.SERVICE.holdfast.internal", subnet))
		}
		routes = append(routes, pieces...)
	}
	return mergeRoutes(routes), problems
}

// mergeRoutes sorts routes, of which there is at least one, and drops those that lie within another.
func mergeRoutes(routes []netip.Prefix) []netip.Prefix {
	slices.SortFunc(routes, netip.Prefix.Compare)
	// Of the routes that start at one address, the widest is first.
	disjoint := routes[:1]
	for _, route := range routes[1:] {
		if !disjoint[len(disjoint)-1].Overlaps(route) {
			disjoint = append(disjoint, route)
		}
	}
	return disjoint
}

// listUncoveredRoutes returns those of routes that lie within none of subnets. Both can be as long as the list of services.
func listUncoveredRoutes(routes, subnets []netip.Prefix) []netip.Prefix {
	if len(subnets) == 0 {
		return routes
	}
	disjoint := mergeRoutes(slices.Clone(subnets))
	return slices.DeleteFunc(slices.Clone(routes), func(route netip.Prefix) bool {
		offset, isEqual := slices.BinarySearchFunc(disjoint, route, netip.Prefix.Compare)
		return isEqual || containsPrefix(disjoint[max(0, offset-1):offset], route)
	})
}

// listCoveredLANs returns the local subnets that planRoutes cuts out of subnets.
func listCoveredLANs(subnets, localSubnets []netip.Prefix) (lans []netip.Prefix) {
	for _, local := range localSubnets {
		if lan := local.Masked(); containsPrefix(subnets, lan) && !containsPrefix(linkScopedPrefixes, lan) && !slices.Contains(lans, lan) {
			lans = append(lans, lan)
		}
	}
	return lans
}

func containsPrefix(prefixes []netip.Prefix, inner netip.Prefix) bool {
	return slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Bits() <= inner.Bits() && prefix.Contains(inner.Addr()) })
}

func hasIPv6Prefix(prefixes []netip.Prefix) bool {
	return slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Addr().Is6() })
}

func containsAnyAddress(prefixes []netip.Prefix, addresses []netip.Addr) bool {
	return slices.ContainsFunc(addresses, func(ip netip.Addr) bool { return containsAddress(prefixes, ip) })
}

func containsAddress(prefixes []netip.Prefix, ip netip.Addr) bool {
	return slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(ip) })
}

func toHostPrefix(ip netip.Addr) netip.Prefix { return netip.PrefixFrom(ip.WithZone(""), ip.BitLen()) }

// subtractPrefixes appends what remains of prefix without the holes that lie within it.
func subtractPrefixes(result []netip.Prefix, prefix netip.Prefix, holes []netip.Prefix) []netip.Prefix {
	var within []netip.Prefix
	for _, hole := range holes {
		if hole == prefix {
			return result
		}
		if hole.Bits() > prefix.Bits() && prefix.Contains(hole.Addr()) {
			within = append(within, hole)
		}
	}
	if len(within) == 0 {
		return append(result, prefix)
	}
	upper := prefix.Addr().AsSlice()
	upper[prefix.Bits()/8] |= 0x80 >> (prefix.Bits() % 8)
	upperAddress, _ := netip.AddrFromSlice(upper)
	result = subtractPrefixes(result, netip.PrefixFrom(prefix.Addr(), prefix.Bits()+1), within)
	return subtractPrefixes(result, netip.PrefixFrom(upperAddress, prefix.Bits()+1), within)
}
