package e2e

import (
	"net"
	"os"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/version"
)

func TestRoutersEnrollWithReusableKey(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t, "--controllers", "1")
	token := decodeOutput[tokenDocument](c.runAsAdmin("enrollment", "create", "--key", "sites", "--routers", "--region", "east", "--attribute", "site", "--max-uses", "2")).Token
	initRouter := func(token, directory string, flags ...string) commandResult {
		return runHoldfast(t, append([]string{"router", "init", "--token", token, "--out", c.resolvePath(directory)}, flags...)...)
	}
	identityToken := decodeOutput[tokenDocument](c.runAsAdmin("enrollment", "create", "--key", "scanners")).Token
	initRouter(identityToken, "other-kind", "--name", "site-0", "--address", "auto").requireExit(2).requireOutput("--routers")
	runHoldfast(t, "enroll", "--token", token, "--name", "site-0", "--out", c.resolveIdentity("site-0")).requireExit(2).requireOutput("router init")
	initRouter(token, "site-1", "--address", "auto").requireExit(2).requireOutput("--name")
	initRouter(token, "site-1", "--name", "site-1", "--address", "auto:http").requireExit(2).requireOutput("HOST:PORT")
	initRouter(token, "site-1", "--name", "site-1", "--address", "auto:0").requireExit(2).requireOutput("fixed port")
	initRouter(token, "site-1", "--name", c.Routers[0].Name, "--address", "auto").requireOutput("already exists")

	address := c.ports.NextAddress()
	_, port, _ := net.SplitHostPort(address)
	initRouter(token, "site-1", "--name", "site-1", "--address", "auto:"+port).requireExit(0)
	initRouter(token, "site-2", "--name", "site-2", "--address", "auto").requireExit(0)
	initRouter(token, "site-3", "--name", "site-3", "--address", "auto").requireOutput("max_uses=2")

	// The test listens only on loopback.
	configFile := c.resolvePath("site-1/router.yaml")
	config := strings.Replace(c.readFile("site-1/router.yaml"), ":"+port, address, 1)
	requireNoError(t, os.WriteFile(configFile, []byte(config), 0o600))
	c.startNodes(&node{Name: "site-1", API: address, Command: []string{binaryPath, "router", "run", "--config", configFile}})
	c.applyManifest(`{"kind": "Policy", "name": "site", "action": "use_router", "identities": {"all": true}, "routers": {"any_of": ["site"]}}`).requireExit(0)
	c.startHost(startEchoServer(t, "127.0.0.1:0").Addr().String())
	waitForEcho(t, c.startProxy("scanner", "--router", "site-1"))

	requireNames(t, c.listItems("routers", "--attribute", "site"), "site-1", "site-2")
	requireNames(t, c.listItems("routers", "--attribute", "site", "--state", "Offline", "--limit", "1"), "site-2")
	requireNames(t, c.listItems("routers", "--attribute", "site", "--version", version.Number), "site-1")
	requireNames(t, c.listItems("routers", "--version", "<"+version.Number), "site-2")
	waitUntil(t, convergenceTimeout, "the scanner is listed", func() error {
		names := extractNames(c.listItems("devices", "scanner", "--state", "online", "--version", ">=0.4"))
		return checkCondition(len(names) == 1, "names = %v", names)
	})
	requireNames(t, c.listItems("devices", "scanner", "--state", "never-seen"))
	requireNames(t, c.listItems("devices", "--attribute", "site"))
	c.applyManifest(`{"kind": "Identity", "name": "spare", "attributes": ["b", "site"]}`).requireExit(0)
	requireNames(t, c.listItems("devices", "--attribute", "site,b", "--state", "never-seen"), "spare")
	c.runAsAdmin("get", "routers", "--state", "up").requireExit(2).requireOutput("cut off")
	c.runAsAdmin("get", "routers", "--version", "=<1").requireExit(2).requireOutput("--version")
	c.runAsAdmin("get", "services", "--state", "online").requireExit(2).requireOutput("only to routers and devices")
}

func TestRouterInitReusesDirectoryOfDeletedRouter(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t, "--controllers", "1")
	token := decodeOutput[tokenDocument](c.runAsAdmin("enrollment", "create", "--key", "sites", "--routers", "--region", "east")).Token
	directory, address := c.resolvePath("site"), c.ports.NextAddress()
	for _, name := range []string{"former", "successor"} {
		runHoldfast(t, "router", "init", "--token", token, "--name", name, "--out", directory, "--address", address).requireExit(0)
		started := &node{Name: name, API: address, Command: []string{binaryPath, "router", "run", "--config", c.resolvePath("site/router.yaml")}}
		c.startNodes(started)
		waitUntil(t, convergenceTimeout, "router "+name+" is online, and has saved its state", func() error {
			_, err := os.Stat(c.resolvePath("site/data/router-state"))
			return checkCondition(err == nil && len(c.listItems("routers", name, "--state", "online")) == 1, "error = %v", err)
		})
		started.Kill()
		c.runAsAdmin("delete", "router", name).requireExit(0)
		requireNoError(t, os.Remove(c.resolvePath("site/credentials.pem")))
	}
}

// A controller of v0.4.1 would store a key for routers and create identities with it, and an upgraded one would diverge from it.
func TestRollingUpgradeRefusesRouterKeyAtPreviousController(t *testing.T) {
	currentPath, _ := useEarlierRelease(t, "HOLDFAST_PREVIOUS_BINARY")
	if !usesV041(t) {
		t.Skip("HOLDFAST_PREVIOUS_BINARY is not v0.4.1")
	}
	c := startDevCluster(t, "--controllers", "1")
	binaryPath = currentPath
	c.runAsAdmin("enrollment", "create", "--key", "sites", "--routers", "--region", "east").requireExit(2).requireOutput("v0.4.1")
	requireNames(t, c.listItems("enrollment-keys"))
}
