package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestConversion(t *testing.T) {
	currentPath, _ := useEarlierRelease(t, "HOLDFAST_V040_BINARY")
	c := startRegionalCluster(t, map[string]int{"central": 1})
	restartControllers := func() {
		killNodes(c.Controllers...)
		c.startNodes(c.Controllers...)
		c.waitForQuorum(c.Controllers...)
	}
	// The new leader's empty entry is no write, so the next restart drops a write that expects its index.
	restartControllers()
	index := decodeOutput[struct{ Index uint64 }](c.runAsAdmin("get", "services", "--linearizable")).Index
	c.applyManifest("kind: Service\nname: dropped\n---\nkind: Identity\nname: dropped\n", "--expected-index", fmt.Sprint(index)).requireExit(0)
	for _, controller := range c.Controllers {
		c.runAsAdmin("get", "service", "dropped", "--linearizable", "--controller", controller.API).requireExit(0)
	}
	restartControllers()
	if c.runAsAdmin("get", "service", "dropped", "--linearizable").ExitCode == 0 {
		t.Fatal("the older release has kept the write")
	}
	c.applyManifest("kind: Identity\nname: later\n").requireExit(0)
	c.enroll("later")

	binaryPath = currentPath
	if refused := c.createService("refused"); refused.ExitCode == 0 {
		t.Fatal("the current command has written to an older controller")
	} else {
		refused.requireOutput("older than v0.4.1")
	}
	c.runAsAdmin("backup", "--out", c.resolvePath("backup"), "--controller", c.Controllers[0].API).requireExit(0)
	killNodes(c.Controllers...)
	runController := func(controller *node, command string, flags ...string) commandResult {
		configFile := c.resolvePath("cluster/" + controller.Name + "/controller.yaml")
		return runHoldfast(t, append([]string{"controller", command, "--config", configFile}, flags...)...)
	}
	first := c.Controllers[0]
	runController(first, "run").requireOutput("holdfast controller convert")
	runController(first, "convert", "--source", first.Name, "--confirm").requireOutput("create service dropped", "--backup")
	converted := runController(first, "convert", "--source", first.Name, "--confirm", "--backup", c.resolvePath("backup"), "-o", "json")
	fingerprint := decodeOutput[struct{ Fingerprint string }](converted).Fingerprint
	for _, controller := range c.Controllers[1:] {
		runController(controller, "convert", "--confirm", "--join", fingerprint).requireExit(0)
	}
	killNodes(c.Routers...)
	for _, upgraded := range append(c.Routers, c.Controllers...) {
		upgraded.Command[0] = currentPath
	}
	c.startNodes(c.Controllers...)
	c.startNodes(c.Routers...)
	c.waitForVoters(len(c.Controllers))

	c.runAs("later", "login").requireExit(0)
	c.runAsAdmin("get", "service", "dropped", "--linearizable").requireExit(0)
	c.startHost(startEchoServer(t, "127.0.0.1:0").Addr().String())
	waitForEcho(t, c.startProxy("scanner"))
}

// Two converted controllers would both accept writes.
func TestOneConvertCommandAtEveryControllerConvertsOnlyOne(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS("../formats/testdata/dropped-write")))
	for _, flags := range [][]string{nil, {"--source", "c2"}} {
		for _, name := range []string{"c1", "c2", "c3"} {
			arguments := []string{"controller", "convert", "--config", filepath.Join(directory, name, "controller.yaml"), "--dropped", "all", "--confirm"}
			result := runHoldfast(t, append(arguments, flags...)...)
			if slices.Contains(flags, name) {
				result.requireExit(0)
			} else if result.requireOutput("--source"); result.ExitCode == 0 {
				t.Errorf("flags=%q have converted controller %s", flags, name)
			}
		}
	}
}
