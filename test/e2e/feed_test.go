package e2e

import (
	"fmt"
	"strings"
	"testing"
)

// The edit takes other services from each of 5,000 sites. The ingress restarts, and only a controller that has missed it is left.
func TestSurvivorRestoresNoAccessThatBroadEditRemoved(t *testing.T) {
	t.Parallel()
	const siteCount = 5000
	c := startDevCluster(t, "--controllers", "3")
	c.startEchoService()
	var manifest strings.Builder
	manifest.WriteString("kind: Policy\nname: broad\naction: dial\nidentities: {all: true}\nservices: {all: true}\n")
	for index := range siteCount {
		fmt.Fprintf(&manifest, "---\nkind: Identity\nname: %[1]s\nattributes: [%[1]s]\n---\nkind: Service\nname: %[1]s\nattributes: [%[1]s]\n"+
			"---\nkind: Policy\nname: %[1]s\naction: dial\nidentities: {any_of: [%[1]s]}\nservices: {any_of: [%[1]s]}\n", fmt.Sprintf("site-%04d", index))
	}
	c.applyManifest(manifest.String()).requireExit(0)
	lastSite := fmt.Sprintf("site-%04d", siteCount-1)
	c.enroll(lastSite)
	c.waitForQuorum(c.Controllers...)
	survivor, informed := c.Controllers[2], c.Controllers[:2]
	survivor.Stop()
	c.waitForQuorum(informed...)

	// The visitor loses its access in the same edit, so its refusal shows that the ingress has heard of that.
	pingAs := func(name string) commandResult {
		return c.runAs(name, "ping", "wms", "--router", "edge-1", "--count", "1")
	}
	visitorAddress := c.startProxy("visitor", "--router", "edge-1")
	waitForEcho(t, visitorAddress)
	c.runAsAdmin("delete", "policy", "broad").requireExit(0)
	ingress := c.findNode("edge-1")
	waitUntil(t, convergenceTimeout, "the visitor is refused", func() error { return pingAs("visitor").checkExit(exitPermissionDenied) })
	waitUntil(t, convergenceTimeout, "the ingress has the edit", func() error {
		if checkEcho(visitorAddress) == nil {
			return fmt.Errorf("%s still serves the visitor's session", ingress.Name)
		}
		return nil
	})
	killNodes(informed...)
	ingress.Stop()
	c.startNodes(survivor, ingress)
	waitUntil(t, convergenceTimeout, "the survivor serves the scanner", func() error { return pingAs("scanner").checkExit(0) })
	pingAs(lastSite).requireExit(exitPermissionDenied)
}
