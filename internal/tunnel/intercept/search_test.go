package intercept

import (
	"net/netip"
	"testing"

	"github.com/miekg/dns"
)

// findAnsweredService returns the service that port 80 of the first address for wms.site.example leads to, or "".
// One service covers wms, another covers fullAddress, and the search domain is site.example.
func findAnsweredService(fullAddress string) string {
	tunnel := newTunnel(Options{Range: DefaultRange, Logger: discardLogger}, nil, &fakeSystem{})
	tunnel.SetView(View{IsSigned: true, Services: []Service{{"wms", []string{"wms"}, []string{"tcp/80"}}, {"site", []string{fullAddress}, nil}}})
	reply := tunnel.answerLocally(netip.Addr{}, new(dns.Msg).SetQuestion("wms.site.example.", dns.TypeA))
	if reply == nil || len(reply.Answer) == 0 {
		return ""
	}
	route, _ := tunnel.findRoute("tcp", netip.AddrPortFrom(listAddresses(reply.Answer)[0], 80))
	return route.Service
}

// After NXDOMAIN a resolver would fail, or try a search domain that has a public address for the name.
func TestFullNameResolvesBesideCoveredShortName(t *testing.T) {
	for _, address := range []string{"*.site.example", "wms.site.example"} {
		if service := findAnsweredService(address); service != "site" {
			t.Errorf("address=%s: service=%q, expected site", address, service)
		}
	}
}

// See journal/bugs/short-name-reaches-other-service.md.
func TestKnownIssueShortNameReachesServiceOfSearchDomain(t *testing.T) {
	expectFailure(t, findAnsweredService("*.site.example") == "site", "a resolver's first query for wms gets the address of the service that covers *.site.example")
}
