package e2e

import (
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/godbus/dbus/v5"
	"github.com/miekg/dns"
)

const busConfig = `<busconfig><type>system</type><listen>unix:path=/run/bus</listen>
<policy context="default"><allow own="*"/><allow send_destination="*"/><allow receive_sender="*"/></policy></busconfig>`

// mockResolved keeps the settings of one link, as systemd-resolved's D-Bus API does.
type mockResolved struct {
	mutex      sync.Mutex
	properties map[string]dbus.Variant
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

func (*mockResolved) GetLink(int32) (dbus.ObjectPath, *dbus.Error) { return "/link", nil }

func (m *mockResolved) GetAll(string) (map[string]dbus.Variant, *dbus.Error) {
	m.mutex.Lock()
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

	resolved := s.startMockResolved(nil)
	for range 2 {
		resolved.reset(t)
		resolved.waitForSettings(t)
	}
	requireNames()
}

func (s *site) startMockResolved(managerProperties map[string]dbus.Variant) *mockResolved {
	t := s.t
	startProcess(t, s.resolvePath("logs/bus.log"), "dbus-daemon", "--nofork", "--config-file="+s.writeFile("bus.conf", busConfig))
	var bus *dbus.Conn
	waitUntil(t, convergenceTimeout, "the bus listens", func() (err error) {
		bus, err = dbus.ConnectSystemBus()
		return err
	})
	t.Cleanup(func() { bus.Close() })
	resolved := &mockResolved{properties: map[string]dbus.Variant{}}
	requireNoError(t, bus.Export(resolved, "/org/freedesktop/resolve1", "org.freedesktop.resolve1.Manager"))
	requireNoError(t, bus.Export(resolved, "/link", "org.freedesktop.DBus.Properties"))
	requireNoError(t, bus.Export(&mockResolved{properties: managerProperties}, "/org/freedesktop/resolve1", "org.freedesktop.DBus.Properties"))
	_, err := bus.RequestName("org.freedesktop.resolve1", 0)
	requireNoError(t, err)
	return resolved
}

func TestUncoveredNameBelowRoutingDomainKeepsItsLinksServer(t *testing.T) {
	if _, err := exec.LookPath("dbus-daemon"); err != nil {
		t.Skip("dbus-daemon is missing")
	}
	if !enterNamespaces(t) {
		return
	}
	s := startResolvedSite(t)
	t.Setenv("DBUS_SYSTEM_BUS_ADDRESS", "unix:path=/run/bus")
	serveDNS(t, s.laptop.listenPacket("127.0.0.8:53"), "198.51.100.8")
	s.startMockResolved(map[string]dbus.Variant{
		"DNS": dbus.MakeVariant([]struct {
			LinkIndex, Family int32
			Address           []byte
		}{{1, 2, []byte{127, 0, 0, 8}}}),
		"Domains": dbus.MakeVariant([]struct {
			LinkIndex     int32
			Name          string
			IsRoutingOnly bool
		}{{1, "corp.example", true}}),
	})
	s.startTunnel("tunnel")
	waitForAnswer(t, route{s.laptop, "", "198.18.0.2"}, "db.wms.corp.example.", "198.51.100.8")
	waitForAnswer(t, route{s.laptop, "", "127.0.0.8"}, "wms.corp.example.", "198.1")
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
