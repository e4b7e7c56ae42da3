package controller_test

import (
	"context"
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"
)

// verifyWithJWKS checks a session token as a third party would.
func (c *testCluster) verifyWithJWKS(token string) error {
	var keys jose.JSONWebKeySet
	if err := json.Unmarshal([]byte(sendHTTP(c, c.newHTTPClient(""), c.formatURL("/.well-known/jwks.json"), nil).body), &keys); err != nil {
		c.Fatal(err)
	}
	return discard(jwt.Parse(token, func(parsed *jwt.Token) (any, error) {
		if matches := keys.Key(parsed.Header["kid"].(string)); len(matches) == 1 {
			return matches[0].Key, nil
		}
		return nil, errors.New("unknown kid")
	}, jwt.WithValidMethods([]string{"EdDSA"}), jwt.WithExpirationRequired()))
}

func TestSigningKeyRotation(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	var tokens []string
	for _, step := range []struct {
		request       *apiv1.RotateSigningKeyRequest
		expectedValid []bool
	}{
		{nil, []bool{true}},
		{&apiv1.RotateSigningKeyRequest{Controller: "c1"}, []bool{true, true}},
		{&apiv1.RotateSigningKeyRequest{Controller: "c1", RevokePrevious: true}, []bool{false, false, true}},
	} {
		if step.request != nil {
			must(c.Admin.RotateSigningKey(ctx, step.request))
		}
		tokens = append(tokens, must(c.Admin.Login(ctx, "")).Token)
		for index, token := range tokens {
			if err := c.verifyWithJWKS(token); (err == nil) != step.expectedValid[index] {
				t.Errorf("after %v: token %d: error = %v, expected valid=%t", step.request, index, err, step.expectedValid[index])
			}
		}
	}
}

func TestRootRotation(t *testing.T) {
	c, ctx := startCluster(t, 3), t.Context()
	scanner, forgotten := c.enroll(&apiv1.Identity{Name: "scanner"}), c.enroll(&apiv1.Identity{Name: "forgotten"})
	newRootKeyFile := filepath.Join(t.TempDir(), "root-key.pem")
	testcluster.RetryTransient(t, func(ctx context.Context) (bool, error) {
		return true, bootstrap.RotateRoot(ctx, c.Admin, c.Files.RootKeyFile, newRootKeyFile)
	})
	newRoots := [][]byte{must(pki.LoadRoot(newRootKeyFile)).Certificate}
	for index := range c.Controllers {
		device := c.connect(scanner, index)
		testcluster.WaitUntil(t, "the controller issues under the new root", func() bool {
			return discard(scanner.WithChain(testcluster.RetryTransient(t, device.RenewCertificate).Chain, newRoots)) == nil
		})
		if !must(c.connect(forgotten, index).Login(ctx, "")).RenewCertificate {
			t.Error("a login with a certificate of the old root does not ask for renewal")
		}
	}
	scanner = must(c.connect(scanner).RenewCertificate(ctx))
	requireCode(t, "retiring the new root", discard(bootstrap.RetireRoots(ctx, c.Admin, c.Files.RootKeyFile)), apierror.InvalidArgument)
	admin := testcluster.RetryTransient(t, func(ctx context.Context) (*pki.Credentials, error) {
		return bootstrap.RetireRoots(ctx, c.Admin, newRootKeyFile)
	})
	c.Admin = c.connect(admin)
	for index := range c.Controllers {
		testcluster.WaitUntil(t, "the old root is refused", func() bool {
			return errors.Is(discard(c.connect(forgotten, index).Login(ctx, "")), apierror.Unauthenticated)
		})
		must(c.connect(scanner, index).Login(ctx, ""))
	}

	// A restarted controller and one that never restarted must still form a majority.
	c.StopControllers(0, 1)
	c.StartController(0, controller.Options{})
	c.StartController(1, controller.Options{})
	c.StartControllers()
	c.StopControllers(1)
	c.enroll(&apiv1.Identity{Name: "later"})
}

func TestReplacingAStolenController(t *testing.T) {
	c, ctx := startCluster(t, 3), t.Context()
	scanner := c.enroll(&apiv1.Identity{Name: "scanner"})
	c.waitForReplication()
	issuedByStolen := must(c.connect(scanner, 2).RenewCertificate(ctx))
	signedByStolen := must(c.connect(scanner, 2).Login(ctx, "")).Token
	c.StopControllers(2)
	c.DeleteObject(apiv1.Kind_KIND_CONTROLLER, "c3")
	c.waitForReplication()

	if c.verifyWithJWKS(signedByStolen) == nil {
		t.Error("the removed controller's signing key is still published")
	}
	stolen := c.Plan.Controllers[2]
	minted := must(stolen.IssueCredentials(pki.RoleIdentity, c.Plan.Admin.ID, "admin", pki.GenerateKey(), time.Now()))
	requireCode(t, "login with a certificate from the removed issuer", discard(c.connect(minted, 0).Login(ctx, "")), apierror.Unauthenticated)
	peer := c.newHTTPClient(c.Files.Controllers[2].CredentialsFile)
	if result := sendHTTP(t, peer, c.formatURL(apiv1connect.BlockServiceShareBlocksProcedure), strings.NewReader(`{"version": 1}`)); result.errorCode != "PERMISSION_DENIED" {
		t.Errorf("peer call by the removed controller = %+v", result)
	}
	// A device that it certified earlier keeps working, and stops trusting it.
	refreshed := must(c.connect(issuedByStolen, 0).RefreshDirectory(ctx))
	if len(refreshed.Controllers) != 2 || !slices.EqualFunc(refreshed.RevokedIssuers, [][]byte{stolen.Issuer.PublicKey()}, slices.Equal) {
		t.Errorf("refreshed credentials have controllers %q and %d revoked issuers", refreshed.Controllers, len(refreshed.RevokedIssuers))
	}

	if err := c.Admin.WaitForRemoval(ctx, "c3", c.Admin.Index()); err != nil {
		t.Fatal(err)
	}
	outputDirectory := t.TempDir()
	c.Files.Controllers[2] = must(bootstrap.AddController(ctx, c.Admin, c.Files.RootKeyFile, c.DescribeMember(2), outputDirectory))
	c.StartControllers()
	testcluster.WaitUntil(t, "the replacement votes", func() bool { return must(c.Admin.GetStatus(ctx)).FailureTolerance == 1 })
	must(c.connect(refreshed, 2).Login(ctx, ""))
}

func TestMovedControllerCommitsItsAddress(t *testing.T) {
	c := startCluster(t, 3)
	c.StopControllers(2)
	config := c.LoadConfig(2)
	config.ListenAddress = c.DescribeMember(3).Address
	c.StartController(2, controller.Options{Config: config})
	testcluster.WaitUntil(t, "the directory lists the new address", func() bool {
		return slices.Contains(must(c.connect(c.Plan.Admin).RefreshDirectory(t.Context())).Controllers, config.ListenAddress)
	})
}
