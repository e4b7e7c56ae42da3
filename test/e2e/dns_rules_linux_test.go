package e2e

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
)

func TestSavedRulesetLoadsBeforeBridgeExists(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	s.laptop.require("ip link add guests up type bridge")
	s.startTunnel("tunnel")
	s.laptop.require("nft list ruleset > ruleset; grep -q guests ruleset; unshare --net nft -f ruleset")
}

func TestDocumentedRepairEndsRefusal(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	guide, err := os.ReadFile(resolveSource(t, "../../docs/tunnel-dns.md"))
	requireNoError(t, err)
	script, err := os.ReadFile(resolveSource(t, "../../deploy/package/preremove.sh"))
	requireNoError(t, err)
	repairCommand := regexp.MustCompile("ip -4 rule del [^`]+").Find(guide)
	requireNoError(t, checkCondition(len(repairCommand) > 0 && bytes.Contains(script, repairCommand), "preremove.sh lacks the guide's command=%q", repairCommand))
	s := startSite(t)
	server := route{s.laptop, "", "10.99.1.1"}
	s.startTunnel("tunnel").Stop()
	killResolverGroup(t)
	waitUntil(t, convergenceTimeout, "the machine refuses a query", func() error {
		_, err := queryAddress(server, "www.example.")
		return checkCondition(err != nil, "it is answered")
	})
	// The last command fails on a kernel without IPsec.
	s.laptop.require(string(repairCommand) + " || true")
	waitForAnswer(t, server, "www.example.", publicAddress)
}

// requireDatagramArrives sends payload to port of current's destination, at which server listens.
func requireDatagramArrives(t *testing.T, current route, port string, server net.PacketConn, payload []byte) {
	t.Helper()
	conn, err := current.dial("udp", port)
	requireNoError(t, err)
	defer conn.Close()
	_, err = conn.Write(payload)
	requireNoError(t, err)
	requireNoError(t, server.SetDeadline(time.Now().Add(convergenceTimeout)))
	buffer := make([]byte, len(payload)+1)
	size, source, err := server.ReadFrom(buffer)
	requireNoError(t, checkCondition(err == nil && bytes.Equal(buffer[:size], payload) && source.String() == conn.LocalAddr().String(),
		"received payload=%x source=%v error=%v, expected payload=%x source=%s", buffer[:size], source, err, payload, conn.LocalAddr()))
}

func TestOtherProtocolOnUDPPort53PassesUnchanged(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	runShell(t, "ip address add 10.99.9.9/32 dev lo")
	server, err := net.ListenPacket("udp", "10.99.9.9:53")
	requireNoError(t, err)
	defer server.Close()
	s.startTunnel("tunnel")
	// In the header of OpenVPN's data channel, this packet ID reads as one question and no answer.
	header := binary.BigEndian.AppendUint32([]byte{0x48, 0, 0, 1}, 1<<16)
	for _, client := range []*machine{s.laptop, s.scanner} {
		for _, ciphertext := range []string{"\x9a\x01\x00\x01\x03www", "\x00\x01\x9a\x01\x03www", "\x00\x01\x00\x01\x9awww"} {
			requireDatagramArrives(t, route{client, "", "10.99.9.9"}, "53", server, append(bytes.Clone(header), ciphertext...))
		}
	}
}

func TestOtherRulesetMayUseConntrackZonesOfTunnel(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	server, err := net.ListenPacket("udp", "10.99.1.1:123")
	requireNoError(t, err)
	defer server.Close()
	s.startTunnel("tunnel")
	// The zones of the device, of probes, and of the sockets.
	zones := strings.Fields(s.laptop.require(`nft list ruleset | sed -n 's/.*ct zone set \([1-9][0-9]*\).*/\1/p' | sort -u`))
	requireNoError(t, checkCondition(len(zones) >= 3, "zones=%q, expected at least 3", zones))
	for _, zone := range zones {
		s.laptop.require(fmt.Sprintf(`nft 'table inet own; delete table inet own; table inet own {
			chain sent { type filter hook output %s; }; chain received { type filter hook prerouting %[1]s; }; }'`, "priority raw; udp dport 123 ct zone set "+zone))
		for _, client := range []*machine{s.laptop, s.scanner} {
			requireDatagramArrives(t, route{client, "", "10.99.1.1"}, "123", server, []byte("zone "+zone))
		}
	}
}

func TestQueryToPreviousAddressOfBridgeIsInspected(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	client := s.newMachine("client", s.laptop, "172.30.0", "")
	s.laptop.require(`ip link add guests up type bridge; ip address flush dev client; ip address add 172.30.0.1/24 dev guests
		ip link set client address 8a:00:00:00:00:02 master guests
		ip link add second address 2a:00:00:00:00:03 master guests type veth peer name second-peer`)
	// The bridge had this address until the second port joined it.
	client.require("ip neighbor replace 172.30.0.1 dev eth0 lladdr 8a:00:00:00:00:02")
	runShell(t, "ip route replace 172.30.0.0/24 via 10.99.1.2")
	s.startTunnel("tunnel")
	waitForAnswer(t, route{client, "", "10.99.1.1"}, "wms.corp.example.", "198.1")
}

func TestUDPProbePassesFirewallThatSetsConnectionMarkAfterNAT(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	s.startUnlistedServers()
	s.laptop.require("nft 'table inet own { chain received { type filter hook prerouting priority -99; ct mark set 7; }; }'")
	s.startTunnel("tunnel")
	waitForAnswer(t, route{s.scanner, "", "10.99.9.9"}, "wms.corp.example.", "198.1")
}

// startLargeReplySite returns a function that asks server for a reply above the MTU of the client's link.
func startLargeReplySite(t *testing.T, server string) (query func() error) {
	s := startGatewaySite(t)
	device := s.newMachine("device", s.scanner, "10.8.0", "")
	s.scanner.require(`echo 1 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv6/conf/all/forwarding
		ip link set device mtu 1280; ip address add fd08::1/64 dev device nodad`)
	device.require("ip address add fd08::2/64 dev eth0 nodad; ip route add default via fd08::1")
	s.laptop.require("ip route add 10.8.0.0/24 via 192.168.50.2; ip route add fd08::/64 via fd50::2")
	runShell(t, "ip address add 10.99.9.9/32 dev lo")
	socket, err := net.ListenPacket("udp", net.JoinHostPort(server, "53"))
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	go func() {
		_ = dns.ActivateAndServe(nil, socket, dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
			reply := new(dns.Msg).SetReply(query)
			record, _ := dns.NewRR("keys.example. TXT" + strings.Repeat(" "+strings.Repeat("k", 220), 6))
			reply.Answer = []dns.RR{record}
			_ = writer.WriteMsg(reply)
		}))
	}()
	s.startTunnel("tunnel")
	waitForAnswer(t, route{device, "", server}, "wms.corp.example.", "198.1")
	return func() error {
		conn, err := route{device, "", server}.dial("udp", "53")
		if err != nil {
			return err
		}
		defer conn.Close()
		query := new(dns.Msg).SetQuestion("keys.example.", dns.TypeTXT).SetEdns0(dns.DefaultMsgSize, false)
		reply, _, err := (&dns.Client{Timeout: exchangeTimeout}).ExchangeWithConn(query, &dns.Conn{Conn: conn})
		return checkCondition(err == nil && reply.Len() > 1280, "reply=%v error=%v", reply, err)
	}
}

func TestLargeIPv4ReplyPassesLinkWithSmallerMTU(t *testing.T) {
	if enterNamespaces(t) {
		waitUntil(t, convergenceTimeout, "a reply above the MTU arrives", startLargeReplySite(t, "10.99.9.9"))
	}
}

func TestKnownIssueLargeIPv6ReplyMissesLinkWithSmallerMTU(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	query := startLargeReplySite(t, "fd99::1")
	// Without the tunnel, the second reply would fit the path MTU.
	for range 2 {
		if query() == nil {
			t.Fatal("the known issue no longer shows")
		}
	}
	t.Skip("expected failure: the tunnel's socket does not learn the path MTU of a redirected IPv6 reply")
}

func TestStrictReversePathFilterAdmitsRepliesOfPolicyRoute(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	s.startUnlistedServers()
	vpn := s.newMachine("vpn", s.laptop, "10.65.0", "")
	vpn.require("ip address add 10.99.9.9/32 dev lo")
	vpn.startNameServer("10.99.9.9", "192.0.2.81")
	s.laptop.require(`echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter; echo 1 | tee /proc/sys/net/ipv4/conf/{vpn,eth0}/rp_filter
		ip route add default via 10.65.0.2 table 100; ip rule add from 192.168.50.0/24 to 10.99.9.9 lookup 100 priority 20000`)
	server := route{s.scanner, "", "10.99.9.9"}
	waitForAnswer(t, server, "www.example.", "192.0.2.81")
	original := s.laptop.require("ip rule")
	tunnel := s.startTunnel("tunnel")
	waitForAnswer(t, server, "wms.corp.example.", "198.1")
	waitForAnswerOnBothProtocols(t, server, "192.0.2.81")
	waitForAnswerOnBothProtocols(t, route{s.laptop, "", "10.99.9.9"}, publicAddress)
	s.laptop.require("ip rule | grep ^32765; ip route replace default via 10.99.1.1 table 100")
	waitUntil(t, convergenceTimeout, "the rule for the former link is deleted", func() error { return s.laptop.checkOutput("! ip rule | grep ^32765", "") })
	tunnel.Stop()
	s.removeTunnel()
	if remaining := s.laptop.require("ip rule"); remaining != original {
		t.Errorf("rules after the removal:\n%s\nexpected:\n%s", remaining, original)
	}
}

func TestSearchOfMasqueradedDeviceGetsNoPublicAddress(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	s.laptop.require(`nft 'table ip site { chain translate { type nat hook postrouting priority srcnat; ip saddr 192.168.50.0/24 oifname != scanner masquerade; }; }'`)
	s.startTunnel("tunnel").Stop()
	for _, server := range []string{"10.99.1.1", "198.18.0.2"} {
		// The name server has an address for every name in this search domain.
		requireNoError(t, os.WriteFile(s.scanner.resolvConfPath, []byte("nameserver "+server+"\nsearch hall.example\n"), 0))
		// Only the first seconds after a takeover fail such a name by itself.
		waitForAnswer(t, route{s.scanner, "", server}, "wms.corp.example.other.example.", publicAddress)
		if output, _ := s.scanner.run("getent ahostsv4 wms.corp.example"); output != "" {
			t.Errorf("server=%s: the covered name has addresses:\n%s", server, output)
		}
	}
}

func TestSearchOfDeviceEndsAfterEachTakeover(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	// The machine's own lookups show which process serves, and are not part of the device's search.
	local, device := route{s.laptop, "", "10.99.1.1"}, route{s.scanner, "", "10.99.1.1"}
	tunnel := s.startTunnel("tunnel")
	waitForAnswer(t, local, "wms.corp.example.", "198.1")
	for index, takeOver := range []func(){tunnel.Pause, tunnel.Resume, tunnel.Kill} {
		name := fmt.Sprintf("label-%d.site12.example.hall.example.", index)
		waitForAnswer(t, device, name, publicAddress)
		takeOver()
		waitUntil(t, convergenceTimeout, fmt.Sprintf("takeover %d ends the search", index), func() error {
			_, err := queryAddress(device, name)
			return checkCondition(err != nil && strings.Contains(err.Error(), "SERVFAIL"), "error=%v", err)
		})
	}
}

func TestQueryToUnknownAddressOfBridgeIsRefused(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	client := s.newMachine("client", s.laptop, "172.30.0", "")
	s.laptop.require(`ip link add guests up type bridge; ip address flush dev client; ip address add 172.30.0.1/24 dev guests; ip link set client master guests`)
	runShell(t, "ip route replace 172.30.0.0/24 via 10.99.1.2")
	server := route{client, "", "10.99.1.1"}
	tunnel := s.startTunnel("tunnel")
	waitForAnswer(t, server, "wms.corp.example.", "198.1")
	// No process learns of the change.
	tunnel.Pause()
	killResolverGroup(t)
	tunnel.Kill()
	s.laptop.require("ip link set guests address 2a:00:00:00:00:03")
	client.require("ip neighbor replace 172.30.0.1 dev eth0 lladdr 2a:00:00:00:00:03")
	if ip, err := queryAddress(server, "wms.corp.example."); err == nil {
		t.Errorf("the covered name has address=%s, expected none", ip)
	}
	s.removeTunnel()
	waitForAnswer(t, server, "wms.corp.example.", publicAddress)
}

func TestGatewayThatForwardsOnSomeLinksInspectsQueries(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	s.laptop.require("echo 0 > /proc/sys/net/ipv4/ip_forward; echo 1 | tee /proc/sys/net/ipv4/conf/{scanner,eth0}/forwarding")
	s.startUnlistedServers()
	tunnel := s.startTunnel("tunnel")
	for _, server := range []string{"10.99.1.1", "10.99.9.9"} {
		waitForAnswer(t, route{s.scanner, "", server}, "wms.corp.example.", "198.1")
		waitForAnswer(t, route{s.scanner, "", server}, "www.example.", publicAddress)
	}
	tunnel.Stop()
	waitForAnswerOnBothProtocols(t, route{s.scanner, "", "10.99.9.9"}, publicAddress)
	if ip, err := queryAddress(route{s.scanner, "", "10.99.9.9"}, "wms.corp.example."); err == nil {
		t.Errorf("the stopped tunnel's name has address=%s, expected none", ip)
	}
}
