package e2e

import (
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"
)

const linkedRoutersManifest = `
{"kind": "Router", "name": "transit-1", "region": "east", "transit": true}
{"kind": "Router", "name": "edge-1", "region": "east"}
{"kind": "Policy", "name": "routers", "action": "use_router", "identities": {"all": true}, "routers": {"all": true}}
`

// startLinkedRouters runs a controller and transit-1 on the test's own network, and edge-1 on the returned machine.
func (c *cluster) startLinkedRouters() *machine {
	branch := c.newMachine("branch", nil, "10.99.1", "")
	// A filter must see single segments.
	runShell(c.t, "ip link set branch gso_max_segs 1")
	branch.require("ip link set eth0 gso_max_segs 1")
	controller := c.newNode("controller", "c1", "10.99.1.1:7001")
	c.AdminIdentity = decodeOutput[map[string]string](runHoldfast(c.t, "cluster", "init", "--out", c.directory,
		"--metrics-listen", "off", "-o", "json", "--member", "c1,east,"+controller.API))["admin_identity"]
	c.startNodes(controller)
	c.waitForVoters(1)
	c.applyBaseManifest()
	c.applyManifest(linkedRoutersManifest).requireExit(0)
	transit, edge := c.newNode("router", "transit-1", "10.99.1.1:443"), c.newNode("router", "edge-1", "10.99.1.2:443")
	for _, router := range []*node{transit, edge} {
		token := decodeOutput[tokenDocument](c.runAsAdmin("enrollment", "create", "--for", router.Name)).Token
		runHoldfast(c.t, "router", "init", "--token", token, "--out", c.resolvePath(router.Name), "--address", router.API).requireExit(0)
	}
	edge.Command = branch.wrapCommand(edge.Command...)
	c.startNodes(transit, edge)
	return branch
}

func TestLinkHasFullSegmentsUntilItsPathDropsThem(t *testing.T) {
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip("nft is missing")
	}
	for _, direction := range []string{"upload", "download"} {
		t.Run(direction, func(t *testing.T) {
			if !enterNamespaces(t) {
				return
			}
			c := newCluster(t)
			branch := c.startLinkedRouters()
			c.startHost(startEchoServer(t, "127.0.0.1:0").Addr().String(), "--router", "transit-1")
			proxyAddress := c.startProxy("scanner", "--router", "edge-1")
			waitForEcho(t, proxyAddress)
			if sockets := branch.require("ss -tin state established dport = :443"); !strings.Contains(sockets, " mss:1448 ") {
				t.Fatalf("sockets=%s, expected a link with mss:1448", sockets)
			}
			conn, err := net.Dial("tcp", proxyAddress)
			requireNoError(t, err)
			defer conn.Close()
			requireNoError(t, exchangePayload(conn, []byte("first"), connectTimeout))

			// A drop at the receiver is silent, and one at the sender is not.
			filter := `nft 'add table ip path; add chain ip path large { type filter hook prerouting priority 0; }
				add rule ip path large iifname != lo meta length > 1400 drop'`
			if direction == "upload" {
				runShell(t, filter)
			} else {
				branch.require(filter)
			}
			requireNoError(t, exchangePayload(conn, make([]byte, 32<<10), 40*time.Second))
		})
	}
}
