package address

import (
	"fmt"
	"strings"
	"testing"
)

func mustParseRanges(t *testing.T, addresses, ports string) Ranges {
	t.Helper()
	ranges, err := ParseRanges(strings.Fields(addresses), strings.Fields(ports))
	if err != nil {
		t.Fatal(err)
	}
	return ranges
}

func TestParseTarget(t *testing.T) {
	for text, expected := range map[string]string{
		"db:80": "db:80", "tcp://db.example.:80": "db.example.:80", "UDP://10.0.0.5:123": "udp://10.0.0.5:123",
		"[fe80::1%eth0]:22": "[fe80::1%eth0]:22", "my_db:5432": "my_db:5432", "münchen.example:80": "xn--mnchen-3ya.example:80",
		"10.20.0.0/24:9100": "", "db :80": "", " db:80": "", "db": "", ":80": "", "db:0": "", "db:65536": "", "db:+80": "", "db:http": "",
		"http://db:80": "", "udp://db:80/path": "", "user@db:80": "", "10.0.0.256:80": "", "10.0.0.1-9:80": "", "*.example:80": "", "a..b:80": "", "": "",
	} {
		target, err := ParseTarget(text)
		if target.String() != expected || (err == nil) != (expected != "") {
			t.Errorf("ParseTarget(%q) = %q, %v; expected %q", text, target, err, expected)
		}
	}
}

func TestParseRangesRefusesInvalidEntries(t *testing.T) {
	for _, text := range []string{"", "*", "a.*.example", "*.10.0.0.1", "10.20.0.5/24", "10.20.0.0/33", "10.20.0", "10.0.0.1-10.0.0.9", "db:80",
		"http://db", "db ", "fe80::1%eth0", "::ffff:10.0.0.0/120", "wms.holdfast.internal", strings.Repeat("a", 64) + ".example"} {
		if _, err := ParseRanges([]string{text}, nil); err == nil {
			t.Errorf("address %q was accepted", text)
		}
	}
	for _, text := range []string{"", "80", "tcp", "tcp/", "80/tcp", "tcp/0", "tcp/65536", "tcp/9-8", "tcp/1-2-3", "tcp/80,443", "icmp/1", "tcp/ 80"} {
		if _, err := ParseRanges(nil, []string{text}); err == nil {
			t.Errorf("port %q was accepted", text)
		}
	}
}

func TestResolveEnforcesRanges(t *testing.T) {
	printers := mustParseRanges(t, "*.Site12.example 10.20.0.0/24 Printers.example fd00::/64", "tcp/9100-9103 udp/161")
	everything := mustParseRanges(t, "0.0.0.0/0 ::/0 127.0.0.2", "")
	for _, testCase := range []struct {
		ranges                    Ranges
		network, dialed, expected string
	}{
		{printers, TCP, "10.20.0.255:9103", "10.20.0.255:9103"},
		{printers, TCP, "[::ffff:10.20.0.1]:9100", "10.20.0.1:9100"},
		{printers, TCP, "[fd00::5]:9100", "[fd00::5]:9100"},
		{printers, TCP, "A.b.SITE12.example.:9100", "a.b.site12.example:9100"},
		{printers, TCP, ":9101", "printers.example:9101"},
		{printers, UDP, "", "printers.example:161"},
		{printers, TCP, "", ""},
		{printers, TCP, "10.20.1.0:9100", ""},
		{printers, TCP, "10.20.0.1:9104", ""},
		{printers, UDP, "10.20.0.1:9100", ""},
		{printers, TCP, "site12.example:9100", ""},
		{printers, TCP, "othersite12.example:9100", ""},
		{printers, TCP, "[fd00::5%eth0]:9100", ""},
		{everything, TCP, "192.0.2.1:1", "192.0.2.1:1"},
		{everything, TCP, "127.0.0.2:22", "127.0.0.2:22"},
		{everything, UDP, "192.0.2.1:53", ""},
		{everything, TCP, "127.0.0.1:22", ""},
		{everything, TCP, "0.0.0.0:22", ""},
		{everything, TCP, "169.254.0.1:80", ""},
		{everything, TCP, "[::1]:22", ""},
		{Ranges{}, TCP, "192.0.2.1:1", ""},
	} {
		destination, err := testCase.ranges.Resolve(testCase.network, testCase.dialed)
		if destination.String() != testCase.expected || (err == nil) != (testCase.expected != "") {
			t.Errorf("Resolve(%s, %q) = %q, %v; expected %q", testCase.network, testCase.dialed, destination, err, testCase.expected)
		}
	}
}

func TestLookupChoosesOneWinner(t *testing.T) {
	services := []Service{
		{Name: "wide", Ranges: mustParseRanges(t, "10.0.0.0/8 *.example", "")},
		{Name: "subnet", Ranges: mustParseRanges(t, "10.20.0.0/24 *.site.example", "tcp/9000-9999 udp/161")},
		{Name: "z-narrow-port", Ranges: mustParseRanges(t, "10.20.0.0/24", "tcp/9100")},
		{Name: "single", Ranges: mustParseRanges(t, "10.20.0.7 db.site.example", "tcp/1-9999")},
		{Name: "WMS", Ranges: mustParseRanges(t, "", "")},
		{Name: "lager-münchen", Ranges: mustParseRanges(t, "", "")},
	}
	for site := 200; site > 0; site-- {
		services = append(services, Service{Name: fmt.Sprintf("site-%03d", site), Ranges: mustParseRanges(t, "192.168.1.0/24", "")})
	}
	table := NewTable(services)
	for dialed, expected := range map[string]string{
		"10.20.0.1:9101": "subnet 10.20.0.1:9101", "10.20.0.1:9100": "z-narrow-port 10.20.0.1:9100", "10.20.0.7:9100": "single 10.20.0.7:9100",
		"10.20.0.1:22": "wide 10.20.0.1:22", "11.0.0.1:22": "", "db.site.example:9000": "single db.site.example:9000",
		"a.site.example:9000": "subnet a.site.example:9000", "a.site.example:80": "wide a.site.example:80", "example:80": "",
		"192.168.1.5:80": "", "192-168-1-5.site-137.holdfast.internal:80": "site-137 192.168.1.5:80",
		"192-168-2-5.site-137.holdfast.internal:80": "", "a.site.example.wide.holdfast.internal:9000": "wide a.site.example:9000",
		"wms.holdfast.internal:80": "WMS :80", "xn--lager-mnchen-jlb.holdfast.internal:80": "lager-münchen :80",
		"subnet.holdfast.internal:80": "", "absent.holdfast.internal:80": "",
	} {
		destination, err := ParseDestination(dialed)
		if err != nil {
			t.Fatal(err)
		}
		actual := ""
		if route, err := table.Lookup(TCP, destination); err == nil {
			actual = route.Service + " " + route.Destination.String()
		}
		if actual != expected {
			t.Errorf("Lookup(%s) = %q, expected %q", dialed, actual, expected)
		}
	}
}

func TestAmbiguousZoneNameReachesNoService(t *testing.T) {
	site, _ := ParseRanges([]string{"printer", "10.0.0.5"}, nil)
	plain, _ := ParseRanges(nil, nil)
	table := NewTable([]Service{{Name: "WMS", Ranges: plain}, {Name: "wms", Ranges: plain}, {Name: "Payroll", Ranges: plain}, {Name: "site", Ranges: site}, {Name: "printer.site", Ranges: plain}})
	for name, expected := range map[string]string{
		"WMS": "", "wms": "", "payroll": "Payroll", "printer.site": "", "10-0-0-5.site": "site", "site": "site",
	} {
		host, _ := ParseHost(name + "." + Zone)
		if route, _ := table.Lookup(TCP, Destination{Host: host, Port: 80}); route.Service != expected {
			t.Errorf("%s.%s reaches %q, expected %q", name, Zone, route.Service, expected)
		}
	}
	if exact, folded := table.FindService("WMS"), table.FindService("Wms"); exact.Name != "WMS" || folded != nil {
		t.Errorf("FindService = %v for WMS and %v for Wms, expected WMS and nil", exact, folded)
	}
}

func TestZoneNameSelectsHostOfAddressableService(t *testing.T) {
	ranges := mustParseRanges(t, "", "tcp/22")
	var services []Service
	for _, name := range []string{"ssh", "east.ssh", "Lab", "lab"} {
		services = append(services, Service{Name: name, Ranges: ranges, IsAddressable: true})
	}
	table := NewTable(append(services, Service{Name: "bastion.ssh", Ranges: ranges}))
	for name, expected := range map[string]Route{
		"Scanner-1.SSH": {Service: "ssh", Identity: "scanner-1"}, "10-0-0-5.ssh": {Service: "ssh", Identity: "10-0-0-5"},
		"a.b.ssh": {Service: "ssh", Identity: "a.b"}, "a.east.ssh": {}, "büro.ssh": {Service: "ssh", Identity: "büro"},
		"ssh": {Service: "ssh"}, "bastion.ssh": {}, "a.lab": {}, "a.absent": {},
	} {
		host, _ := ParseHost(name + "." + Zone)
		actual, _ := table.Lookup(TCP, Destination{Host: host, Port: 22})
		if actual.Destination.Port = 0; actual != expected {
			t.Errorf("Lookup(%s) = %+v, expected %+v", name, actual, expected)
		}
		if route, err := table.Lookup(TCP, Destination{Host: host, Port: 23}); err == nil {
			t.Errorf("Lookup(%s) = %+v for port 23, expected an error", name, route)
		}
	}
}

func TestHostIdentityIsReachedOnlyByItsOwnZoneName(t *testing.T) {
	table := NewTable([]Service{{Name: "ssh", IsAddressable: true}})
	for name, isAccepted := range map[string]bool{
		"label-3": true, "a.b": true, "a_b": true, "17": true, "büro": true, "倉庫1": true, "strasse": true, "Ann@corp+laptop": true, "ann@corp+laptop": true,
		"Label-3": false, "bÜro": false, "bu\u0308ro": false, "xn--bro-hoa": false, "straße": false, "ｌabel-3": false, "a。b": false, "ann＠corp＋laptop": false, "xn--0": false,
	} {
		if err := CheckHostIdentity(name); (err == nil) != isAccepted {
			t.Errorf("CheckHostIdentity(%+q) = %v, expected is_accepted=%t", name, err, isAccepted)
		}
		route, isFound := table.FindZoneRoute(FoldName(name + ".ssh." + Zone))
		if isAccepted && (isFound == strings.Contains(name, "@") || isFound && route.Identity != name) {
			t.Errorf("the zone name of %+q has route=%+v, expected that identity, or none if the name has @", name, route)
		}
	}
}
