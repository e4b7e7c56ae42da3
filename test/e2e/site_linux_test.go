package e2e

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/wirrin-logistics/holdfast/test/launcher"
)

// clusterIP lies inside the subnet that the service "lan" covers.
const clusterIP = "10.20.0.254"

const siteManifest = `
{"kind": "Router", "name": "transit-1", "region": "east", "transit": true}
{"kind": "Router", "name": "transit-2", "region": "east", "transit": true}
{"kind": "Router", "name": "edge-1", "region": "east"}
{"kind": "Router", "name": "edge-2", "region": "east"}
{"kind": "Router", "name": "edge-3", "region": "east"}
{"kind": "Router", "name": "edge-4", "region": "east"}
{"kind": "Policy", "name": "scanner-routers", "action": "use_router", "identities": {"names": ["scanner"]}, "routers": {"names": ["edge-1", "edge-2"]}}
{"kind": "Policy", "name": "server-routers", "action": "use_router", "identities": {"names": ["server"]}, "routers": {"names": ["edge-3", "edge-4"]}}
{"kind": "Service", "name": "wms", "attributes": ["warehouse"], "addresses": ["WMS.corp.example"], "ports": ["tcp/80"]}
{"kind": "Service", "name": "clock", "attributes": ["warehouse"], "ports": ["udp/123"]}
{"kind": "Service", "name": "lan", "attributes": ["warehouse"], "addresses": ["*.site12.example", "10.20.0.0/24"],
 "ports": ["tcp/22", "tcp/5432", "tcp/9100-9101", "tcp/5201", "udp/5201", "udp/53"]}
`

// site is a cluster, a warehouse whose servers a host forwards to, and a laptop that has no route to them.
type site struct {
	*cluster
	laptop, warehouse *machine
	// job is the content of the file "job", and printed receives each job that the printer read to its end.
	job     []byte
	printed chan []byte
}

const laptopResolvConf = "# Written by DHCP\nnameserver 10.99.1.1\n"

func startSite(t *testing.T) *site {
	s := &site{cluster: newCluster(t), job: make([]byte, 1<<20), printed: make(chan []byte, 64)}
	runShell(t, "ip address add "+clusterIP+"/32 dev lo")
	s.laptop = s.newMachine("laptop", nil, "10.99.1", laptopResolvConf)
	s.warehouse = s.newMachine("warehouse", nil, "10.99.2", "nameserver 10.20.0.53\n")
	s.warehouse.require("for host in 5 53; do ip address add 10.20.0.$host/32 dev lo; done")

	publicSocket, err := net.ListenPacket("udp", "10.99.1.1:53")
	requireNoError(t, err)
	serveDNS(t, publicSocket, "192.0.2.80")
	var siteSocket net.PacketConn
	s.warehouse.enter(func() (err error) {
		siteSocket, err = net.ListenPacket("udp", "10.20.0.53:53")
		return err
	})
	serveDNS(t, siteSocket, "10.20.0.5")
	s.startPrinter()
	s.startCluster()
	return s
}

// serveDNS answers every query for an address with ip, and the name server's own name with its address.
func serveDNS(t *testing.T, socket net.PacketConn, ip string) {
	t.Cleanup(func() { socket.Close() })
	go func() { _ = dns.ActivateAndServe(nil, socket, newDNSHandler(ip)) }()
}

func newDNSHandler(ip string) dns.HandlerFunc {
	return func(writer dns.ResponseWriter, query *dns.Msg) {
		reply, question := new(dns.Msg).SetReply(query), query.Question[0]
		record := &dns.A{Hdr: dns.RR_Header{Name: question.Name, Rrtype: dns.TypeA, Class: dns.ClassINET}, A: net.ParseIP(ip)}
		if strings.HasPrefix(question.Name, "dns.") {
			record.A = writer.LocalAddr().(*net.UDPAddr).IP
		}
		if question.Qtype == dns.TypeA {
			reply.Answer = []dns.RR{record}
		}
		_ = writer.WriteMsg(reply)
	}
}

// startPrinter takes one job at a time on port 9100. Port 9101 is a printer that is switched off.
func (s *site) startPrinter() {
	_, _ = rand.NewChaCha8([32]byte{1}).Read(s.job)
	requireNoError(s.t, os.WriteFile(s.resolvePath("job"), s.job, 0o600))
	listener := s.warehouse.listen("10.20.0.5:9100")
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			job, err := io.ReadAll(conn)
			if err != nil {
				job = []byte(err.Error())
			}
			s.printed <- job
			conn.Close()
		}
	}()
}

// checkPrinting also fails if the printer got any other connection before the job.
func (s *site) checkPrinting(client *machine, printer string) error {
	if _, err := client.run("cat job > /dev/tcp/" + printer + "/9100"); err != nil {
		return err
	}
	job, err := receiveWithTimeout(s.printed)
	if err != nil {
		return fmt.Errorf("the job for %s: %w", printer, err)
	}
	return checkCondition(bytes.Equal(job, s.job), "the printer got %d bytes, expected %d: %.80q", len(job), len(s.job), job)
}

func (s *site) startCluster() {
	arguments := []string{"cluster", "init", "--out", s.directory, "--metrics-listen", "off", "-o", "json"}
	for index, region := range []string{"east", "east", "east", "central", "west"} {
		controller := s.newNode("controller", fmt.Sprintf("c%d", index+1), fmt.Sprintf("%s:%d", clusterIP, 7001+index))
		s.Controllers = append(s.Controllers, controller)
		arguments = append(arguments, "--member", controller.Name+","+region+","+controller.API)
	}
	s.AdminIdentity = decodeOutput[map[string]string](runHoldfast(s.t, arguments...))["admin_identity"]
	s.startNodes(s.Controllers...)
	s.waitForVoters(5)
	s.applyBaseManifest()
	s.applyManifest(siteManifest).requireExit(0)
	for index, name := range []string{"edge-1", "edge-2", "edge-3", "edge-4", "transit-1", "transit-2"} {
		router := s.newNode("router", name, fmt.Sprintf("%s:%d", clusterIP, 443+index))
		token := decodeOutput[tokenDocument](s.runAsAdmin("enrollment", "create", "--for", name)).Token
		runHoldfast(s.t, "router", "init", "--token", token, "--out", s.resolvePath(name), "--address", router.API).requireExit(0)
		s.startNodes(router)
		s.Routers = append(s.Routers, router)
	}
}

func (s *site) startTunnel(logName string, flags ...string) *launcher.Process {
	s.t.Helper()
	tunnel := s.laptop.start(logName, append([]string{binaryPath, "tunnel", "--identity", s.resolveIdentity("scanner")}, flags...)...)
	s.waitForLog(logName, "intercepting")
	return tunnel
}

func (s *site) removeTunnel() { s.laptop.require(binaryPath + " tunnel --remove") }

func (s *site) startSiteHost(flags ...string) *launcher.Process {
	s.t.Helper()
	host := s.warehouse.start("host", append([]string{binaryPath, "host", "--identity", s.resolveIdentity("server"), "--service", "lan", "--forward"}, flags...)...)
	s.waitForLog("host", "hosting service=lan")
	return host
}

// describeNetwork returns the laptop's interfaces, routes, rules, firewall and resolver settings.
func (s *site) describeNetwork() string {
	return s.laptop.require("ip -brief -4 address; ip -4 route show table all; ip rule; ip -6 rule; ! command -v nft || nft list ruleset; cat /etc/resolv.conf")
}

func TestTunnelFollowsPolicyAndLeavesNothingBehind(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	scanner := s.newMachine("scanner", s.laptop, "192.168.50", "nameserver 198.18.0.2\n")
	s.laptop.require("echo 1 > /proc/sys/net/ipv4/ip_forward")
	original := s.describeNetwork()
	s.startSiteHost()
	tunnel := s.startTunnel("tunnel")

	waitUntil(t, convergenceTimeout, "a job is printed", func() error { return s.checkPrinting(s.laptop, "label.site12.example") })
	for _, printer := range []string{"10.20.0.5", "10-20-0-5.lan.holdfast.internal"} {
		requireNoError(t, s.checkPrinting(s.laptop, printer))
	}
	requireNoError(t, s.checkPrinting(scanner, "label.site12.example"))
	requireNoError(t, s.laptop.checkOutput("getent hosts www.example", "192.0.2.80"))
	requireNoError(t, s.laptop.checkOutput("ip route get "+clusterIP+" ipproto tcp dport 7001", "dev eth0"))
	for _, destination := range []string{"10.20.0.5/9101", "10.20.0.5/9102", "clock.holdfast.internal/123"} {
		requireNoError(t, s.laptop.checkOutput("! echo job > /dev/tcp/"+destination, "Connection refused"))
	}

	s.applyManifest(`{"kind": "Service", "name": "lan", "attributes": ["warehouse"], "addresses": ["10.20.0.5", "new.example"]}`).requireExit(0)
	waitUntil(t, convergenceTimeout, "the added name works", func() error {
		if err := s.laptop.checkOutput("getent hosts new.example", "198.1"); err != nil {
			return err
		}
		return s.checkPrinting(s.laptop, "new.example")
	})
	requireNoError(t, s.laptop.checkOutput("getent hosts label.site12.example", "192.0.2.80"))
	// The routes change just after the answers.
	waitUntil(t, exchangeTimeout, "the removed subnet has no route", func() error { return s.laptop.checkOutput("ip route get 10.20.0.6", "dev eth0") })

	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte(laptopResolvConf), 0))
	waitUntil(t, convergenceTimeout, "names resolve after resolv.conf was rewritten", func() error { return s.laptop.checkOutput("getent hosts new.example", "198.1") })
	cachedAddress := strings.Fields(s.laptop.require("getent hosts new.example"))[0]
	tunnel.Kill()
	waitUntil(t, convergenceTimeout, "the killed tunnel has left resolv.conf as it was", func() error {
		return checkCondition(s.laptop.require("cat /etc/resolv.conf") == laptopResolvConf, "resolv.conf differs")
	})
	s.removeTunnel()
	waitUntil(t, convergenceTimeout, "the removed tunnel has left nothing", func() error {
		actual := s.describeNetwork()
		return checkCondition(actual == original, "network = %s\nexpected %s", actual, original)
	})

	tunnel = s.startTunnel("restarted", "--dns-listen", "127.0.0.1:5353")
	requireNoError(t, s.checkPrinting(s.laptop, cachedAddress))
	requireNoError(t, s.laptop.checkOutput("getent hosts new.example", "192.0.2.80"))
	tunnel.Stop()
	s.startTunnel("stopped").Stop()
	s.removeTunnel()
	if actual := s.describeNetwork(); actual != original {
		t.Errorf("network = %s\nexpected %s", actual, original)
	}
}

func TestSiteBehindHTTPProxy(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	listener, err := net.Listen("tcp", "10.99.1.1:3128")
	requireNoError(t, err)
	defer listener.Close()
	go func() { _ = http.Serve(listener, http.HandlerFunc(serveConnect)) }()
	s.laptop.require("ip route del default")
	s.startSiteHost()

	// The laptop is a site's router and its only device. Both reach the cluster through the proxy alone.
	s.applyManifest(`
{"kind": "Router", "name": "site-12", "region": "east"}
{"kind": "Policy", "name": "site-12", "action": "use_router", "identities": {"names": ["scanner"]}, "routers": {"names": ["site-12"]}}
`).requireExit(0)
	t.Setenv("HTTPS_PROXY", "http://10.99.1.1:3128")
	token := decodeOutput[tokenDocument](s.runAsAdmin("enrollment", "create", "--for", "site-12")).Token
	s.laptop.require(binaryPath + " router init --token " + token + " --out site-12 --address 10.99.1.2:7444")
	s.laptop.start("site-12", binaryPath, "router", "run", "--config", "site-12/router.yaml")
	for _, router := range []string{"edge-1", "site-12"} {
		tunnel := s.startTunnel("tunnel-"+router, "--router", router)
		waitUntil(t, convergenceTimeout, "a job is printed through "+router, func() error { return s.checkPrinting(s.laptop, "label.site12.example") })
		tunnel.Stop()
	}
}

// serveConnect is an HTTP proxy that reaches only the cluster.
func serveConnect(writer http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodConnect || !strings.HasPrefix(request.Host, clusterIP+":") {
		writer.WriteHeader(http.StatusForbidden)
		return
	}
	server, err := net.Dial("tcp", request.Host)
	if err != nil {
		writer.WriteHeader(http.StatusBadGateway)
		return
	}
	defer server.Close()
	client, _, _ := http.NewResponseController(writer).Hijack()
	_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
	go func() {
		defer client.Close()
		_, _ = io.Copy(client, server)
	}()
	_, _ = io.Copy(server, client)
}
