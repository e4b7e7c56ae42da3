package e2e

import (
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/test/launcher"
)

func TestFlushedRulesetLetsNoBoundSocketSendBesideEitherProcess(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	s.laptop.startEchoServers("")
	waitForFirewall := func() {
		waitUntil(t, convergenceTimeout, "the firewall is restored", func() error { return s.laptop.checkOutput("nft list table inet holdfast-holdfast0", "") })
	}
	tap := s.startWireTap()
	// The caller has paused the process that would restore the firewall.
	flushAndSend := func(state string) {
		s.laptop.require("nft flush ruleset")
		for _, destination := range []string{coveredIPv4, coveredIPv6} {
			conn := s.laptop.dialOnLink(net.JoinHostPort(destination, "9"))
			_, _ = conn.Write(formatPlaintext(state + " to " + destination))
			conn.Close()
		}
		tap.requirePlaintexts()
		waitForEchoes(t, "servers beside "+state, []route{{nil, coveredIPv4, "10.99.1.2"}, {nil, coveredIPv6, "fd99::2"}})
	}
	tunnel := s.startTunnel("tunnel", "--udp-server", echoPort)
	waitForEchoes(t, "start", s.listOutboundRoutes())
	tunnel.Pause()
	flushAndSend("the tunnel")
	tunnel.Resume()
	tunnel.Stop()
	// Only the resolver process can undo this flush, so it has taken over after the wait.
	s.laptop.require("nft flush ruleset")
	waitForFirewall()
	requireNoError(t, syscall.Kill(waitForResolver(t, 0), syscall.SIGSTOP))
	flushAndSend("the resolver process")
}

func TestRoutingRulesOfLaterVPNTakeNothingCovered(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	const listRules = "ip -4 rule; ip -6 rule"
	// These are the commands of wg-quick. The uplink stands for its device.
	const addVPNRules = "for family in 4 6; do ip -$family rule add not fwmark 51820 table 51820; ip -$family rule add table main suppress_prefixlength 0; done"
	deleteVPNRules := strings.ReplaceAll(addVPNRules, " add ", " delete ")
	s.laptop.require("ip route add default via 10.99.1.1 table 51820; ip route add default via fd99::1 table 51820")
	s.laptop.startEchoServers("")
	ipv6Server, original := s.startUnlistedServers()[2], s.laptop.require(listRules)
	tunnel := s.startTunnel("tunnel", "--udp-server", echoPort)
	for round := range 2 {
		s.laptop.require(addVPNRules)
		waitForEchoes(t, fmt.Sprint("beside the VPN in round ", round), append(s.listOutboundRoutes(), route{nil, coveredIPv4, "10.99.1.2"}))
		requireNoError(t, s.laptop.checkOutput("ip route get 192.0.2.1", "table 51820"))
		if round == 0 {
			s.laptop.require(deleteVPNRules)
			waitUntil(t, convergenceTimeout, "the copies are deleted", func() error { return s.laptop.checkOutput("! ("+listRules+") | grep proto.22", "") })
		}
	}
	tunnel.Pause()
	killResolverGroup(t)
	tunnel.Kill()
	for _, server := range []route{ipv6Server, {s.scanner, "", "10.99.1.1"}} {
		if ip, err := queryAddress(server, "wms.corp.example."); err == nil {
			t.Errorf("without either process, %s gets address=%s, expected none", server.machine.name, ip)
		}
	}
	s.removeTunnel()
	if remaining := s.laptop.require(deleteVPNRules + "; " + listRules); remaining != original {
		t.Errorf("rules after the removal:\n%s\nexpected:\n%s", remaining, original)
	}
}

func TestResolverStartsAlthoughOtherUserHasItsAddress(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	var listener net.Listener
	s.laptop.enter(func() (err error) {
		// The raw call changes only this thread, which ends with the function.
		const nobody = 65534
		if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, 0, nobody, 0); errno != 0 {
			return errno
		}
		listener, err = net.Listen("unix", "@holdfast-resolver/holdfast0")
		return err
	})
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn.Close()
		}
	}()
	server := route{s.laptop, "", "10.99.1.1"}
	for _, logName := range []string{"first", "second"} {
		tunnel := s.startTunnel(logName)
		waitForAnswer(t, server, "wms.corp.example.", "198.1")
		waitUntil(t, convergenceTimeout, "the resolver process has its state", func() error {
			return s.laptop.checkOutput("cat "+s.resolveIdentity("scanner")+".resolver", "wms.corp.example")
		})
		tunnel.Stop()
		waitForAnswer(t, server, "www.example.", publicAddress)
	}
	s.removeTunnel()
	waitUntil(t, convergenceTimeout, "the resolver process has ended", func() error { return checkCondition(findResolver() == 0, "it runs") })
	waitForAnswer(t, server, "wms.corp.example.", publicAddress)
}

func TestRollingUpgradeOfLaterTunnelKeepsDNS(t *testing.T) {
	currentPath, previousPath := useEarlierRelease(t, "HOLDFAST_PREVIOUS_BINARY")
	// The copy of the test gets this program as HOLDFAST_BINARY.
	if binaryPath = currentPath; !enterNamespaces(t) {
		return
	}
	binaryPath = previousPath
	s := startGatewaySite(t)
	// The cluster's address is uncovered, because earlier releases can fail to reach a covered one on busy cores.
	s.applyManifest(`{"kind": "Service", "name": "lan", "attributes": ["warehouse"]}
		{"kind": "Service", "name": "erp", "addresses": ["erp.corp.example"]}
		{"kind": "Policy", "name": "erp", "action": "dial", "identities": {"names": ["server"]}, "services": {"names": ["erp"]}}`).requireExit(0)
	servers := s.startUnlistedServers()
	// This name gives the last rank but one.
	startSecond := func(path, logName string) *launcher.Process {
		process := s.laptop.start(logName, path, "tunnel", "--identity", s.resolveIdentity("server"), "--interface", "holdfast1", "--range", "100.100.0.0/16")
		s.waitForLog(logName, "intercepting")
		return process
	}
	waitForAnswers := func() {
		for _, server := range servers[2:] {
			for name, expected := range map[string]string{"www.example.": publicAddress, "wms.corp.example.": "198.1", "erp.corp.example.": "100.100."} {
				waitForAnswer(t, server, name, expected)
			}
		}
	}
	first := s.startTunnel("first")
	startSecond(previousPath, "second").Stop()
	startSecond(currentPath, "second-upgraded")
	waitForAnswers()
	first.Stop()
	binaryPath = currentPath
	s.startTunnel("first-upgraded")
	waitForAnswers()
}

func TestTunnelResolvesThroughGatewayWithSameRange(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	s.startTunnel("gateway")
	requireNoError(t, os.WriteFile(s.scanner.resolvConfPath, []byte("nameserver 198.18.0.2\n"), 0))
	s.scanner.require("echo 2 > /proc/sys/net/ipv4/conf/all/rp_filter")
	// This identity may dial nothing.
	tunnel := s.scanner.start("device", binaryPath, "tunnel", "--identity", s.resolveIdentity("server"))
	server := route{s.scanner, "", "198.18.0.2"}
	waitUntil(t, convergenceTimeout, "the device's tunnel refuses the gateway's address", func() error {
		_, _ = queryAddress(server, "wms.corp.example.")
		return checkCondition(strings.Contains(s.readFile("logs/device.log"), "choose another --range"), "it has logged no warning")
	})
	if ip, err := queryAddress(server, "wms.corp.example."); err == nil {
		t.Errorf("the gateway's name has address=%s in the device's range, expected none", ip)
	}
	waitForAnswer(t, server, "www.example.", publicAddress)
	tunnel.Stop()
	waitForAnswer(t, server, "www.example.", publicAddress)
}

func TestRepliesOfTunnelPassFirewallsReversePathRule(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	// firewalld has this rule for IPv6. The cluster's address is covered, so its replies come from another link.
	s.laptop.require(`nft 'table inet own { chain received { type filter hook prerouting priority 10;
		iif lo accept; ip saddr ` + clusterIP + ` accept; fib saddr . mark . iif oif missing drop; }; }'`)
	s.startTunnel("tunnel")
	waitForEchoes(t, "behind the firewall", s.listOutboundRoutes())
}

func TestGuardOfCoveredLANLeavesOtherPolicyRoutes(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	// The service covers 10.20.0.0/24. The last rule is as an earlier release has left it.
	s.laptop.require(`ip address add 10.20.0.130/26 dev eth0; ip route add 192.0.2.0/24 via 10.99.1.1
		ip route add default via 10.99.1.1 table 100; ip rule add to 192.0.2.0/24 table 100; ip rule add priority 32763 table main suppress_prefixlength 0`)
	s.startTunnel("tunnel")
	waitUntil(t, convergenceTimeout, "the LAN is guarded and reachable, and the policy route applies", func() error {
		return s.laptop.checkOutput("ip route show table 18501 | grep 10.20.0.128/26; ip route get 10.20.0.131 | grep eth0; ip route get 192.0.2.1", "table 100")
	})
	s.laptop.require("ip address delete 10.20.0.130/26 dev eth0")
	waitUntil(t, convergenceTimeout, "the LAN's rule is deleted", func() error { return s.laptop.checkOutput("! ip rule | grep ^32763", "") })
}

func TestRepliesOfTunnelKeepAnotherProgramsMark(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	// A routing rule without a mask needs the same as the second chain.
	s.laptop.require(`nft 'table inet own { chain marking { type filter hook prerouting priority mangle; iifname "holdfast0" ip daddr 192.168.50.2 meta mark set 2; }
		chain forwarded { type filter hook forward priority 0; iifname "holdfast0" ip daddr 192.168.50.2 meta mark != 2 drop; }; }'`)
	s.startTunnel("tunnel")
	waitForEchoes(t, "with marked replies", s.listOutboundRoutes())
}

func TestTunnelKeepsRuleOfVPNThatResemblesItsOwn(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	// The last rule gets priority 32763.
	original := s.laptop.require(`ip address add 10.20.0.130/26 dev eth0; ip rule add from 192.0.2.0/24 table 100
		ip rule add not fwmark 51820 table 51820; ip rule add table main suppress_prefixlength 0; ip rule`)
	tunnel := s.startTunnel("tunnel")
	waitUntil(t, convergenceTimeout, "the LAN is guarded", func() error { return s.laptop.checkOutput("ip route show table 18501", "10.20.0.128/26") })
	tunnel.Stop()
	s.removeTunnel()
	if remaining := s.laptop.require("ip rule"); remaining != original {
		t.Errorf("rules after the removal:\n%s\nexpected:\n%s", remaining, original)
	}
}

func TestStoppedTunnelDeletesGuardOfFormerLANOnceItIsBlocked(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	s.laptop.require("ip address add 10.20.0.130/26 dev eth0")
	tunnel := s.startTunnel("tunnel")
	waitUntil(t, convergenceTimeout, "the LAN is guarded, and the resolver process has the subnet", func() error {
		return s.laptop.checkOutput("grep -q 10.20.0.0/24 "+s.resolveIdentity("scanner")+".resolver && ip route show table 18501", "10.20.0.128/26")
	})
	tunnel.Stop()
	s.laptop.require("ip address delete 10.20.0.130/26 dev eth0")
	waitUntil(t, convergenceTimeout, "the subnet's route replaces the guard", func() error {
		return s.laptop.checkOutput("! ip route show table 18501 | grep 10.20.0.128 && ip route show table 18502", "10.20.0.0/24")
	})
}
