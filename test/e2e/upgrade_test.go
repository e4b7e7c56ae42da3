package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
)

// startRegionalCluster follows the deployment guide: five controllers in three regions, transitCounts
// transit routers in each, a site with two routers in the east, and two hosting routers in the central region.
func startRegionalCluster(t *testing.T, transitCounts map[string]int) *cluster {
	t.Helper()
	c := newCluster(t)
	c.AdminIdentity = c.resolvePath("cluster/admin.pem")
	arguments := []string{"cluster", "init", "--out", c.resolvePath("cluster")}
	for index, region := range []string{"east", "east", "east", "central", "west"} {
		added := &node{Name: fmt.Sprint("c", index+1), Region: region, API: c.ports.NextAddress()}
		added.Command = []string{binaryPath, "controller", "run", "--config", c.resolvePath("cluster/" + added.Name + "/controller.yaml")}
		arguments = append(arguments, "--member", strings.Join([]string{added.Name, region, added.API}, ","))
		c.Controllers = append(c.Controllers, added)
	}
	runHoldfast(t, arguments...).requireExit(0)
	for _, controller := range c.Controllers {
		name := "cluster/" + controller.Name + "/controller.yaml"
		content := regexp.MustCompile(`(?m)^metrics_listen:.*$`).ReplaceAllString(c.readFile(name), "") + "\nmetrics_listen: \"off\"\n"
		requireNoError(t, os.WriteFile(c.resolvePath(name), []byte(content), 0o600))
	}
	c.startNodes(c.Controllers...)
	c.waitForQuorum(c.Controllers...)
	for _, region := range []string{"east", "central", "west"} {
		for index := range transitCounts[region] {
			c.Routers = append(c.Routers, &node{Name: fmt.Sprintf("transit-%s-%d", region, index+1), Region: region, Transit: true})
		}
	}
	c.Routers = append(c.Routers, &node{Name: "site-1", Region: "east"}, &node{Name: "site-2", Region: "east"},
		&node{Name: "hosting-1", Region: "central"}, &node{Name: "hosting-2", Region: "central"})
	for _, router := range c.Routers {
		c.applyManifest(fmt.Sprintf("kind: Router\nname: %s\nregion: %s\ntransit: %t\n", router.Name, router.Region, router.Transit)).requireExit(0)
		token := decodeOutput[tokenDocument](c.runAsAdmin("enrollment", "create", "--for", router.Name)).Token
		runHoldfast(t, "router", "init", "--token", token, "--out", c.resolvePath(router.Name), "--address", c.ports.NextAddress()).requireExit(0)
		router.Command = []string{binaryPath, "router", "run", "--config", c.resolvePath(router.Name + "/router.yaml")}
	}
	c.startNodes(c.Routers...)
	c.applyManifest("kind: Policy\nname: routers\naction: use_router\nidentities: {all: true}\nrouters: {all: true}\n").requireExit(0)
	c.applyBaseManifest()
	return c
}

// useEarlierRelease sets binaryPath to the executable that variable names, so its test must not be parallel. test/upgrade/run sets the variables.
func useEarlierRelease(t *testing.T, variable string) (currentPath, earlierPath string) {
	t.Helper()
	currentPath, earlierPath = binaryPath, os.Getenv(variable)
	if earlierPath == "" {
		t.Skip(variable, "is not set")
	}
	t.Cleanup(func() { binaryPath = currentPath })
	binaryPath = earlierPath
	return currentPath, earlierPath
}

// usesV041 reports whether binaryPath is v0.4.1, which has no policy feed, addressable services or keys for routers.
func usesV041(t *testing.T) bool {
	t.Helper()
	return strings.HasPrefix(runHoldfast(t, "version").requireExit(0).Stdout, "holdfast 0.4.1 ")
}

// The documented order upgrades some controllers, the routers, and then the other controllers.
func TestRollingUpgradeInDocumentedOrder(t *testing.T) { runRollingUpgrade(t, 2) }
func TestRollingUpgradeOfRoutersFirst(t *testing.T)    { runRollingUpgrade(t, 0) }
func TestRollingUpgradeOfRoutersLast(t *testing.T)     { runRollingUpgrade(t, 5) }

// runRollingUpgrade upgrades earlyControllerCount controllers before the routers.
func runRollingUpgrade(t *testing.T, earlyControllerCount int) {
	currentPath, previousPath := useEarlierRelease(t, "HOLDFAST_PREVIOUS_BINARY")
	lacksFeed := usesV041(t)
	c := startRegionalCluster(t, map[string]int{"east": 8, "central": 2, "west": 2})
	target := startEchoServer(t, "127.0.0.1:0").Addr().String()
	var workloads []*workload
	// Hosts and proxies of both releases run throughout, and never restart.
	for index, path := range []string{previousPath, currentPath} {
		binaryPath = path
		c.startHost(target, "--router", "hosting-1", "--router", "hosting-2", "--instance", fmt.Sprint("release-", index))
	}
	for _, path := range []string{previousPath, currentPath} {
		binaryPath = path
		address := c.startProxy("scanner", "--router", "site-1", "--router", "site-2")
		waitForEcho(t, address)
		for range 4 {
			workloads = append(workloads, startStream(t, address), startWorkload(t, func(uint64) error { return checkEcho(address) }))
		}
	}
	requireProgress := func(description string) {
		for _, each := range workloads {
			each.requireProgress(description)
		}
	}
	upgradeNodes := func(nodes []*node) {
		for _, upgraded := range nodes {
			upgraded.Stop()
			requireProgress("traffic flows without " + upgraded.Name)
			upgraded.Command[0] = currentPath
			c.startNodes(upgraded)
			c.waitForVoters(len(c.Controllers))
			if upgraded.API != "" {
				c.writeWithEachCommand(upgraded, previousPath, currentPath)
			}
			// A host or a device needs this long to return to a restarted router.
			time.Sleep(3 * time.Second)
			c.waitForUpgradeWarning(previousPath, lacksFeed)
		}
	}
	areRoutersLast := earlyControllerCount == len(c.Controllers)
	upgradeNodes(c.Controllers[:earlyControllerCount])
	if !areRoutersLast {
		upgradeNodes(c.Routers)
	}
	upgradeNodes(c.Controllers[earlyControllerCount:])
	c.waitForActivation()
	c.writeWithEachCommand(c.Controllers[0], previousPath, currentPath)
	burned := slices.DeleteFunc(slices.Concat(c.Controllers, c.Routers), func(each *node) bool {
		return each.Region != "east" || each.API == "" && !each.Transit
	})
	pauseNodes(burned...)
	time.Sleep(8 * time.Second)
	requireProgress("traffic flows without the east's data center")
	resumeNodes(burned...)
	c.waitForQuorum(c.Controllers...)
	if areRoutersLast {
		upgradeNodes(c.Routers)
	}
	requireProgress("no operation failed")
	var successCount uint64
	for _, each := range workloads {
		successCount += each.successCount.Load()
	}
	t.Logf("success_count=%d", successCount)
}

// writeWithEachCommand makes the usual writes with each executable, through upgraded and through the controller
// that is upgraded last. Members that apply one differently would stop as diverged.
func (c *cluster) writeWithEachCommand(upgraded *node, paths ...string) {
	defer func(original string) { binaryPath = original }(binaryPath)
	for _, binaryPath = range paths {
		for _, controller := range []*node{upgraded, c.Controllers[len(c.Controllers)-1]} {
			name := "device-" + strings.ToLower(rand.Text())
			c.applyManifest("kind: Identity\nname: "+name+"\n", "--controller", controller.API).requireExit(0)
			c.enroll(name)
			for _, arguments := range [][]string{{"block", name}, {"unblock", name}, {"delete", "identity", name}} {
				c.runAsAdmin(arguments...).requireExit(0)
			}
		}
	}
	c.waitForVoters(len(c.Controllers))
}

// waitForUpgradeWarning expects the warning exactly while previousPath lacksFeed, and runs some router and at most one controller.
func (c *cluster) waitForUpgradeWarning(previousPath string, lacksFeed bool) {
	countPrevious := func(nodes []*node) int {
		return len(slices.DeleteFunc(slices.Clone(nodes), func(each *node) bool { return each.Command[0] != previousPath }))
	}
	routerCount := countPrevious(c.Routers)
	isExpected := lacksFeed && routerCount > 0 && countPrevious(c.Controllers) <= 1
	waitUntil(c.t, convergenceTimeout, "status reports the progress of the upgrade", func() error {
		warnings := decodeOutput[struct{ Warnings []string }](c.runAsAdmin("cluster", "status")).Warnings
		index := slices.IndexFunc(warnings, func(warning string) bool { return strings.Contains(warning, "without a policy feed") })
		if index < 0 && !isExpected || index >= 0 && isExpected && strings.HasPrefix(warnings[index], fmt.Sprint(routerCount, " router")) {
			return nil
		}
		return fmt.Errorf("warnings=%q is_expected=%t router_count=%d", warnings, isExpected, routerCount)
	})
}

func (c *cluster) waitForActivation() {
	waitUntil(c.t, convergenceTimeout, "the latest revision is active", func() error {
		c.runAsAdmin("backup", "--out", c.resolvePath("backup")).requireExit(0)
		isActive := strings.Contains(c.readFile("backup"), "holdfast-store\x00"+string(rune(store.MaxRevision)))
		return checkCondition(isActive, "the backup has an earlier revision")
	})
}
