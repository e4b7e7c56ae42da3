package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// refusalLimit includes the start of the process and its TLS handshakes.
const refusalLimit = time.Second

// requireNoQuorum requires a refusal within refusalLimit, not counting the time in which the machine stalled.
func (r commandResult) requireNoQuorum() {
	r.t.Helper()
	r.requireExit(exitNoQuorum).requireOutput("NO_QUORUM")
	if stalled := measureStalls(r.startedAt, r.startedAt.Add(r.Duration)); r.Duration-stalled >= refusalLimit {
		r.t.Errorf("holdfast %v: refused after %s with stall_duration=%s, expected under %s", r.arguments, r.Duration, stalled, refusalLimit)
	}
}

// TestMinorityServesAndRefusesWrites is not parallel, because it asserts
// latencies that the start of other clusters would distort.
func TestMinorityServesAndRefusesWrites(t *testing.T) {
	for _, fault := range []struct {
		name    string
		inject  func(...*node)
		restore func(*cluster)
	}{
		{"killed", killNodes, func(c *cluster) { c.startNodes(c.Controllers[:4]...) }},
		{"paused", pauseNodes, func(c *cluster) { resumeNodes(c.Controllers...) }},
	} {
		t.Run(fault.name, func(t *testing.T) {
			c := startDevCluster(t)
			service := c.startEchoService()
			stream := startStream(t, service.proxyAddress)
			acknowledged := []string{"wms"}
			for index := range 5 {
				name := fmt.Sprintf("acknowledged-%d", index)
				c.createService(name).requireExit(0)
				acknowledged = append(acknowledged, name)
			}
			c.waitForQuorum(c.Controllers...)

			for _, downCount := range []int{3, 4} {
				fault.inject(c.Controllers[:downCount]...)
				requireLocalService(c, service)
				requireNames(t, c.listItems("services"), acknowledged...)
				c.createService(fmt.Sprintf("refused-%d", downCount)).requireNoQuorum()
				c.runAsAdmin("get", "services", "--linearizable").requireNoQuorum()
				for _, survivor := range c.Controllers[downCount:] {
					c.createService("refused-by-"+survivor.Name, "--controller", survivor.API).requireNoQuorum()
				}
				stream.requireProgress("the stream flows without quorum")
			}

			fault.restore(c)
			c.waitForQuorum(c.Controllers...)
			c.createService("acknowledged-last").requireExit(0)
			acknowledged = append(acknowledged, "acknowledged-last")
			killNodes(c.Controllers...)
			c.startNodes(c.Controllers...)
			c.waitForQuorum(c.Controllers...)
			for _, controller := range c.Controllers {
				requireNames(t, c.listItems("services", "--linearizable", "--controller", controller.API), acknowledged...)
			}
			stream.requireProgress("the stream flows after the restart")
		})
	}
}

// requireLocalService requires a login, a lookup and new connections, both
// from a running proxy and from one that has no session yet, without retries.
func requireLocalService(c *cluster, service echoService) {
	c.t.Helper()
	requireNoError(c.t, checkEcho(service.proxyAddress))
	if decodeOutput[tokenDocument](c.runAs("scanner", "login")).Token == "" {
		c.t.Fatal("login returned no token")
	}
	if names := extractNames(decodeOutput[listDocument](c.runAs("scanner", "services")).Items); !slices.Contains(names, "wms") {
		c.t.Fatalf("services = %v, expected wms", names)
	}
	requireNoError(c.t, checkEcho(c.startProxy("scanner", "--router", "edge-3")))
}
