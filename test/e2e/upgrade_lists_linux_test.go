package e2e

import (
	"fmt"
	"testing"
)

func TestRollingUpgradeKeepsListsCurrent(t *testing.T)              { runUpgradeWithEdits(t, 2) }
func TestRollingUpgradeOfRoutersLastKeepsListsCurrent(t *testing.T) { runUpgradeWithEdits(t, 5) }

// runUpgradeWithEdits requires that proxies of both releases learn of a new address through every mix of controllers and routers.
func runUpgradeWithEdits(t *testing.T, earlyControllerCount int) {
	currentPath, previousPath := useEarlierRelease(t, "HOLDFAST_PREVIOUS_BINARY")
	c := startRegionalCluster(t, map[string]int{"east": 8, "central": 2, "west": 2})
	c.startForwardingSite()
	var proxyAddresses []string
	for _, binaryPath = range []string{previousPath, currentPath} {
		proxyAddresses = append(proxyAddresses, c.startListener("scanner", "proxy", "--socks5", "--router", "site-1", "--router", "site-2"))
	}
	hostNumber := 10
	for _, group := range [][]*node{nil, c.Controllers[:earlyControllerCount], c.Routers, c.Controllers[earlyControllerCount:]} {
		for _, upgraded := range group {
			upgraded.Stop()
			upgraded.Command[0] = currentPath
			c.startNodes(upgraded)
			c.waitForVoters(len(c.Controllers))
		}
		// The second edit follows a page, if a controller has sent one.
		for range 2 {
			hostNumber++
			ip := fmt.Sprint("127.0.0.", hostNumber)
			destination := startEchoServer(t, ip+":0").Addr().String()
			c.applyManifest(fmt.Sprintf(`{"kind": "Service", "name": "lan", "attributes": ["warehouse"], "addresses": [%q]}`, ip)).requireExit(0)
			for index, address := range proxyAddresses {
				waitUntil(t, convergenceTimeout, fmt.Sprint("proxy ", index, " serves ", ip), func() error { return exchangeThroughSOCKS5(address, destination) })
			}
		}
	}
}
