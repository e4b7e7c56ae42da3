package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
)

func (c *cluster) readSigningKeyID(controller *node) any {
	c.t.Helper()
	encoded := decodeOutput[tokenDocument](c.runAs("scanner", "login", "--controller", controller.API)).Token
	token, _, err := jwt.NewParser().ParseUnverified(encoded, jwt.MapClaims{})
	requireNoError(c.t, err)
	return token.Header["kid"]
}

func TestSigningKeyRotationFailsNoConnect(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	service := c.startEchoService()
	connects := startWorkload(t, func(uint64) error { return checkEcho(service.proxyAddress) })
	for _, controller := range c.Controllers {
		previousKeyID := c.readSigningKeyID(controller)
		c.runAsAdmin("cluster", "rotate-signing-key", controller.Name, "--revoke-previous").requireExit(0)
		waitUntil(t, convergenceTimeout, controller.Name+" signs with a new key", func() error {
			return checkCondition(c.readSigningKeyID(controller) != previousKeyID, "kid is still %v", previousKeyID)
		})
	}
	connects.requireProgress("no connect failed")
}

func TestCARotation(t *testing.T) {
	t.Parallel()
	// The short session TTL makes clients log in, and so renew, within seconds.
	c := startDevCluster(t, "--session-ttl", "5s")
	service := c.startEchoService()
	stream := startStream(t, service.proxyAddress)
	renewingFiles := []string{c.resolveIdentity("scanner"), c.resolveIdentity("server")}
	for _, router := range c.Routers {
		renewingFiles = append(renewingFiles, c.resolvePath(router.Name+"/credentials.pem"))
	}

	c.applyManifest(helpdeskManifest).requireExit(0)
	c.enroll("desk")

	newRootKey := c.resolvePath("root-key-2.pem")
	c.runAsAdmin("cluster", "rotate-ca", "--root-key", c.resolvePath("root-key.pem"), "--new-root-key", newRootKey).requireExit(0)
	newRoot, err := pki.LoadRoot(newRootKey)
	requireNoError(t, err)
	for _, path := range renewingFiles {
		// A renewal that precedes the controller's switch of roots is refused and repeated.
		waitUntil(t, 2*convergenceTimeout, path+" is under the new root", func() error {
			credentials, err := pki.LoadCredentials(path)
			if err == nil {
				_, err = credentials.WithChain(credentials.Chain, [][]byte{newRoot.Certificate})
			}
			return err
		})
	}
	retire := []string{"cluster", "retire-ca", "--root-key", newRootKey, "--confirm"}
	c.runAsAdmin(retire...).requireExit(1).requireOutput("identity_count=2 and router_count=0", "Identities: desk, visitor\n")
	// Any command renews.
	c.runAs("desk", "get", "devices").requireExit(0)
	c.runAsAdmin(retire...).requireExit(1).requireOutput("Identities: visitor\n")
	c.runAsAdmin(append(retire, "--force")...).requireExit(0)
	c.runAs("desk", "get", "devices").requireExit(0)
	c.waitForQuorum(c.Controllers...)
	waitUntil(t, convergenceTimeout, "a certificate under the old root is refused", func() error {
		// A controller that still accepts the certificate renews it, so each attempt takes a copy.
		return c.runWithIdentity(c.writeFile("visitor-*.pem", c.readFile("visitor.identity")), []string{"services"}).checkExit(exitPermissionDenied)
	})
	stream.requireProgress("the stream flows after the rotation")

	everyNode := slices.Concat(c.Controllers, c.Routers)
	killNodes(everyNode...)
	c.startNodes(everyNode...)
	waitForEcho(t, service.proxyAddress)
}

func TestStaffEnrollAndConnectWithIDToken(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	c.startEchoService()
	keys, err := mockoidc.RandomKeypair(2048)
	requireNoError(t, err)
	keySet, err := keys.JWKS()
	requireNoError(t, err)
	provider := &mockoidc.Config{Issuer: "https://login.example", ClientID: "holdfast", AccessTTL: time.Hour}
	writeIDToken := func(issuedAt time.Time) string {
		user := &mockoidc.MockUser{Subject: "1", Email: "ada@example.com", EmailVerified: true, Groups: []string{"pickers"}}
		token, err := (&mockoidc.Session{Scopes: []string{"openid", "email", "groups"}, User: user}).IDToken(provider, keys, issuedAt)
		requireNoError(t, err)
		return c.writeFile("id-token-*", token+"\n")
	}
	c.applyManifest(fmt.Sprintf(`
kind: OidcProvider
name: corp
issuer: %s
audience: %s
jwks: %q
mappings: [{claim: groups, value: pickers, attributes: [scanner]}]
`, provider.Issuer, provider.ClientID, keySet)).requireExit(0)

	validToken, expiredToken := writeIDToken(time.Now()), writeIDToken(time.Now().Add(-2*time.Hour))
	grant := decodeOutput[tokenDocument](c.runAsAdmin("enrollment", "create", "--oidc-provider", "corp")).Token
	enroll := []string{"enroll", "--token", grant, "--out", c.resolveIdentity("ada"), "--id-token-file"}
	runHoldfast(t, append(enroll, expiredToken)...).requireExit(exitPermissionDenied)
	runHoldfast(t, append(enroll, validToken)...).requireExit(0).requireOutput("ada@example.com")

	c.waitForQuorum(c.Controllers...)
	killNodes(c.Controllers[:3]...)
	c.runAs("ada", "login").requireExit(exitPermissionDenied)
	c.runAs("ada", "login", "--id-token-file", expiredToken).requireExit(exitPermissionDenied)
	c.runAs("ada", "login", "--id-token-file", validToken).requireExit(0)
	requireNames(t, decodeOutput[listDocument](c.runAs("ada", "services", "--id-token-file", validToken)).Items, "wms")
	waitForEcho(t, c.startProxy("ada", "--id-token-file", validToken))
}
