package e2e

import (
	"fmt"
	"testing"

	"github.com/wirrin-logistics/holdfast/test/launcher"
)

// The ticket has room for 16 of the hosts. Each exit arrives as a record, and the ingress refills its ticket in time.
func TestIngressFindsLastOfManyHostsBeforeOutage(t *testing.T) {
	t.Parallel()
	const hostCount = 24
	c := startDevCluster(t, "--controllers", "1")
	target := startEchoServer(t, "127.0.0.1:0").Addr().String()
	var hosts []*launcher.Process
	for index := range hostCount {
		hosts = append(hosts, c.startHost(target, "--router", "edge-2", "--instance", fmt.Sprint("host-", index)))
	}
	waitForHosts := func(expectedCount int) {
		waitUntil(t, convergenceTimeout, fmt.Sprint(expectedCount, " hosts are online"), func() error {
			count := 0
			for _, terminator := range decodeOutput[struct{ Items []struct{ Online bool } }](c.runAsAdmin("get", "terminators")).Items {
				if terminator.Online {
					count++
				}
			}
			return checkCondition(count == expectedCount, "online_count=%d", count)
		})
	}
	waitForHosts(hostCount)
	address := c.startProxy("scanner", "--router", "edge-1")
	waitForEcho(t, address)
	for _, host := range hosts[1:] {
		host.Kill()
	}
	waitForHosts(1)
	waitForEcho(t, address)
	killNodes(c.Controllers...)
	for range 20 {
		requireNoError(t, checkEcho(address))
	}
}
