package e2e

import (
	"testing"
	"time"
)

// shortLimit is both the session TTL and the maximum isolation in these tests.
const shortLimit = 8 * time.Second

func startShortLimitCluster(t *testing.T) *cluster {
	return startDevCluster(t, "--session-ttl", shortLimit.String(), "--max-isolation", shortLimit.String())
}

func TestLoginsStopAtLeaseEndAcrossRestart(t *testing.T) {
	t.Parallel()
	c := startShortLimitCluster(t)
	service := c.startEchoService()
	stream := startStream(t, service.proxyAddress)
	c.waitForQuorum(c.Controllers...)
	survivor := c.Controllers[4]
	killNodes(c.Controllers[:4]...)
	isolationTime := time.Now()
	c.runAs("scanner", "login").requireExit(0)

	time.Sleep(time.Until(isolationTime.Add(shortLimit / 4)))
	survivor.Kill()
	c.startNodes(survivor)
	waitUntil(t, shortLimit/2, "the restarted survivor resumes its lease", func() error { return c.runAs("scanner", "login").checkExit(0) })

	time.Sleep(time.Until(isolationTime.Add(shortLimit)))
	c.runAs("scanner", "login").requireExit(exitLeaseExpired)
	survivor.Kill()
	c.startNodes(survivor)
	waitUntil(t, convergenceTimeout, "the restarted survivor refuses logins", func() error {
		result := c.runAs("scanner", "login")
		if result.ExitCode == 0 {
			t.Fatal("a restart renewed the lease")
		}
		return result.checkExit(exitLeaseExpired)
	})

	time.Sleep(time.Until(isolationTime.Add(2 * shortLimit)))
	c.runAsAdmin("get", "services").requireExit(exitLeaseExpired)
	c.runAsAdmin("cluster", "status").requireExit(0)
	if checkEcho(service.proxyAddress) == nil {
		t.Error("a circuit opened after both limits")
	}
	stream.requireProgress("the stream flows after both limits")

	c.startNodes(c.Controllers[:4]...)
	waitForEcho(t, service.proxyAddress)
}

// The majority revokes access while c5 is down. Then c5 is the only controller,
// and serves state from before the revocation.
func TestStaleControllerOpensNothingAfterBothLimits(t *testing.T) {
	t.Parallel()
	c := startShortLimitCluster(t)
	c.applyManifest(`
kind: Identity
name: stolen
attributes: [scanner]
---
kind: Identity
name: contractor
---
kind: Policy
name: contractor-dials-wms
action: dial
identities: {names: [contractor]}
services: {names: [wms]}
`).requireExit(0)
	stream := startStream(t, c.startEchoService().proxyAddress)
	revokedProxies := map[string]string{}
	var revokedStreams []*workload
	for _, name := range []string{"stolen", "contractor"} {
		c.enroll(name)
		revokedProxies[name] = c.startProxy(name)
		waitForEcho(t, revokedProxies[name])
		revokedStreams = append(revokedStreams, startStream(t, revokedProxies[name]))
	}
	c.waitForQuorum(c.Controllers...)
	stale, majority := c.Controllers[4], c.Controllers[:4]
	stale.Kill()
	c.waitForQuorum(majority...)
	c.runAsAdmin("delete", "identity", "stolen").requireExit(0)
	c.runAsAdmin("delete", "policy", "contractor-dials-wms").requireExit(0)
	revocationTime := time.Now()
	for _, revokedStream := range revokedStreams {
		revokedStream.requireFailure(10*time.Second, "revocation closes the live circuit")
	}
	c.runAs("stolen", "login").requireExit(exitPermissionDenied)

	killNodes(majority...)
	c.startNodes(stale)
	time.Sleep(time.Until(revocationTime.Add(2 * shortLimit)))
	for name, address := range revokedProxies {
		if checkEcho(address) == nil {
			t.Errorf("%s opened a circuit %s after its revocation", name, time.Since(revocationTime))
		}
		c.runAs(name, "login").requireExit(exitLeaseExpired)
	}
	stream.requireProgress("the authorized stream flows")
}
