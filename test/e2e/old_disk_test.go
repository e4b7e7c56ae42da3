package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// copyDisk copies the data directory of a running controller. It returns a function that puts the copy back.
func (c *cluster) copyDisk(controller *node) (restore func()) {
	c.t.Helper()
	copied := filepath.Join(c.t.TempDir(), "data")
	pauseNodes(controller)
	requireNoError(c.t, os.RemoveAll(filepath.Join(controller.DataDirectory, "admin.sock")))
	requireNoError(c.t, os.CopyFS(copied, os.DirFS(controller.DataDirectory)))
	resumeNodes(controller)
	return func() {
		requireNoError(c.t, errors.Join(os.RemoveAll(controller.DataDirectory), os.Rename(copied, controller.DataDirectory)))
	}
}

// requireServiceEverywhere waits until the cluster is whole, and each controller holds the service.
func (c *cluster) requireServiceEverywhere(name string) {
	c.t.Helper()
	c.waitForVoters(len(c.Controllers))
	for _, controller := range c.Controllers {
		waitUntil(c.t, convergenceTimeout, controller.Name+" holds the write", func() error {
			return c.runAsAdmin("get", "services", name, "--linearizable", "--controller", controller.API).checkExit(0)
		})
	}
}

// waitForNextStep returns once the Next line of `cluster status`, and the log of logger, have each of parts.
func (c *cluster) waitForNextStep(logger *node, parts ...string) {
	c.t.Helper()
	waitUntil(c.t, convergenceTimeout, "status and the log name the next step", func() error {
		result := c.runAsAdmin("cluster", "status", "-o", "table")
		_, nextSteps, _ := strings.Cut(result.Stdout, "Next: ")
		log := c.readFile("logs/" + logger.Name + ".log")
		for _, part := range parts {
			if !strings.Contains(nextSteps, part) || !strings.Contains(log, part) {
				return fmt.Errorf("expected %q in the log of %s and in %s%s", part, logger.Name, result.Stdout, result.Stderr)
			}
		}
		return nil
	})
}

func formatTrustDisk(controller *node) string {
	return fmt.Sprintf("`holdfast cluster trust-disk --data-dir %s` on %s", controller.DataDirectory, controller.Name)
}

// The routers and two controllers miss the write, so no witness can expose the copies.
func TestTwoOldDisksWaitForTheHolderOfAWrite(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	holder, restored, lagging := c.Controllers[0], c.Controllers[1:3], c.Controllers[3:]
	c.waitForVoters(5)
	killNodes(slices.Concat(lagging, c.Routers)...)
	restoreFirst, restoreSecond := c.copyDisk(restored[0]), c.copyDisk(restored[1])
	waitUntil(t, convergenceTimeout, "a bare majority writes", func() error { return c.createService("acknowledged").checkExit(0) })
	killNodes(holder, restored[0], restored[1])
	restoreFirst()
	restoreSecond()
	c.startNodes(slices.Concat(restored, lagging, c.Routers)...)

	c.waitForNextStep(lagging[0], "Start "+holder.Name+".", "3 of these", formatTrustDisk(lagging[1]))
	c.createService("refused").requireExit(exitNoQuorum)
	c.startNodes(holder)
	c.requireServiceEverywhere("acknowledged")
}

func TestCopyOfAClusterOfOneWaitsForLaterMembers(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t, "--controllers", "1")
	first := c.Controllers[0]
	killNodes(c.Routers...)
	restore := c.copyDisk(first)
	added := []*node{c.addController("c2", "central"), c.addController("c3", "west")}
	c.waitForVoters(3)
	c.createService("acknowledged").requireExit(0)
	killNodes(c.Controllers...)
	restore()
	c.startNodes(slices.Concat(c.Routers, c.Controllers[:1])...)

	c.waitForNextStep(first, "The data directory of c1 is a copy")
	c.startNodes(added...)
	c.requireServiceEverywhere("acknowledged")
}

func TestStatusAndLogsLeadFromALostMajorityToQuorum(t *testing.T) {
	t.Parallel()
	c := startShortLimitCluster(t)
	lost, survivors := c.Controllers[:3], c.Controllers[3:]
	c.waitForVoters(5)
	killNodes(lost...)
	for _, survivor := range survivors {
		c.waitForNextStep(survivor, "Start c1, c2, c3", "holdfast cluster recover --data-dir "+c.directory, "--survivors c4,c5")
		for _, message := range []string{"writes and logins have stopped", "writes, logins and new circuits have stopped"} {
			c.waitForControllerLog(survivor, message)
		}
	}
	c.startNodes(lost[0])
	c.waitForNextStep(survivors[0], "Start c2, c3.", formatTrustDisk(lost[0]))
	runHoldfast(t, "cluster", "trust-disk", "--data-dir", lost[0].DataDirectory).requireExit(0)
	c.waitForQuorum(lost[0])
	c.waitForControllerLog(survivors[0], "quorum is back")
}

func (c *cluster) waitForControllerLog(logger *node, message string) {
	c.t.Helper()
	waitUntil(c.t, convergenceTimeout, logger.Name+" logs "+message, func() error {
		return checkCondition(strings.Contains(c.readFile("logs/"+logger.Name+".log"), message), "the log lacks it")
	})
}
