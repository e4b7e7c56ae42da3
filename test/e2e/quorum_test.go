package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// refusalLimit includes the start of the process and its TLS handshakes.
const refusalLimit = time.Second

// requireNoQuorum requires a refusal within refusalLimit. A late one proves nothing if the machine stalled during the command, which is then measured again.
func (r commandResult) requireNoQuorum() {
	r.t.Helper()
	const maxAttemptCount = 3
	for attemptCount := 1; ; attemptCount++ {
		hasStalled := hasStalledSince(r.startedAt)
		if r.requireExit(exitNoQuorum).requireOutput("NO_QUORUM"); r.Duration < refusalLimit {
			return
		}
		message := fmt.Sprintf("holdfast %v: refused after %s with has_stalled=%t, expected under %s", r.arguments, r.Duration, hasStalled, refusalLimit)
		if !hasStalled || attemptCount == maxAttemptCount {
			r.t.Error(message)
			return
		}
		r.t.Log(message)
		r = runHoldfast(r.t, r.arguments...)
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
