package intercept

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
)

func parsePrefixes(text string) (prefixes []netip.Prefix) {
	for _, field := range strings.Fields(text) {
		prefixes = append(prefixes, netip.MustParsePrefix(field))
	}
	return prefixes
}

func TestRoutesSpareLocalSubnets(t *testing.T) {
	subnets := parsePrefixes("0.0.0.0/0 10.0.0.0/8 10.1.1.0/24 10.1.1.50/32 10.1.1.7/32 fd00::/8")
	routes, problems := planRoutes(DefaultRange, subnets, parsePrefixes("10.1.1.7/24 127.0.0.1/8"))
	for text, expected := range map[string]bool{
		"192.0.2.1": true, "10.9.9.8": true, "10.9.9.10": true, "10.1.2.0": true, "10.1.1.50": true, "fd00::8": true,
		"10.1.1.1": false, "10.1.1.7": false, "10.1.1.200": false, "127.0.0.1": false, "2001:db8::1": false,
		"224.0.0.251": false, "255.255.255.255": false, "169.254.1.1": false,
	} {
		ip := netip.MustParseAddr(text)
		if actual := slices.ContainsFunc(routes, func(route netip.Prefix) bool { return route.Contains(ip) }); actual != expected {
			t.Errorf("%s is intercepted: %t, expected %t", ip, actual, expected)
		}
	}
	if len(problems) != 2 {
		t.Errorf("problems = %v, expected the machine's own subnet and address", problems)
	}
}

func TestUncoveredRoutesAgreeWithContainment(t *testing.T) {
	var prefixes []netip.Prefix
	for _, text := range []string{"10.0.0.0/8", "10.0.0.0/24", "10.0.0.0/32", "10.0.1.0/24", "10.0.1.7/32", "11.0.0.1/32", "fd00::/8", "fd00::1/128"} {
		prefixes = append(prefixes, netip.MustParsePrefix(text))
	}
	for mask := range 1 << len(prefixes) {
		var subnets []netip.Prefix
		for index, prefix := range prefixes {
			if mask>>index&1 == 1 {
				subnets = append(subnets, prefix)
			}
		}
		expected := slices.DeleteFunc(slices.Clone(prefixes), func(route netip.Prefix) bool { return containsPrefix(subnets, route) })
		if uncovered := listUncoveredRoutes(prefixes, subnets); !slices.Equal(uncovered, expected) {
			t.Fatalf("subnets=%v: uncovered=%v, expected %v", subnets, uncovered, expected)
		}
	}
}
