package e2e

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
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

const (
	publicAddress = "192.0.2.80"
	slowServer    = "10.99.9.8"
	// dnsRecoveryTimeout spans the 4 s after which a paused tunnel is replaced, and the queries that wait meanwhile.
	// It is below the 30 s after which an idle conntrack entry expires.
	dnsRecoveryTimeout = 20 * time.Second
)

// dnsClient repeats a lookup of a covered name and of an uncovered one.
type dnsClient struct {
	description string
	// answeredPhase is the last phase in which a lookup of the uncovered name began, and got its answer.
	answeredPhase atomic.Int64
}

// dnsChecker checks the promises of docs/tunnel-dns.md against the lookups of its clients.
type dnsChecker struct {
	t       *testing.T
	clients []*dnsClient
	phase   atomic.Int64
	// isCovering is set from the tunnel's first start until its removal.
	isCovering, isStopped atomic.Bool
	tasks                 sync.WaitGroup
}

func (c *dnsChecker) stopClients() {
	c.isStopped.Store(true)
	c.tasks.Wait()
}

func (c *dnsChecker) repeatTask(task func()) {
	c.tasks.Go(func() {
		for ; !c.isStopped.Load(); time.Sleep(pollInterval / 4) {
			task()
		}
	})
}

func (c *dnsChecker) startClient(description string, coveredNames []string, lookUp func(name string) string) {
	client := &dnsClient{description: description}
	c.clients = append(c.clients, client)
	c.repeatTask(func() {
		for _, name := range coveredNames {
			if wasCovering := c.isCovering.Load(); lookUp(name) == publicAddress && wasCovering && c.isCovering.Load() {
				c.t.Errorf("%s: name=%s has its public address in phase=%d", description, name, c.phase.Load())
			}
		}
		if phase := c.phase.Load(); lookUp("www.example") == publicAddress {
			client.answeredPhase.Store(phase)
		}
	})
}

// startSocketClients starts a client with a new socket for each query, and one that keeps its socket.
func (c *dnsChecker) startSocketClients(server route) {
	coveredNames, description := []string{"wms.corp.example"}, server.machine.name+" asking "+server.destination
	c.startClient(description+" from new sockets", coveredNames, func(name string) string {
		ip, _ := queryAddress(server, dns.Fqdn(name))
		return ip
	})
	kept, err := server.dial("udp", "53")
	requireNoError(c.t, err)
	c.t.Cleanup(func() { kept.Close() })
	c.startClient(description+" from one socket", coveredNames, func(name string) string {
		ip, _ := exchangeQuery(unclosedConn{kept.(*net.UDPConn)}, dns.Fqdn(name))
		return ip
	})
}

type unclosedConn struct{ *net.UDPConn }

func (unclosedConn) Close() error { return nil }

// requireRecovery starts a phase, and waits until every client has resolved the uncovered name in it.
func (c *dnsChecker) requireRecovery(description string) {
	c.t.Helper()
	phase := c.phase.Add(1)
	c.t.Logf("phase=%d: %s", phase, description)
	waitUntil(c.t, dnsRecoveryTimeout, description+": the uncovered name resolves", func() error {
		for _, client := range c.clients {
			if client.answeredPhase.Load() < phase {
				return fmt.Errorf("%s has no answer", client.description)
			}
		}
		return nil
	})
}

// startSlowServer returns the routes to a name server at which a query is nearly always in flight.
func (s *gatewaySite) startSlowServer() []route {
	runShell(s.t, "ip address add "+slowServer+"/32 dev lo")
	socket, err := net.ListenPacket("udp", slowServer+":53")
	requireNoError(s.t, err)
	s.t.Cleanup(func() { socket.Close() })
	go func() {
		_ = dns.ActivateAndServe(nil, socket, dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
			time.Sleep(exchangeTimeout / 6)
			newDNSHandler(publicAddress)(writer, query)
		}))
	}()
	return []route{{s.laptop, "", slowServer}, {s.scanner, "", slowServer}}
}

func TestCoveredNamesStayPrivateAndOthersResolveThroughRandomFaults(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	seed, err := strconv.ParseUint(cmp.Or(os.Getenv("HOLDFAST_SEED"), "1"), 10, 64)
	requireNoError(t, err)
	t.Logf("HOLDFAST_SEED=%d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	s := startGatewaySite(t)
	// Clients often draw a port that an earlier client, or the tunnel itself, has used. The NAT keeps conntrack on without the tunnel.
	const ruleset = "table ip site { chain translate { type nat hook postrouting priority srcnat; oifname eth0 masquerade; }; }"
	s.laptop.require("echo 40000 40255 > /proc/sys/net/ipv4/ip_local_port_range; nft '" + ruleset + "'")
	checker := &dnsChecker{t: t}
	defer checker.stopClients()
	for _, server := range append(s.startUnlistedServers(), s.startSlowServer()...) {
		checker.startSocketClients(server)
	}
	// The name server has an address for every name in the search domain.
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte(laptopResolvConf+"search office.example\noptions timeout:1\n"), 0))
	// The gateway does not know its device's search domain.
	requireNoError(t, os.WriteFile(s.scanner.resolvConfPath, []byte(laptopResolvConf+"search hall.example\noptions timeout:1\n"), 0))
	for _, client := range []*machine{s.laptop, s.scanner} {
		checker.startClient("the C library of "+client.name, []string{"wms.corp.example", "lan.holdfast.internal"}, func(name string) string {
			output, _ := client.run("getent ahostsv4 " + name)
			ip, _, _ := strings.Cut(output, " ")
			return ip
		})
	}
	var tunnel *launcher.Process
	startTunnel := func() {
		tunnel = s.startTunnel(fmt.Sprint("tunnel-", checker.phase.Load()))
		checker.isCovering.Store(true)
		checker.requireRecovery("the tunnel has started")
	}
	checker.requireRecovery("no tunnel has run")
	startTunnel()
	detector := startLeakDetector(t)
	boundSocket := s.laptop.dialOnLink(coveredIPv4 + ":9")
	defer boundSocket.Close()
	var sendMutex sync.Mutex
	checker.repeatTask(func() {
		sendMutex.Lock()
		defer sendMutex.Unlock()
		if checker.isCovering.Load() {
			_, _ = boundSocket.Write([]byte("bound"))
			if leaks := detector.listLeaks("covered", s.listOutboundRoutes()); len(leaks) > 0 || detector.hasPayload("bound") {
				t.Errorf("datagrams left in clear in phase=%d: routes=%q bound_socket=%t", checker.phase.Load(), leaks, detector.hasPayload("bound"))
			}
		}
	})
	killResolver := func() {
		resolver := waitForResolver(t, 0)
		requireNoError(t, syscall.Kill(resolver, syscall.SIGKILL))
		waitForResolver(t, resolver)
		checker.requireRecovery("the resolver process has crashed")
	}
	faults := []func(){
		func() {
			tunnel.Stop()
			checker.requireRecovery("the tunnel has stopped")
			killResolver()
			startTunnel()
		},
		func() {
			tunnel.Kill()
			checker.requireRecovery("the tunnel has crashed")
			startTunnel()
		},
		func() {
			tunnel.Pause()
			checker.requireRecovery("the tunnel is paused")
			tunnel.Resume()
			checker.requireRecovery("the tunnel has resumed")
		},
		func() {
			tunnel.Pause()
			s.laptop.require("nft 'flush ruleset; " + ruleset + "'")
			checker.requireRecovery("the firewall is reloaded beside a paused tunnel")
			tunnel.Resume()
			waitUntil(t, convergenceTimeout, "the tables are restored", func() error {
				return s.laptop.checkOutput("nft list table inet holdfast-holdfast0; nft list table inet holdfast-holdfast0/dns", "")
			})
		},
		func() {
			resolver := waitForResolver(t, 0)
			requireNoError(t, syscall.Kill(resolver, syscall.SIGSTOP))
			checker.requireRecovery("the resolver process is paused")
			killResolver()
		},
		func() {
			// A running tunnel would start another resolver process.
			tunnel.Pause()
			killResolverGroup(t)
			tunnel.Kill()
			time.Sleep(time.Second)
			startTunnel()
		},
	}
	for _, index := range random.Perm(len(faults)) {
		time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
		faults[index]()
	}
	tunnel.Stop()
	sendMutex.Lock()
	checker.isCovering.Store(false)
	sendMutex.Unlock()
	s.removeTunnel()
	checker.requireRecovery("the tunnel is removed")
}

func TestConnectionToNameServerThatIsOlderThanTunnelIsReset(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	s.laptop.require("! command -v nft || nft 'table inet own { chain sent { type filter hook output priority 0; ct state established accept; }; }'")
	runShell(t, "ip address add 10.99.9.9/32 dev lo")
	listener, err := net.Listen("tcp", "10.99.9.9:53")
	requireNoError(t, err)
	defer listener.Close()
	var clients, servers []net.Conn
	for _, client := range []*machine{s.laptop, s.scanner} {
		conn, err := route{client, "", "10.99.9.9"}.dial("tcp", "53")
		requireNoError(t, err)
		defer conn.Close()
		server, err := listener.Accept()
		requireNoError(t, err)
		defer server.Close()
		clients, servers = append(clients, conn), append(servers, server)
	}
	s.startTunnel("tunnel")
	for index, conn := range clients {
		// A reply that is the first packet after the start would make the server the origin of a new conntrack entry.
		_, _ = servers[index].Write([]byte{0})
		_, _ = conn.Write([]byte("query"))
		_ = servers[index].SetDeadline(time.Now().Add(time.Second))
		if size, _ := servers[index].Read(make([]byte, 1)); size > 0 {
			t.Errorf("connection %d: the query has reached the name server", index)
		}
		_ = conn.SetDeadline(time.Now().Add(convergenceTimeout))
		if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("connection %d: Read = %v, expected a reset", index, err)
		}
	}
}
