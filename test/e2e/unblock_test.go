package e2e

import (
	"strings"
	"testing"
)

func (c *cluster) waitForBlocked(name string) {
	c.t.Helper()
	waitUntil(c.t, convergenceTimeout, name+" is blocked", func() error {
		result := c.runAsAdmin("get", "identity", name, "--linearizable")
		return checkCondition(strings.Contains(result.Stdout, `"blocked": true`), "%s%s", result.Stdout, result.Stderr)
	})
}

// Both blocks are older than both unblocks, and the stopped controller holds both.
func TestUnblockLiftsOnlyTheBlocksThatItFinds(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	c.waitForVoters(5)
	majority, peer, holder := c.Controllers[:3], c.Controllers[3], c.Controllers[4]
	// Routers would carry the blocks to the majority.
	killNodes(c.Routers...)
	pauseNodes(majority...)
	c.runAsAdmin("block", "visitor", "--controller", holder.API).requireExit(0).requireOutput(peer.Name)
	pauseNodes(peer)
	c.runAsAdmin("block", "scanner", "--controller", holder.API).requireExit(0)
	killNodes(holder)
	resumeNodes(c.Controllers[:4]...)
	c.waitForQuorum(c.Controllers[:4]...)

	c.runAsAdmin("unblock", "visitor", "-o", "table").requireExit(0).requireOutput("Warning: " + holder.Name + " did not answer")
	c.runAsAdmin("unblock", "scanner").requireExit(exitOutcomeUnknown).requireOutput(holder.Name + " did not answer")
	c.startNodes(holder)
	c.waitForBlocked("scanner")
	c.waitForVoters(5)
	c.runAsAdmin("unblock", "scanner").requireExit(0)
	for _, controller := range c.Controllers {
		for _, name := range []string{"scanner", "visitor"} {
			waitUntil(t, convergenceTimeout, name+" logs in at "+controller.Name, func() error {
				return c.runAs(name, "login", "--controller", controller.API).checkExit(0)
			})
		}
	}
}
