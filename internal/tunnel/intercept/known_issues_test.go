package intercept

import (
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"golang.zx2c4.com/wireguard/tun/netstack"
)

// expectFailure skips a test while its known issue shows, and fails it once the issue is fixed.
func expectFailure(t *testing.T, hasFailed bool, description string) {
	t.Helper()
	if hasFailed {
		t.Skip("expected failure: " + description)
	}
	t.Error("the known issue no longer shows: " + description)
}

// searchListSystem has one search domain, which DHCP may replace.
type searchListSystem struct {
	fakeSystem
	domain string
}

func (s *searchListSystem) ReadSearchList() searchList {
	return searchList{domains: []string{s.domain}}
}

// Only the name filter outlives the process. See journal/bugs/search-domain-uncovers-name.md.
func TestKnownIssueStoppedTunnelMissesNewSearchDomain(t *testing.T) {
	system := &searchListSystem{domain: "office.example"}
	startAndStopTunnel := func() {
		options := Options{Range: DefaultRange, ServicesFile: filepath.Join(t.TempDir(), "services"), Logger: discardLogger}
		device, _, err := netstack.CreateNetTUN([]netip.Addr{options.getDeviceAddress()}, nil, 1500)
		running := newTunnel(options, newQueuedDevice(mustSucceed(device, err)), system)
		defer running.Close()
		if err := running.startResolver(&dnsService{}); err != nil {
			t.Fatal(err)
		}
		running.SetView(View{IsSigned: true, Services: []Service{{"wms", []string{"intranet"}, nil}}})
	}
	isShortNameFiltered := func() bool {
		filter, queried := system.filter.Load(), "intranet."+system.domain
		return slices.Contains(filter.exact, queried) ||
			slices.ContainsFunc(filter.wildcardDomains, func(domain string) bool { return strings.HasSuffix(queried, "."+domain) })
	}
	if startAndStopTunnel(); !isShortNameFiltered() {
		t.Fatalf("filter = %v, expected intranet.office.example", system.filter.Load())
	}
	system.domain = "hotel.example"
	isFilteredWhileStopped := isShortNameFiltered()
	if startAndStopTunnel(); !isShortNameFiltered() {
		t.Fatalf("filter = %v after a restart, expected intranet.hotel.example", system.filter.Load())
	}
	expectFailure(t, !isFilteredWhileStopped, "while the tunnel is stopped, the name filter passes a covered short name in a new search domain")
}

// See journal/bugs/local-forwarder-intercepts-own-alias.md.
func TestKnownIssueAliasOfOwnHostIsInterceptedWithoutDivertedQuery(t *testing.T) {
	// This forwarder has got the target's address from the tunnel's redirect for a listed server.
	f := startFixture(t, startNameServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		reply := new(dns.Msg).SetReply(query)
		reply.Answer = []dns.RR{mustSucceed(dns.NewRR("alias.example. CNAME db.site.example.")), mustSucceed(dns.NewRR("db.site.example. A 198.18.0.9"))}
		_ = writer.WriteMsg(reply)
	}))
	f.exclusions.SetOwnHosts([]string{"alias.example"})
	addresses := listAddresses(f.exchange(new(dns.Msg).SetQuestion("alias.example.", dns.TypeA)).Answer)
	expectFailure(t, slices.ContainsFunc(addresses, DefaultRange.Contains), "an own host that is an alias of a covered name gets the tunnel's address")
}
