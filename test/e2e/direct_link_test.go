package e2e

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// enrollRouter gives the router name a new key, in the new directory, and returns it without starting it.
func (c *cluster) enrollRouter(name, directory string) (enrolled *node, credentials *pki.Credentials) {
	c.t.Helper()
	token := decodeOutput[tokenDocument](c.runAsAdmin("enrollment", "create", "--for", name)).Token
	address := c.ports.NextAddress()
	runHoldfast(c.t, "router", "init", "--token", token, "--out", c.resolvePath(directory), "--address", address).requireExit(0)
	credentials, err := pki.LoadCredentials(c.resolvePath(directory + "/credentials.pem"))
	requireNoError(c.t, err)
	command := []string{binaryPath, "router", "run", "--config", c.resolvePath(directory + "/router.yaml")}
	return &node{Name: directory, API: address, Command: command}, credentials
}

// checkLinkAccepted opens a link as the holder of credentials. A router that accepts one sends a probe at once.
func checkLinkAccepted(ctx context.Context, credentials *pki.Credentials, address string) error {
	secured, err := transport.DialTLS(ctx, transport.TCP{}, address, credentials.ClientTLS(protocol.Link, pki.RoleRouter))
	if err != nil {
		return err
	}
	defer secured.Close()
	_ = secured.SetDeadline(time.Now().Add(convergenceTimeout))
	_, err = secured.Read(make([]byte, 1))
	return err
}

// The routers of a site were enrolled, and one was given a new key, long after the first had its configuration.
func TestCutOffSiteLinksOnlyCommittedKeys(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t, "--controllers", "1")
	c.applyManifest(`
{"kind": "Router", "name": "site-1", "region": "east"}
{"kind": "Router", "name": "site-2", "region": "east"}
{"kind": "Router", "name": "site-3", "region": "east"}
{"kind": "Policy", "name": "site", "action": "use_router", "identities": {"all": true}, "routers": {"names": ["site-1", "site-2"]}}
`).requireExit(0)
	egress, _ := c.enrollRouter("site-1", "site-1")
	c.startNodes(egress)
	c.startHost(startEchoServer(t, "127.0.0.1:0").Addr().String(), "--router", "site-1")
	waitForEcho(t, c.startProxy("scanner", "--router", "site-1"))

	_, replaced := c.enrollRouter("site-2", "site-2-replaced")
	_, idle := c.enrollRouter("site-3", "site-3")
	ingress, current := c.enrollRouter("site-2", "site-2")
	c.startNodes(ingress)
	proxyAddress := c.startProxy("scanner", "--router", "site-2")
	waitForEcho(t, proxyAddress)
	waitUntil(t, convergenceTimeout, "the egress has saved the new key", func() error {
		saved, err := os.ReadFile(c.resolvePath("site-1/data/router-feed"))
		return cmp.Or(err, checkCondition(bytes.Contains(saved, feed.TruncateRouterKey(current.PublicKey())), "the saved feed lacks the key"))
	})

	killNodes(slices.Concat(c.Controllers, c.Routers)...)
	waitForEcho(t, proxyAddress)
	for _, isRestarted := range []bool{false, true} {
		if isRestarted {
			killNodes(egress)
			c.startNodes(egress)
		}
		waitUntil(t, convergenceTimeout, "an enrolled router is accepted", func() error { return checkLinkAccepted(t.Context(), idle, egress.API) })
		if err := checkLinkAccepted(t.Context(), replaced, egress.API); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("is_restarted=%t: error = %v for the replaced key, expected a closed connection", isRestarted, err)
		}
	}
}
