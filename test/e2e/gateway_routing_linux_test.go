package e2e

import (
	"fmt"
	"net"
	"os"
	"testing"

	"github.com/miekg/dns"
)

// startNameServer answers with ip over UDP and TCP.
func (m *machine) startNameServer(server, ip string) {
	serveDNS(m.c.t, m.listenPacket(server+":53"), ip)
	listener := m.listen(server + ":53")
	go func() { _ = dns.ActivateAndServe(listener, nil, newDNSHandler(ip)) }()
}

func waitForAnswerOnBothProtocols(t *testing.T, server route, expected string) {
	t.Helper()
	for _, network := range []string{"udp", "tcp"} {
		waitUntil(t, convergenceTimeout, fmt.Sprintf("%s answers %s over %s", server.destination, server.machine.name, network), func() error {
			conn, err := server.dial(network, "53")
			if err != nil {
				return err
			}
			ip, err := exchangeQuery(conn, "www.example.")
			return checkCondition(ip == expected, "address=%q error=%v, expected %s", ip, err, expected)
		})
	}
}

func TestPublishedNameServerOfContainerKeepsAnswering(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	s.newMachine("container", s.laptop, "172.17.0", "").startNameServer("172.17.0.2", "192.0.2.81")
	s.laptop.require(`nft 'table ip docker { chain publish { type nat hook prerouting priority dstnat;
		fib daddr type local meta l4proto { tcp, udp } th dport 53 dnat to 172.17.0.2:53; }; }'`)
	s.startTunnel("tunnel")
	waitForAnswerOnBothProtocols(t, route{s.scanner, "", "192.168.50.1"}, "192.0.2.81")
}

func TestBridgedQueriesPassAndRoutedOnesAreInspected(t *testing.T) {
	skipWithoutNft(t)
	if _, err := os.Stat("/proc/sys/net/bridge"); err != nil {
		t.Skip("the kernel lacks br_netfilter")
	}
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	client, server := s.newMachine("client", s.laptop, "172.30.0", ""), s.newMachine("server", s.laptop, "172.30.1", "")
	s.laptop.require(`echo 1 > /proc/sys/net/bridge/bridge-nf-call-iptables; ip link add guests up type bridge
		for port in client server; do ip address flush dev $port; ip link set $port master guests; done`)
	server.require("ip address add 172.30.0.53/24 dev eth0")
	server.startNameServer("172.30.0.53", "192.0.2.81")
	s.startTunnel("tunnel")
	waitForAnswerOnBothProtocols(t, route{client, "", "172.30.0.53"}, "192.0.2.81")
	s.laptop.require("ip address add 172.30.0.1/24 dev guests; nft list ruleset > ruleset; nft -c -f ruleset")
	waitForAnswer(t, route{client, "", "10.99.1.1"}, "wms.corp.example.", "198.1")
}

func TestQueriesKeepTheirPolicyRoutes(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	// Both ways lead to a server with this address. The VPN's is behind a gateway, which answers no ARP request for it.
	s.startUnlistedServers()
	vpn := s.newMachine("vpn", s.laptop, "10.65.0", "")
	vpn.require("ip address add 10.99.9.9/32 dev lo; echo 1 > /proc/sys/net/ipv4/conf/all/arp_ignore")
	vpn.startNameServer("10.99.9.9", "192.0.2.81")
	s.laptop.require(`echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter; ip route add default via 10.65.0.2 table 100
		ip rule add from 192.168.50.0/24 iif scanner lookup 100 priority 20000; ip rule add from 10.65.0.1 lookup 100 priority 20001`)
	original := s.describeNetwork()
	tunnel := s.startTunnel("tunnel")
	expected := map[route]string{
		{s.scanner, "", "10.99.9.9"}: "192.0.2.81", {s.laptop, "10.65.0.1", "10.99.9.9"}: "192.0.2.81", {s.laptop, "", "10.99.9.9"}: publicAddress,
	}
	for server, ip := range expected {
		waitForAnswerOnBothProtocols(t, server, ip)
		waitForAnswer(t, server, "wms.corp.example.", "198.1")
	}
	tunnel.Stop()
	for server, ip := range expected {
		waitForAnswerOnBothProtocols(t, server, ip)
	}
	s.removeTunnel()
	if remaining := s.describeNetwork(); remaining != original {
		t.Errorf("after the removal:\n%s\nexpected:\n%s", remaining, original)
	}
}

// Only a client on another machine gets frequent keepalives, and this log line.
func TestMasqueradedClientCountsAsAnotherMachine(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	s.laptop.require(`nft 'table ip site { chain translate { type nat hook postrouting priority srcnat; ip saddr 192.168.50.0/24 oifname != scanner masquerade; }; }'`)
	s.startTunnel("tunnel")
	client := openIdleConnection(t, route{s.scanner, "", coveredIPv4}).LocalAddr().(*net.TCPAddr)
	s.waitForLog("tunnel", `"connected for another machine" client=`+client.String())
}
