package e2e

import (
	"testing"
	"time"
)

// outageNoticeTime lets the routers notice that no controller is left, and save their caches.
const outageNoticeTime = 3 * time.Second

func TestRestartedHostServesWithNoController(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t, "--controllers", "1")
	service := c.startEchoService()
	killNodes(c.Controllers...)
	time.Sleep(outageNoticeTime)
	for range 2 {
		service.host.Kill()
		service.host = c.startHost(service.target, "--router", "edge-2")
		waitForEcho(t, service.proxyAddress)
	}
}

func TestRestartedRouterServesItsOwnTerminatorWithNoController(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t, "--controllers", "1")
	target := startEchoServer(t, "127.0.0.1:0").Addr().String()
	c.applyManifest("kind: Terminator\nname: main\nservice: wms\nrouter: edge-2\ntarget: " + target + "\n").requireExit(0)
	addresses := []string{c.startProxy("scanner", "--router", "edge-1"), c.startProxy("scanner", "--router", "edge-2")}
	waitForEchoes := func() {
		for _, address := range addresses {
			waitForEcho(t, address)
		}
	}
	waitForEchoes()
	killNodes(c.Controllers...)
	time.Sleep(outageNoticeTime)
	for range 2 {
		killNodes(c.findNode("edge-2"))
		c.startNodes(c.findNode("edge-2"))
		waitForEchoes()
	}
}
