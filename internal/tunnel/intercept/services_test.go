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
		{"keeps the hole of a router", versionOne, withoutRouter, "[" + withoutRouter + " 10.21.0.0/24 198.18.0.0/15]"},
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
		gateway := newTunnel(Options{Range: smallRange, ServicesFile: filepath.Join(t.TempDir(), "services"), Logger: discardLogger}, nil, &fakeSystem{})
		gateway.SetView(View{Services: services})
		return gateway
	}
	active, standby := startGateway(), startGateway()
	for index := len(services) - 1; index >= 0; index-- {
		for _, domain := range []string{".example", ".holdfast.internal"} {
			ip := active.names.AssignAddress(netip.Addr{}, services[index].Name+domain)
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
	first.SetView(View{Index: 9, Services: []Service{{Name: "wms", Addresses: []string{"*.site.example"}}}})
	ip := first.names.AssignAddress(netip.Addr{}, "a.site.example")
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
		restarted.SetView(View{Index: testCase.index})
		if _, found := restarted.findRoute("tcp", netip.AddrPortFrom(ip, 80)); found != testCase.isCovered {
			t.Errorf("%+v: the name's address has a route: %t", testCase, found)
		}
	}
}

func TestServicesAddressInRangeReachesNoOtherService(t *testing.T) {
	started := newTunnel(Options{Range: DefaultRange, Logger: discardLogger}, nil, &fakeSystem{})
	ip := started.names.AssignAddress(netip.Addr{}, "wms.example")
	for subnet, expectedService := range map[string]string{"0.0.0.0/0": "wms", ip.String(): ""} {
		started.SetView(View{Services: []Service{{Name: "wms", Addresses: []string{"wms.example"}}, {Name: "lab", Addresses: []string{subnet}}}})
		if route, _ := started.findRoute("tcp", netip.AddrPortFrom(ip, 80)); route.Service != expectedService {
			t.Errorf("with subnet=%s: service=%q, expected %q", subnet, route.Service, expectedService)
		}
	}
}

func TestOlderSignedViewUncoversNothing(t *testing.T) {
	options := Options{Range: DefaultRange, ServicesFile: filepath.Join(t.TempDir(), "services"), Logger: discardLogger}
	for index, step := range []struct {
		view                 View
		isCurrent, isCovered bool
	}{
		{View{20, []Service{{Name: "lan", Addresses: []string{"10.20.0.0/24"}}}, false}, true, true},
		{View{10, nil, true}, false, true},
		{View{10, nil, true}, false, true},
		{View{10, nil, false}, false, true},
		{View{10, nil, true}, false, true},
		{View{11, nil, true}, true, false},
	} {
		system := &fakeSystem{}
		restarted := newTunnel(options, nil, system)
		isCurrent := restarted.SetView(step.view)
		restarted.saveState()
		if isCovered := containsAddress(system.routes, netip.MustParseAddr("10.20.0.5")); isCurrent != step.isCurrent || isCovered != step.isCovered {
			t.Errorf("step %d: is_current=%t is_covered=%t, expected %+v", index, isCurrent, isCovered, step)
		}
	}
}

func TestUnsignedViewUncoversNothing(t *testing.T) {
	options := Options{Range: DefaultRange, ServicesFile: filepath.Join(t.TempDir(), "services"), Logger: discardLogger}
	server, added := netip.MustParseAddr("10.20.0.5"), netip.MustParseAddrPort("10.30.0.5:80")
	other := []Service{{Name: "lan", Addresses: []string{"10.30.0.0/24"}}}
	for _, step := range []struct {
		view                           View
		isCurrent, isCovered, isRouted bool
	}{
		{View{5, []Service{{Name: "lan", Addresses: []string{"10.20.0.0/24", "wms.example"}}}, true}, true, true, false},
		{View{900, nil, false}, false, true, false},
		{View{901, other, false}, false, true, true},
		{View{4, nil, true}, false, true, true},
		{View{6, nil, true}, false, false, false},
		{View{7, nil, true}, true, false, false},
	} {
		system := &fakeSystem{}
		restarted := newTunnel(options, nil, system)
		isCurrent := restarted.SetView(step.view)
		restarted.saveState()
		_, isRouted := restarted.findRoute("tcp", added)
		hasAddress, hasName := containsAddress(system.routes, server), restarted.isCoveredName("wms.example")
		if isCurrent != step.isCurrent || hasAddress != step.isCovered || hasName != step.isCovered || isRouted != step.isRouted {
			t.Errorf("%+v: is_current=%t address_is_covered=%t name_is_covered=%t is_routed=%t", step, isCurrent, hasAddress, hasName, isRouted)
		}
	}
}

// findCollidingNames returns two names with the same first choice in smallRange.
func findCollidingNames() (first, second string) {
	byAddress := map[netip.Addr]string{}
	for index := 0; ; index++ {
		name := fmt.Sprint("printer-", index, ".site.example")
		ip := loadNameTable(smallRange, "", discardLogger).AssignAddress(netip.Addr{}, name)
		if earlier, found := byAddress[ip]; found {
			return earlier, name
		}
		byAddress[ip] = name
	}
}

func TestListedNamesGetSameAddressesInAnyOrder(t *testing.T) {
	first, second := findCollidingNames()
	for _, names := range [][]string{{first, second}, {second, first}} {
		path, sorted := filepath.Join(t.TempDir(), "names"), slices.Sorted(slices.Values(names))
		active, standby := loadNameTable(smallRange, path, discardLogger), loadNameTable(smallRange, "", discardLogger)
		active.Reserve(names[:1])
		kept := active.AssignAddress(netip.Addr{}, names[0])
		active.Save()
		active.Reserve(sorted)
		active.Save()
		standby.Reserve(sorted)
		if name := standby.FindName(kept); name == names[1] {
			t.Errorf("the former address of %s means %s at the standby", names[0], name)
		}
		for _, entry := range active.ListAnnounced() {
			standby.RecordAnnounced(activeGateway, entry)
		}
		restarted := loadNameTable(smallRange, path, discardLogger)
		restarted.Reserve(sorted)
		for role, table := range map[string]*nameTable{"active": active, "standby": standby, "restarted": restarted} {
			for _, name := range names {
				if actual, expected := table.AssignAddress(netip.Addr{}, name), active.AssignAddress(netip.Addr{}, name); actual != expected {
					t.Errorf("%s: %s has address=%s, expected %s", role, name, actual, expected)
				}
			}
			if name := table.FindName(kept); name != names[0] {
				t.Errorf("%s: the former address of %s means %q", role, names[0], name)
			}
		}
	}
}
