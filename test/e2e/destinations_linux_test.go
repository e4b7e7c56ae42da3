package e2e

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"golang.org/x/net/proxy"
)

const tiedService = `{"kind": "Service", "name": "other-lan", "attributes": ["%s"],
 "addresses": ["*.site12.example", "10.20.0.0/24"], "ports": ["tcp/9100-9101", "udp/53"]}`

// exchangeThroughSOCKS5 verifies one echo from destination.
func exchangeThroughSOCKS5(proxyAddress, destination string) error {
	dialer, err := proxy.SOCKS5("tcp", proxyAddress, nil, &net.Dialer{Timeout: connectTimeout})
	if err != nil {
		return err
	}
	conn, err := dialer.Dial("tcp", destination)
	if err != nil {
		return err
	}
	defer conn.Close()
	return exchangePayload(conn, []byte("label"), connectTimeout)
}

func checkErrorText(err error, substring string) error {
	return checkCondition(err != nil && strings.Contains(err.Error(), substring), "error = %v, expected %q", err, substring)
}

func TestTunnelRefusesDestinationOfTwoServices(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	s.startSiteHost()
	s.startTunnel("tunnel")
	waitUntil(t, convergenceTimeout, "a job is printed", func() error { return s.checkPrinting(s.laptop, "10.20.0.5") })

	s.applyManifest(fmt.Sprintf(tiedService, "warehouse")).requireExit(0)
	s.waitForLog("tunnel", "service_count=4")
	for _, printer := range []string{"10.20.0.5", "label.site12.example"} {
		requireNoError(t, s.laptop.checkOutput("! echo job > /dev/tcp/"+printer+"/9100", "Connection refused"))
	}
	requireNoError(t, s.laptop.checkOutput("exec 3<> /dev/udp/10.20.0.53/53; echo query >&3; ! timeout 5 cat <&3", "Connection refused"))
	for _, name := range []string{"10-20-0-5", "label.site12.example", "10-20-0-53"} {
		s.waitForLog("tunnel", "services lan and other-lan: select one with ADDRESS.SERVICE.holdfast.internal, such as "+name+".lan.holdfast.internal")
	}
	requireNoError(t, s.laptop.checkOutput("ip route get 10.20.0.5", "dev holdfast0"))
	requireNoError(t, s.checkPrinting(s.laptop, "10-20-0-5.lan.holdfast.internal"))

	s.applyManifest(fmt.Sprintf(tiedService, "other-warehouse")).requireExit(0)
	waitUntil(t, convergenceTimeout, "the tie has ended", func() error { return s.checkPrinting(s.laptop, "10.20.0.5") })
}

// startForwardingSite hosts the service lan, which covers an echo server on 127.0.0.1, and returns that server's port.
func (c *cluster) startForwardingSite() (port string) {
	_, port, _ = net.SplitHostPort(startEchoServer(c.t, "127.0.0.1:0").Addr().String())
	c.applyManifest(`{"kind": "Service", "name": "lan", "attributes": ["warehouse"], "addresses": ["127.0.0.0/30"]}`).requireExit(0)
	c.startBackground("site-host", "host", "--identity", c.resolveIdentity("server"), "--service", "lan", "--forward")
	c.waitForLog("site-host", "hosting service=lan")
	return port
}

func TestTieIsRefusedAndReported(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	port := c.startForwardingSite()
	destination, proxyAddress := "127.0.0.1:"+port, c.startListener("scanner", "proxy", "--socks5")
	const rival = `{"kind": "Service", "name": "other-lan", "attributes": ["%s"], "addresses": ["127.0.0.0/30"]}`
	const warning = "services lan and other-lan cover 127.0.0.0/30 equally"

	separate := c.applyManifest(fmt.Sprintf(rival, "other-warehouse")).requireExit(0)
	for _, result := range []commandResult{separate, c.runAsAdmin("cluster", "status")} {
		requireNoError(t, checkCondition(!strings.Contains(result.Stdout, "other-lan"), "a tie that no identity meets is reported: %s", result.Stdout))
	}
	waitUntil(t, convergenceTimeout, "lan answers", func() error { return exchangeThroughSOCKS5(proxyAddress, destination) })

	c.applyManifest(fmt.Sprintf(rival, "warehouse"), "--dry-run").requireExit(0).requireOutput(warning)
	c.applyManifest(fmt.Sprintf(rival, "warehouse")).requireExit(0).requireOutput(warning, "identity scanner")
	waitUntil(t, convergenceTimeout, "the tie is refused", func() error {
		return checkErrorText(exchangeThroughSOCKS5(proxyAddress, destination), "connection refused")
	})
	c.waitForLog("proxy-scanner", "services lan and other-lan")
	requireNoError(t, exchangeThroughSOCKS5(proxyAddress, "127-0-0-1.lan.holdfast.internal:"+port))
	c.runAsAdmin("cluster", "status").requireOutput(warning)
	c.runAsAdmin("explain", "scanner", destination).requireOutput("tied_services", "services lan and other-lan")
	c.runAs("scanner", "ping", destination).requireExit(2).requireOutput("services lan and other-lan")
}

func TestBadUsageIsNoDenial(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	port := c.startForwardingSite()
	c.startEchoService()
	for _, target := range []string{"127.0.0.1:" + port, "127-0-0-1.lan.holdfast.internal:" + port, "wms:80", "wms.holdfast.internal"} {
		c.runAs("scanner", "ping", target, "--count", "1").requireExit(0)
	}
	for target, expected := range map[string]string{
		"lan": "HOST:PORT", "lan:" + port: "HOST:PORT", "127.0.0.1": "HOST:PORT", "udp://127.0.0.1:53": "port", "wms:0": "port", "http://wms/": "scheme",
	} {
		c.runAs("scanner", "ping", target).requireExit(2).requireOutput(expected)
	}
	c.runAs("visitor", "ping", "wms").requireOutput("PERMISSION_DENIED")
	for _, service := range []string{"wms:80", "http://wms"} {
		c.runAs("server", "host", "--service", service, "--target", "127.0.0.1:"+port).requireExit(2).requireOutput("--service")
		c.runAs("scanner", "proxy", "--service", service, "--listen", c.ports.NextAddress()).requireExit(2).requireOutput("--service")
	}
	c.startListener("scanner", "proxy", "--service", "lan")
	c.waitForLog("proxy-scanner", "INVALID_ARGUMENT")
}

func TestServiceNameMayHavePort(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	const service = `{"kind": "Service", "name": "db:5432", "attributes": ["%s"]}`
	c.applyManifest(fmt.Sprintf(service, "unused")).requireExit(0)
	proxyAddress := c.startListener("scanner", "proxy", "--service", "db:5432")
	c.waitForLog("proxy-scanner", "no policy lets this identity dial it")

	c.applyManifest(fmt.Sprintf(service, "warehouse")).requireExit(0)
	target := startEchoServer(t, "127.0.0.1:0").Addr().String()
	c.startBackground("db-host", "host", "--identity", c.resolveIdentity("server"), "--service", "db:5432", "--target", target)
	waitUntil(t, convergenceTimeout, "the proxy serves the service", func() error {
		conn, err := net.Dial("tcp", proxyAddress)
		if err != nil {
			return err
		}
		defer conn.Close()
		return exchangePayload(conn, []byte("query"), connectTimeout)
	})
	c.applyLargeList()
	c.runAs("scanner", "ping", "db:5432", "--count", "1").requireExit(0)
}

// applyLargeList grants the scanner services whose list exceeds a frame of 4 MiB.
func (c *cluster) applyLargeList() {
	var manifest strings.Builder
	label := strings.Repeat("x", 60)
	for service := range 400 {
		addresses := make([]string, 60)
		for index := range addresses {
			addresses[index] = fmt.Sprintf(`"h%d-%d.%s.%[3]s.%[3]s.example"`, service, index, label)
		}
		fmt.Fprintf(&manifest, `{"kind": "Service", "name": "bulk-%d", "attributes": ["warehouse"], "addresses": [%s]}`+"\n", service, strings.Join(addresses, ","))
	}
	c.applyManifest(manifest.String()).requireExit(0)
}

func TestProxyServesListBeyondOneFrame(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	c.applyLargeList()
	// The service of these addresses has the greatest ID, so it is in the last page.
	port := c.startForwardingSite()
	c.startHost("127.0.0.1:" + port)
	proxyAddress := c.startListener("scanner", "proxy", "--socks5")
	for _, destination := range []string{"wms:80", "127.0.0.1:" + port, "127-0-0-1.lan.holdfast.internal:" + port} {
		waitUntil(t, convergenceTimeout, "the proxy serves "+destination, func() error { return exchangeThroughSOCKS5(proxyAddress, destination) })
	}
	c.runAs("scanner", "ping", "127.0.0.1:"+port, "--count", "1").requireExit(0)
	c.runAs("scanner", "services").requireOutput("bulk-0", "lan")
}

func TestTunnelInterceptsListBeyondOneFrame(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	s.startSiteHost()
	tunnel := s.startTunnel("tunnel")
	s.applyLargeList()
	s.applyManifest(`{"kind": "Service", "name": "later", "attributes": ["warehouse"], "addresses": ["10.77.0.1"]}`).requireExit(0)
	waitUntil(t, convergenceTimeout, "the new address is intercepted", func() error { return s.laptop.checkOutput("ip route get 10.77.0.1", "dev holdfast0") })
	waitUntil(t, convergenceTimeout, "a job is printed", func() error { return s.checkPrinting(s.laptop, "10.20.0.5") })
	tunnel.Kill()
	s.laptop.start("restarted", binaryPath, "tunnel", "--identity", s.resolveIdentity("scanner"))
	s.waitForLog("restarted", "intercepting")
	requireNoError(t, s.laptop.checkOutput("ip route get 10.20.0.5", "dev holdfast0"))
	waitUntil(t, convergenceTimeout, "a job is printed", func() error { return s.checkPrinting(s.laptop, "label.site12.example") })
}
