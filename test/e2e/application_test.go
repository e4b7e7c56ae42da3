package e2e

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestSOCKS5ReachesPermittedServicesByName(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	c.createService("erp").requireExit(0)
	target := startHTTPServer(t)
	c.applyManifest("kind: Terminator\nname: erp-east\nservice: erp\nrouter: edge-3\ntarget: " + target + "\n").requireExit(0)
	c.startHost(target)
	proxyURL := "socks5h://" + c.startListener("scanner", "proxy", "--socks5")
	waitUntil(t, convergenceTimeout, "curl reaches wms", func() error { return checkGreeting(t, "--proxy", proxyURL, "http://wms/greeting") })
	if checkGreeting(t, "--proxy", proxyURL, "http://erp/greeting") == nil {
		t.Error("curl reached a service that no policy grants")
	}
	c.applyManifest("kind: Service\nname: erp\nattributes: [warehouse]\n").requireExit(0)
	waitUntil(t, convergenceTimeout, "curl reaches the router-hosted erp", func() error { return checkGreeting(t, "--proxy", proxyURL, "http://erp/greeting") })
}

func (c *cluster) waitForOnlineTerminators(expectedCount int) {
	c.t.Helper()
	waitUntil(c.t, convergenceTimeout, "the terminators are announced", func() error {
		for _, controller := range c.Controllers {
			listed := c.runAsAdmin("get", "terminators", "--controller", controller.API).Stdout
			if err := checkCondition(strings.Count(listed, `"online": true`) == expectedCount, "expected %d online: %s", expectedCount, listed); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestHostWithdrawsDeadBackend(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	service := c.startEchoService()
	address := c.ports.NextAddress()
	backend := startEchoServer(t, address)
	c.startHost(address, "--router", "edge-1", "--instance", "second")
	c.waitForOnlineTerminators(2)

	backend.Close()
	c.waitForOnlineTerminators(1)
	for range 20 {
		requireNoError(t, checkEcho(service.proxyAddress))
	}
	startEchoServer(t, address)
	c.waitForOnlineTerminators(2)
}

type pingDocument struct {
	Replies []struct {
		Path                  []string `json:"path"`
		RoundTripMilliseconds float64  `json:"round_trip_ms"`
	} `json:"replies"`
}

func TestProxyWarnsAboutServiceOutsideItsView(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	c.startBackground("misspelled", "proxy", "--identity", c.resolveIdentity("scanner"), "--service", "wsm", "--listen", c.ports.NextAddress())
	waitUntil(t, convergenceTimeout, "the proxy logs a warning", func() error {
		log := c.readFile("logs/misspelled.log")
		return checkCondition(strings.Contains(log, "the service does not exist"), "log = %s", log)
	})
}

func TestPingShowsPathAndDrainAvoidsRouter(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	service := c.startEchoService()
	pingService := func() []string {
		reply := decodeOutput[pingDocument](c.runAs("scanner", "ping", "wms", "--router", "edge-1", "--count", "1")).Replies[0]
		// On a busy machine, measured round trips can make a path through two transit routers the shortest.
		if !regexp.MustCompile(`^edge-1( transit-\d)+ edge-2$`).MatchString(strings.Join(reply.Path, " ")) || reply.RoundTripMilliseconds <= 0 {
			t.Fatalf("reply = %+v, expected a round trip from edge-1 through transit routers to edge-2", reply)
		}
		return reply.Path
	}
	pingService()
	c.runAs("visitor", "ping", "wms").requireExit(exitPermissionDenied)

	stream := startStream(t, service.proxyAddress)
	original := c.waitForTransitCircuit()
	drained := original.Path[1]
	c.runAsAdmin("router", "drain", drained).requireExit(0)
	c.waitForCircuit("the open circuit leaves the drained router", func(circuit listItem) bool {
		return circuit.ID == original.ID && !slices.Contains(circuit.Path, drained)
	})
	stream.requireProgress("the stream flows on its new path")
	c.waitForQuorum(c.Controllers...)
	for range 5 {
		if path := pingService(); slices.Contains(path, drained) {
			t.Fatalf("path = %v uses the drained router", path)
		}
	}
	c.findNode(drained).Stop()
	stream.requireProgress("the stream flows after the drained router stops")
	c.runAsAdmin("router", "undrain", drained).requireExit(0)
	c.runAsAdmin("get", "router", drained).requireOutput(`"draining": false`)
}
