package e2e

import (
	"cmp"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"maps"
	"net"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/godbus/dbus/v5"
	"github.com/miekg/dns"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const busConfig = `<busconfig><type>system</type><listen>unix:path=/run/bus</listen>
<policy context="default"><allow own="*"/><allow send_destination="*"/><allow receive_sender="*"/></policy></busconfig>`

// mockResolved keeps the settings of one link, as systemd-resolved's D-Bus API does.
type mockResolved struct {
	mutex      sync.Mutex
	properties map[string]dbus.Variant
	// waitingCount counts the calls of GetAll that wait for mutex.
	waitingCount atomic.Int32
	// paths holds the objects of the other links.
	paths map[int32]dbus.ObjectPath
}

func (m *mockResolved) set(name string, value dbus.Variant) *dbus.Error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.properties[name] = value
	return nil
}

func (m *mockResolved) SetLinkDefaultRoute(_ int32, isEnabled bool) *dbus.Error {
	return m.set("DefaultRoute", dbus.MakeVariant(isEnabled))
}

func (m *mockResolved) SetLinkDNSSEC(_ int32, mode string) *dbus.Error {
	return m.set("DNSSEC", dbus.MakeVariant(mode))
}

func (m *mockResolved) SetLinkDomains(_ int32, domains []struct {
	Name          string
	IsRoutingOnly bool
}) *dbus.Error {
	return m.set("Domains", dbus.MakeVariant(domains))
}

func (m *mockResolved) SetLinkDNS(_ int32, servers []struct {
	Family  int32
	Address []byte
}) *dbus.Error {
	return m.set("DNS", dbus.MakeVariant(servers))
}

func (m *mockResolved) GetLink(linkIndex int32) (dbus.ObjectPath, *dbus.Error) {
	return cmp.Or(m.paths[linkIndex], "/link"), nil
}

func (m *mockResolved) GetAll(string) (map[string]dbus.Variant, *dbus.Error) {
	m.waitingCount.Add(1)
	m.mutex.Lock()
	m.waitingCount.Add(-1)
	defer m.mutex.Unlock()
	return maps.Clone(m.properties), nil
}

// reset forgets the link's settings, and rewrites a file as systemd-resolved then does.
func (m *mockResolved) reset(t *testing.T) {
	m.mutex.Lock()
	m.properties = map[string]dbus.Variant{}
	m.mutex.Unlock()
	runShell(t, "mkdir -p /run/systemd/resolve; echo nameserver 10.99.1.1 > /run/systemd/resolve/resolv.conf")
}

func (m *mockResolved) waitForSettings(t *testing.T) {
	t.Helper()
	waitUntil(t, convergenceTimeout, "the link has its domains and server", func() error {
		properties, _ := m.GetAll("")
		domains := fmt.Sprint(properties["Domains"].Value())
		hasDomains := strings.Contains(domains, "{wms.corp.example true}") && strings.Contains(domains, "{single-label.holdfast.internal false}")
		return checkCondition(hasDomains && fmt.Sprint(properties["DNS"].Value()) == "[{2 [198 18 0 2]}]", "properties = %v", properties)
	})
}

func (m *mockResolved) waitForProperty(t *testing.T, name string, expected any) {
	t.Helper()
	waitUntil(t, convergenceTimeout, "the link has its "+name, func() error {
		properties, _ := m.GetAll("")
		return checkCondition(properties[name].Value() == expected, "properties = %v, expected %v", properties, expected)
	})
}

func TestTunnelFollowsResolvedThatStartsLateAndForgets(t *testing.T) {
	if _, err := exec.LookPath("dbus-daemon"); err != nil {
		t.Skip("dbus-daemon is missing")
	}
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	t.Setenv("DBUS_SYSTEM_BUS_ADDRESS", "unix:path=/run/bus")
	const stubResolvConf = "nameserver 127.0.0.53\n"
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte(stubResolvConf), 0))
	serveDNS(t, s.laptop.listenPacket("127.0.0.53:53"), "192.0.2.53")
	s.applyManifest(`{"kind": "Service", "name": "intranet", "attributes": ["warehouse"], "addresses": ["intranet"]}`).requireExit(0)
	s.startTunnel("tunnel")
	requireNames := func() {
		t.Helper()
		for name, expected := range map[string]string{"intranet": "198.1", "intranet.single-label.holdfast.internal": "198.1", "www.example": "192.0.2.53"} {
			requireNoError(t, s.laptop.checkOutput("getent hosts "+name, expected))
		}
		// systemd-resolved would forward to a server that it finds there.
		if actual := s.laptop.require("cat /etc/resolv.conf"); actual != stubResolvConf {
			t.Errorf("resolv.conf = %q, expected no change", actual)
		}
	}
	requireNames()

	resolved := s.startMockResolved()
	for range 2 {
		resolved.reset(t)
		resolved.waitForSettings(t)
	}
	requireNames()
}

// mockScope is the settings of a link, or the global ones if linkIndex is 0.
type mockScope struct {
	linkIndex int32
	// server is an IP:PORT, with the port 0 for the default.
	server, routingDomain           string
	isDown, isFallback, requiresTLS bool
	// isBeforeVersion246 applies to all scopes. Such a service has only the properties without ports.
	isBeforeVersion246 bool
}

// buildMockProperties returns the properties of each link, and at 0 the manager's.
func buildMockProperties(scopes []mockScope) map[int32]map[string]dbus.Variant {
	type managerServer struct {
		LinkIndex, Family int32
		Address           []byte
		Port              uint16
		Name              string
	}
	type linkServer struct {
		Family  int32
		Address []byte
		Port    uint16
		Name    string
	}
	type oldManagerServer struct {
		LinkIndex, Family int32
		Address           []byte
	}
	type oldLinkServer struct {
		Family  int32
		Address []byte
	}
	type domain struct {
		LinkIndex     int32
		Name          string
		IsRoutingOnly bool
	}
	servers, domains, properties := map[bool][]managerServer{}, []domain{}, map[int32]map[string]dbus.Variant{0: {}}
	for _, scope := range scopes {
		server := netip.MustParseAddrPort(scope.server)
		entry := managerServer{scope.linkIndex, 2, server.Addr().AsSlice(), server.Port(), "example.com"}
		if server.Addr().IsLoopback() {
			entry.LinkIndex = 1
		}
		servers[scope.isFallback] = append(servers[scope.isFallback], entry)
		if scope.routingDomain != "" {
			domains = append(domains, domain{scope.linkIndex, scope.routingDomain, true})
		}
		if scope.linkIndex != 0 {
			properties[scope.linkIndex] = map[string]dbus.Variant{
				"DNSEx":      dbus.MakeVariant([]linkServer{{entry.Family, entry.Address, entry.Port, entry.Name}}),
				"ScopesMask": dbus.MakeVariant(map[bool]uint64{false: 1}[scope.isDown]), "DefaultRoute": dbus.MakeVariant(scope.routingDomain == ""),
			}
		}
		if scope.requiresTLS {
			properties[scope.linkIndex]["DNSOverTLS"] = dbus.MakeVariant("yes")
		}
	}
	maps.Copy(properties[0], map[string]dbus.Variant{"DNSEx": dbus.MakeVariant(servers[false]), "FallbackDNSEx": dbus.MakeVariant(servers[true]), "Domains": dbus.MakeVariant(domains)})
	if properties[1] == nil {
		properties[1] = map[string]dbus.Variant{}
	}
	if slices.ContainsFunc(scopes, func(scope mockScope) bool { return scope.isBeforeVersion246 }) {
		for linkIndex, object := range properties {
			for _, name := range []string{"DNS", "FallbackDNS"} {
				if linkIndex == 0 {
					object[name] = dbus.MakeVariant(convertEntries(object[name+"Ex"], func(entry managerServer) oldManagerServer {
						return oldManagerServer{entry.LinkIndex, entry.Family, entry.Address}
					}))
				} else if name == "DNS" {
					object[name] = dbus.MakeVariant(convertEntries(object[name+"Ex"], func(entry linkServer) oldLinkServer { return oldLinkServer{entry.Family, entry.Address} }))
				}
				delete(object, name+"Ex")
			}
		}
	}
	return properties
}

func convertEntries[Old, New any](property dbus.Variant, convert func(Old) New) (converted []New) {
	entries, _ := property.Value().([]Old)
	for _, entry := range entries {
		converted = append(converted, convert(entry))
	}
	return converted
}

func (s *site) startMockResolved(scopes ...mockScope) *mockResolved {
	t := s.t
	startProcess(t, s.resolvePath("logs/bus.log"), "dbus-daemon", "--nofork", "--config-file="+s.writeFile("bus.conf", busConfig))
	var bus *dbus.Conn
	waitUntil(t, convergenceTimeout, "the bus listens", func() (err error) {
		bus, err = dbus.ConnectSystemBus()
		return err
	})
	t.Cleanup(func() { bus.Close() })
	resolved := &mockResolved{properties: map[string]dbus.Variant{}, paths: map[int32]dbus.ObjectPath{}}
	for linkIndex, properties := range buildMockProperties(scopes) {
		resolved.paths[linkIndex] = "/org/freedesktop/resolve1"
		if linkIndex != 0 {
			resolved.paths[linkIndex] += dbus.ObjectPath(fmt.Sprint("/link/", linkIndex))
		}
		requireNoError(t, bus.Export(&mockResolved{properties: properties}, resolved.paths[linkIndex], "org.freedesktop.DBus.Properties"))
	}
	requireNoError(t, bus.Export(resolved, "/org/freedesktop/resolve1", "org.freedesktop.resolve1.Manager"))
	requireNoError(t, bus.Export(resolved, "/link", "org.freedesktop.DBus.Properties"))
	_, err := bus.RequestName("org.freedesktop.resolve1", 0)
	requireNoError(t, err)
	return resolved
}

// startBusSite returns nil in the process that has started the test in namespaces.
func startBusSite(t *testing.T) *site {
	if _, err := exec.LookPath("dbus-daemon"); err != nil {
		t.Skip("dbus-daemon is missing")
	}
	if !enterNamespaces(t) {
		return nil
	}
	s := startResolvedSite(t)
	t.Setenv("DBUS_SYSTEM_BUS_ADDRESS", "unix:path=/run/bus")
	return s
}

// requireForwarding starts a tunnel, and asks it as systemd-resolved does for an uncovered name in a routing domain.
func (s *site) requireForwarding(expected string, scopes ...mockScope) *mockResolved {
	s.t.Helper()
	resolved := s.startMockResolved(scopes...)
	s.startTunnel("tunnel")
	waitForAnswer(s.t, route{s.laptop, "", "198.18.0.2"}, "db.wms.corp.example.", expected)
	return resolved
}

func TestUncoveredNameBelowRoutingDomainKeepsItsLinksServer(t *testing.T) {
	if s := startBusSite(t); s != nil {
		serveDNS(t, s.laptop.listenPacket("127.0.0.8:53"), "198.51.100.8")
		s.requireForwarding("198.51.100.8", mockScope{server: "10.99.1.1:0"}, mockScope{linkIndex: 1, server: "127.0.0.8:0", routingDomain: "corp.example"})
		waitForAnswer(t, route{s.laptop, "", "127.0.0.8"}, "wms.corp.example.", "198.1")
	}
}

func TestResolvedBeforeVersion246KeepsLinksServer(t *testing.T) {
	if s := startBusSite(t); s != nil {
		serveDNS(t, s.laptop.listenPacket("127.0.0.8:53"), "198.51.100.8")
		s.requireForwarding("198.51.100.8", mockScope{server: "10.99.1.1:0", isBeforeVersion246: true}, mockScope{linkIndex: 1, server: "127.0.0.8:0", routingDomain: "corp.example"})
		waitForAnswer(t, route{s.laptop, "", "198.18.0.2"}, "www.example.", "192.0.2.80")
		waitForAnswer(t, route{s.laptop, "", "127.0.0.8"}, "wms.corp.example.", "198.1")
	}
}

func TestUncoveredNameKeepsPortOfItsServer(t *testing.T) {
	if s := startBusSite(t); s != nil {
		serveDNS(t, s.laptop.listenPacket("127.0.0.8:5335"), "198.51.100.8")
		s.requireForwarding("198.51.100.8", mockScope{server: "127.0.0.8:5335"})
	}
}

func TestUncoveredNameAvoidsLinkThatIsDown(t *testing.T) {
	if s := startBusSite(t); s != nil {
		s.requireForwarding("192.0.2.80", mockScope{server: "10.99.1.1:0"}, mockScope{linkIndex: 90, server: "10.8.0.1:0", routingDomain: "corp.example", isDown: true})
	}
}

func TestUncoveredNameGetsPositiveAnswerOfAnyLink(t *testing.T) {
	if s := startBusSite(t); s != nil {
		socket := s.laptop.listenPacket("127.0.0.8:53")
		defer socket.Close()
		go func() {
			_ = dns.ActivateAndServe(nil, socket, dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
				_ = writer.WriteMsg(new(dns.Msg).SetRcode(query, dns.RcodeNameError))
			}))
		}()
		runShell(t, "echo nameserver 127.0.0.8 > /run/systemd/resolve/resolv.conf; echo nameserver 10.99.1.1 >> /run/systemd/resolve/resolv.conf")
		s.requireForwarding("192.0.2.80", mockScope{linkIndex: 1, server: "127.0.0.8:0"}, mockScope{server: "10.99.1.1:0"})
	}
}

// serveDNSOverTLS answers with ip at the address of the laptop's name server, with a certificate that later processes trust.
func (s *site) serveDNSOverTLS(ip string) net.Listener {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	s.t.Setenv("SSL_CERT_FILE", s.writeFile("roots.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certified.Certificate().Raw}))))
	listener, err := tls.Listen("tcp", "10.99.1.1:853", certified.TLS)
	requireNoError(s.t, err)
	s.t.Cleanup(func() { listener.Close() })
	go func() { _ = dns.ActivateAndServe(listener, nil, newDNSHandler(ip)) }()
	return listener
}

func TestSecondTunnelSendsNoCoveredNameOverTLS(t *testing.T) {
	s := startBusSite(t)
	if s == nil {
		return
	}
	s.serveDNSOverTLS("198.51.100.8")
	s.startTunnel("first")
	var device netlink.Link
	s.laptop.enter(func() (err error) {
		device, err = netlink.LinkByName("holdfast0")
		return err
	})
	s.startMockResolved(mockScope{server: "10.99.1.1:0", requiresTLS: true},
		mockScope{linkIndex: int32(device.Attrs().Index), server: "198.18.0.2:0", routingDomain: "site12.example"})
	// This identity may dial nothing. systemd-resolved asks the tunnel that has the longer routing domain.
	s.laptop.start("second", binaryPath, "tunnel", "--identity", s.resolveIdentity("server"), "--interface", "holdfast1", "--range", "100.100.0.0/16")
	s.waitForLog("second", "intercepting")
	second := route{s.laptop, "", "100.100.0.2"}
	waitForAnswer(t, second, "site12.example.", "198.51.100.8")
	waitForAnswer(t, second, "label.site12.example.", "198.1")
}

func TestUncoveredNameKeepsDNSOverTLS(t *testing.T) {
	if s := startBusSite(t); s != nil {
		listener := s.serveDNSOverTLS("198.51.100.8")
		s.requireForwarding("198.51.100.8", mockScope{server: "10.99.1.1:0", requiresTLS: true})
		listener.Close()
		if ip, err := queryAddress(route{s.laptop, "", "198.18.0.2"}, "db.wms.corp.example."); err == nil {
			t.Errorf("without TLS the name has address=%s, expected a failure", ip)
		}
	}
}

func TestTunnelStandsInForFallbackServers(t *testing.T) {
	if s := startBusSite(t); s != nil {
		runShell(t, "echo > /run/systemd/resolve/resolv.conf")
		s.requireForwarding("192.0.2.80", mockScope{server: "10.99.1.1:0", isFallback: true}).waitForProperty(t, "DefaultRoute", true)
	}
}

func TestFallbackServersServeMachineWithoutStub(t *testing.T) {
	if s := startBusSite(t); s != nil {
		// systemd-resolved lists only the tunnel once that is a default route. The mount is private to the laptop.
		s.laptop.require("echo nameserver 198.18.0.2 > /run/systemd/resolve/resolv.conf; mount -t tmpfs tmpfs /etc; ln -s /run/systemd/resolve/resolv.conf /etc")
		s.requireForwarding("192.0.2.80", mockScope{server: "10.99.1.1:0", isFallback: true})
	}
}

func TestLinksWithOneServerAddressKeepTheirServers(t *testing.T) {
	s := startBusSite(t)
	if s == nil {
		return
	}
	office := s.newMachine("office", s.laptop, "10.99.8", "")
	office.require("ip address add 10.99.1.1/32 dev eth0")
	serveDNS(t, office.listenPacket("10.99.1.1:53"), "198.51.100.8")
	var link netlink.Route
	s.laptop.enter(func() error {
		routes, err := netlink.RouteGet(net.ParseIP("10.99.8.2"))
		link = routes[0]
		return err
	})
	s.startMockResolved(mockScope{server: "10.99.1.1:0"}, mockScope{linkIndex: int32(link.LinkIndex), server: "10.99.1.1:0", routingDomain: "office.example"})
	s.startTunnel("tunnel")
	waitForAnswer(t, route{s.laptop, "", "10.99.1.1"}, "www.example.", "192.0.2.80")
	bindToLink := func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, link.LinkIndex)
		})
	}
	for name, expected := range map[string]string{"git.office.example.": "198.51.100.8", "wms.corp.example.": "198.1"} {
		waitUntil(t, convergenceTimeout, "the second link answers "+name, func() error {
			var conn net.Conn
			s.laptop.enter(func() (err error) {
				conn, err = (&net.Dialer{Control: bindToLink}).Dial("udp", "10.99.1.1:53")
				return err
			})
			ip, err := exchangeQuery(conn, name)
			return checkCondition(strings.HasPrefix(ip, expected), "address = %q, error = %v, expected %s", ip, err, expected)
		})
	}
}

func TestHungResolvedDelaysNoCoverage(t *testing.T) {
	s := startBusSite(t)
	if s == nil {
		return
	}
	resolved := s.requireForwarding("192.0.2.80", mockScope{server: "10.99.1.1:0"})
	resolved.mutex.Lock()
	resume := sync.OnceFunc(resolved.mutex.Unlock)
	defer resume()
	for _, subnet := range []string{"10.77.1", "10.77.2", "10.77.3"} {
		s.applyManifest(`{"kind": "Service", "name": "intranet", "attributes": ["warehouse"], "addresses": ["intranet", "` + subnet + `.0/24"]}`).requireExit(0)
		waitUntil(t, convergenceTimeout, "the subnet is covered", func() error { return s.laptop.checkOutput("ip route get "+subnet+".5", "dev holdfast0") })
	}
	// Each further call would have held up the routes until its timeout. The resolver process makes one too.
	if count := resolved.waitingCount.Load(); count > 2 {
		t.Errorf("waiting_count=%d, expected at most 1 call of each process to a hung service", count)
	}
	resume()
	resolved.waitForSettings(t)
}

// startResolvedSite gives the laptop the files of systemd-resolved, whose upstream server also answers over TCP.
func startResolvedSite(t *testing.T) *site {
	s := startSite(t)
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte("nameserver 127.0.0.53\n"), 0))
	new(mockResolved).reset(t)
	listener, err := net.Listen("tcp", "10.99.1.1:53")
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() { _ = dns.ActivateAndServe(listener, nil, newDNSHandler("192.0.2.80")) }()
	return s
}

func TestUpstreamQueriesOfResolvedFailClosed(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startResolvedSite(t)
	// The test sends the queries that systemd-resolved would. An empty prefix means no answer.
	requireAnswers := func(stage, network, server, coveredPrefix string) {
		t.Helper()
		for name, expected := range map[string]string{
			"wms.corp.example.": coveredPrefix, "a.site12.example.": coveredPrefix, "Label-3.Hall.SITE12.example.": coveredPrefix,
			"www.example.": "192.0.2.80", "site12.example.": "192.0.2.80", "a.wms.corp.example.": "192.0.2.80",
		} {
			conn, err := route{s.laptop, "", server}.dial(network, "53")
			requireNoError(t, err)
			if ip, err := exchangeQuery(conn, name); !strings.HasPrefix(ip, expected) || expected == "" && err == nil {
				t.Errorf("%s: %s over %s has address=%q error=%v, expected prefix=%q", stage, name, network, ip, err, expected)
			}
		}
	}
	tunnel := s.startTunnel("tunnel")
	requireAnswers("running", "udp", "10.99.1.1", "198.1")
	requireAnswers("running", "tcp", "10.99.1.1", "198.1")
	tunnel.Stop()
	requireAnswers("stopped", "udp", "10.99.1.1", "")
	for _, setting := range []string{"1", "0"} {
		s.laptop.require("echo " + setting + " > /proc/sys/net/ipv4/tcp_timestamps")
		requireAnswers("stopped, with tcp_timestamps="+setting, "tcp", "10.99.1.1", "")
	}
	serveDNS(t, s.laptop.listenPacket("127.0.0.2:53"), "192.0.2.80")
	requireAnswers("stopped, with a new server", "udp", "127.0.0.2", "")
}
