package e2e

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv6"
)

// serveRecords answers from zone file lines.
func serveRecords(t *testing.T, socket net.PacketConn, lines ...string) {
	t.Cleanup(func() { socket.Close() })
	go func() {
		_ = dns.ActivateAndServe(nil, socket, dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
			reply, question := new(dns.Msg).SetReply(query), query.Question[0]
			for _, line := range lines {
				if record, _ := dns.NewRR(line); strings.EqualFold(record.Header().Name, question.Name) && record.Header().Rrtype == question.Qtype {
					reply.Answer = append(reply.Answer, record)
				}
			}
			_ = writer.WriteMsg(reply)
		}))
	}()
}

// advertiseNAT64Prefix sends the laptop a router advertisement with the option PREF64 for a prefix of 96 bits.
func advertiseNAT64Prefix(t *testing.T, prefix string) {
	const linkHopLimit, optionType, lifetimeField = 255, 38, 0x0f00
	socket, err := icmp.ListenPacket("ip6:ipv6-icmp", "fe80::1%laptop")
	requireNoError(t, err)
	defer socket.Close()
	requireNoError(t, socket.IPv6PacketConn().SetMulticastHopLimit(linkHopLimit))
	option := append([]byte{optionType, 2, lifetimeField >> 8, 0}, netip.MustParseAddr(prefix).AsSlice()[:12]...)
	message := icmp.Message{Type: ipv6.ICMPTypeRouterAdvertisement, Body: &icmp.RawBody{Data: append(make([]byte, 12), option...)}}
	encoded, err := message.Marshal(nil)
	requireNoError(t, err)
	_, err = socket.WriteTo(encoded, &net.IPAddr{IP: net.IPv6linklocalallnodes, Zone: "laptop"})
	requireNoError(t, err)
}

func TestCoveredSubnetIsCoveredUnderEachNAT64Prefix(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	// Each stands for coveredIPv4: under the well-known prefix, one of 48 bits that DNS64 shows, and an advertised one.
	translated := []string{"64:ff9b::a14:5", "2001:db8:64:a14:0:500::", "2001:db8:65::a14:5"}
	var routes []route
	for _, ip := range translated {
		runShell(t, "ip address add "+ip+"/128 dev lo nodad")
		routes = append(routes, route{s.laptop, "", ip}, route{s.scanner, "", ip})
	}
	runShell(t, "ip address add fe80::1/64 dev laptop nodad")
	s.laptop.require("echo 2 > /proc/sys/net/ipv6/conf/eth0/accept_ra")
	serveRecords(t, s.laptop.listenPacket("127.0.0.2:53"), "ipv4only.arpa. AAAA 2001:db8:64:c000:0:aa00::")
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte("nameserver 127.0.0.2\n"), 0))
	detector := startLeakDetector(t)
	waitUntil(t, convergenceTimeout, "every route is open without the tunnel", func() error {
		leaks := detector.listLeaks("before", routes)
		return checkCondition(len(leaks) == len(routes), "open routes = %q", leaks)
	})
	tunnel := s.startTunnel("tunnel")
	advertiseNAT64Prefix(t, "2001:db8:65::")
	waitForEchoes(t, "running", routes)
	requireNoError(t, s.laptop.checkOutput("ip route get 64:ff9b::a15:5", "dev eth0"))
	tunnel.Stop()
	if leaks := detector.listLeaks("stopped", routes); len(leaks) > 0 {
		t.Errorf("datagrams left in clear: %q", leaks)
	}
	// No router repeats the advertisement.
	s.startTunnel("restarted")
	waitForEchoes(t, "restarted", routes)
}

func TestStoppedTunnelCoversNewNAT64Prefixes(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	var routes []route
	for _, ip := range []string{"2001:db8:64:a14:0:500::", "2001:db8:65::a14:5"} {
		runShell(t, "ip address add "+ip+"/128 dev lo nodad")
		routes = append(routes, route{s.laptop, "", ip}, route{s.scanner, "", ip})
	}
	runShell(t, "ip address add fe80::1/64 dev laptop nodad")
	s.laptop.require("echo 2 > /proc/sys/net/ipv6/conf/eth0/accept_ra")
	detector := startLeakDetector(t)
	s.startTunnel("tunnel").Stop()
	waitUntil(t, convergenceTimeout, "every route is open while its prefix is unknown", func() error {
		leaks := detector.listLeaks("before", routes)
		return checkCondition(len(leaks) == len(routes), "open routes = %q", leaks)
	})
	serveRecords(t, s.laptop.listenPacket("127.0.0.2:53"), "ipv4only.arpa. AAAA 2001:db8:64:c000:0:aa00::")
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte("nameserver 127.0.0.2\n"), 0))
	advertiseNAT64Prefix(t, "2001:db8:65::")
	for _, current := range routes {
		waitUntil(t, convergenceTimeout, current.destination+" is unreachable", func() error { return s.laptop.checkOutput("! ip route get "+current.destination, "") })
	}
	if leaks := detector.listLeaks("stopped", routes); len(leaks) > 0 {
		t.Errorf("datagrams left in clear: %q", leaks)
	}
	s.startTunnel("restarted")
	waitForEchoes(t, "restarted", routes)
}

func TestServerInCoveredSubnetHasNoOtherAddress(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	serveRecords(t, s.laptop.listenPacket("127.0.0.2:53"),
		"hidden-prefix.example. A "+coveredIPv4, "hidden-prefix.example. AAAA fd99::a14:5", "ipv6.example. AAAA "+coveredIPv6, "ipv6.example. A 192.0.2.80",
		"www.example. A 192.0.2.80", "www.example. AAAA fd99::a14:5")
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte("nameserver 127.0.0.2\n"), 0))
	requireAddresses := func(stage string) {
		for name, expected := range map[string]string{
			"hidden-prefix.example": "[" + coveredIPv4 + "]", "ipv6.example": "[" + coveredIPv6 + "]", "www.example": "[192.0.2.80 fd99::a14:5]",
		} {
			addresses := strings.Fields(s.laptop.require("getent ahosts " + name + " | cut -d ' ' -f 1"))
			if actual := fmt.Sprint(slices.Compact(slices.Sorted(slices.Values(addresses)))); actual != expected {
				t.Errorf("%s: %s has addresses=%s, expected %s", stage, name, actual, expected)
			}
		}
	}
	tunnel := s.startTunnel("tunnel")
	requireAddresses("running")
	tunnel.Stop()
	requireAddresses("stopped")
}
