package e2e

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/godbus/dbus/v5"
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

	startProcess(t, s.resolvePath("logs/bus.log"), "dbus-daemon", "--nofork", "--config-file="+s.writeFile("bus.conf", busConfig))
	var bus *dbus.Conn
	waitUntil(t, convergenceTimeout, "the bus listens", func() (err error) {
		bus, err = dbus.ConnectSystemBus()
		return err
	})
	defer bus.Close()
	resolved := &mockResolved{properties: map[string]dbus.Variant{}}
	requireNoError(t, bus.Export(resolved, "/org/freedesktop/resolve1", "org.freedesktop.resolve1.Manager"))
	requireNoError(t, bus.Export(resolved, "/link", "org.freedesktop.DBus.Properties"))
	_, err := bus.RequestName("org.freedesktop.resolve1", 0)
	requireNoError(t, err)
	for range 2 {
		resolved.reset(t)
		resolved.waitForSettings(t)
	}
	requireNames()
}
