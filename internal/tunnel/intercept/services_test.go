package intercept

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestStartWithoutRouterCoversSavedServices(t *testing.T) {
	const versionOne = `{"version":1,"services":[{"name":"wms","addresses":["wms.example","10.20.0.0/24","10.21.0.0/24"],"ports":["tcp/80"]}]}`
	const withoutRouter = "10.20.0.0/32 10.20.0.2/31 10.20.0.4/30 10.20.0.8/29 10.20.0.16/28 10.20.0.32/27 10.20.0.64/26 10.20.0.128/25"
	for _, testCase := range []struct{ name, content, kernelRoutes, expectedRoutes string }{
		{"after a reboot", versionOne, "", "[10.20.0.0/24 10.21.0.0/24 198.18.0.0/15]"},
		{"closes an earlier release's hole for a router", versionOne, withoutRouter, "[10.20.0.0/24 10.21.0.0/24 198.18.0.0/15]"},
		{"closes the hole of a former LAN", versionOne, "10.20.0.0/25", "[10.20.0.0/24 10.21.0.0/24 198.18.0.0/15]"},
		{"with a damaged file", versionOne[:20], "10.20.0.0/24", "[10.20.0.0/24 198.18.0.0/15]"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			options := Options{Range: DefaultRange, ServicesFile: filepath.Join(t.TempDir(), "services"), Logger: discardLogger}
			if err := os.WriteFile(options.ServicesFile, []byte(testCase.content), 0o600); err != nil {
				t.Fatal(err)
			}
			system := &fakeSystem{routes: parsePrefixes(testCase.kernelRoutes)}
			started := newTunnel(options, nil, system)
			if routes := fmt.Sprint(system.routes); routes != testCase.expectedRoutes {
				t.Errorf("routes = %s, expected %s", routes, testCase.expectedRoutes)
			}
			if isCovered := started.isCoveredName("wms.example"); isCovered != (testCase.content == versionOne) {
				t.Errorf("wms.example is covered: %t", isCovered)
			}
		})
	}
}

func TestStandbyGatewayKnowsExactNames(t *testing.T) {
	// 100 names in 256 addresses collide often.
	var services []Service
	for index := range 50 {
		services = append(services, Service{Name: fmt.Sprint("printer-", index), Addresses: []string{fmt.Sprintf("Printer-%d.example", index)}})
	}
	startGateway := func() *Tunnel {
		gateway := newTunnel(Options{Range: netip.MustParsePrefix("198.18.0.0/24"), ServicesFile: filepath.Join(t.TempDir(), "services"), Logger: discardLogger}, nil, &fakeSystem{})
		gateway.SetView(View{IsSigned: true, Services: services})
		return gateway
	}
	active, standby := startGateway(), startGateway()
	for index := len(services) - 1; index >= 0; index-- {
		for _, domain := range []string{".example", ".holdfast.internal"} {
			ip := mustSucceed(active.names.AssignAddress(netip.Addr{}, services[index].Name+domain))
			if route, _ := standby.findRoute("tcp", netip.AddrPortFrom(ip, 80)); route.Service != services[index].Name {
				t.Errorf("the standby routes %s to service=%q, expected %q", ip, route.Service, services[index].Name)
			}
		}
	}
}

func TestRestartKeepsNewestViewAfterFailedSave(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "late")
	options := Options{Range: DefaultRange, ServicesFile: directory + "/services", NamesFile: directory + "/names", ClusterID: "first", Logger: discardLogger}
	first := newTunnel(options, nil, &fakeSystem{})
	first.SetView(View{IsSigned: true, Index: 9, Services: []Service{{Name: "wms", Addresses: []string{"*.site.example"}}}})
	ip := mustSucceed(first.names.AssignAddress(netip.Addr{}, "a.site.example"))
	first.saveState()
	if err := os.Mkdir(directory, 0o700); err != nil {
		t.Fatal(err)
	}
	first.saveState()
	for _, testCase := range []struct {
		clusterID string
		index     uint64
		isCovered bool
	}{{"first", 8, true}, {"first", 10, false}, {"second", 8, false}} {
		options.ClusterID = testCase.clusterID
		restarted := newTunnel(options, nil, &fakeSystem{})
		restarted.SetView(View{IsSigned: true, Index: testCase.index})
		_, err := restarted.findRoute("tcp", netip.AddrPortFrom(ip, 80))
		if found := err == nil; found != testCase.isCovered {
			t.Errorf("%+v: the name's address has a route: %t", testCase, found)
		}
	}
}

func TestServicesAddressInRangeReachesNoOtherService(t *testing.T) {
	started := newTunnel(Options{Range: DefaultRange, Logger: discardLogger}, nil, &fakeSystem{})
	ip := mustSucceed(started.names.AssignAddress(netip.Addr{}, "wms.example"))
	for subnet, expectedService := range map[string]string{"0.0.0.0/0": "wms", ip.String(): ""} {
		started.SetView(View{IsSigned: true, Services: []Service{{Name: "wms", Addresses: []string{"wms.example"}}, {Name: "lab", Addresses: []string{subnet}}}})
		if route, _ := started.findRoute("tcp", netip.AddrPortFrom(ip, 80)); route.Service != expectedService {
			t.Errorf("with subnet=%s: service=%q, expected %q", subnet, route.Service, expectedService)
		}
	}
}

func TestOnlyNewerSignedViewChangesCoverage(t *testing.T) {
	lan := []Service{{Name: "lan", Addresses: []string{"10.20.0.0/24", "wms.example"}}}
	const lanJSON = `"services":[{"name":"lan","addresses":["10.20.0.0/24","wms.example"]}]`
	type step struct {
		index                          uint64
		services                       []Service
		isSigned, isCurrent, isCovered bool
	}
	laggingSteps := []step{{10, nil, true, false, true}, {11, nil, true, false, true}, {900, nil, false, false, true}, {20, nil, true, true, false}}
	for name, testCase := range map[string]struct {
		savedFields string
		steps       []step
	}{
		"first start": {"", []step{
			{900, lan, false, false, false}, {5, lan, true, true, true}, {901, nil, false, false, true},
			{4, nil, true, false, true}, {6, nil, true, true, false},
		}},
		"saved unsigned view":                {`,"index":20,` + lanJSON, laggingSteps},
		"saved view ahead of the signed one": {`,"index":9,"signed":true,"newer_unsigned":{"index":20,` + lanJSON + `}`, laggingSteps},
		"saved unsigned view that withdraws": {`,"index":15,"last_signed":{"index":20,"signed":true,` + lanJSON + `}`, laggingSteps},
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{Range: DefaultRange, ServicesFile: filepath.Join(t.TempDir(), "services"), Logger: discardLogger}
			if err := os.WriteFile(options.ServicesFile, []byte(`{"version":1`+testCase.savedFields+"}"), 0o600); err != nil {
				t.Fatal(err)
			}
			for _, current := range testCase.steps {
				system := &fakeSystem{}
				restarted := newTunnel(options, nil, system)
				isCurrent := restarted.SetView(View{Index: current.index, Services: current.services, IsSigned: current.isSigned})
				restarted.saveState()
				hasAddress, hasName := containsAddress(system.routes, netip.MustParseAddr("10.20.0.5")), restarted.isCoveredName("wms.example")
				if isCurrent != current.isCurrent || hasAddress != current.isCovered || hasName != current.isCovered {
					t.Errorf("%+v: is_current=%t address_is_covered=%t name_is_covered=%t", current, isCurrent, hasAddress, hasName)
				}
			}
		})
	}
}

func TestRestartCoversNAT64PrefixesWithoutTheSystemsRoutes(t *testing.T) {
	options := Options{Range: DefaultRange, ServicesFile: filepath.Join(t.TempDir(), "services"), Logger: discardLogger}
	first := newTunnel(options, nil, &fakeSystem{})
	first.SetView(View{IsSigned: true, Services: []Service{{Name: "lan", Addresses: []string{"10.20.0.0/24"}}}})
	first.addNAT64Prefixes(parsePrefixes("2001:db8:64::/96"))
	first.saveState()
	// A parent reports no routes at a start.
	system := &fakeSystem{}
	if newTunnel(options, nil, system); !containsAddress(system.routes, netip.MustParseAddr("2001:db8:64::a14:5")) {
		t.Errorf("routes = %s, expected 10.20.0.0/24 under 2001:db8:64::/96", system.routes)
	}
}

func TestExemptionsKeepTheirMeaningAsText(t *testing.T) {
	exempt := parseExemptions([]string{"10.0.0.1", "10.0.0.0/24:443", "udp://[fd00::1]:53", "fd00::/64", "0.0.0.0/0:22"})
	if parsed := parseExemptions(formatExemptions(exempt)); len(parsed) != 5 || !slices.Equal(parsed, exempt) {
		t.Errorf("parsed = %s, expected %s", parsed, exempt)
	}
}
