package intercept

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
)

// findAnsweredService returns the service that port 80 of the address for wms.site.example leads to, or "".
// The search domain is site.example.
func findAnsweredService(t *testing.T, services ...Service) string {
	tunnel := newTunnel(Options{Range: DefaultRange, Logger: discardLogger}, nil, &fakeSystem{})
	tunnel.SetView(View{Services: services, IsSigned: true})
	reply := tunnel.answerLocally(netip.Addr{}, new(dns.Msg).SetQuestion("wms.site.example.", dns.TypeA))
	// After a failure a resolver would try a search domain that may have a public address for the name.
	addresses := listAddresses(reply.Answer)
	if len(addresses) != 1 || !DefaultRange.Contains(addresses[0]) {
		t.Fatalf("reply = %s, expected an address of the tunnel", reply)
	}
	route, _ := tunnel.findRoute("tcp", netip.AddrPortFrom(addresses[0], 80))
	return route.Service
}

func TestNameWithTwoMeaningsReachesNeitherService(t *testing.T) {
	short := Service{Name: "wms", Addresses: []string{"wms"}, Ports: []string{"tcp/80"}}
	for _, testCase := range []struct {
		name, expected string
		services       []Service
	}{
		{"short name alone", "wms", []Service{short}},
		{"wildcard of another service", "", []Service{short, {Name: "site", Addresses: []string{"*.site.example"}}}},
		{"full name of another service", "", []Service{short, {Name: "site", Addresses: []string{"wms.site.example"}}}},
		{"short name without the port", "", []Service{{Name: "wms", Addresses: []string{"wms"}, Ports: []string{"tcp/22"}}, {Name: "site", Addresses: []string{"*.site.example"}}}},
		{"one service with both", "site", []Service{{Name: "site", Addresses: []string{"wms", "*.site.example"}}}},
		{"both before a wildcard", "wms", []Service{{Name: "wms", Addresses: []string{"wms", "wms.site.example"}}, {Name: "site", Addresses: []string{"*.site.example"}}}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			if service := findAnsweredService(t, testCase.services...); service != testCase.expected {
				t.Errorf("service=%q, expected %q", service, testCase.expected)
			}
		})
	}
}

// lookUpWithSearchDomain returns nil for a query that a name server would get. The search domain is site.example.
func lookUpWithSearchDomain(source *responder, name string, recordType uint16) *dns.Msg {
	return source.answerLocally(netip.Addr{}, new(dns.Msg).SetQuestion(dns.Fqdn(name), recordType))
}

func TestCoveredNameWithSearchDomainReachesNoNameServer(t *testing.T) {
	options := Options{Range: DefaultRange, Logger: discardLogger}
	running, starting := newTunnel(options, nil, &fakeSystem{}), newTunnel(options, nil, &fakeSystem{})
	running.SetView(View{Services: []Service{{Name: "app", Addresses: []string{"wms.corp.example", "*.site12.example"}}}, IsSigned: true})
	saved := &savedCoverage{searchList: &running.searchList}
	saved.current.Store(new(running.describeCoverage()))
	stopped := &responder{options: options, source: saved, isStopped: true}
	stopped.searchList.Store(running.searchList.Load())
	stopped.nameServers.Store(running.nameServers.Load())
	zoneNames := []string{"app.holdfast.internal.site.example", "denied.holdfast.internal.site.example", "app.holdfast.internal.other.example"}
	allNames := append(zoneNames, "wms.corp.example.site.example", "label.site12.example.site.example")
	for state, testCase := range map[string]struct {
		source *responder
		names  []string
	}{"running": {&running.responder, allNames}, "stopped": {stopped, allNames}, "without services": {&starting.responder, zoneNames}} {
		for _, name := range testCase.names {
			for _, recordType := range addressTypes {
				if lookUpWithSearchDomain(testCase.source, name, recordType) == nil {
					t.Errorf("%s: the query for name=%s type=%s is forwarded", state, name, dns.Type(recordType))
				}
			}
		}
		if reply := lookUpWithSearchDomain(testCase.source, "www.corp.example.site.example", dns.TypeA); reply != nil {
			t.Errorf("%s: an uncovered name has reply = %s, expected none", state, reply)
		}
	}
}

// dottedSystem has the ndots of a Kubernetes pod.
type dottedSystem struct{ fakeSystem }

func (*dottedSystem) ReadSearchList() searchList {
	return searchList{domains: []string{"site.example"}, ndots: 5}
}

func TestWildcardOfSearchDomainKeepsFullNamesDestination(t *testing.T) {
	tunnel := newTunnel(Options{Range: DefaultRange, Logger: discardLogger}, nil, &dottedSystem{})
	tunnel.SetView(View{Services: []Service{{Name: "site", Addresses: []string{"*.site.example", "*.hall", "db.hall.site.example"}}, {Name: "app"}}, IsSigned: true})
	for queried, expected := range map[string]string{
		"wms.site.example":                   "wms.site.example",
		"wms.site.example.site.example":      "wms.site.example",
		"db.hall.site.example":               "db.hall.site.example",
		"app.holdfast.internal.site.example": "app.holdfast.internal",
	} {
		addresses := listAddresses(lookUpWithSearchDomain(&tunnel.responder, queried, dns.TypeA).Answer)
		if len(addresses) != 1 || tunnel.findAssignedName(addresses[0]) != expected {
			t.Errorf("name=%s has addresses=%s, expected that of %s", queried, addresses, expected)
		}
	}
}

func TestSearchOfOtherMachineEndsAfterAnswerWithoutAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tunnel := newTunnel(Options{Range: DefaultRange, Logger: discardLogger}, nil, &fakeSystem{})
		tunnel.SetView(View{Services: []Service{{Name: "app", Addresses: []string{"wms.corp.example"}}}, IsSigned: true})
		device, other := netip.MustParseAddr("192.168.50.2"), netip.MustParseAddr("192.168.50.3")
		isForwarded := func(client netip.Addr, name string, recordType uint16) bool {
			return tunnel.answerLocally(client, new(dns.Msg).SetQuestion(name, recordType)) == nil
		}
		const searched = "wms.corp.example.lan.example."
		isForwarded(device, "wms.corp.example.", dns.TypeA)
		isForwarded(device, "wms.corp.example.", dns.TypeAAAA)
		if isForwarded(device, searched, dns.TypeAAAA) {
			t.Error("the search for AAAA reaches a name server")
		}
		if !isForwarded(device, searched, dns.TypeA) || !isForwarded(other, searched, dns.TypeAAAA) {
			t.Error("a query that continues no search is not forwarded")
		}
		if time.Sleep(searchDuration); !isForwarded(device, searched, dns.TypeAAAA) {
			t.Error("the search has not expired")
		}
	})
}

func TestSearchOfOtherMachineEndsAfterTakeover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tunnel := newTunnel(Options{Range: DefaultRange, Logger: discardLogger}, nil, &fakeSystem{})
		tunnel.SetView(View{Services: []Service{{Name: "app", Addresses: []string{"wms.corp.example"}}}, IsSigned: true})
		requireForwarding := func(state, name string, expected bool) {
			t.Helper()
			if reply := tunnel.answerLocally(netip.MustParseAddr("192.168.50.2"), new(dns.Msg).SetQuestion(name, dns.TypeA)); (reply == nil) != expected {
				t.Errorf("%s: name=%s has reply = %v, expected is_forwarded=%t", state, name, reply, expected)
			}
		}
		const searched = "wms.corp.example.lan.example."
		tunnel.unanswered.recordTakeover()
		requireForwarding("after a takeover", searched, false)
		requireForwarding("after a takeover", "www.corp.example.lan.example.", true)
		time.Sleep(searchDuration)
		requireForwarding("after searchDuration", searched, true)
		tunnel.unanswered.isStandby.Store(true)
		time.Sleep(minLeaseGap + time.Second)
		for range searchDuration / time.Second {
			requireForwarding("at a standby after a gap", searched, false)
			time.Sleep(time.Second)
		}
		requireForwarding("at a standby without a gap", searched, true)
	})
}

func TestKnownIssueDeniedNameDeniesLongerNamesOfOtherMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tunnel := newTunnel(Options{Range: DefaultRange, Logger: discardLogger}, nil, &fakeSystem{})
		tunnel.SetView(View{Services: []Service{{Name: "app", Addresses: []string{"corp.example"}}}, IsSigned: true})
		device := netip.MustParseAddr("192.168.50.2")
		tunnel.answerLocally(device, new(dns.Msg).SetQuestion("corp.example.", dns.TypeAAAA))
		if tunnel.answerLocally(device, new(dns.Msg).SetQuestion("corp.example.au.", dns.TypeAAAA)) == nil {
			t.Fatal("the known issue no longer shows")
		}
	})
	t.Skip("expected failure: an unrelated lookup of another machine counts as the next step of its search")
}
