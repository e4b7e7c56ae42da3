package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"
)

// setGatewayFirewall replaces the rules of the laptop's forward and input hooks. The former drops by default.
func (s *gatewaySite) setGatewayFirewall(forwardRules, inputRules string) {
	s.laptop.require(fmt.Sprintf(`nft 'table inet own; delete table inet own; table inet own {
		chain forwarded { type filter hook forward priority 0; policy drop; ct direction reply accept; %s }
		chain received { type filter hook input priority 0; %s }; }'`, forwardRules+"\n", inputRules+"\n"))
}

// queryFromPort lets a test choose whether a query continues an earlier flow.
func queryFromPort(server route, sourcePort int) (string, error) {
	conn, err := server.dialFromPort("udp", sourcePort, "53")
	if err != nil {
		return "", err
	}
	return exchangeQuery(conn, "www.example.")
}

// requireNoAnswer sends more queries than the tunnel has paths for them.
func requireNoAnswer(t *testing.T, current route) {
	t.Helper()
	for range 4 {
		if ip, err := queryAddress(current, "www.example."); err == nil {
			t.Fatalf("%s answers with address=%s, expected no answer", current.destination, ip)
		}
	}
}

func TestClientThatFirewallKeepsFromTunnelKeepsItsNameServers(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	s.startUnlistedServers()
	s.setGatewayFirewall("ip daddr 10.99.2.1 drop; oifname eth0 accept", "")
	socket, err := net.ListenPacket("udp", "10.99.2.1:53")
	requireNoError(t, err)
	serveDNS(t, socket, "192.0.2.80")
	tunnel := s.startTunnel("tunnel")
	for _, server := range []string{"10.99.9.9", "fd99::1", "10.99.1.1"} {
		current := route{s.scanner, "", server}
		waitUntil(t, convergenceTimeout, server+" answers", func() error {
			ip, err := queryAddress(current, "wms.corp.example.")
			if ip == "192.0.2.80" {
				t.Errorf("%s gives a covered name its public address", server)
			}
			return err
		})
		// No further query is lost.
		for range 100 {
			ip, err := queryAddress(current, "www.example.")
			requireNoError(t, checkCondition(ip == "192.0.2.80", "server=%s: address=%q error=%v", server, ip, err))
		}
	}
	conn, err := route{s.scanner, "", "10.99.9.9"}.dial("tcp", "53")
	requireNoError(t, err)
	_, err = exchangeQuery(conn, "www.example.")
	requireNoError(t, err)
	// The firewall denies this server, with or without the tunnel.
	requireNoAnswer(t, route{s.scanner, "", "10.99.2.1"})
	s.laptop.require("nft list ruleset > ruleset; nft -c -f ruleset")
	tunnel.Kill()
	waitForAnswer(t, route{s.scanner, "", "10.99.9.9"}, "www.example.", "192.0.2.80")
}

func TestForwardFirewallJudgesNameServersOfTunnelsClient(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	s.startUnlistedServers()
	permitted, denied := route{s.scanner, "", "fd99::1"}, route{s.scanner, "", "10.99.9.9"}
	const permitServer = "oifname holdfast0 accept; oifname eth0 ip6 daddr fd99::1 accept"
	s.setGatewayFirewall(permitServer, "")
	// Replies of the machine need a flow.
	s.laptop.require(`nft 'table inet strict { chain sent { type filter hook output priority 0; oifname scanner meta l4proto udp ct state new drop; }; }'`)
	tunnel := s.startTunnel("tunnel")
	requireVerdicts := func(stage string) {
		t.Helper()
		for _, network := range []string{"udp", "tcp"} {
			for current, expected := range map[route]string{permitted: "192.0.2.80", denied: ""} {
				var ip string
				conn, err := current.dial(network, "53")
				if err == nil {
					ip, err = exchangeQuery(conn, "www.example.")
				}
				requireNoError(t, checkCondition(ip == expected, "%s: %s at %s: address=%q error=%v, expected %q", stage, network, current.destination, ip, err, expected))
			}
		}
	}
	requireVerdicts("running")
	waitForAnswer(t, permitted, "wms.corp.example.", "198.1")
	// The machine's own server is part of the tunnel, which forwards the queries for 198.18.0.2 there.
	waitForAnswer(t, route{s.scanner, "", "10.99.1.1"}, "www.example.", "192.0.2.80")
	requireNoError(t, tunnel.Signal(syscall.SIGSTOP))
	waitForAnswer(t, permitted, "www.example.", "192.0.2.80")
	requireVerdicts("paused")
	requireNoError(t, tunnel.Signal(syscall.SIGCONT))
	waitForAnswer(t, permitted, "wms.corp.example.", "198.1")

	s.setGatewayFirewall("oifname holdfast0 accept; ct mark set 0; oifname eth0 meta nfproto ipv4 accept", "")
	if ip, err := queryFromPort(permitted, 5300); err == nil {
		t.Errorf("a server that a new rule denies answers with address=%s", ip)
	}
	ip, err := queryAddress(denied, "wms.corp.example.")
	requireNoError(t, checkCondition(strings.HasPrefix(ip, "198.1"), "behind a firewall that clears marks: address=%q error=%v", ip, err))
}

func TestForwardFirewallJudgesOwnNameServersOfClientThatMayNotUseTunnelsDNS(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	own := route{s.scanner, "", "10.99.1.1"}
	const denyForwarder = "ip daddr 198.18.0.2 drop; oifname holdfast0 accept"
	s.setGatewayFirewall(denyForwarder, "")
	s.startTunnel("tunnel")
	requireNoAnswer(t, own)
	s.setGatewayFirewall(denyForwarder+"; ip daddr 10.99.1.1 accept", "")
	waitForAnswer(t, own, "wms.corp.example.", "198.1")
}

// musl asks all its servers from one socket.
func TestOnePortAsksSeveralNameServersThroughGateway(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	servers := map[string]string{"10.99.9.8": "192.0.2.88", "10.99.9.9": "192.0.2.89"}
	for ip, answer := range servers {
		runShell(t, "ip address add "+ip+"/32 dev lo")
		socket, err := net.ListenPacket("udp", ip+":53")
		requireNoError(t, err)
		serveDNS(t, socket, answer)
	}
	s.startTunnel("tunnel")
	for range 2 {
		for ip, expected := range servers {
			answer, err := queryFromPort(route{s.scanner, "", ip}, 5300)
			requireNoError(t, checkCondition(answer == expected, "server=%s: address=%q error=%v, expected %s", ip, answer, err, expected))
		}
	}
}

// glibc asks for A and AAAA from one socket, and a usual input firewall admits only established flows.
func TestOverlappingQueriesOfOneSocketPassStatefulInputFirewall(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	runShell(t, "ip address add 10.99.9.9/32 dev lo")
	server, err := net.ListenPacket("udp", "10.99.9.9:53")
	requireNoError(t, err)
	defer server.Close()
	s.setGatewayFirewall("accept", "ct state established accept; iifname scanner drop")
	s.startTunnel("tunnel")
	conn, err := route{s.scanner, "", "10.99.9.9"}.dialFromPort("udp", 5300, "53")
	requireNoError(t, err)
	defer conn.Close()
	requireNoError(t, server.SetDeadline(time.Now().Add(convergenceTimeout)))
	for _, name := range []string{"first.example.", "second.example."} {
		requireNoError(t, (&dns.Conn{Conn: conn}).WriteMsg(new(dns.Msg).SetQuestion(name, dns.TypeA)))
		// The server answers nothing, so the flow has no reply before the second query.
		for query, buffer := new(dns.Msg), make([]byte, dns.MaxMsgSize); len(query.Question) == 0 || query.Question[0].Name != name; {
			size, _, err := server.ReadFrom(buffer)
			requireNoError(t, checkCondition(err == nil, "the query for %s has not arrived: %v", name, err))
			requireNoError(t, query.Unpack(buffer[:size]))
		}
	}
}

func TestKnownIssueForwardAndInputFirewallsDropQueriesOverTCP(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	server := route{s.scanner, "", "10.99.1.1"}
	s.startUnlistedServers()
	const dropInput = "iifname scanner drop"
	s.setGatewayFirewall("oifname eth0 accept", dropInput)
	waitForAnswer(t, server, "www.example.", "192.0.2.80")
	s.startTunnel("tunnel")
	waitForAnswer(t, server, "www.example.", "192.0.2.80")
	for sourcePort := 5300; sourcePort < 5320; sourcePort++ {
		ip, err := queryFromPort(server, sourcePort)
		requireNoError(t, checkCondition(ip == "192.0.2.80", "source_port=%d: address=%q error=%v", sourcePort, ip, err))
	}
	if conn, err := (route{s.scanner, "", "10.99.9.9"}).dial("tcp", "53"); err == nil {
		conn.Close()
		t.Fatal("the known issue no longer shows")
	}
	t.Skip("expected failure: a client that may reach neither the tunnel's device nor the gateway's ports gets no answer over TCP")
}

func TestOtherProtocolsOnTCPPort53PassUnchanged(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	runShell(t, "ip address add 10.99.9.8/32 dev lo")
	s.startUnlistedServers()
	greetings := map[string]string{"10.99.9.8": "", "10.99.2.1": "220 ready\r\n"}
	for ip, greeting := range greetings {
		listener, err := net.Listen("tcp", ip+":53")
		requireNoError(t, err)
		defer listener.Close()
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				_, _ = io.WriteString(conn, greeting)
				request, _ := io.ReadAll(conn)
				_, _ = conn.Write(request)
				conn.Close()
			}
		}()
	}
	request := append([]byte("SSH-2.0-client\r\n"), s.job...)
	s.startTunnel("tunnel")
	for _, client := range []*machine{s.laptop, s.scanner} {
		for ip, greeting := range greetings {
			conn, err := route{client, "", ip}.dial("tcp", "53")
			requireNoError(t, err)
			_ = conn.SetDeadline(time.Now().Add(convergenceTimeout))
			_, err = io.ReadFull(conn, make([]byte, len(greeting)))
			requireNoError(t, err)
			_, err = conn.Write(request)
			requireNoError(t, err)
			requireNoError(t, conn.(*net.TCPConn).CloseWrite())
			if reply, err := io.ReadAll(conn); err != nil || !bytes.Equal(reply, request) {
				t.Errorf("%s to %s: reply has size=%d error=%v, expected size=%d", client.name, ip, len(reply), err, len(request))
			}
			conn.Close()
		}
		// A query is inspected even if the tunnel has waited for the server's greeting.
		conn, err := route{client, "", "10.99.9.9"}.dial("tcp", "53")
		requireNoError(t, err)
		time.Sleep(time.Second)
		if ip, err := exchangeQuery(conn, "wms.corp.example."); err != nil || ip == "192.0.2.80" {
			t.Errorf("%s: a late query gets address=%q error=%v, expected one of the tunnel", client.name, ip, err)
		}
	}
}

func TestNameServerBehindLocalNATIsInspected(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	// Docker sets up a container's name server like this.
	serveDNS(t, s.laptop.listenPacket("127.0.0.11:40053"), "192.0.2.81")
	s.laptop.require(`nft 'table ip docker {
		chain sent { type nat hook output priority -100; ip daddr 127.0.0.11 udp dport 53 dnat to 127.0.0.11:40053; }
		chain routed { type nat hook postrouting priority 100; ip saddr 127.0.0.11 udp sport 40053 snat to :53; }
		}'`)
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte("nameserver 127.0.0.11\noptions ndots:0\n"), 0))
	tunnel := s.startTunnel("tunnel")
	s.requireLookups("running", map[string]string{"db": "192.0.2.81", "wms.corp.example": "198.1"})
	waitForAnswer(t, route{s.laptop, "", "127.0.0.11"}, "wms.corp.example.", "198.1")
	tunnel.Stop()
	s.requireLookups("stopped", map[string]string{"db": "192.0.2.81", "wms.corp.example": ""})
	s.removeTunnel()
	s.requireLookups("removed", map[string]string{"db": "192.0.2.81", "wms.corp.example": "192.0.2.81"})
}

func TestNamesResolveBesideFirewallThatSetsMarksOrZones(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	routes := append(s.startUnlistedServers(), route{s.laptop, "", "198.18.0.2"}, route{s.scanner, "", "198.18.0.2"})
	for index, rules := range []string{
		"priority mangle; ct state new ct mark set 7; meta mark set ct mark",
		"priority raw; ct zone set 5",
	} {
		s.laptop.require(fmt.Sprintf(`nft 'table inet own; delete table inet own; table inet own {
			chain sent { type route hook output %s; }; chain received { type filter hook prerouting %[1]s; }; }'`, rules))
		tunnel := s.startTunnel(fmt.Sprint("tunnel-", index))
		for _, current := range routes {
			waitForAnswer(t, current, "www.example.", "192.0.2.80")
			waitForAnswer(t, current, "wms.corp.example.", "198.1")
		}
		tunnel.Stop()
		for _, current := range routes {
			waitForAnswer(t, current, "www.example.", "192.0.2.80")
		}
	}
}
