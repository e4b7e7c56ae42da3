package e2e

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
)

// wireTap captures the laptop's uplink. Whatever it sees has left the machine in clear.
type wireTap struct {
	site   *site
	socket *os.File
}

var plaintextPattern = regexp.MustCompile(`PLAINTEXT<([ -~]*?)>`)

func formatPlaintext(description string) []byte { return []byte("PLAINTEXT<" + description + ">") }

func (s *site) startWireTap() *wireTap {
	link, err := net.InterfaceByName("laptop")
	requireNoError(s.t, err)
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	requireNoError(s.t, err)
	anyProtocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	requireNoError(s.t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 64<<20))
	requireNoError(s.t, unix.Bind(descriptor, &unix.SockaddrLinklayer{Protocol: anyProtocol, Ifindex: link.Index}))
	tap := &wireTap{s, os.NewFile(uintptr(descriptor), "tap")}
	s.t.Cleanup(func() { tap.socket.Close() })
	return tap
}

// requirePlaintexts takes the sorted descriptions that were sent in clear since the last call.
// It reads up to a datagram that it sends last, which also shows that the capture works.
func (w *wireTap) requirePlaintexts(expected ...string) {
	t := w.site.t
	t.Helper()
	marker := fmt.Sprint("END-OF-CAPTURE-", time.Now().UnixNano())
	w.site.laptop.require("echo " + marker + " > /dev/udp/10.99.1.1/9")
	_ = w.socket.SetReadDeadline(time.Now().Add(convergenceTimeout))
	var actual []string
	for buffer, size := make([]byte, 1<<16), 0; !bytes.Contains(buffer[:size], []byte(marker)); {
		var err error
		size, err = w.socket.Read(buffer)
		requireNoError(t, err)
		for _, match := range plaintextPattern.FindAllSubmatch(buffer[:size], -1) {
			actual = append(actual, string(match[1]))
		}
	}
	slices.Sort(actual)
	if actual = slices.Compact(actual); !slices.Equal(actual, expected) {
		t.Errorf("sent in clear: %q, expected %q", actual, expected)
	}
}

// dialFromPort is dial with a source port, and any network that has ports.
func (r route) dialFromPort(network string, sourcePort int, port string) (conn net.Conn, err error) {
	dialer := net.Dialer{Timeout: exchangeTimeout, LocalAddr: &net.TCPAddr{IP: net.ParseIP(r.source), Port: sourcePort}}
	if network == "udp" {
		dialer.LocalAddr = &net.UDPAddr{IP: net.ParseIP(r.source), Port: sourcePort}
	}
	r.machine.enter(func() error {
		conn, err = dialer.Dial(network, net.JoinHostPort(r.destination, port))
		return nil
	})
	return conn, err
}

// sendPlaintext sends "NETWORK/PORT to DESTINATION", unless the connect fails.
func (r route) sendPlaintext(network string, sourcePort int, port string) {
	if conn, err := r.dialFromPort(network, sourcePort, port); err == nil {
		_, _ = conn.Write(formatPlaintext(network + "/" + port + " to " + r.destination))
		conn.Close()
	}
}

// acceptInClear serves a port in the test's own network, so that a client which reaches it goes on to send.
func acceptInClear(t *testing.T, hostPort string) {
	listener, err := net.Listen("tcp", hostPort)
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() { _ = http.Serve(listener, nil) }()
}

func TestStoppedTunnelSendsNothingInClearAfterFlushedRuleset(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	acceptInClear(t, ":80")
	s.laptop.startEchoServers("")
	// An earlier release has left this rule.
	s.laptop.require("ip rule add priority 5192 iif lo ipproto udp sport 1-32767 goto 5196")
	s.startTunnel("tunnel", "--udp-server", echoPort).Stop()
	// That process would restore the firewall.
	killResolverGroup(t)
	s.laptop.require("nft flush ruleset")
	tap := s.startWireTap()
	for _, current := range s.listOutboundRoutes() {
		for _, network := range []string{"tcp", "udp"} {
			for _, sourcePort := range []int{0, 800, 65535} {
				current.sendPlaintext(network, sourcePort, "80")
			}
			if current.machine == s.scanner {
				current.sendPlaintext(network, 7, "80")
			}
		}
	}
	const echoRequestType = 8
	for _, protocol := range []string{"icmp", "47", "50"} {
		s.laptop.enter(func() error {
			socket, err := net.ListenPacket("ip4:"+protocol, "10.99.1.2")
			if err == nil {
				_, _ = socket.WriteTo(append([]byte{echoRequestType, 0}, formatPlaintext(protocol)...), &net.IPAddr{IP: net.ParseIP(coveredIPv4)})
				socket.Close()
			}
			return err
		})
	}
	tap.requirePlaintexts()
	waitForEchoes(t, "servers without the firewall", []route{{nil, coveredIPv4, "10.99.1.2"}, {nil, coveredIPv6, "fd99::2"}})
	s.laptop.require(binaryPath + " --identity " + s.AdminIdentity + " get services")
}

// See journal/tunnel-exemptions.md.
func TestResolverRestoresFirewallOfStoppedTunnel(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	s.laptop.startEchoServers("")
	s.startTunnel("tunnel", "--udp-server", echoPort).Stop()
	server, err := net.ListenPacket("udp", coveredIPv4+":9")
	requireNoError(t, err)
	defer server.Close()
	isLeaking := func() bool {
		s.laptop.enter(func() error {
			bindToDevice := func(_, _ string, socket syscall.RawConn) error {
				return socket.Control(func(descriptor uintptr) { _ = syscall.BindToDevice(int(descriptor), "eth0") })
			}
			if conn, err := (&net.Dialer{Control: bindToDevice}).Dial("udp", coveredIPv4+":9"); err == nil {
				_, _ = conn.Write([]byte("payload"))
				conn.Close()
			}
			return nil
		})
		_ = server.SetReadDeadline(time.Now().Add(exchangeTimeout))
		_, _, err := server.ReadFrom(make([]byte, 8))
		return err == nil
	}
	if isLeaking() {
		t.Fatal("a socket that is bound to an interface sends in clear although the firewall is intact")
	}
	s.laptop.require("nft flush ruleset")
	waitUntil(t, convergenceTimeout, "the firewall is restored", func() error { return s.laptop.checkOutput("nft list table inet holdfast-holdfast0", "") })
	if isLeaking() {
		t.Error("a socket that is bound to an interface sends in clear after nft flush ruleset")
	}
	waitForEchoes(t, "servers behind the restored firewall", []route{{nil, coveredIPv4, "10.99.1.2"}, {nil, coveredIPv6, "fd99::2"}})
}

func TestStrictReversePathFilterAdmitsRouterThatOnlyOtherTunnelCovers(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	s.startTunnel("first")
	// This identity may dial nothing.
	s.laptop.start("second", binaryPath, "tunnel", "--identity", s.resolveIdentity("server"), "--interface", "holdfast1", "--range", "100.100.0.0/16")
	s.waitForLog("second", "intercepting")
	waitForEchoes(t, "both run", s.listOutboundRoutes())
}

func TestStrictReversePathFilterAdmitsCoveredNeighbor(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	// The service covers the laptop's next hop, whose ARP requests it must still answer.
	s.applyManifest(`{"kind": "Service", "name": "hop", "attributes": ["warehouse"], "addresses": ["10.99.1.1"]}`).requireExit(0)
	s.laptop.startEchoServers("10.99.1.2")
	s.startTunnel("tunnel", "--udp-server", echoPort)
	requireNoError(t, s.laptop.checkOutput("ip route get 10.99.1.1", "dev holdfast0"))
	runShell(t, "ip neighbor flush dev laptop")
	waitForEchoes(t, "from the next hop", []route{{nil, "10.99.1.1", "10.99.1.2"}})
}

// checkOlderFlows opens flows from the laptop and the scanner, and then starts the tunnel.
// The server speaks first after that, and is then covered.
func checkOlderFlows(t *testing.T, shouldRestart bool) {
	s := startGatewaySite(t)
	type flow struct {
		description string
		client      net.Conn
		server      io.Writer
	}
	var flows []flow
	for serverPort, clientPort := range map[string]int{"5000": 0, "65000": 0, "123": 123, "65001": 800} {
		listener, err := net.Listen("tcp", coveredIPv4+":"+serverPort)
		requireNoError(t, err)
		defer listener.Close()
		socket, err := net.ListenPacket("udp", coveredIPv4+":"+serverPort)
		requireNoError(t, err)
		defer socket.Close()
		for _, machine := range []*machine{s.laptop, s.scanner} {
			for _, network := range []string{"tcp", "udp"} {
				client, err := route{machine, "", coveredIPv4}.dialFromPort(network, clientPort, serverPort)
				requireNoError(t, err)
				defer client.Close()
				var server io.Writer = datagramWriter{socket, client.LocalAddr()}
				if network == "tcp" {
					accepted, err := listener.Accept()
					requireNoError(t, err)
					defer accepted.Close()
					requireNoError(t, cmp.Or(accepted.(*net.TCPConn).SetKeepAlive(false), client.(*net.TCPConn).SetKeepAlive(false)))
					server = accepted
				}
				flows = append(flows, flow{fmt.Sprint(network, " from ", client.LocalAddr(), " to ", serverPort), client, server})
			}
		}
	}
	s.applyManifest(`{"kind": "Service", "name": "lan", "attributes": ["warehouse"]}`).requireExit(0)
	if shouldRestart {
		s.startTunnel("first").Stop()
	}
	s.startTunnel("tunnel")
	waitUntil(t, convergenceTimeout, "the server is not covered", func() error { return s.laptop.checkOutput("ip route get "+coveredIPv4, "dev eth0") })
	for _, current := range flows {
		_, _ = current.server.Write([]byte("tick"))
		_ = current.client.SetDeadline(time.Now().Add(convergenceTimeout))
		_, err := current.client.Read(make([]byte, 4))
		requireNoError(t, err)
	}
	s.applyManifest(dualStackManifest).requireExit(0)
	waitForEchoes(t, "covered", s.listOutboundRoutes()[1:2])
	tap := s.startWireTap()
	for _, current := range flows {
		_, _ = current.client.Write(formatPlaintext(current.description))
	}
	tap.requirePlaintexts()
}

type datagramWriter struct {
	socket      net.PacketConn
	destination net.Addr
}

func (w datagramWriter) Write(payload []byte) (int, error) {
	return w.socket.WriteTo(payload, w.destination)
}

func TestFlowsThatAreOlderThanTunnelSendNothingInClear(t *testing.T) {
	if enterNamespaces(t) {
		checkOlderFlows(t, false)
	}
}

func TestEarlyRestartKeepsOlderFlowsOutOfClear(t *testing.T) {
	if enterNamespaces(t) {
		checkOlderFlows(t, true)
	}
}

func TestOnlyDeclaredUDPServerAnswersCoveredAddress(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	s.laptop.require("echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter")
	s.startTunnel("tunnel", "--udp-server", "64000-65000")
	tap := s.startWireTap()
	client, err := net.ListenPacket("udp", coveredIPv4+":20000")
	requireNoError(t, err)
	defer client.Close()
	for ip, machine := range map[string]*machine{"10.99.1.2": s.laptop, "192.168.50.2": s.scanner} {
		for _, port := range []uint16{65000, 65001, 500} {
			server := machine.listenPacket(fmt.Sprint(":", port))
			_, _ = client.WriteTo([]byte("ask"), net.UDPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(ip), port)))
			_ = server.SetReadDeadline(time.Now().Add(convergenceTimeout))
			_, peer, err := server.ReadFrom(make([]byte, 8))
			requireNoError(t, err)
			_, _ = server.WriteTo(formatPlaintext(fmt.Sprint(ip, ":", port)), peer)
		}
	}
	for range 2 {
		buffer := make([]byte, 100)
		_ = client.SetReadDeadline(time.Now().Add(convergenceTimeout))
		size, sender, err := client.ReadFrom(buffer)
		requireNoError(t, cmp.Or(err, checkCondition(bytes.Equal(buffer[:size], formatPlaintext(fmt.Sprint(sender))), "%s sent %q", sender, buffer[:size])))
	}
	// A client on a declared port is still carried.
	for _, current := range s.listOutboundRoutes() {
		conn, err := current.dialFromPort("udp", 64000, echoPort)
		requireNoError(t, err)
		waitUntil(t, convergenceTimeout, "a client on a declared port is echoed", func() error { return exchange(conn, 10) })
		conn.Close()
	}
	tap.requirePlaintexts("10.99.1.2:65000", "192.168.50.2:65000")
	s.waitForLog("tunnel", "--udp-server")
}

func TestNewListenerAnswersCoveredAddress(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	tunnel := s.startTunnel("tunnel")
	connect := func(port string) error {
		conn, err := route{nil, coveredIPv4, "10.99.1.2"}.dial("tcp", port)
		if err == nil {
			conn.Close()
		}
		return err
	}
	s.laptop.listen(":2201")
	waitUntil(t, convergenceTimeout, "the strict reverse path filter accepts a new listener's client", func() error { return connect("2201") })
	// The paused tunnel adds no rule.
	s.laptop.require("echo 2 > /proc/sys/net/ipv4/conf/all/rp_filter")
	tunnel.Pause()
	s.laptop.listen(":2203")
	requireNoError(t, connect("2203"))
	tunnel.Resume()
}

// startAnnouncedRouter runs a router for the scanner that listens at one address and announces another.
func (s *site) startAnnouncedRouter(name, announced, listening string) {
	s.applyManifest(fmt.Sprintf(`{"kind": "Router", "name": %q, "region": "east"}
{"kind": "Policy", "name": %[1]q, "action": "use_router", "identities": {"names": ["scanner"]}, "routers": {"names": [%[1]q]}}`, name)).requireExit(0)
	token := decodeOutput[tokenDocument](s.runAsAdmin("enrollment", "create", "--for", name)).Token
	runHoldfast(s.t, "router", "init", "--token", token, "--out", s.resolvePath(name), "--address", announced).requireExit(0)
	config := regexp.MustCompile(`(?m)^listen:.*`).ReplaceAllString(s.readFile(name+"/router.yaml"), "listen: "+listening)
	requireNoError(s.t, os.WriteFile(s.resolvePath(name+"/router.yaml"), []byte(config), 0))
	startProcess(s.t, s.resolvePath("logs/"+name+".log"), binaryPath, "router", "run", "--config", s.resolvePath(name+"/router.yaml"))
	// The tunnel may ask any controller for the directory, and its next lookup can take longer than convergenceTimeout.
	for index := range s.Controllers {
		s.waitForLog(name, fmt.Sprintf("controller_id=%d log_index=", index+1))
	}
}

func TestRouterAtCoveredAddressIsExemptOnlyAtDeclaredPort(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	acceptInClear(t, ":80")
	s.startTunnel("tunnel").Stop()
	const routerAddress = coveredIPv4 + ":7500"
	s.startAnnouncedRouter("other", routerAddress, routerAddress)
	tap := s.startWireTap()
	sendPlaintexts := func() {
		// The gateway's strict reverse path filter must not hide a leak, or stop the tunnel's own connection.
		waitForEchoes(t, "through the covered router", s.listOutboundRoutes())
		for _, current := range s.listOutboundRoutes()[:3] {
			for _, network := range []string{"tcp", "udp"} {
				current.sendPlaintext(network, 0, "80")
				current.sendPlaintext(network, 0, "7500")
			}
		}
		// A controller is exempt without a declaration, but only at its port.
		route{s.laptop, "", clusterIP}.sendPlaintext("tcp", 0, "80")
		route{s.laptop, "", clusterIP}.sendPlaintext("tcp", 0, "7001")
	}
	tunnel := s.startTunnel("undeclared", "--router", "other")
	s.waitForLog("undeclared", `--exempt" address=`+routerAddress)
	sendPlaintexts()
	tap.requirePlaintexts("tcp/7001 to " + clusterIP)
	tunnel.Stop()

	tunnel = s.startTunnel("declared", "--router", "other", "--exempt", routerAddress)
	sendPlaintexts()
	tap.requirePlaintexts("tcp/7001 to "+clusterIP, "tcp/7500 to "+coveredIPv4)
	tunnel.Stop()
	for _, current := range s.listOutboundRoutes()[:3] {
		conn, err := current.dial("tcp", "7500")
		requireNoError(t, err)
		conn.Close()
	}

	s.startTunnel("withdrawn", "--router", "other")
	sendPlaintexts()
	tap.requirePlaintexts("tcp/7001 to " + clusterIP)
}

func TestAddedControllerBecomesExemptWithoutNewServices(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	s.startTunnel("tunnel")
	added := s.newNode("controller", "c6", clusterIP+":7006")
	s.runAsAdmin("cluster", "add", "--member", "c6,west,"+added.API, "--metrics-listen", "off",
		"--root-key", s.resolvePath("root-key.pem"), "--out", s.directory).requireExit(0)
	s.startNodes(added)
	waitUntil(t, convergenceTimeout, "the laptop reaches the added controller", func() error {
		// This command updates the controllers in the tunnel's identity file.
		s.runAs("scanner", "services")
		_, err := s.laptop.run(binaryPath + " --identity " + s.AdminIdentity + " get services --controller " + added.API)
		return err
	})
}

func TestCoveredNameServerIsExemptOnlyForDNS(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	acceptInClear(t, ":80")
	socket, err := net.ListenPacket("udp", coveredIPv4+":53")
	requireNoError(t, err)
	serveDNS(t, socket, "192.0.2.83")
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte("nameserver "+coveredIPv4+"\n"), 0))
	tunnel := s.startTunnel("tunnel")
	tap := s.startWireTap()
	for _, stopTunnel := range []func(){func() {}, func() { tunnel.Stop() }} {
		stopTunnel()
		waitUntil(t, convergenceTimeout, "an uncovered name resolves", func() error { return s.laptop.checkOutput("getent hosts www.example", "192.0.2.83") })
		for _, current := range s.listOutboundRoutes()[:3] {
			current.sendPlaintext("tcp", 0, "80")
			current.sendPlaintext("udp", 0, "9")
		}
		tap.requirePlaintexts()
	}
}

func TestRouterExemptsNoNameOrAddressByListingIt(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	const namedRouterIP, namedRouter = "10.20.0.253", "edge.site12.example:7503"
	runShell(t, "ip address add "+namedRouterIP+"/32 dev lo")
	socket, err := net.ListenPacket("udp", "[fd99::1]:53")
	requireNoError(t, err)
	serveDNS(t, socket, namedRouterIP)
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte("nameserver fd99::1\n"), 0))
	// This ruleset overwrites the mark of the tunnel's own connections.
	s.laptop.require("! command -v nft || nft 'table inet own { chain sent { type route hook output priority -150; tcp dport 400-8000 meta mark set 1; }; }'")
	acceptInClear(t, ":7500")
	s.startAnnouncedRouter("liar-1", coveredIPv4+":7500", clusterIP+":7501")
	s.startAnnouncedRouter("liar-2", "label.site12.example:7500", clusterIP+":7502")
	s.startAnnouncedRouter("named", namedRouter, namedRouterIP+":7503")
	tunnel := s.startTunnel("tunnel")
	waitUntil(t, convergenceTimeout, "the identity file lists the announced addresses", func() error {
		credentials, err := pki.LoadCredentials(s.resolveIdentity("scanner"))
		return cmp.Or(err, checkCondition(err != nil || len(credentials.Routers) == 5, "credentials = %+v", credentials))
	})
	tap := s.startWireTap()
	// Each start finds this router's name and address covered, before the tunnel has reached it.
	for _, flags := range [][]string{nil, {"--exempt", namedRouter}} {
		tunnel.Stop()
		tunnel = s.startTunnel(fmt.Sprint("restarted-", len(flags)), append(flags, "--router", "named")...)
		waitForEchoes(t, "through a covered router", s.listOutboundRoutes())
		s.laptop.require("for server in " + coveredIPv4 + "/7500 label.site12.example/7500 edge.site12.example/7500 edge.site12.example/7503; " +
			`do echo "PLAINTEXT<$server>" > /dev/tcp/$server || true; done`)
		if flags == nil {
			tap.requirePlaintexts()
		} else {
			tap.requirePlaintexts(strings.Replace(namedRouter, ":", "/", 1))
		}
	}
}
