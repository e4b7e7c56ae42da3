package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/cli/dev"
	"github.com/wirrin-logistics/holdfast/test/launcher"
)

// baseManifest lets scanner dial wms and server bind it. visitor may do neither.
const baseManifest = `
kind: Identity
name: scanner
attributes: [scanner]
---
kind: Identity
name: server
---
kind: Identity
name: visitor
---
kind: Service
name: wms
attributes: [warehouse]
---
kind: Policy
name: scanners-dial-warehouse
action: dial
identities: {any_of: [scanner]}
services: {any_of: [warehouse]}
---
kind: Policy
name: server-binds-warehouse
action: bind
identities: {names: [server]}
services: {any_of: [warehouse]}
`

type node = launcher.Node

// cluster is a set of running nodes and the identity files enrolled in it.
type cluster struct {
	launcher.DevCluster

	t                *testing.T
	directory        string
	ports            *dev.PortBlock
	supervisor       *launcher.Process
	hasRestartedNode bool
}

// newCluster returns a cluster with no nodes. A failed test prints its logs.
func newCluster(t *testing.T) *cluster {
	t.Helper()
	ports := launcher.ReservePorts(t)
	c := &cluster{t: t, directory: t.TempDir(), ports: ports}
	requireNoError(t, os.Mkdir(c.resolvePath("logs"), 0o700))
	t.Cleanup(c.printLogsOnFailure)
	return c
}

// startDevCluster runs `holdfast dev`, applies baseManifest and enrolls its identities.
func startDevCluster(t *testing.T, flags ...string) *cluster {
	t.Helper()
	c := newCluster(t)
	c.supervisor = c.startBackground("dev", append([]string{"dev", "--dir", c.directory}, flags...)...)
	c.DevCluster = launcher.WaitForDevCluster(t, c.supervisor, c.directory)
	c.applyBaseManifest()
	return c
}

func (c *cluster) applyBaseManifest() {
	c.t.Helper()
	c.applyManifest(baseManifest).requireExit(0)
	for _, name := range []string{"scanner", "server", "visitor"} {
		c.enroll(name)
	}
}

func (c *cluster) printLogsOnFailure() {
	if !c.t.Failed() {
		return
	}
	paths, _ := filepath.Glob(c.resolvePath("logs/*.log"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		lines := strings.Split(string(content), "\n")
		c.t.Logf("end of %s:\n%s", filepath.Base(path), strings.Join(lines[max(0, len(lines)-25):], "\n"))
	}
}

func (c *cluster) resolvePath(name string) string { return filepath.Join(c.directory, name) }

func (c *cluster) readFile(name string) string {
	c.t.Helper()
	content, err := os.ReadFile(c.resolvePath(name))
	requireNoError(c.t, err)
	return string(content)
}

// writeFile returns the path of a new file whose name matches pattern.
func (c *cluster) writeFile(pattern, content string) string {
	c.t.Helper()
	file, err := os.CreateTemp(c.directory, pattern)
	requireNoError(c.t, err)
	defer file.Close()
	_, err = file.WriteString(content)
	requireNoError(c.t, err)
	return file.Name()
}

func (c *cluster) startBackground(logName string, arguments ...string) *launcher.Process {
	c.t.Helper()
	return startProcess(c.t, c.resolvePath("logs/"+logName+".log"), append([]string{binaryPath}, arguments...)...)
}

func (c *cluster) findNode(name string) *node {
	c.t.Helper()
	for _, node := range slices.Concat(c.Controllers, c.Routers) {
		if node.Name == name {
			return node
		}
	}
	c.t.Fatalf("no node is named %q", name)
	return nil
}

func (c *cluster) startNodes(nodes ...*node) {
	c.t.Helper()
	c.hasRestartedNode = true
	for _, node := range nodes {
		node.Process = startProcess(c.t, c.resolvePath("logs/"+node.Name+".log"), node.Command...)
	}
}

func killNodes(nodes ...*node) {
	for _, node := range nodes {
		node.Kill()
	}
}

func pauseNodes(nodes ...*node) {
	for _, node := range nodes {
		node.Pause()
	}
}

func resumeNodes(nodes ...*node) {
	for _, node := range nodes {
		node.Resume()
	}
}

func (c *cluster) resolveIdentity(name string) string { return c.resolvePath(name + ".identity") }

func (c *cluster) runAsAdmin(arguments ...string) commandResult {
	return c.runWithIdentity(c.AdminIdentity, arguments)
}

func (c *cluster) runAs(name string, arguments ...string) commandResult {
	return c.runWithIdentity(c.resolveIdentity(name), arguments)
}

// runWithIdentity selects JSON output unless arguments select a format.
func (c *cluster) runWithIdentity(identityFile string, arguments []string) commandResult {
	flags := []string{"--identity", identityFile}
	if !slices.Contains(arguments, "-o") {
		flags = append(flags, "-o", "json")
	}
	result := runHoldfast(c.t, append(flags, arguments...)...)
	result.isClusterIntact = c.supervisor != nil && !c.hasRestartedNode && !slices.ContainsFunc(c.Controllers, func(each *node) bool { return each.WasInterrupted() })
	return result
}

func (c *cluster) applyManifest(manifest string, flags ...string) commandResult {
	c.t.Helper()
	return c.runAsAdmin(append([]string{"apply", "-f", c.writeFile("*.yaml", manifest)}, flags...)...)
}

func (c *cluster) createService(name string, flags ...string) commandResult {
	c.t.Helper()
	return c.applyManifest(fmt.Sprintf("kind: Service\nname: %s\n", name), flags...)
}

type tokenDocument struct {
	Token string `json:"token"`
}

func (c *cluster) enroll(name string) {
	c.t.Helper()
	token := decodeOutput[tokenDocument](c.runAsAdmin("enrollment", "create", "--for", name)).Token
	runHoldfast(c.t, "enroll", "--token", token, "--out", c.resolveIdentity(name)).requireExit(0)
}

// waitForQuorum returns once every listed controller serves linearizable reads.
func (c *cluster) waitForQuorum(controllers ...*node) {
	c.t.Helper()
	for _, controller := range controllers {
		waitUntil(c.t, convergenceTimeout, controller.Name+" has quorum", func() error {
			return c.runAsAdmin("get", "services", "--linearizable", "--controller", controller.API).checkExit(0)
		})
	}
}

// listItem has the fields of every kind that the tests inspect.
type listItem struct {
	Name       string   `json:"name"`
	Attributes []string `json:"attributes"`
	ID         any      `json:"id"`
	Service    string   `json:"service"`
	Owner      string   `json:"owner"`
	Epoch      uint64   `json:"epoch"`
	Path       []string `json:"path"`
}

type listDocument struct {
	Index uint64     `json:"index"`
	Items []listItem `json:"items"`
}

func (c *cluster) listItems(arguments ...string) []listItem {
	c.t.Helper()
	return decodeOutput[listDocument](c.runAsAdmin(append([]string{"get"}, arguments...)...)).Items
}

func extractNames(items []listItem) []string {
	names := make([]string, len(items))
	for index, item := range items {
		names[index] = item.Name
	}
	slices.Sort(names)
	return names
}

func requireNames(t *testing.T, items []listItem, expected ...string) {
	t.Helper()
	if names := extractNames(items); !slices.Equal(names, slices.Sorted(slices.Values(expected))) {
		t.Fatalf("names = %v, expected %v", names, expected)
	}
}
