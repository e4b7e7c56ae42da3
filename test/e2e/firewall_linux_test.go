package e2e

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
)

func skipWithoutNft(t *testing.T) {
	t.Helper()
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip("nft is missing")
	}
}

func TestTunnelAndMachinesFirewallKeepEachOther(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	tunnel := s.startTunnel("tunnel")
	for damage, check := range map[string]string{
		"nft 'add table inet holdfast-holdfast0 { flags dormant; }'":      "! grep dormant ruleset",
		"nft flush table inet holdfast-holdfast0/dns":                     "sed -n '/chain reroute_/,/}/p' ruleset | grep -A1 drop | grep 'mark set'",
		"nft insert rule inet holdfast-holdfast0 classify counter accept": "! grep counter ruleset",
	} {
		s.laptop.require(damage)
		waitUntil(t, convergenceTimeout, "the tunnel has undone "+damage, func() error { return s.laptop.checkOutput("nft list ruleset > ruleset; "+check, "") })
	}
	const loadSavedRuleset = "nft -f ruleset; (echo flush ruleset; cat ruleset) > flushing; nft -f flushing"
	s.laptop.require(loadSavedRuleset)
	tunnel.Stop()
	s.startTunnel("restarted")
	s.laptop.require(loadSavedRuleset)
}

func TestSecondOrPausedTunnelKeepsNamesRight(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	server := route{s.laptop, "", "10.99.1.1"}
	first := s.startTunnel("first")
	// This identity may dial nothing.
	second := s.laptop.start("second", binaryPath, "tunnel", "--identity", s.resolveIdentity("server"), "--interface", "holdfast1", "--range", "100.100.0.0/16")
	s.waitForLog("second", "intercepting")
	waitForAnswer(t, server, "wms.corp.example.", "198.1")
	for _, fault := range []func(){func() { first.Stop() }, second.Pause} {
		fault()
		waitForAnswer(t, server, "www.example.", "192.0.2.80")
		if ip, err := queryAddress(server, "wms.corp.example."); err == nil {
			t.Errorf("the stopped tunnel's name has address=%s, expected none", ip)
		}
	}
	second.Resume()
}

func TestClientThatIsOlderThanTunnelSendsNothingInClear(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	listener, err := net.Listen("tcp", coveredIPv4+":2049")
	requireNoError(t, err)
	defer listener.Close()
	var clients, servers [2]net.Conn
	for index := range clients {
		s.laptop.enter(func() (err error) {
			clients[index], err = net.DialTCP("tcp", &net.TCPAddr{Port: 800 + index}, listener.Addr().(*net.TCPAddr))
			return err
		})
		servers[index], err = listener.Accept()
		requireNoError(t, err)
		defer clients[index].Close()
		defer servers[index].Close()
	}
	s.startTunnel("tunnel")
	// On one of the connections the server speaks first.
	_, _ = servers[1].Write([]byte("$"))
	_ = clients[1].SetReadDeadline(time.Now().Add(exchangeTimeout))
	_, _ = clients[1].Read(make([]byte, 1))
	for index, server := range servers {
		_, _ = clients[index].Write([]byte("payload"))
		_ = server.SetDeadline(time.Now().Add(time.Second))
		if _, err := server.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("connection %d: Read = %v, expected nothing to arrive", index, err)
		}
	}
}

func TestTunnelLeavesLocalNameServerToLAN(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	serveDNS(t, s.laptop.listenPacket("10.99.1.2:53"), "192.0.2.81")
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte("nameserver 10.99.1.2\n"), 0))
	// The second interface is down, so the machine is not attached to its subnet.
	s.laptop.require("echo 0 > /proc/sys/net/ipv4/ip_forward; ip link add wired type veth peer name unused; ip address add 10.20.0.2/25 dev wired")
	s.startTunnel("tunnel")
	requireNoError(t, s.laptop.checkOutput("ip route get "+coveredIPv4, "dev holdfast0"))
	waitForAnswer(t, route{nil, "", "10.99.1.2"}, "www.example.", "192.0.2.81")
}

func TestStoppedTunnelKeepsAliasFromResolving(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	socket := s.laptop.listenPacket("127.0.0.2:53")
	go func() {
		_ = dns.ActivateAndServe(nil, socket, dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
			alias, _ := dns.NewRR("portal.example. CNAME wms.corp.example.")
			target, _ := dns.NewRR("wms.corp.example. A 192.0.2.80")
			reply := new(dns.Msg).SetReply(query)
			reply.Answer = []dns.RR{alias, target}
			_ = writer.WriteMsg(reply)
		}))
	}()
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte("nameserver 127.0.0.2\n"), 0))
	tunnel := s.startTunnel("tunnel")
	requireNoError(t, s.laptop.checkOutput("getent ahostsv4 portal.example", "198.1"))
	tunnel.Stop()
	if output, err := s.laptop.run("getent ahostsv4 portal.example"); err == nil {
		t.Errorf("output = %q, expected no address for an alias of a covered name", output)
	}
}

func TestFormerLANOfStoppedTunnelIsUnreachable(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	s.applyManifest(dualStackManifest).requireExit(0)
	s.laptop.require("ip address add fd99::2/64 dev eth0 nodad; ip route add default via fd99::1")
	original := s.describeNetwork()
	const attach = `ip link add wired type veth peer name switch; ip link set switch up; ip link set wired up
		ip address add 10.20.0.66/26 dev wired; ip address add fd20::66/112 dev wired nodad`
	requireRoutes := func(script, expected string) {
		t.Helper()
		for _, neighbor := range []string{"10.20.0.70", "10.20.0.70 from 10.99.1.2", "fd20::70"} {
			waitUntil(t, convergenceTimeout, "the route is "+expected, func() error { return s.laptop.checkOutput(script+neighbor, expected) })
		}
	}
	s.laptop.require(attach)
	tunnel := s.startTunnel("tunnel")
	waitUntil(t, convergenceTimeout, "the IPv6 LAN is guarded", func() error { return s.laptop.checkOutput("ip -6 route show table 18501", "fd20::/112") })
	requireRoutes("ip route get ", "dev wired")
	tunnel.Stop()
	s.laptop.require("ip link delete wired")
	requireRoutes("! ip route get ", "No route to host")
	s.laptop.require(attach)
	requireRoutes("ip route get ", "dev wired")
	s.laptop.require("ip link delete wired")
	s.removeTunnel()
	if actual := s.describeNetwork(); actual != original {
		t.Errorf("network = %s\nexpected %s", actual, original)
	}
}

func TestOutputFirewallJudgesQueriesAsTheyWereSent(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startResolvedSite(t)
	serveDNS(t, s.laptop.listenPacket("[::1]:53"), "192.0.2.80")
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte("nameserver 127.0.0.53\nnameserver ::1\n"), 0))
	s.laptop.require(`nft 'table inet own { chain sent { type filter hook output priority 0; policy drop; ct direction reply accept; oifname holdfast0 accept;
		ip daddr 10.99.1.1 th dport 53 accept; ip6 daddr ::1 udp dport 53 accept; ip daddr ` + clusterIP + ` accept; }; }'`)
	s.startTunnel("tunnel")
	for _, current := range []struct{ network, server string }{{"udp", "10.99.1.1"}, {"tcp", "10.99.1.1"}, {"udp", "::1"}} {
		for name, expected := range map[string]string{"wms.corp.example.": "198.1", "www.example.": "192.0.2.80"} {
			conn, err := route{s.laptop, "", current.server}.dial(current.network, "53")
			requireNoError(t, err)
			if ip, err := exchangeQuery(conn, name); !strings.HasPrefix(ip, expected) {
				t.Errorf("%+v: %s has address=%q error=%v, expected prefix=%q", current, name, ip, err, expected)
			}
		}
	}
}

func TestRedirectedQueriesSurviveRerouting(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startResolvedSite(t)
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte("nameserver 127.0.0.53\nnameserver fd99::1\nnameserver fe80::1%eth0\n"), 0))
	s.laptop.require("ip address add fd99::2/64 dev eth0 nodad && ip address add fe80::2/64 dev eth0 nodad")
	s.laptop.require("nft 'table inet own { chain sent { type route hook output priority 0; ip6 daddr fe80::/10 accept; meta mark 0 meta mark set 1; }; }'")
	s.startTunnel("tunnel")
	for _, server := range []string{"10.99.1.1", "fd99::1"} {
		for _, network := range []string{"udp", "tcp"} {
			conn, err := route{s.laptop, "", server}.dial(network, "53")
			requireNoError(t, err)
			if ip, err := exchangeQuery(conn, "wms.corp.example."); !strings.HasPrefix(ip, "198.1") {
				t.Errorf("server=%s network=%s: address=%q error=%v, expected the tunnel's address", server, network, ip, err)
			}
		}
	}
	// Rerouting would fail this write with ENETUNREACH.
	unconnected := s.laptop.listenPacket("[::]:0")
	s.laptop.enter(func() error {
		device, err := net.InterfaceByName("eth0")
		if err == nil {
			_, err = unconnected.WriteTo(nil, &net.UDPAddr{IP: net.ParseIP("fe80::1"), Port: 53, Zone: strconv.Itoa(device.Index)})
		}
		return err
	})
}

func TestLocalForwarderResolvesAliasTarget(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	serveDNS(t, s.laptop.listenPacket("127.0.0.2:53"), "192.0.2.81")
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte("nameserver 127.0.0.2\n"), 0))
	s.laptop.require("ip address add fd99::2/64 dev eth0 nodad")
	tunnel := s.startTunnel("tunnel")
	// The test sends the queries that unbound at 127.0.0.2 would, for an alias and then for its target.
	upstream := route{s.laptop, "", "10.99.1.1"}
	conn, err := upstream.dial("udp", "53")
	requireNoError(t, err)
	defer conn.Close()
	for _, name := range []string{"wms.corp.example.", "portal.example.", "wms.corp.example.", "portal.example."} {
		reply, _, err := (&dns.Client{Timeout: convergenceTimeout}).ExchangeWithConn(new(dns.Msg).SetQuestion(name, dns.TypeA), &dns.Conn{Conn: conn})
		requireNoError(t, err)
		if ip := dns.Field(reply.Answer[0], 1); strings.HasPrefix(ip, "198.1") != (name == "wms.corp.example.") {
			t.Errorf("%s has address=%s", name, ip)
		}
	}
	waitForAnswer(t, route{s.laptop, "", "fd99::1"}, "wms.corp.example.", "198.1")
	for stage, fault := range []func(){
		func() {
			s.laptop.require("! command -v nft || nft 'table inet own { chain sent { type route hook output priority 0; meta mark set 1; }; }'")
		},
		func() { tunnel.Stop() },
	} {
		fault()
		if ip, _ := queryAddress(upstream, "wms.corp.example."); ip == "192.0.2.80" {
			t.Errorf("stage=%d: the covered name has its public address", stage)
		}
	}
}

func TestLocalForwarderResolvesAliasOfExcludedName(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	// The target is covered, and its real address is that of the name server and the proxy.
	const target = "dns.site12.example."
	s := startSite(t)
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte("nameserver 127.0.0.2\n"), 0))
	proxy, err := net.Listen("tcp", "10.99.1.1:3128")
	requireNoError(t, err)
	defer proxy.Close()
	go func() { _ = http.Serve(proxy, http.HandlerFunc(serveConnect)) }()
	t.Setenv("HTTPS_PROXY", "http://proxy.example:3128")

	upstream, socket := route{s.laptop, "", "10.99.1.1"}, s.laptop.listenPacket("127.0.0.2:53")
	defer socket.Close()
	conn, err := upstream.dial("udp", "53")
	requireNoError(t, err)
	defer conn.Close()
	var connMutex sync.Mutex
	// Every name is an alias of target. Like unbound, the forwarder asks for that by itself.
	go func() {
		_ = dns.ActivateAndServe(nil, socket, dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
			connMutex.Lock()
			defer connMutex.Unlock()
			question, client := query.Question[0], dns.Client{Timeout: exchangeTimeout}
			if reply, _, err := client.ExchangeWithConn(new(dns.Msg).SetQuestion(target, question.Qtype), &dns.Conn{Conn: conn}); err == nil {
				alias := &dns.CNAME{Hdr: dns.RR_Header{Name: question.Name, Rrtype: dns.TypeCNAME, Class: dns.ClassINET}, Target: target}
				reply.Answer = append([]dns.RR{alias}, reply.Answer...)
				_ = writer.WriteMsg(reply.SetReply(query))
			}
		}))
	}()
	tunnel := s.startTunnel("tunnel")
	waitForAnswer(t, upstream, target, "198.1")
	waitForAnswer(t, route{s.laptop, "", "127.0.0.2"}, "proxy.example.", "10.99.1.1")
	// The forwarder would give a LAN what it gets for target.
	waitForAnswer(t, upstream, target, "198.1")
	tunnel.Stop()
	if ip, err := queryAddress(upstream, target); err == nil {
		t.Errorf("a stopped tunnel lets the covered name get address=%s", ip)
	}
}

func TestTunnelAnswersForUnlistedLocalServer(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	servers := []string{"127.0.0.2", "10.99.1.2", "::1"}
	for _, server := range servers {
		serveDNS(t, s.laptop.listenPacket(net.JoinHostPort(server, "53")), "192.0.2.81")
	}
	s.startTunnel("tunnel")
	for _, server := range servers {
		conn, err := route{s.laptop, "", server}.dial("udp", "53")
		requireNoError(t, err)
		for _, name := range []string{"wms.corp.example.", "www.example.", "wms.corp.example.", "www.example."} {
			reply, _, err := (&dns.Client{Timeout: convergenceTimeout}).ExchangeWithConn(new(dns.Msg).SetQuestion(name, dns.TypeA), &dns.Conn{Conn: conn})
			requireNoError(t, err)
			if ip := dns.Field(reply.Answer[0], 1); strings.HasPrefix(ip, "198.1") != (name == "wms.corp.example.") {
				t.Errorf("%s at %s has address=%s", name, server, ip)
			}
		}
		conn.Close()
	}
}

func TestKnownIssueQueryOverTLSGetsPublicAddress(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	listener, err := tls.Listen("tcp", "10.99.1.1:853", certified.TLS)
	requireNoError(t, err)
	defer listener.Close()
	go func() { _ = dns.ActivateAndServe(listener, nil, newDNSHandler("192.0.2.80")) }()
	s.startTunnel("tunnel")
	conn, err := route{s.laptop, "", "10.99.1.1"}.dial("tcp", "853")
	requireNoError(t, err)
	if ip, _ := exchangeQuery(tls.Client(conn, &tls.Config{InsecureSkipVerify: true}), "wms.corp.example."); ip == "192.0.2.80" {
		t.Skip("expected failure: a query over TLS gets a covered name's public address")
	}
	t.Error("the known issue no longer shows")
}

func TestExemptUpstreamOfLocalForwarderIsReachedAndInspected(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	runShell(t, "ip address add 10.20.0.53/32 dev lo")
	socket, err := net.ListenPacket("udp", "10.20.0.53:53")
	requireNoError(t, err)
	serveDNS(t, socket, "192.0.2.81")
	s.startLocalForwarder(route{s.laptop, "", "10.20.0.53"})
	tunnel := s.startTunnel("tunnel", "--exempt", "udp://10.20.0.53:53")
	waitForAnswer(t, route{s.laptop, "", "10.20.0.53"}, "wms.corp.example.", "198.1")
	requireNoError(t, s.laptop.checkOutput("getent ahostsv4 www.example", "192.0.2.81"))
	tunnel.Stop()
	requireNoError(t, s.laptop.checkOutput("getent ahostsv4 www.example", "192.0.2.81"))
}
