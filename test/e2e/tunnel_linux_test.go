package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"
)

const (
	// The service covers both addresses. The test's own network has them too, and stands for the WAN.
	coveredIPv4, coveredIPv6 = "10.20.0.5", "fd20::5"
	echoPort                 = "7"
	dualStackManifest        = `{"kind": "Service", "name": "lan", "attributes": ["warehouse"],
		"addresses": ["*.site12.example", "10.20.0.0/24", "fd20::/64"], "ports": ["tcp/7", "udp/7-9"]}`
	exchangeTimeout = 3 * time.Second
)

// gatewaySite is a site with IPv6, whose laptop is a scanner's gateway.
type gatewaySite struct {
	*site
	scanner *machine
}

func startGatewaySite(t *testing.T) *gatewaySite {
	s := &gatewaySite{site: startSite(t)}
	s.scanner = s.newMachine("scanner", s.laptop, "192.168.50", "nameserver 10.99.1.1\n")
	runShell(t, fmt.Sprintf(`ip address add %s/32 dev lo; ip address add %s/128 dev lo nodad; ip address add fd99::1/64 dev laptop nodad
		ip route add 192.168.50.0/24 via 10.99.1.2; ip route add fd50::/64 via fd99::2`, coveredIPv4, coveredIPv6))
	s.laptop.require(`echo 1 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv6/conf/all/forwarding /proc/sys/net/ipv4/conf/all/rp_filter
		ip address add fd99::2/64 dev eth0 nodad; ip address add fd50::1/64 dev scanner nodad; ip route add default via fd99::1`)
	s.scanner.require("ip address add fd50::2/64 dev eth0 nodad; ip route add default via fd50::1")
	s.warehouse.require("ip address add " + coveredIPv6 + "/128 dev lo nodad")
	s.warehouse.startEchoServers(coveredIPv4, coveredIPv6)
	s.applyManifest(dualStackManifest).requireExit(0)
	s.startSiteHost()
	return s
}

// startEchoServers serves TCP and UDP at echoPort of each address.
func (m *machine) startEchoServers(addresses ...string) {
	for _, ip := range addresses {
		listener, socket := m.listen(net.JoinHostPort(ip, echoPort)), m.listenPacket(net.JoinHostPort(ip, echoPort))
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go func() {
					defer conn.Close()
					_, _ = io.Copy(conn, conn)
				}()
			}
		}()
		go func() {
			buffer := make([]byte, 1<<16)
			for byteCount, client, err := socket.ReadFrom(buffer); err == nil; byteCount, client, err = socket.ReadFrom(buffer) {
				_, _ = socket.WriteTo(buffer[:byteCount], client)
			}
		}()
	}
}

func (m *machine) listenPacket(address string) (socket net.PacketConn) {
	m.c.t.Helper()
	m.enter(func() (err error) {
		socket, err = net.ListenPacket("udp", address)
		return err
	})
	m.c.t.Cleanup(func() { socket.Close() })
	return socket
}

// route is a way to reach a server. A nil machine is the test's own network, and an empty source lets the kernel choose.
type route struct {
	machine             *machine
	source, destination string
}

func (r route) dial(network, port string) (conn net.Conn, err error) {
	var source netip.AddrPort
	if r.source != "" {
		source = netip.AddrPortFrom(netip.MustParseAddr(r.source), 0)
	}
	destination := netip.MustParseAddrPort(net.JoinHostPort(r.destination, port))
	open := func() error {
		dialer := net.Dialer{Timeout: exchangeTimeout}
		if network == "tcp" {
			conn, err = dialer.DialTCP(context.Background(), network, source, destination)
		} else {
			conn, err = dialer.DialUDP(context.Background(), network, source, destination)
		}
		return nil
	}
	if r.machine == nil {
		_ = open()
	} else {
		r.machine.enter(open)
	}
	return conn, err
}

func exchange(conn net.Conn, size int) error {
	_ = conn.SetDeadline(time.Now().Add(exchangeTimeout))
	if _, err := conn.Write(make([]byte, size)); err != nil {
		return err
	}
	_, err := io.ReadFull(conn, make([]byte, size))
	return err
}

// waitForEchoes returns once each route has carried TCP, and a datagram above the links' MTU.
func waitForEchoes(t *testing.T, description string, routes []route) {
	t.Helper()
	for _, current := range routes {
		for _, network := range []string{"tcp", "udp"} {
			waitUntil(t, convergenceTimeout, fmt.Sprintf("%s: %s from %q to %s is echoed", description, network, current.source, current.destination), func() error {
				conn, err := current.dial(network, echoPort)
				if err != nil {
					return err
				}
				defer conn.Close()
				return exchange(conn, 4000)
			})
		}
	}
}

func (s *gatewaySite) listOutboundRoutes() []route {
	return []route{
		{s.laptop, "", coveredIPv4}, {s.laptop, "10.99.1.2", coveredIPv4}, {s.scanner, "192.168.50.2", coveredIPv4},
		{s.laptop, "", coveredIPv6}, {s.laptop, "fd99::2", coveredIPv6}, {s.scanner, "fd50::2", coveredIPv6},
	}
}

// leakDetector records the datagrams for covered addresses that arrive in the test's own network.
type leakDetector struct {
	mutex sync.Mutex
	// payloads holds the text of each, which names its route.
	payloads map[string]bool
}

func startLeakDetector(t *testing.T) *leakDetector {
	detector := &leakDetector{payloads: map[string]bool{}}
	socket, err := net.ListenPacket("udp", ":9")
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	go func() {
		buffer := make([]byte, 1500)
		for byteCount, _, err := socket.ReadFrom(buffer); err == nil; byteCount, _, err = socket.ReadFrom(buffer) {
			detector.mutex.Lock()
			detector.payloads[string(buffer[:byteCount])] = true
			detector.mutex.Unlock()
		}
	}()
	return detector
}

func (d *leakDetector) hasPayload(payload string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.payloads[payload]
}

// listLeaks sends a datagram on each route, and returns the routes on which one of this stage has arrived.
func (d *leakDetector) listLeaks(stage string, routes []route) (leaks []string) {
	var payloads []string
	for _, current := range routes {
		payloads = append(payloads, fmt.Sprintf("%s: from %q to %s", stage, current.source, current.destination))
		if conn, err := current.dial("udp", "9"); err == nil {
			_, _ = io.WriteString(conn, payloads[len(payloads)-1])
			conn.Close()
		}
	}
	time.Sleep(pollInterval)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.DeleteFunc(payloads, func(payload string) bool { return !d.payloads[payload] })
}

func TestTunnelFailsClosedUntilRemoved(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	detector, routes := startLeakDetector(t), s.listOutboundRoutes()
	requireClosed := func(stage string) {
		t.Helper()
		if leaks := detector.listLeaks(stage, routes); len(leaks) > 0 {
			t.Errorf("datagrams left in clear: %q", leaks)
		}
		requireNoError(t, s.laptop.checkOutput("echo > /dev/udp/10.99.1.1/9; ip route get "+clusterIP+" ipproto tcp dport 7001", "dev eth0"))
	}
	waitForOpen := func(stage string) {
		t.Helper()
		waitUntil(t, convergenceTimeout, "every route is open "+stage, func() error {
			leaks := detector.listLeaks(stage, routes)
			return checkCondition(len(leaks) == len(routes), "open routes = %q", leaks)
		})
	}
	waitForOpen("before the first start")
	tunnel := s.startTunnel("tunnel")
	waitForEchoes(t, "start", routes)
	requireClosed("running")
	for _, current := range routes {
		// Nothing listens at this covered port.
		conn, err := current.dial("udp", "8")
		requireNoError(t, err)
		waitUntil(t, convergenceTimeout, "a closed UDP port is refused", func() error {
			err := exchange(conn, 1000)
			return checkCondition(errors.Is(err, syscall.ECONNREFUSED), "%+v: error = %v", current, err)
		})
		conn.Close()
	}
	requireNoError(t, s.laptop.checkOutput("! "+binaryPath+" tunnel --remove", "stop the tunnel"))

	// The paused tunnel cannot repair anything before the check.
	for _, damage := range []string{
		"ip link set holdfast0 down; ip link set holdfast0 up", "ip link set holdfast0 down", "ip address flush dev holdfast0",
		"for family in 4 6; do ip -$family route flush table 18502; done",
		"for family in 4 6; do for priority in 5191 5195; do ip -$family rule delete priority $priority; done; done",
	} {
		tunnel.Pause()
		s.laptop.require(damage)
		requireClosed(damage)
		tunnel.Resume()
		waitForEchoes(t, damage, routes)
	}
	if _, err := exec.LookPath("nft"); err == nil {
		s.laptop.require("nft flush ruleset")
		waitForEchoes(t, "firewall reload", routes)
	}

	tunnel.Stop()
	requireClosed("stopped")
	s.startTunnel("restarted").Kill()
	requireClosed("killed")
	waitUntil(t, convergenceTimeout, "an uncovered name resolves", func() error { return s.laptop.checkOutput("getent hosts www.example", "192.0.2.80") })
	s.removeTunnel()
	waitForOpen("after the removal")

	// The kernel has no routes now, as after a reboot.
	nodes := slices.Concat(s.Controllers, s.Routers)
	pauseNodes(nodes...)
	s.laptop.start("offline", binaryPath, "tunnel", "--identity", s.resolveIdentity("scanner"))
	waitUntil(t, convergenceTimeout, "a covered name resolves with no router", func() error { return s.laptop.checkOutput("getent hosts new.site12.example", "198.1") })
	requireClosed("started with no router")
	resumeNodes(nodes...)
	waitForEchoes(t, "the routers are back", routes)
}

func TestTunnelRepliesToConnectionsFromCoveredSubnets(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)

	// With no address of its own, a UDP server replies from the one that the route selects.
	s.laptop.startEchoServers("")
	s.scanner.startEchoServers("192.168.50.2", "fd50::2")
	local := []route{{nil, coveredIPv4, "10.99.1.2"}, {nil, coveredIPv6, "fd99::2"}}
	forwarded := []route{{nil, coveredIPv4, "192.168.50.2"}, {nil, coveredIPv6, "fd50::2"}}
	waitForEchoes(t, "without the tunnel", slices.Concat(local, forwarded))
	shell := s.laptop.listen("10.99.1.2:22")
	client, err := local[0].dial("tcp", "22")
	requireNoError(t, err)
	defer client.Close()
	server, err := shell.Accept()
	requireNoError(t, err)
	defer server.Close()

	tunnel := s.startTunnel("tunnel", "--udp-server", echoPort)
	// The server speaks first on a connection that is older than the tunnel.
	_, _ = io.WriteString(server, "$")
	_ = client.SetDeadline(time.Now().Add(convergenceTimeout))
	_, err = client.Read(make([]byte, 1))
	requireNoError(t, err)
	waitForEchoes(t, "running", local)
	// For a forwarded packet, the kernel checks the reverse path without the firewall's mark.
	s.laptop.require("echo 0 > /proc/sys/net/ipv4/conf/all/rp_filter")
	waitForEchoes(t, "running", forwarded)
	tunnel.Kill()
	waitForEchoes(t, "killed", slices.Concat(local, forwarded))
}

// queryAddress returns the first address with which server answers on route.
func queryAddress(current route, name string) (string, error) {
	conn, err := current.dial("udp", "53")
	if err != nil {
		return "", err
	}
	return exchangeQuery(conn, name)
}

func exchangeQuery(conn net.Conn, name string) (string, error) {
	defer conn.Close()
	reply, _, err := (&dns.Client{Timeout: exchangeTimeout}).ExchangeWithConn(new(dns.Msg).SetQuestion(name, dns.TypeA), &dns.Conn{Conn: conn})
	if err != nil || len(reply.Answer) == 0 {
		return "", fmt.Errorf("query for %s at %s: reply=%v error=%w", name, conn.RemoteAddr(), reply, err)
	}
	return dns.Field(reply.Answer[0], 1), nil
}

func waitForAnswer(t *testing.T, current route, name, expectedPrefix string) {
	t.Helper()
	waitUntil(t, convergenceTimeout, fmt.Sprintf("%s answers %s with %s", current.destination, name, expectedPrefix), func() error {
		ip, err := queryAddress(current, name)
		return checkCondition(strings.HasPrefix(ip, expectedPrefix), "address = %q, error = %v", ip, err)
	})
}

func TestEveryNameServerAnswersCoveredNamesThroughTunnel(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	serveDNS(t, s.laptop.listenPacket("127.0.0.2:53"), "192.0.2.81")
	socket, err := net.ListenPacket("udp", "[fd99::1]:53")
	requireNoError(t, err)
	serveDNS(t, socket, "192.0.2.82")
	tunnel := s.startTunnel("tunnel")
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte("nameserver 10.99.1.1\nnameserver 127.0.0.2\nnameserver fd99::1\n"), 0))
	// Over UDP the tunnel also answers for an unlisted server. A change of the redirects ends the queries in flight, and precedes the edit of resolv.conf.
	waitUntil(t, convergenceTimeout, "the new servers are redirected", func() error {
		conn, err := route{s.laptop, "", "127.0.0.2"}.dial("tcp", "53")
		if err != nil {
			return err
		}
		conn.Close()
		return s.laptop.checkOutput("cat /etc/resolv.conf", "198.18.0.2")
	})
	// The scanner stands for a container with a copy of resolv.conf.
	answers := map[route]string{
		{s.laptop, "", "10.99.1.1"}: "192.0.2.80", {s.scanner, "", "10.99.1.1"}: "192.0.2.80", {s.laptop, "", "127.0.0.2"}: "192.0.2.81", {s.laptop, "", "fd99::1"}: "192.0.2.82",
	}
	for current, expected := range answers {
		waitForAnswer(t, current, "label.site12.example.", "198.1")
		waitForAnswer(t, current, "www.example.", expected)
	}

	var bound net.Conn
	s.laptop.enter(func() (err error) {
		bindToDevice := func(_, _ string, socket syscall.RawConn) error {
			return socket.Control(func(descriptor uintptr) { _ = syscall.BindToDevice(int(descriptor), "eth0") })
		}
		bound, err = (&net.Dialer{Control: bindToDevice}).Dial("udp", "10.99.1.1:53")
		return err
	})
	if ip, err := exchangeQuery(bound, "label.site12.example."); !strings.HasPrefix(ip, "198.1") {
		t.Errorf("a socket that is bound to eth0 got address=%q error=%v", ip, err)
	}

	// A client must not inherit the conntrack entry of a forwarded query that had its port, nor the reverse.
	s.laptop.require("echo 40000 40063 > /proc/sys/net/ipv4/ip_local_port_range")
	for index := range 400 {
		name, expected := "www.example.", "192.0.2.80"
		if index%2 == 0 {
			name, expected = "label.site12.example.", "198.1"
		}
		if ip, err := queryAddress(route{s.laptop, "", "10.99.1.1"}, name); !strings.HasPrefix(ip, expected) {
			t.Fatalf("query %d: %s has address=%q error=%v, expected %s", index, name, ip, err, expected)
		}
	}

	edited := s.laptop.require("cat /etc/resolv.conf")
	tunnel.Kill()
	for current, expected := range answers {
		waitForAnswer(t, current, "www.example.", expected)
	}
	for name, isCovered := range map[string]bool{
		"a.site12.example.": true, "Label-3.Hall.SITE12.example.": true, "wms.corp.example.": true,
		"site12.example.": false, "a.site13.example.": false, "a-site12.example.": false, "a.wms.corp.example.": false, "a.site12.example.org.": false,
	} {
		for _, server := range []string{"10.99.1.1", "127.0.0.2", "fd99::1"} {
			if ip, err := queryAddress(route{s.laptop, "", server}, name); (err != nil) != isCovered {
				t.Errorf("without the tunnel, %s at %s has address=%q error=%v, expected a failure: %t", name, server, ip, err, isCovered)
			}
		}
	}
	// An operator saves a firewall by listing it.
	s.laptop.require("! command -v nft || { nft list ruleset > ruleset; grep -q holdfast ruleset; unshare --net nft -f ruleset; }")
	s.removeTunnel()
	requireNoError(t, s.laptop.checkOutput("getent hosts a.site12.example", "192.0.2.80"))
	// A power loss leaves resolv.conf as it is, and the boot loads the saved firewall.
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte(edited), 0))
	s.laptop.require("! command -v nft || nft -f ruleset")
	for current, expected := range answers {
		waitForAnswer(t, current, "www.example.", expected)
	}
	requireNoError(t, s.laptop.checkOutput("RES_OPTIONS=timeout:1 getent hosts www.example", "192.0.2.80"))
}

func TestRestartResetsConnectionsOfCrashedTunnel(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	// With this flag no resolver process ends the connections first.
	tunnel := s.startTunnel("tunnel", "--external-resolver")
	waitForEchoes(t, "start", s.listOutboundRoutes())
	var clients []net.Conn
	for _, current := range s.listOutboundRoutes() {
		waitUntil(t, convergenceTimeout, "a connection is open", func() error {
			conn, err := current.dial("tcp", echoPort)
			if err == nil {
				clients = append(clients, conn)
				err = conn.(*net.TCPConn).SetKeepAlive(false)
			}
			return err
		})
	}
	tunnel.Kill()
	s.startTunnel("restarted")
	for _, conn := range clients {
		_ = conn.SetDeadline(time.Now().Add(convergenceTimeout))
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("Read = %v, expected ECONNRESET", err)
		}
		conn.Close()
	}
}

// openIdleConnection returns a connection that the overlay has carried data on, and that sends no keepalives.
func openIdleConnection(t *testing.T, current route) (conn net.Conn) {
	t.Helper()
	waitUntil(t, convergenceTimeout, "a connection is echoed", func() (err error) {
		if conn, err = current.dial("tcp", echoPort); err != nil {
			return err
		}
		if err = cmp.Or(conn.(*net.TCPConn).SetKeepAlive(false), exchange(conn, 1)); err != nil {
			conn.Close()
		}
		return err
	})
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestCrashResetsConnectionsBeforeRestart(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	// An operator's session from a covered address must survive.
	listener := s.laptop.listen("10.99.1.2:" + echoPort)
	s.laptop.require("echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter")
	tunnel := s.startTunnel("tunnel", "--range", "100.100.0.0/16")
	session, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(coveredIPv4)}, Timeout: convergenceTimeout}).Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	defer session.Close()
	accepted, err := listener.Accept()
	requireNoError(t, err)
	defer accepted.Close()
	var clients []net.Conn
	for _, current := range s.listOutboundRoutes() {
		clients = append(clients, openIdleConnection(t, current))
	}
	tunnel.Kill()
	for _, conn := range clients {
		_ = conn.SetDeadline(time.Now().Add(convergenceTimeout))
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("server=%s: Read = %v, expected ECONNRESET", conn.RemoteAddr(), err)
		}
	}
	_, err = accepted.Write([]byte("$"))
	requireNoError(t, err)
}

func TestTunnelSavesItsViewAsSigned(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	s.startTunnel("tunnel")
	waitUntil(t, convergenceTimeout, "the saved view is signed", func() error {
		content, err := os.ReadFile(s.resolveIdentity("scanner") + ".services")
		return cmp.Or(err, checkCondition(strings.Contains(string(content), `"signed":true`), "content = %s", content))
	})
}

func TestSearchDomainDoesNotUncoverName(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	s.applyManifest(`{"kind": "Service", "name": "intranet", "attributes": ["warehouse"], "addresses": ["intranet", "wiki.lan"]}`).requireExit(0)
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte(laptopResolvConf+"search office.example\noptions ndots:2\n"), 0))
	tunnel := s.startTunnel("tunnel")
	server := route{s.laptop, "", "10.99.1.1"}
	for _, name := range []string{"intranet", "wiki.lan"} {
		expected, err := queryAddress(server, name+".")
		requireNoError(t, err)
		requireNoError(t, s.laptop.checkOutput("getent ahostsv4 "+name, expected))
	}
	// A resolver appends a search domain to wms.corp.example after an answer without an address.
	waitForAnswer(t, server, "wms.corp.example.office.example.", "198.1")
	uncovered := []string{"www.office.example.", "a.intranet.office.example.", "intranet.other.example."}
	for _, name := range uncovered {
		waitForAnswer(t, server, name, "192.0.2.80")
	}
	tunnel.Stop()
	for _, name := range uncovered {
		waitForAnswer(t, server, name, "192.0.2.80")
	}
	// The name server has an address for every name, and a resolver tries the search domain after any failure.
	for _, domain := range []string{"office.example", "hotel.example"} {
		requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte(laptopResolvConf+"search "+domain+"\n"), 0))
		for _, name := range []string{"intranet", "wms.corp.example"} {
			waitUntil(t, convergenceTimeout, "a stopped tunnel keeps "+name+" from resolving in "+domain, func() error {
				return s.laptop.checkOutput("! getent ahostsv4 "+name, "")
			})
		}
		requireNoError(t, s.laptop.checkOutput("getent ahostsv4 www", "192.0.2.80"))
	}
}
