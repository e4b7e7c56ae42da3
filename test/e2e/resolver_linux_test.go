package e2e

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/wirrin-logistics/holdfast/test/launcher"
)

// findResolver returns the process ID of the resolver process in the test's namespaces, or 0.
func findResolver() int {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if content, _ := os.ReadFile(path); strings.Contains(string(content), "\x00tunnel\x00resolver\x00") {
			processID, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			return processID
		}
	}
	return 0
}

// waitForResolver returns the ID of a resolver process other than previous.
func waitForResolver(t *testing.T, previous int) (processID int) {
	t.Helper()
	waitUntil(t, convergenceTimeout, "a new resolver process runs", func() error {
		processID = findResolver()
		return checkCondition(processID != 0 && processID != previous, "process_id=%d", processID)
	})
	return processID
}

// killResolverGroup also kills the shell that would restart the process.
func killResolverGroup(t *testing.T) {
	t.Helper()
	group, err := syscall.Getpgid(waitForResolver(t, 0))
	requireNoError(t, err)
	requireNoError(t, syscall.Kill(-group, syscall.SIGKILL))
}

// lookupLoad asks for a covered and an uncovered name on several routes without pause.
type lookupLoad struct {
	answerCount, lossCount atomic.Int64
	stop                   func()
}

func startLookupLoad(t *testing.T, routes []route) *lookupLoad {
	var isStopped atomic.Bool
	var clients sync.WaitGroup
	load := &lookupLoad{stop: func() {
		isStopped.Store(true)
		clients.Wait()
	}}
	t.Cleanup(load.stop)
	for _, current := range routes {
		clients.Go(func() {
			for ; !isStopped.Load(); time.Sleep(time.Millisecond) {
				if ip, _ := queryAddress(current, "wms.corp.example."); ip == "192.0.2.80" {
					t.Errorf("%+v: the covered name has its public address", current)
				}
			}
		})
		clients.Go(func() {
			// A C library repeats a query that a crash has lost.
			for failureCount := 0; !isStopped.Load(); time.Sleep(time.Millisecond) {
				ip, err := queryAddress(current, "www.example.")
				if ip == "192.0.2.80" {
					failureCount = 0
					load.answerCount.Add(1)
				} else if load.lossCount.Add(1); failureCount > 0 {
					t.Errorf("%+v: two queries in a row failed: %v", current, err)
				} else {
					failureCount++
					time.Sleep(pollInterval)
				}
			}
		})
	}
	return load
}

func (l *lookupLoad) waitForAnswers(t *testing.T) {
	t.Helper()
	expected := l.answerCount.Load() + 300
	waitUntil(t, convergenceTimeout, "the uncovered name goes on resolving", func() error {
		return checkCondition(l.answerCount.Load() >= expected, "answer_count=%d, expected %d", l.answerCount.Load(), expected)
	})
}

// startUnlistedServers returns the routes to the listed name server, and to one of each IP version that resolv.conf lacks.
func (s *gatewaySite) startUnlistedServers() (routes []route) {
	runShell(s.t, "ip address add 10.99.9.9/32 dev lo")
	for _, server := range []string{"10.99.9.9", "fd99::1"} {
		socket, err := net.ListenPacket("udp", net.JoinHostPort(server, "53"))
		requireNoError(s.t, err)
		serveDNS(s.t, socket, "192.0.2.80")
		listener, err := net.Listen("tcp", net.JoinHostPort(server, "53"))
		requireNoError(s.t, err)
		s.t.Cleanup(func() { listener.Close() })
		go func() { _ = dns.ActivateAndServe(listener, nil, newDNSHandler("192.0.2.80")) }()
		routes = append(routes, route{s.laptop, "", server}, route{s.scanner, "", server})
	}
	for _, current := range routes {
		waitForAnswer(s.t, current, "www.example.", "192.0.2.80")
	}
	return append(routes, route{s.laptop, "", "10.99.1.1"}, route{s.scanner, "", "10.99.1.1"})
}

func TestUncoveredNamesResolveThroughFaultsOfEitherProcess(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	routes := append(s.startUnlistedServers(), route{s.scanner, "", "198.18.0.2"})
	installed := s.resolvePath("holdfast")
	install := func() { runShell(t, fmt.Sprintf("cp %s %s.new; mv %[2]s.new %[2]s", binaryPath, installed)) }
	install()
	start := func(logName string) *launcher.Process {
		tunnel := s.laptop.start(logName, installed, "tunnel", "--identity", s.resolveIdentity("scanner"))
		s.waitForLog(logName, "intercepting")
		return tunnel
	}
	tunnel := start("first")
	load := startLookupLoad(t, routes)
	finishStage := func(stage, coveredPrefix string) {
		t.Helper()
		load.waitForAnswers(t)
		for _, current := range routes {
			if coveredPrefix != "" {
				waitForAnswer(t, current, "wms.corp.example.", coveredPrefix)
			}
		}
		t.Logf("stage=%q answer_count=%d loss_count=%d", stage, load.answerCount.Load(), load.lossCount.Load())
	}
	finishStage("running", "198.1")
	tunnel.Kill()
	finishStage("the tunnel has crashed", "")
	tunnel = start("second")
	finishStage("the tunnel has restarted", "198.1")

	resolver := findResolver()
	killResolverGroup(t)
	resolver = waitForResolver(t, resolver)
	finishStage("the resolver has crashed", "198.1")
	tunnel.Stop()
	finishStage("the tunnel has stopped", "")

	install()
	tunnel = start("upgraded")
	resolver = waitForResolver(t, resolver)
	finishStage("both are upgraded", "198.1")
	tunnel.Stop()
	finishStage("the upgraded tunnel has stopped", "")
	load.stop()

	// No tunnel runs to tell the next resolver process what is covered.
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		requireNoError(t, syscall.Kill(resolver, signal))
		resolver = waitForResolver(t, resolver)
		for _, current := range routes {
			waitForAnswer(t, current, "www.example.", "192.0.2.80")
			if ip, err := queryAddress(current, "wms.corp.example."); err == nil {
				t.Errorf("%+v: the covered name has address=%s after signal=%s", current, ip, signal)
			}
		}
	}
	s.removeTunnel()
	waitUntil(t, convergenceTimeout, "the resolver process has ended", func() error { return checkCondition(findResolver() == 0, "it runs") })
}

func TestEveryQueryIsInspectedOrRefused(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	routes := s.startUnlistedServers()[:4]
	// A busy name server's ruleset has such rules, here for one of the servers.
	s.laptop.require(`! command -v nft || nft 'table ip own {
		chain sent { type filter hook output priority raw; ip daddr 10.99.9.9 th dport 53 notrack; }
		chain received { type filter hook prerouting priority raw; ip daddr 10.99.9.9 th dport 53 notrack; ip saddr 10.99.9.9 th sport 53 notrack; }
		}'`)
	// An empty prefix means no answer.
	waitForAnswers := func(stage, coveredPrefix, uncoveredPrefix string) {
		t.Helper()
		for _, current := range routes {
			for _, network := range []string{"udp", "tcp"} {
				for name, expected := range map[string]string{"wms.corp.example.": coveredPrefix, "www.example.": uncoveredPrefix} {
					waitUntil(t, convergenceTimeout, fmt.Sprintf("%s: %+v answers %s over %s with %q", stage, current, name, network, expected), func() error {
						var ip string
						conn, err := current.dial(network, "53")
						if err == nil {
							ip, err = exchangeQuery(conn, name)
						}
						if name == "wms.corp.example." && ip == "192.0.2.80" && expected != ip {
							t.Errorf("%s: %+v gives the covered name its public address over %s", stage, current, network)
						}
						return checkCondition(strings.HasPrefix(ip, expected) && (expected != "" || err != nil), "address=%q error=%v", ip, err)
					})
				}
			}
		}
	}
	tunnel := s.startTunnel("tunnel")
	waitForAnswers("running", "198.1", "192.0.2.80")
	tunnel.Pause()
	waitForAnswers("paused", "", "192.0.2.80")
	tunnel.Resume()
	waitForAnswers("resumed", "198.1", "192.0.2.80")
	tunnel.Stop()
	waitForAnswers("stopped", "", "192.0.2.80")
	killResolverGroup(t)
	waitForAnswers("both have ended", "", "")
	s.removeTunnel()
	waitForAnswers("removed", "192.0.2.80", "192.0.2.80")
}

func TestLocalNameServerIsRefusedAfterBothProcessesEnd(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	server := route{s.laptop, "", "127.0.0.2"}
	serveDNS(t, s.laptop.listenPacket("127.0.0.2:53"), "192.0.2.80")
	tunnel := s.startTunnel("tunnel")
	waitForAnswer(t, server, "wms.corp.example.", "198.1")
	tunnel.Stop()
	waitForAnswer(t, server, "www.example.", "192.0.2.80")
	killResolverGroup(t)
	waitUntil(t, convergenceTimeout, "the machine refuses a query", func() error {
		_, err := queryAddress(route{s.laptop, "", "10.99.1.1"}, "www.example.")
		return checkCondition(err != nil, "it is answered")
	})
	if ip, err := queryAddress(server, "wms.corp.example."); err == nil {
		t.Errorf("the covered name has address=%s, expected a refusal", ip)
	}
	// A machine may save this ruleset, and load it at a boot without a tunnel.
	s.laptop.require("nft list ruleset > ruleset")
	s.removeTunnel()
	s.laptop.require("nft -f ruleset")
	waitForAnswer(t, server, "wms.corp.example.", "192.0.2.80")
}

func TestSlowResolverCoversEveryNameThatTunnelHasReported(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	server := route{s.laptop, "", "10.99.1.1"}
	tunnel := s.startTunnel("tunnel")
	resolver := waitForResolver(t, 0)
	requireNoError(t, syscall.Kill(resolver, syscall.SIGSTOP))
	resumeResolver := func() { _ = syscall.Kill(resolver, syscall.SIGCONT) }
	// The tunnel sends the second state only after the resolver process has acknowledged the first.
	for index, name := range []string{"first", "second"} {
		// The process stays paused unless the tunnel waits for it, which it does for up to 3 s.
		timer := time.AfterFunc(2*time.Second, resumeResolver)
		s.applyManifest(fmt.Sprintf(`{"kind": "Service", "name": %q, "attributes": ["warehouse"], "addresses": ["%[1]s.example"]}`, name)).requireExit(0)
		s.waitForLog("tunnel", fmt.Sprintf("service_count=%d", 4+index))
		timer.Stop()
	}
	tunnel.Kill()
	resumeResolver()
	waitForAnswer(t, server, "www.example.", "192.0.2.80")
	if ip, err := queryAddress(server, "second.example."); err == nil {
		t.Errorf("the covered name has address=%s, expected none", ip)
	}
}

func TestHungResolverDoesNotKeepTunnelFromStarting(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	s.startTunnel("first").Stop()
	hung := waitForResolver(t, 0)
	requireNoError(t, syscall.Kill(hung, syscall.SIGSTOP))
	tunnel := s.startTunnel("second")
	waitForResolver(t, hung)
	requireNoError(t, s.laptop.checkOutput("getent ahostsv4 wms.corp.example", "198.1"))
	requireNoError(t, s.laptop.checkOutput("! "+binaryPath+" tunnel --identity "+s.resolveIdentity("scanner"), "stop the tunnel that uses it"))
	tunnel.Stop()
	// The resolver process creates a deleted device again.
	s.laptop.require("ip link delete holdfast0")
	waitForAnswer(t, route{s.laptop, "", "198.18.0.2"}, "www.example.", "192.0.2.80")
}

func TestResolverServesDNSListenAddressOfStoppedTunnel(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	server := route{s.scanner, "", "192.168.50.1"}
	tunnel := s.startTunnel("tunnel", "--dns-listen", "192.168.50.1:53")
	waitForAnswer(t, server, "wms.corp.example.", "198.1")
	client := openIdleConnection(t, route{s.scanner, "", coveredIPv4})
	tunnel.Kill()
	_ = client.SetDeadline(time.Now().Add(convergenceTimeout))
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("Read = %v, expected ECONNRESET", err)
	}
	waitForAnswer(t, server, "www.example.", "192.0.2.80")
	if ip, err := queryAddress(server, "wms.corp.example."); err == nil {
		t.Errorf("the covered name has address=%s, expected none", ip)
	}
	s.startTunnel("restarted", "--dns-listen", "192.168.50.1:53", "--range", "100.100.0.0/16")
	waitForAnswer(t, server, "wms.corp.example.", "100.100.")
	requireNoError(t, s.laptop.checkOutput("! ip address | grep 198.18.0.1", ""))
}

func TestNameServerBehindTunnelKeepsItsAnswers(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	scanner := s.newMachine("scanner", s.laptop, "192.168.50", "")
	s.laptop.require("echo 1 > /proc/sys/net/ipv4/ip_forward")
	s.startSiteHost()
	// This server has a covered address too, and is outside the tunnel.
	runShell(t, "ip address add 10.20.0.54/32 dev lo")
	socket, err := net.ListenPacket("udp", "10.20.0.54:53")
	requireNoError(t, err)
	serveDNS(t, socket, "192.0.2.80")
	s.startTunnel("tunnel", "--exempt", "udp://10.20.0.54:53")
	for _, client := range []*machine{s.laptop, scanner} {
		waitForAnswer(t, route{client, "", "10.20.0.54"}, "label.site12.example.", "198.1")
		waitForAnswer(t, route{client, "", "10.20.0.54"}, "www.example.", "192.0.2.80")
		waitForAnswer(t, route{client, "", "10.20.0.53"}, "label.site12.example.", "10.20.0.5")
	}
}

func TestShortNameOfOneServiceDoesNotReachAnother(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	s.applyManifest(`{"kind": "Service", "name": "intranet", "attributes": ["warehouse"], "addresses": ["intranet"]}`).requireExit(0)
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte(laptopResolvConf+"search site12.example office.example\n"), 0))
	s.startTunnel("tunnel")
	for _, name := range []string{"label", "intranet.site12.example.lan.holdfast.internal"} {
		waitUntil(t, convergenceTimeout, name+" is reached", func() error { return s.laptop.checkOutput("echo > /dev/tcp/"+name+"/"+echoPort, "") })
	}
	requireNoError(t, s.laptop.checkOutput("getent ahostsv4 intranet", "198.18.0.3"))
	requireNoError(t, s.laptop.checkOutput("! echo > /dev/tcp/intranet/"+echoPort, "Connection refused"))
	s.waitForLog("tunnel", "two meanings")
}

func TestNeighborsAreNotAskedForCoveredNames(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	s.applyManifest(`{"kind": "Service", "name": "intranet", "attributes": ["warehouse"], "addresses": ["intranet", "*.site.local"]}`).requireExit(0)
	s.startTunnel("tunnel").Stop()
	for _, port := range []string{"5353", "5355"} {
		socket, err := net.ListenPacket("udp", "10.99.1.1:"+port)
		requireNoError(t, err)
		serveDNS(t, socket, "192.0.2.80")
		for name, isCovered := range map[string]bool{"Intranet.": true, "label-3.site.local.": true, "printer.": false, "site.local.": false} {
			conn, err := route{s.laptop, "", "10.99.1.1"}.dial("udp", port)
			requireNoError(t, err)
			if ip, err := exchangeQuery(conn, name); (err != nil) != isCovered {
				t.Errorf("port=%s: %s has address=%q error=%v, expected a failure: %t", port, name, ip, err, isCovered)
			}
		}
	}
}

func TestResolverDoesNotKeepAbandonedNamespace(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	s.startTunnel("tunnel").Stop()
	s.startTunnel("second", "--interface", "holdfast1", "--range", "100.100.0.0/16").Stop()
	waitForResolver(t, 0)
	runShell(t, "kill "+s.laptop.pid)
	waitUntil(t, 2*convergenceTimeout, "the laptop's interface has gone with its namespace", func() error {
		_, err := net.InterfaceByName("laptop")
		return checkCondition(err != nil, "resolver=%d", findResolver())
	})
}
