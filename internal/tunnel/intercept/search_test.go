package intercept

import (
	"net/netip"
	"testing"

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
