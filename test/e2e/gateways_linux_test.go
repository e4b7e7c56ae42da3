package e2e

import (
	"fmt"
	"io"
	"maps"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/test/launcher"
)

const gatewaysFlag = "--gateways=scanner=10.99.1.2,standby=10.99.3.2"

// gatewayPair is a site with a device that can use either of two gateways. The names under ZONE.example
// lead to a server that sends ZONE, so a connection shows which name its address stood for.
type gatewayPair struct {
	*site
	device          *machine
	active, standby gateway
}

type gateway struct {
	*machine
	// nextHop is the gateway's address on the device's link.
	identity, nextHop string
}

func startGatewayPair(t *testing.T) *gatewayPair {
	p := &gatewayPair{site: startSite(t)}
	p.active = gateway{p.laptop, "scanner", "192.168.50.1"}
	p.standby = gateway{p.newMachine("standby", nil, "10.99.3", laptopResolvConf), "standby", "192.168.51.1"}
	p.device = p.newMachine("device", p.laptop, "192.168.50", "")
	p.standby.require("ip link add device type veth peer name eth1 netns " + p.device.pid +
		"; ip address add 192.168.51.1/24 dev device; ip link set device up; echo 1 > /proc/sys/net/ipv4/ip_forward")
	p.device.require("ip address add 192.168.51.2/24 dev eth1; ip link set eth1 up")
	p.laptop.require("echo 1 > /proc/sys/net/ipv4/ip_forward")
	p.setConnected(true)
	p.applyManifest(`{"kind": "Identity", "name": "standby", "attributes": ["scanner"]}
{"kind": "Policy", "name": "standby", "action": "use_router", "identities": {"names": ["standby"]}, "routers": {"names": ["edge-1"]}}`).requireExit(0)
	p.enroll("standby")
	for index, zone := range []string{"first", "second", "third"} {
		p.applyManifest(fmt.Sprintf(`{"kind": "Service", "name": %q, "attributes": ["warehouse"], "addresses": ["*.%[1]s.example"]}`, zone)).requireExit(0)
		listener := p.warehouse.listen(fmt.Sprint("127.0.0.1:", 8000+index))
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				_, _ = io.WriteString(conn, zone)
				conn.Close()
			}
		}()
		p.warehouse.start(zone, binaryPath, "host", "--identity", p.resolveIdentity("server"), "--service", zone, "--target", listener.Addr().String())
		p.waitForLog(zone, "hosting")
	}
	return p
}

// setConnected cuts or restores the path between the gateways. Both keep their routers.
func (p *gatewayPair) setConnected(isConnected bool) {
	runShell(p.t, "echo "+map[bool]string{false: "0", true: "1"}[isConnected]+" > /proc/sys/net/ipv4/ip_forward")
}

// startGateway uses a range in which names often have the same hash.
func (p *gatewayPair) startGateway(g gateway, logName string, flags ...string) *launcher.Process {
	p.t.Helper()
	arguments := []string{binaryPath, "tunnel", "--identity", p.resolveIdentity(g.identity), "--range", "198.18.0.0/24"}
	tunnel := g.start(logName, append(arguments, flags...)...)
	p.waitForLog(logName, "intercepting")
	return tunnel
}

func (p *gatewayPair) selectGateway(g gateway) {
	p.device.require("ip route replace default via " + g.nextHop)
}

// resolveNames returns zone for the address of each of 30 names in it.
func (p *gatewayPair) resolveNames(g gateway, zone string) map[string]string {
	p.t.Helper()
	p.selectGateway(g)
	zones := map[string]string{}
	for index := range 30 {
		ip, err := queryAddress(route{p.device, "", "198.18.0.2"}, fmt.Sprintf("printer-%d.%s.example.", index, zone))
		requireNoError(p.t, err)
		zones[ip] = zone
	}
	return zones
}

// readZone returns an error if the connection is refused, and fails the test if it reaches another zone's server.
func (p *gatewayPair) readZone(ip, expected string) error {
	p.t.Helper()
	conn, err := route{p.device, "", ip}.dial("tcp", "80")
	if err != nil {
		return err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(exchangeTimeout))
	zone, err := io.ReadAll(conn)
	if err == nil && string(zone) != expected {
		p.t.Fatalf("address=%s of zone=%q reaches the server of zone=%q", ip, expected, zone)
	}
	return err
}

func (p *gatewayPair) waitForZones(g gateway, zones map[string]string) {
	p.t.Helper()
	p.selectGateway(g)
	for ip, zone := range zones {
		waitUntil(p.t, convergenceTimeout, ip+" is served by "+g.name, func() error { return p.readZone(ip, zone) })
	}
}

func TestLoneTunnelKeepsAddressesAfterLossOfNamesFile(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	p := startGatewayPair(t)
	tunnel := p.startGateway(p.active, "tunnel")
	kept := p.resolveNames(p.active, "first")
	tunnel.Stop()
	requireNoError(t, os.Remove(p.resolveIdentity("scanner")+".names"))
	p.startGateway(p.active, "restarted")
	added := p.resolveNames(p.active, "second")
	p.waitForZones(p.active, added)
	p.waitForZones(p.active, kept)
	if sockets := p.laptop.require("ss --listening --numeric --tcp --udp"); strings.Contains(sockets, ":18502") {
		t.Errorf("a lone tunnel listens for other gateways:\n%s", sockets)
	}
}

func TestGatewaysNeverGiveOneAddressToTwoNames(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	p := startGatewayPair(t)
	lone := p.startGateway(p.active, "lone")
	earlier := p.resolveNames(p.active, "first")
	p.startGateway(p.standby, "standby-tunnel", gatewaysFlag)
	p.selectGateway(p.standby)
	if ip, err := queryAddress(route{p.device, "", "198.18.0.2"}, "early.second.example."); err == nil {
		t.Fatalf("a standby that lacks the earlier names gives out address=%s", ip)
	}
	p.waitForLog("standby-tunnel", "has never copied the names")
	lone.Stop()
	active := p.startGateway(p.active, "active", gatewaysFlag)
	p.waitForLog("active", "copied the names of another gateway")
	p.waitForLog("standby-tunnel", "copied the names of another gateway")
	p.waitForZones(p.standby, earlier)

	p.setConnected(false)
	second, third := p.resolveNames(p.active, "second"), p.resolveNames(p.standby, "third")
	p.waitForZones(p.standby, third)
	for ip, zone := range second {
		err := p.readZone(ip, zone)
		requireNoError(t, checkCondition(err != nil, "the standby knows address=%s without a path to the active gateway", ip))
	}
	p.setConnected(true)
	p.waitForZones(p.active, third)
	p.waitForZones(p.standby, second)
	active.Kill()
	maps.Copy(earlier, second)
	p.waitForZones(p.standby, earlier)
}
