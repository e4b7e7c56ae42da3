package intercept

import (
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

var lanView = View{IsSigned: true, Services: []Service{{Name: "lan", Addresses: []string{"10.20.0.0/24", "*.site.example"}}}}

// requireExempt takes sorted entries in the forms of parseExemption.
func requireExempt(t *testing.T, system *fakeSystem, expected ...string) {
	t.Helper()
	if !slices.Equal(system.exempt, parseExemptions(expected)) {
		t.Errorf("exempt = %v, expected %v", system.exempt, expected)
	}
}

func TestParseExemptionNamesCauseOfError(t *testing.T) {
	for text, expected := range map[string]string{
		"10.20.0.1:7444": " 10.20.0.1/32 tcp 7444 0", "udp://[fd00::1]:53": " fd00::1/128 udp 53 0", "fd00::1": " fd00::1/128  0 0",
		"10.0.0.0/8:443": " 10.0.0.0/8 tcp 443 0", "[fd00::/8]:443": " fd00::/8 tcp 443 0", "Edge.Example.:443": "edge.example invalid Prefix tcp 443 0",
		"10.0.0.1/8:443": "host bits", "10.0.0.1:0": "from 1 to 65534", "10.0.0.1:65535": "from 1 to 65534", "10.0.0.1:1-2": "from 1 to 65534",
		"udp://10.0.0.1": "no port", "http://10.0.0.1:80": "unknown scheme", "": "0 bytes", ":443": "0 bytes", "*.example:443": "*",
	} {
		parsed, err := parseExemption(text)
		if err == nil && parsed.String() != expected || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("parseExemption(%q) = %q, %v; expected %q", text, parsed, err, expected)
		}
	}
}

func TestExemptionEndsWithItsReason(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		system, isConnected := &fakeSystem{nameServers: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.53:53")}}, true
		hosts := OwnHosts{Trusted: []string{"10.20.0.1:3128", "edge:443"}}
		options := Options{Range: DefaultRange, ListOwnHosts: func() (OwnHosts, error) { return hosts, nil }, Logger: discardLogger}
		started := newTunnel(options, nil, system)
		started.SetView(lanView)
		started.ExemptWhile(netip.MustParseAddrPort("10.20.0.2:443"), func() bool { return isConnected })
		requireExempt(t, system, "10.20.0.1:3128", "10.20.0.2:443")
		started.excludeAnswer("edge", []netip.Addr{netip.MustParseAddr("10.20.0.3")})
		requireExempt(t, system, "10.20.0.1:3128", "10.20.0.2:443", "10.20.0.3:443")
		time.Sleep(resolvedAddressLifetime)
		hosts.Trusted = []string{"edge:443"}
		started.excludeAnswer("edge", []netip.Addr{netip.MustParseAddr("10.20.0.4")})
		started.updateExclusions()
		requireExempt(t, system, "10.20.0.2:443", "10.20.0.4:443")

		// A restart keeps only what a name may still resolve to.
		system.exempt = parseExemptions([]string{"10.20.0.1:3128", "10.20.0.4:443"})
		newTunnel(options, nil, system)
		requireExempt(t, system, "10.20.0.4:443")

		isNameCovered := started.isCoveredName("edge.site.example")
		hosts.Trusted, isConnected = nil, false
		started.updateExclusions()
		requireExempt(t, system)
		if isNameCovered || !started.isCoveredName("edge.site.example") {
			t.Errorf("the name is covered while it is exempt (%t), or not afterwards", isNameCovered)
		}
	})
}

func TestNodeIsExemptOnlyIfSignedDeclaredOrInherited(t *testing.T) {
	var log strings.Builder
	hosts := OwnHosts{
		Controllers: []string{"10.20.0.1:7443", "10.20.0.2:7443"},
		Routers:     []string{"10.20.0.3:7444", "10.20.0.4:7444", "10.20.0.5:80", "192.0.2.1:7444"},
	}
	options := Options{
		Range: DefaultRange, ServicesFile: filepath.Join(t.TempDir(), "services"), Exempt: []string{"10.20.0.3:7444"},
		ListOwnHosts: func() (OwnHosts, error) { return hosts, nil }, Logger: slog.New(slog.NewTextHandler(&log, nil)),
	}
	const saved = `{"version":1,"verified_nodes":{"10.20.0.4:7000":["10.20.0.4"],"10.20.0.9:7444":["10.20.0.9"]}}`
	if err := os.WriteFile(options.ServicesFile, []byte(saved), 0o600); err != nil {
		t.Fatal(err)
	}
	system, view := &fakeSystem{}, lanView
	view.Controllers = []string{"10.20.0.1:7443", "10.20.0.8:7443"}
	started := newTunnel(options, nil, system)
	started.SetView(view)
	started.saveState()
	started.resolveOwnHosts(t.Context())
	requireExempt(t, system, "10.20.0.1:7443", "10.20.0.3:7444", "10.20.0.4:7444")
	for index, node := range hosts.listNodes() {
		if actual, expected := strings.Count(log.String(), fmt.Sprint(`--exempt" address=`, node)), []int{0, 1, 0, 1, 1, 0}[index]; actual != expected {
			t.Errorf("node=%s has warning_count=%d, expected %d:\n%s", node, actual, expected, &log)
		}
	}
	if len(started.ViewRequests()) == 0 {
		t.Error("the unsigned controller has caused no request for a view")
	}
	// Only the first start inherits.
	system, hosts.Routers = &fakeSystem{}, append(hosts.Routers, "10.20.0.4:80")
	newTunnel(options, nil, system)
	requireExempt(t, system, "10.20.0.1:7443", "10.20.0.3:7444", "10.20.0.4:7444")
}
