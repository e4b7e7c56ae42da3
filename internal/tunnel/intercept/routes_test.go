package intercept

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
)

func parsePrefixes(text string) (prefixes []netip.Prefix) {
	for _, field := range strings.Fields(text) {
		prefixes = append(prefixes, netip.MustParsePrefix(field))
	}
	return prefixes
}

func TestRoutesSpareLocalSubnetsAndOwnConnections(t *testing.T) {
	subnets := parsePrefixes("0.0.0.0/0 10.0.0.0/8 10.1.1.0/24 10.1.1.50/32 10.1.1.7/32 fd00::/8")
	excluded := []netip.Addr{netip.MustParseAddr("10.1.1.1"), netip.MustParseAddr("10.9.9.9"), netip.MustParseAddr("fd00::9")}
	routes, problems := planRoutes(DefaultRange, subnets, parsePrefixes("10.1.1.7/24 127.0.0.1/8"), excluded)
	for text, expected := range map[string]bool{
		"192.0.2.1": true, "10.9.9.8": true, "10.9.9.10": true, "10.1.2.0": true, "10.1.1.50": true, "fd00::8": true,
		"10.9.9.9": false, "10.1.1.1": false, "10.1.1.7": false, "10.1.1.200": false, "127.0.0.1": false, "fd00::9": false, "2001:db8::1": false,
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

func TestExcludeAddressChangesRoutesBeforeItReturns(t *testing.T) {
	f := startFixture(t)
	f.setServices("offline")
	f.ExcludeWhile("10.30.0.1", func() bool { return true })
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if routes := f.system.(*fakeSystem).routes; !slices.Equal(routes, []netip.Prefix{DefaultRange}) {
		t.Errorf("routes = %v, expected only the range", routes)
	}
}

func TestExclusionEndsWithItsReason(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		system, ownHosts, isConnected := &fakeSystem{}, []string{"10.20.0.1", "edge"}, true
		started := newTunnel(Options{Range: DefaultRange, ListOwnHosts: func() ([]string, []Node, error) { return ownHosts, nil, nil }, Logger: discardLogger}, nil, system)
		started.SetView(View{IsSigned: true, Services: []Service{{Name: "lan", Addresses: []string{"10.20.0.0/24", "*.site.example"}}}})
		requireExcluded := func(expected ...string) {
			t.Helper()
			started.updateExclusions()
			actual := slices.DeleteFunc([]string{"10.20.0.1", "10.20.0.2", "10.20.0.3", "10.20.0.4", "edge.site.example"}, func(text string) bool {
				host := parseExcludedHost(text)
				return containsAddress(system.routes, host.IP) || started.isCoveredName(host.Name)
			})
			if !slices.Equal(actual, expected) {
				t.Errorf("excluded = %v, expected %v", actual, expected)
			}
		}
		started.ExcludeWhile("10.20.0.2", func() bool { return isConnected })
		started.excludeAnswer("edge", []netip.Addr{netip.MustParseAddr("10.20.0.3")})
		requireExcluded("10.20.0.1", "10.20.0.2", "10.20.0.3", "edge.site.example")
		time.Sleep(resolvedAddressLifetime)
		ownHosts = []string{"edge"}
		started.excludeAnswer("edge", []netip.Addr{netip.MustParseAddr("10.20.0.4")})
		requireExcluded("10.20.0.2", "10.20.0.4", "edge.site.example")
		ownHosts, isConnected = nil, false
		requireExcluded()
	})
}

func TestNodeNameThatBecomesAliasExposesNoCoveredName(t *testing.T) {
	const hostPort = "edge.example:443"
	started := newTunnel(Options{Range: DefaultRange, Logger: discardLogger}, nil, &fakeSystem{})
	started.SetView(View{IsSigned: true, Services: []Service{{Name: "site", Addresses: []string{"*.site.example"}}}})
	started.restoreNodes(map[string][]netip.Addr{hostPort: {netip.MustParseAddr("192.0.2.1")}})
	started.setNodes([]Node{{Address: hostPort}})
	// A caching resolver keeps the target's address too.
	for ip, isVerified := range map[string]bool{"192.0.2.2": false, "192.0.2.1": true} {
		started.nodes[hostPort].addresses[netip.MustParseAddr("192.0.2.1")].answeredAt = time.Now()
		reply := new(dns.Msg).SetQuestion("edge.example.", dns.TypeA)
		reply.Answer = []dns.RR{mustSucceed(dns.NewRR("edge.example. CNAME a.site.example.")), mustSucceed(dns.NewRR("a.site.example. A " + ip))}
		rewritten := started.rewriteReply(netip.Addr{}, mustSucceed(reply.Pack()))
		expected := "[edge.example.\t3600\tIN\tA\t" + ip + "]"
		if !isVerified {
			records, _ := started.listAddressRecords(netip.Addr{}, "a.site.example.", "a.site.example", dns.TypeA)
			expected = fmt.Sprint(append(reply.Answer[:1], records...))
		}
		if rewritten == nil || fmt.Sprint(rewritten.Answer) != expected {
			t.Errorf("address=%s: rewritten reply = %v, expected answer=%s", ip, rewritten, expected)
		}
	}
}
