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
	short := Service{"wms", []string{"wms"}, []string{"tcp/80"}}
	for _, testCase := range []struct {
		name, expected string
		services       []Service
	}{
		{"short name alone", "wms", []Service{short}},
		{"wildcard of another service", "", []Service{short, {"site", []string{"*.site.example"}, nil}}},
		{"full name of another service", "", []Service{short, {"site", []string{"wms.site.example"}, nil}}},
		{"short name without the port", "", []Service{{"wms", []string{"wms"}, []string{"tcp/22"}}, {"site", []string{"*.site.example"}, nil}}},
		{"one service with both", "site", []Service{{"site", []string{"wms", "*.site.example"}, nil}}},
		{"both before a wildcard", "wms", []Service{{"wms", []string{"wms", "wms.site.example"}, nil}, {"site", []string{"*.site.example"}, nil}}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			if service := findAnsweredService(t, testCase.services...); service != testCase.expected {
				t.Errorf("service=%q, expected %q", service, testCase.expected)
			}
		})
	}
}
