package intercept

import (
	"net/netip"
	"testing"

	"github.com/miekg/dns"
)

func TestShortNameAndFullNameReachTheirOwnServices(t *testing.T) {
	// resolveRoute asks for names in turn, as a resolver does, and describes the route of the first address.
	resolveRoute := func(tunnel *Tunnel, port uint16, names ...string) string {
		for _, name := range names {
			reply := tunnel.answerLocally(netip.Addr{}, new(dns.Msg).SetQuestion(name, dns.TypeA))
			if reply == nil {
				return "forwarded"
			}
			if reply.Rcode != dns.RcodeNameError {
				route, _ := tunnel.findRoute("tcp", netip.AddrPortFrom(listAddresses(reply.Answer)[0], port))
				return route.Service + " " + route.Destination.Host.Name
			}
		}
		return "absent"
	}
	const short, full, repeated = "wms.", "wms.site.example.", "wms.site.example.site.example."
	const shortRoute, fullRoute = "wms wms", "site wms.site.example"
	wms := Service{"wms", []string{"wms"}, []string{"tcp/80"}}
	for _, address := range []string{"*.site.example", "wms.site.example"} {
		tunnel := newTunnel(Options{Range: DefaultRange, Logger: discardLogger}, nil, &fakeSystem{})
		requireRoute := func(expected string, port uint16, names ...string) {
			t.Helper()
			if actual := resolveRoute(tunnel, port, names...); actual != expected {
				t.Errorf("address=%s names=%v: route = %q, expected %q", address, names, actual, expected)
			}
		}
		tunnel.SetView(View{Services: []Service{wms, {"site", []string{address}, nil}}})
		requireRoute(shortRoute, 80, full, short)
		requireRoute(fullRoute, 80, full, repeated)
		requireRoute(fullRoute, 80, full, full+searchDomain+".")
		requireRoute("absent", 80, full)

		// Without a port at which the services differ, the full name resolves at once.
		tunnel.SetView(View{Services: []Service{wms, {"site", []string{address}, []string{"tcp/22", "udp/80"}}}})
		requireRoute(fullRoute, 22, full)
		tunnel.SetView(View{Services: []Service{{"site", []string{"wms", address}, nil}}})
		requireRoute(fullRoute, 80, full)
		tunnel.SetView(View{Services: []Service{{"wms", []string{"wms", "wms.site.example"}, wms.Ports}, {"site", []string{address}, nil}}})
		requireRoute("wms wms.site.example", 80, full)
	}
}
