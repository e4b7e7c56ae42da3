package e2e

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"
	"time"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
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

// simulateReboot gives the cache in a stopped router's state file the ID of another boot.
func (c *cluster) simulateReboot(router *node) {
	path := filepath.Join(router.DataDirectory, "router-state")
	content, err := os.ReadFile(path)
	requireNoError(c.t, err)
	state := new(wirev1.RouterState)
	requireNoError(c.t, state.UnmarshalVT(content[:len(content)-crc32.Size]))
	state.Cache.BootId, state.Cache.BootTimeNs = "earlier", 0
	content, err = state.MarshalVT()
	requireNoError(c.t, err)
	requireNoError(c.t, os.WriteFile(path, binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content)), 0o600))
}

func TestRebootedIngressServesWithTimeFromNeighbor(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t, "--controllers", "1")
	service := c.startEchoService()
	killNodes(c.Controllers...)
	time.Sleep(outageNoticeTime)
	ingress := c.findNode("edge-1")
	killNodes(ingress)
	c.simulateReboot(ingress)
	c.startNodes(ingress)
	waitForEcho(t, service.proxyAddress)
}
