package intercept

import (
	"fmt"
	"net/netip"
	"slices"
)

// planRoutes returns the sorted routes that intercept subnets, and an error for each subnet that it leaves out.
//
// It cuts out the excluded addresses instead of routing around them, because a route to
// another interface, a routing rule or a firewall rule would survive a crash. It also cuts
// out each local subnet that lies within a subnet, so that the machine keeps its own LAN.
func planRoutes(subnets, localSubnets []netip.Prefix, excluded []netip.Addr) (routes []netip.Prefix, problems []error) {
	var holes []netip.Prefix
	for _, ip := range excluded {
		holes = append(holes, netip.PrefixFrom(ip.WithZone(""), ip.BitLen()))
	}
	for _, local := range localSubnets {
		holes = append(holes, local.Masked(), netip.PrefixFrom(local.Addr(), local.Addr().BitLen()))
	}
	for _, subnet := range subnets {
		// A forwarding host on this machine listens and connects there.
		if subnet.Addr().IsLoopback() {
			continue
		}
		pieces := subtractPrefixes(nil, subnet, holes)
		if len(pieces) == 0 {
			problems = append(problems, fmt.Errorf("subnet=%s is this machine's own, or a router's or name server's address: use the names ADDRESS.SERVICE.holdfast.internal", subnet))
		}
		routes = append(routes, pieces...)
	}
	slices.SortFunc(routes, netip.Prefix.Compare)
	return slices.Compact(routes), problems
}

// subtractPrefixes appends what remains of prefix without the holes that lie within it.
// It also splits a default route, so that it takes precedence over the system's.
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
	if len(within) == 0 && prefix.Bits() > 0 {
		return append(result, prefix)
	}
	upper := prefix.Addr().AsSlice()
	upper[prefix.Bits()/8] |= 0x80 >> (prefix.Bits() % 8)
	upperAddress, _ := netip.AddrFromSlice(upper)
	result = subtractPrefixes(result, netip.PrefixFrom(prefix.Addr(), prefix.Bits()+1), within)
	return subtractPrefixes(result, netip.PrefixFrom(upperAddress, prefix.Bits()+1), within)
}
