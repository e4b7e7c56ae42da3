package e2e

import (
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/vishvananda/netlink"
)

func TestResolverRestoresRoutesAndRulesFromSavedState(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	detector := startLeakDetector(t)
	s.startTunnel("tunnel", "--exempt", "10.20.0.9:443").Stop()
	requireRepair := func(stage string) {
		t.Helper()
		waitUntil(t, convergenceTimeout, stage+": the covered address is unreachable, and the exempt port is not", func() error {
			return s.laptop.checkOutput("ip route show table 18502 | grep 'unreachable 10.20.0.0/24'; ip route get 10.20.0.9 ipproto tcp dport 443", "dev eth0")
		})
		if leaks := detector.listLeaks(stage, s.listOutboundRoutes()); len(leaks) > 0 {
			t.Errorf("datagrams left in clear: %q", leaks)
		}
	}
	// The routes of the other IP version stay.
	s.laptop.require("ip -4 route flush table 18502; ip rule delete to 10.20.0.9")
	requireRepair("deleted")
	resolver := waitForResolver(t, 0)
	requireNoError(t, syscall.Kill(resolver, syscall.SIGSTOP))
	s.laptop.require("ip -4 route flush table 18502; ip -6 route flush table 18502")
	requireNoError(t, syscall.Kill(resolver, syscall.SIGKILL))
	requireRepair("deleted during a crash")
}

func TestStoppedTunnelLeavesNewLANLocalAndGuardsIt(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	s.startTunnel("tunnel").Stop()
	// The service covers 10.20.0.0/24.
	s.laptop.require("ip address add 10.20.0.130/25 dev eth0")
	waitUntil(t, convergenceTimeout, "a neighbor is reachable, and the rest of the subnet is not", func() error {
		return s.laptop.checkOutput("ip route show table 18501 | grep 10.20.0.128/25; if ip route get 10.20.0.5; then exit 1; fi; ip route get 10.20.0.131", "dev eth0")
	})
	requireNoError(t, s.laptop.checkOutput("ip address delete 10.20.0.130/25 dev eth0; ip route get 10.20.0.131 || echo unreachable", "unreachable"))
}

func TestStoppedTunnelExemptsOnlyCurrentNameServer(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	s.startTunnel("tunnel").Stop()
	runShell(t, "ip address add 10.20.0.54/32 dev lo")
	socket, err := net.ListenPacket("udp", "10.20.0.54:53")
	requireNoError(t, err)
	serveDNS(t, socket, publicAddress)
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte("nameserver 10.20.0.54\n"), 0))
	s.requireLookups("covered server", map[string]string{"www.example": publicAddress})
	s.requireLookups("covered server", map[string]string{"wms.corp.example": ""})
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte(laptopResolvConf), 0))
	waitUntil(t, convergenceTimeout, "the former server is unreachable", func() error {
		return s.laptop.checkOutput("! ip route get 10.20.0.54 ipproto udp dport 53", "")
	})
}

func TestStoppedTunnelReplacesOldestNAT64Prefix(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	runShell(t, "ip address add fe80::1/64 dev laptop nodad")
	s.laptop.require("echo 2 > /proc/sys/net/ipv6/conf/eth0/accept_ra")
	tunnel := s.startTunnel("tunnel")
	listRoutes := func(index int) string {
		return s.laptop.require(fmt.Sprintf("ip -6 route show table 18502 root 2001:db8:%d::/96", index))
	}
	const prefixCount = 8
	for index := 1; index <= prefixCount+1; index++ {
		if index > prefixCount {
			tunnel.Stop()
		}
		waitUntil(t, convergenceTimeout, fmt.Sprintf("prefix %d is covered", index), func() error {
			advertiseNAT64Prefix(t, fmt.Sprintf("2001:db8:%d::", index))
			return checkCondition(listRoutes(index) != "", "it has no routes")
		})
	}
	waitUntil(t, convergenceTimeout, "only the oldest prefix is dropped", func() error {
		return checkCondition(listRoutes(1) == "" && listRoutes(2) != "", "first=%q second=%q", listRoutes(1), listRoutes(2))
	})
}

func TestResolverServesDNSListenAddressWhileTunnelStarts(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	server, flags := route{s.scanner, "", "192.168.50.1"}, []string{"--dns-listen", "192.168.50.1:53"}
	s.startTunnel("first", flags...).Stop()
	waitForAnswer(t, server, "www.example.", publicAddress)
	// The start blocks at this file, after it has taken the device.
	namesPath := s.resolveIdentity("scanner") + ".names"
	requireNoError(t, os.Remove(namesPath))
	requireNoError(t, syscall.Mkfifo(namesPath, 0o600))
	s.laptop.start("second", append([]string{binaryPath, "tunnel", "--identity", s.resolveIdentity("scanner")}, flags...)...)
	var writer *os.File
	waitUntil(t, convergenceTimeout, "the tunnel reads its names", func() (err error) {
		writer, err = os.OpenFile(namesPath, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err
	})
	if ip, err := queryAddress(server, "www.example."); ip != publicAddress {
		t.Errorf("during the start: address=%q error=%v, expected %s", ip, err, publicAddress)
	}
	requireNoError(t, errors.Join(os.Remove(namesPath), writer.Close()))
	waitForAnswer(t, server, "wms.corp.example.", "198.1")
}

// The conntrack entry of a half-closed connection expires after a minute, and the tunnel's keepalive creates it again.
func TestCrashResetsConnectionWhoseEntryServerHasCreated(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	s.warehouse.require("ip address add 10.20.0.6/32 dev lo")
	listener := s.warehouse.listen("10.20.0.6:" + echoPort)
	tunnel := s.startTunnel("tunnel")
	var client net.Conn
	waitUntil(t, convergenceTimeout, "a connection is open", func() (err error) {
		client, err = route{s.laptop, "", "10.20.0.6"}.dial("tcp", echoPort)
		return err
	})
	defer client.Close()
	requireNoError(t, client.(*net.TCPConn).SetKeepAlive(false))
	server, err := listener.Accept()
	requireNoError(t, err)
	defer server.Close()
	s.laptop.enter(func() error { return netlink.ConntrackTableFlush(netlink.ConntrackTable) })
	_, err = server.Write([]byte("$"))
	requireNoError(t, err)
	_ = client.SetDeadline(time.Now().Add(convergenceTimeout))
	_, err = client.Read(make([]byte, 1))
	requireNoError(t, err)
	tunnel.Kill()
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("Read = %v, expected ECONNRESET", err)
	}
}

// dialOnLink returns a UDP socket that is bound to the machine's first interface.
func (m *machine) dialOnLink(hostPort string) (conn net.Conn) {
	m.enter(func() (err error) {
		bindToDevice := func(_, _ string, socket syscall.RawConn) error {
			return socket.Control(func(descriptor uintptr) { _ = syscall.BindToDevice(int(descriptor), "eth0") })
		}
		conn, err = (&net.Dialer{Control: bindToDevice}).Dial("udp", hostPort)
		return err
	})
	return conn
}

func TestBoundSocketIsRefusedAfterBothProcessesEnd(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	if _, err := s.laptop.run("ip xfrm policy"); err != nil {
		t.Skip("the kernel lacks IPsec")
	}
	s.startTunnel("tunnel").Stop()
	killResolverGroup(t)
	waitUntil(t, convergenceTimeout, "the machine refuses a query", func() error {
		_, err := queryAddress(route{s.laptop, "", "10.99.1.1"}, "www.example.")
		return checkCondition(err != nil, "it is answered")
	})
	if ip, err := exchangeQuery(s.laptop.dialOnLink("10.99.1.1:53"), "wms.corp.example."); err == nil {
		t.Errorf("the covered name has address=%s, expected a refusal", ip)
	}
	s.removeTunnel()
	if policies := s.laptop.require("ip xfrm policy"); policies != "" {
		t.Errorf("policies = %s after the removal, expected none", policies)
	}
}

func TestStoppedTunnelEndsSearchOfDeviceAndForAlias(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	socket := s.laptop.listenPacket("127.0.0.2:53")
	go func() {
		_ = dns.ActivateAndServe(nil, socket, dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
			if query.Question[0].Name != "alias.example." {
				newDNSHandler(publicAddress)(writer, query)
				return
			}
			reply := new(dns.Msg).SetReply(query)
			alias, _ := dns.NewRR("alias.example. CNAME wms.corp.example.")
			reply.Answer = []dns.RR{alias}
			_ = writer.WriteMsg(reply)
		}))
	}()
	// Both name servers have an address for every name in these search domains.
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte("nameserver 127.0.0.2\nsearch office.example\n"), 0))
	requireNoError(t, os.WriteFile(s.scanner.resolvConfPath, []byte("nameserver 10.99.1.1\nsearch hall.example\n"), 0))
	s.startTunnel("tunnel").Stop()
	for client, name := range map[*machine]string{s.laptop: "alias.example", s.scanner: "wms.corp.example"} {
		waitUntil(t, convergenceTimeout, client.name+" resolves an uncovered name", func() error { return client.checkOutput("getent ahostsv4 www", publicAddress) })
		if output, err := client.run("getent ahostsv4 " + name); err == nil {
			t.Errorf("%s: name=%s resolves to %q, expected a failure", client.name, name, output)
		}
	}
}

func TestRestartCoversNamesThatOnlyResolverHasKept(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	server, servicesPath := route{s.laptop, "", "10.99.1.1"}, s.resolveIdentity("scanner")+".services"
	s.startTunnel("first").Stop()
	s.laptop.require("cp " + servicesPath + " outdated")
	tunnel := s.startTunnel("second")
	s.applyManifest(`{"kind": "Service", "name": "erp", "attributes": ["warehouse"], "addresses": ["erp.example", "*.erp.example"]}`).requireExit(0)
	waitForAnswer(t, server, "erp.example.", "198.1")
	tunnel.Stop()
	// The file is as after a failed write.
	s.laptop.require("cp outdated " + servicesPath)
	pauseNodes(s.Routers...)
	tunnel = s.laptop.start("offline", binaryPath, "tunnel", "--identity", s.resolveIdentity("scanner"))
	for _, name := range []string{"wms.corp.example.", "erp.example.", "db.erp.example."} {
		waitForAnswer(t, server, name, "198.1")
	}
	resumeNodes(s.Routers...)
	s.applyManifest(`{"kind": "Service", "name": "erp", "attributes": ["warehouse"], "addresses": ["erp.example"]}`).requireExit(0)
	waitForAnswer(t, server, "db.erp.example.", publicAddress)
	tunnel.Stop()
}
