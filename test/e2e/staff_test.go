package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/oidctest"
)

func TestStaffLoginRefreshesItself(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	c.startEchoService()
	provider := oidctest.Start(t, 8*time.Second)
	manifest := fmt.Sprintf(`
kind: OidcProvider
name: corp
issuer: %s
audience: %s
required_claims: {groups: [pickers, packers]}
mappings: [{claim: groups, value: pickers, attributes: [scanner], role: helpdesk}]
`, provider.URL, oidctest.ClientID)
	c.applyManifest(manifest).requireExit(0)
	c.runAsAdmin("oidc", "sync", "corp").requireExit(0).requireOutput(`"changed": true`)
	c.applyManifest(manifest).requireExit(0)
	c.runAsAdmin("oidc", "sync", "corp").requireExit(0).requireOutput(`"changed": false`)

	grant := decodeOutput[tokenDocument](c.runAsAdmin("enrollment", "create", "--oidc-provider", "corp")).Token
	enroll := []string{"enroll", "--oidc", "--token", grant, "--out", c.resolveIdentity("ada")}
	provider.SetUser(oidctest.NewClaims("visitor"))
	runHoldfast(t, enroll...).requireExit(exitPermissionDenied)
	provider.SetUser(oidctest.NewClaims("ada", "pickers"))
	runHoldfast(t, enroll...).requireExit(0)
	waitUntil(t, 30*time.Second, "a command has refreshed the ID token", func() error {
		c.runAs("ada", "get", "identities").requireExit(0)
		return checkCondition(provider.RefreshCount() > 0, "no refresh yet")
	})
	waitForEcho(t, c.startProxy("ada"))
	c.runAs("ada", "block", "admin").requireExit(exitPermissionDenied)

	provider.RotateKey()
	provider.RevokeGrants()
	c.runAs("ada", "login", "--oidc").requireExit(exitPermissionDenied)
	status := decodeOutput[struct{ Warnings []string }](c.runAsAdmin("cluster", "status"))
	if !strings.Contains(fmt.Sprint(status.Warnings), "oidc sync corp") {
		t.Errorf("warnings = %q, expected one about the provider's key", status.Warnings)
	}
	c.runAsAdmin("oidc", "sync", "corp").requireExit(0).requireOutput(`"changed": true`)
	c.waitForQuorum(c.Controllers...)
	killNodes(c.Controllers[:3]...)
	c.runAs("ada", "login", "--oidc").requireExit(0)
	c.runAs("ada", "explain", "ada", "wms").requireExit(0)
}

func TestStaffDevicesAndWithdrawnProviderKey(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	c.startEchoService()
	provider := oidctest.Start(t, time.Hour)
	provider.SetUser(oidctest.NewClaims("ada", "pickers"))
	c.applyManifest(fmt.Sprintf(`
kind: OidcProvider
name: corp
issuer: %s
audience: %s
mappings: [{claim: groups, value: pickers, attributes: [scanner], role: viewer}]
`, provider.URL, oidctest.ClientID)).requireExit(0)
	c.runAsAdmin("oidc", "sync", "corp").requireExit(0)
	grant := decodeOutput[tokenDocument](c.runAsAdmin("enrollment", "create", "--oidc-provider", "corp")).Token
	enroll := func(file string, flags ...string) {
		runHoldfast(t, append([]string{"enroll", "--oidc", "--token", grant, "--out", c.resolveIdentity(file)}, flags...)...).requireExit(0)
	}
	enroll("laptop")
	enroll("desktop")
	enroll("desktop", "--overwrite")
	enroll("tablet", "--name", "tablet")
	provider.SetUser(oidctest.NewClaims("bob", "pickers"))
	enroll("bob-laptop")
	provider.SetUser(oidctest.NewClaims("eve", "pickers"))
	enroll("workstation")
	provider.SetUser(oidctest.NewClaims("bob", "pickers"))
	enroll("workstation", "--overwrite")
	enroll("bob-laptop", "--overwrite")
	c.runAs("workstation", "services", "--linearizable").requireExit(0)
	c.runAs("bob-laptop", "services", "--linearizable").requireExit(0)
	provider.SetUser(oidctest.NewClaims("ada", "pickers"))
	c.runAs("laptop", "services", "--linearizable").requireExit(0)

	provider.RotateKey()
	c.runAsAdmin("oidc", "sync", "corp").requireExit(0)
	c.waitForQuorum(c.Controllers...)
	c.runAs("laptop", "services", "--linearizable").requireExit(0)
	c.runAs("tablet", "audit", "--no-follow").requireExit(0)
	waitForEcho(t, c.startProxy("desktop"))
}

func TestEnrollmentTokenThatEndsWithAnIDTokenIsReported(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	provider := oidctest.Start(t, time.Hour)
	provider.SetUser(oidctest.NewClaims("ada", "support"))
	c.applyManifest(fmt.Sprintf(`
- {kind: OidcProvider, name: corp, issuer: %q, audience: %q, mappings: [{claim: groups, value: support, role: helpdesk}]}
- {kind: Identity, name: spare}
`, provider.URL, oidctest.ClientID)).requireExit(0)
	c.runAsAdmin("oidc", "sync", "corp").requireExit(0)
	grant := decodeOutput[tokenDocument](c.runAsAdmin("enrollment", "create", "--oidc-provider", "corp")).Token
	runHoldfast(t, "enroll", "--oidc", "--token", grant, "--out", c.resolveIdentity("ada")).requireExit(0)
	for ttl, expected := range map[string]bool{"24h": true, "10m": false} {
		stderr := c.runAs("ada", "enrollment", "create", "--for", "spare", "--ttl", ttl).requireExit(0).Stderr
		if strings.Contains(stderr, "the token expires at") != expected {
			t.Errorf("ttl=%s: stderr=%q, expected warning=%t", ttl, stderr, expected)
		}
	}
}
