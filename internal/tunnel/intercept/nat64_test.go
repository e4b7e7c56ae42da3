package intercept

import (
	"net/netip"
	"slices"
	"testing"
)

// The addresses are the examples of RFC 6052, section 2.4.
func TestNAT64AddressesOfEveryPrefixLength(t *testing.T) {
	server, subnet := netip.MustParseAddr("192.0.2.33"), netip.MustParsePrefix("192.0.2.32/27")
	for prefixText, addressText := range map[string]string{
		"2001:db8::/32": "2001:db8:c000:221::", "2001:db8:100::/40": "2001:db8:1c0:2:21::", "2001:db8:122::/48": "2001:db8:122:c000:2:2100::",
		"2001:db8:122:300::/56": "2001:db8:122:3c0:0:221::", "2001:db8:122:344::/64": "2001:db8:122:344:c0:2:2100:0",
		"2001:db8:122:344::/96": "2001:db8:122:344::192.0.2.33",
	} {
		prefixes, translated := nat64Prefixes{netip.MustParsePrefix(prefixText)}, netip.MustParseAddr(addressText)
		if actual := prefixes.extractAddress(translated); actual != server {
			t.Errorf("prefix=%s: extractAddress = %s, expected %s", prefixText, actual, server)
		}
		if found := findNAT64Prefixes([]netip.Prefix{toHostPrefix(translated)}, []netip.Prefix{toHostPrefix(server)}); !slices.Equal(found, prefixes) {
			t.Errorf("findNAT64Prefixes(%s) = %v, expected %v", translated, found, prefixes)
		}
		routes := prefixes.translateRoutes([]netip.Prefix{subnet})
		for lastOctet := range 256 {
			ip := netip.AddrFrom4([4]byte{192, 0, 2, byte(lastOctet)})
			if embedded := embedSubnet(prefixes[0], toHostPrefix(ip)).Addr(); containsAddress(routes, embedded) != subnet.Contains(ip) {
				t.Errorf("routes=%v are wrong for address=%s, which stands for %s", routes, embedded, ip)
			}
		}
		var restored nat64State
		original := []netip.Prefix{DefaultRange, subnet}
		remaining := restored.RestorePrefixes(append(prefixes.translateRoutes(original), original...), DefaultRange)
		if !slices.Equal(remaining, original) || !slices.Equal(restored.discovered, prefixes) {
			t.Errorf("RestorePrefixes gave routes=%v prefixes=%v, expected %v and %v", remaining, restored.discovered, original, prefixes)
		}
	}
}

func TestNewNAT64PrefixReplacesOldest(t *testing.T) {
	var state nat64State
	newPrefix := func(index byte) netip.Prefix { return netip.PrefixFrom(netip.AddrFrom16([16]byte{0x20, index}), 96) }
	for index := range byte(3 * maxNAT64Prefixes) {
		state.AddPrefixes(nat64Prefixes{newPrefix(0), newPrefix(index)})
	}
	if len(state.discovered) != maxNAT64Prefixes || !slices.Contains(state.discovered, newPrefix(0)) || slices.Contains(state.discovered, newPrefix(1)) {
		t.Errorf("prefixes = %v, expected the repeated one and the newest", state.discovered)
	}
}
