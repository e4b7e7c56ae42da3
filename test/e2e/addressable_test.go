package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"
)

// addressableManifest lets the identity scanner reach two of three handhelds, of which the third never starts.
const addressableManifest = `
{"kind": "Identity", "name": "handheld-1", "attributes": ["handheld"]}
{"kind": "Identity", "name": "handheld-2", "attributes": ["handheld"]}
{"kind": "Identity", "name": "handheld-3", "attributes": ["handheld"]}
{"kind": "Service", "name": "status", "attributes": ["support"], "addressable": true, "ports": ["tcp/80", "udp/80"]}
{"kind": "Service", "name": "ssh", "attributes": ["support"], "addressable": true, "ports": ["tcp/22"]}
{"kind": "Service", "name": "labels", "attributes": ["support"], "addressable": true, "ports": ["tcp/9100"]}
{"kind": "Policy", "name": "handhelds-bind", "action": "bind", "identities": {"any_of": ["handheld"]}, "services": {"any_of": ["support"]}}
{"kind": "Policy", "name": "support-dials", "action": "dial", "identities": {"names": ["scanner", "handheld-2"]}, "services": {"any_of": ["support"]}}
`

var runningHandhelds = []string{"handheld-1", "handheld-2"}

func (c *cluster) applyAddressableManifest() {
	c.applyManifest(addressableManifest).requireExit(0)
	for _, name := range append([]string{"handheld-3"}, runningHandhelds...) {
		c.enroll(name)
	}
}

// startNameServer answers each HTTP request with name.
func startNameServer(t *testing.T, name string) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, name) }))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func (c *cluster) startStatusHost(name string, flags ...string) {
	c.startBackground(name, append([]string{"host", "--identity", c.resolveIdentity(name), "--service", "status", "--target", startNameServer(c.t, name)}, flags...)...)
}

func checkAnsweringHost(t *testing.T, expected string, arguments ...string) error {
	var body bytes.Buffer
	if err := runCurl(t, &body, arguments...); err != nil {
		return err
	}
	if body.String() != expected {
		t.Fatalf("curl %v has reached %q, expected %q", arguments, &body, expected)
	}
	return nil
}

func TestCommandsReachNamedHostsWithoutQuorum(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	c.applyAddressableManifest()
	c.applyManifest(`{"kind": "Service", "name": "bad", "addressable": true, "addresses": ["a.example"]}`).requireExit(exitInvalidArgument).requireOutput("takes no addresses")
	c.applyManifest(`{"kind": "Terminator", "name": "bad", "service": "ssh", "router": "edge-1", "target": "127.0.0.1:1"}`).
		requireExit(exitInvalidArgument).requireOutput("cannot serve the addressable service")
	c.waitForVoters(len(c.Controllers))
	killNodes(c.Controllers[:3]...)
	datagramServer, err := net.ListenPacket("udp", "127.0.0.1:0")
	requireNoError(t, err)
	defer datagramServer.Close()
	c.startStatusHost("handheld-1", "--router", "edge-2", "--target", "udp://"+datagramServer.LocalAddr().String())
	// This process hosts and dials.
	peerAddress := c.startListener("handheld-2", "proxy", "--service", "status", "--host", "handheld-1", "--serve", "status="+startNameServer(t, "handheld-2"))
	socksAddress, httpAddress := c.startListener("scanner", "proxy", "--socks5", "--router", "edge-1"), c.startListener("scanner", "proxy", "--http")
	for _, name := range runningHandhelds {
		url := "http://" + name + ".status.holdfast.internal/"
		fixedAddress := c.startListener("scanner", "proxy", "--service", "status", "--host", name)
		waitUntil(t, convergenceTimeout, name+" has bound", func() error { return checkAnsweringHost(t, name, "http://"+fixedAddress) })
		for range 5 {
			requireNoError(t, checkAnsweringHost(t, name, "--proxy", "socks5h://"+socksAddress, url))
			requireNoError(t, checkAnsweringHost(t, name, "--proxy", "http://"+httpAddress, url))
		}
		c.runAs("scanner", "ping", "-c", "1", "status", "--host", name).requireExit(0)
		c.runAs("scanner", "ping", "-c", "1", name+".status.holdfast.internal").requireExit(0)
	}
	requireNoError(t, checkAnsweringHost(t, "handheld-1", "http://"+peerAddress))
	datagramAddress := c.ports.NextAddress()
	c.startBackground("proxy-udp", "proxy", "--identity", c.resolveIdentity("scanner"), "--service", "status", "--host", "handheld-1", "--listen", "udp://"+datagramAddress)
	sender, err := net.Dial("udp", datagramAddress)
	requireNoError(t, err)
	defer sender.Close()
	waitUntil(t, convergenceTimeout, "a datagram reaches handheld-1", func() error {
		_, _ = io.WriteString(sender, "scan")
		_ = datagramServer.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
		size, _, err := datagramServer.ReadFrom(make([]byte, 16))
		return checkCondition(size == len("scan"), "size=%d error=%v", size, err)
	})

	for _, failure := range [][3]string{
		{"scanner", "handheld-3", `NO_TERMINATOR: host "handheld-3" of service "status" is offline`},
		{"scanner", "nobody", `NOT_FOUND: host "nobody" of service "status" is unknown`},
		{"handheld-3", "handheld-1", "PERMISSION_DENIED"}, {"handheld-3", "nobody", "PERMISSION_DENIED"},
	} {
		c.runAs(failure[0], "ping", "status", "--host", failure[1], "-o", "table").requireOutput(failure[2])
	}
	c.runAs("scanner", "ping", "status").requireOutput("must name a host")
	c.runAs("scanner", "proxy", "--service", "status", "--listen", c.ports.NextAddress()).requireOutput("so it needs --host")

	c.runAsAdmin("explain", "scanner", "status", "--host", "handheld-1").requireOutput(`"connectable": true`, "host handheld-1 is online through router edge-2")
	c.runAsAdmin("explain", "scanner", "handheld-3.status.holdfast.internal:80").requireOutput(`"cause": "host_down"`, "host handheld-3 is down")
	c.runAsAdmin("explain", "scanner", "nobody.status.holdfast.internal").requireOutput(`"cause": "unknown_host"`)
	c.runAsAdmin("explain", "scanner", "status").requireOutput("with 2 bound hosts")
	requireNames(t, c.listItems("terminators"))
	waitUntil(t, convergenceTimeout, "the access log names each host", func() error {
		events := c.runAsAdmin("audit", "--since", "10m", "--no-follow", "-o", "table").Stdout
		for _, expected := range []string{`service="status" host="handheld-1"`, `host="handheld-3" error="NO_TERMINATOR"`, `host="nobody" error="NOT_FOUND"`} {
			if !strings.Contains(events, expected) {
				return fmt.Errorf("%s is missing from %s", expected, events)
			}
		}
		return nil
	})
}

func TestPreviousReleaseMisroutesNoNamedDial(t *testing.T) {
	currentPath, previousPath := useEarlierRelease(t, "HOLDFAST_PREVIOUS_BINARY")
	if !usesV041(t) {
		t.Skip("HOLDFAST_PREVIOUS_BINARY is not v0.4.1")
	}
	upgradeNodes := func(c *cluster, nodes ...*node) {
		for _, upgraded := range nodes {
			upgraded.Stop()
			upgraded.Command[0] = currentPath
			c.startNodes(upgraded)
			c.waitForVoters(len(c.Controllers))
		}
	}
	c := startRegionalCluster(t, map[string]int{"east": 1, "central": 1})
	binaryPath = currentPath
	upgradeNodes(c, c.Controllers[:4]...)
	for _, controller := range c.Controllers {
		if result := c.applyManifest(addressableManifest, "--controller", controller.API); result.checkExit(0) == nil {
			t.Fatalf("%s has accepted an addressable service beside a controller of the previous release", controller.Name)
		}
	}
	upgradeNodes(c, c.Controllers[4], c.findNode("site-1"))
	c.waitForActivation()
	c.applyAddressableManifest()
	// Every other router is of the previous release, and so is one host.
	c.startStatusHost("handheld-1", "--router", "hosting-1", "--router", "site-2")
	binaryPath = previousPath
	c.startStatusHost("handheld-2", "--router", "hosting-2", "--router", "site-1")
	binaryPath = currentPath
	for _, name := range runningHandhelds {
		address := c.startListener("scanner", "proxy", "--service", "status", "--host", name, "--router", "site-1")
		waitUntil(t, convergenceTimeout, name+" answers", func() error { return checkAnsweringHost(t, name, "http://"+address) })
		c.runAs("scanner", "ping", "status", "--host", name, "--router", "site-2").requireOutput("needs a later release than v0.4.1")
		c.runAs("scanner", "ping", "status", "--host", name, "--router", "site-2", "--router", "site-1").requireExit(0)
	}
	binaryPath = previousPath
	c.runAs("scanner", "ping", "status", "--router", "site-1").requireOutput("must name a host")
	c.runAs("scanner", "ping", "status", "--router", "site-2").requireOutput("needs a later release than v0.4.1")
}

func TestNameReachesNoOtherIdentity(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	c.applyAddressableManifest()
	socksAddress := c.startListener("scanner", "proxy", "--socks5")
	checkZoneName := func(expected, host string) error {
		return checkAnsweringHost(t, expected, "--proxy", "socks5h://"+socksAddress, "http://"+host+".status.holdfast.internal/")
	}
	c.startStatusHost("handheld-1")
	waitUntil(t, convergenceTimeout, "handheld-1 has bound", func() error { return checkZoneName("handheld-1", "HANDHELD-1") })

	// DNS folds these names to that of the running host, so neither identity can become a host.
	for _, name := range []string{"Handheld-1", "ｈandheld-1"} {
		c.applyManifest(`{"kind": "Identity", "name": "` + name + `", "attributes": ["handheld"]}`).requireExit(0)
		c.enroll(name)
		c.runAsAdmin("explain", "scanner", "status", "--host", name).requireOutput(`"cause": "invalid_host_name"`)
		c.runAs(name, "host", "--service", "status", "--target", startNameServer(t, name)).requireExit(exitInvalidArgument).requireOutput(`DNS reads it as \"handheld-1\"`)
		c.runAs("scanner", "ping", "-c", "1", "status", "--host", name, "-o", "table").requireOutput("NOT_FOUND", "DNS reads it as")
	}
	requireNoError(t, checkZoneName("handheld-1", "handheld-1"))

	// The first device keeps running, and the proxy and its ingress hold that device's listener.
	c.runAsAdmin("delete", "identity", "handheld-1").requireExit(0)
	c.applyManifest(`{"kind": "Identity", "name": "handheld-1", "attributes": ["handheld"]}`).requireExit(0)
	requireNoError(t, os.Rename(c.resolveIdentity("handheld-1"), c.resolveIdentity("former")))
	c.enroll("handheld-1")
	waitUntil(t, convergenceTimeout, "handheld-1 is offline", func() error {
		return checkCondition(checkZoneName("handheld-1", "handheld-1") != nil, "the deleted identity still answers")
	})
	c.startBackground("successor", "host", "--identity", c.resolveIdentity("handheld-1"), "--service", "status", "--target", startNameServer(t, "successor"))
	waitUntil(t, convergenceTimeout, "the new device answers", func() error { return checkZoneName("successor", "handheld-1") })
	for range 10 {
		requireNoError(t, checkZoneName("successor", "handheld-1"))
	}
}
