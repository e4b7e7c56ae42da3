package controller_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (c *testCluster) rotateRoot(rootKeyFile, newRootKeyFile string) {
	c.Helper()
	testcluster.RetryTransient(c, func(ctx context.Context) (bool, error) {
		return true, bootstrap.RotateRoot(ctx, c.Admin, rootKeyFile, newRootKeyFile)
	})
	expected := pki.IdentifyRoot(must(pki.LoadRoot(newRootKeyFile)).Certificate)
	for index, running := range c.Controllers {
		c.WaitUntil("the controller has saved its new chain", func() bool {
			return running == nil || must(pki.LoadCredentials(c.Files.Controllers[index].CredentialsFile)).ReadRootID() == expected
		})
	}
}

func (c *testCluster) waitForUnrenewed(expected ...string) {
	c.Helper()
	c.WaitUntil(fmt.Sprintf("exactly %q have not renewed", expected), func() bool {
		unrenewed := testcluster.RetryTransient(c, c.Admin.ListUnrenewed)
		return slices.Equal(slices.Concat(unrenewed.Identities, unrenewed.Routers, unrenewed.Controllers), expected)
	})
}

func (c *testCluster) saveIdentity(credentials *pki.Credentials) (path string) {
	path = filepath.Join(c.TempDir(), "identity.pem")
	requireCode(c, "save the identity", credentials.Save(path), 0)
	return path
}

func (c *testCluster) openIdentity(path string) *apiclient.Client {
	opened := must(apiclient.Open(path, apiclient.Options{}))
	c.Cleanup(func() { _ = opened.Close() })
	return opened
}

func TestRotationRefusesRootsThatLockOut(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	first, second, third := c.Files.RootKeyFile, filepath.Join(t.TempDir(), "2.pem"), filepath.Join(t.TempDir(), "3.pem")
	expectCode := func(operation string, err error, expected apierror.Code) {
		t.Run(operation, func(t *testing.T) { requireCode(t, operation, err, expected) })
	}
	c.rotateRoot(first, second)
	c.rotateRoot(first, second)
	testcluster.RetryTransient(t, func(ctx context.Context) (*pki.Credentials, error) {
		return bootstrap.RetireRoots(ctx, c.Admin, second)
	})
	expectCode("rotation to a retired root", bootstrap.RotateRoot(ctx, c.Admin, second, first), apierror.Conflict)
	c.rotateRoot(second, third)
	expectCode("rotation during a rotation", bootstrap.RotateRoot(ctx, c.Admin, third, third+".next"), apierror.Conflict)
	expectCode("addition under the old root", discard(bootstrap.AddController(ctx, c.Admin, second, c.DescribeMember(1), t.TempDir())), apierror.InvalidArgument)
}

func TestOnlySavedAndPresentedCertificatesCountAsRenewed(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	// The router has no file for its renewal.
	c.startNetwork()
	unsaved, shared := c.saveIdentity(c.enroll(&apiv1.Identity{Name: "unsaved"})), c.saveIdentity(c.enroll(&apiv1.Identity{Name: "shared"}))
	config := must(pki.LoadCredentials(shared)).ClientTLS(protocol.Edge, pki.RoleRouter)
	c.rotateRoot(c.Files.RootKeyFile, filepath.Join(t.TempDir(), "root-key.pem"))
	testcluster.RetryTransient(t, c.Admin.RenewCertificate)
	must(c.openIdentity(shared).RenewCertificate(ctx))
	device := c.openIdentity(unsaved)
	requireCode(t, "remove the directory", os.RemoveAll(filepath.Dir(unsaved)), 0)
	if _, err := device.RenewCertificate(ctx); err == nil {
		t.Fatal("the renewal was saved")
	}
	must(device.Login(ctx, ""))
	c.waitForUnrenewed("unsaved", "edge")

	// Another process of the renewed identity still runs with the old certificate.
	defer must(transport.DialTLS(ctx, transport.TCP{}, c.ResolveAddress("edge"), config)).Close()
	c.waitForUnrenewed("shared", "unsaved", "edge")
}

func TestRenewalNeverReturnsToThePreviousRoot(t *testing.T) {
	c := startCluster(t, 1)
	c.rotateRoot(c.Files.RootKeyFile, filepath.Join(t.TempDir(), "root-key.pem"))
	renewed := testcluster.RetryTransient(t, c.Admin.RenewCertificate)
	for delay, isExpected := range map[time.Duration]bool{10 * time.Minute: false, pki.LeafLifetime - pki.RenewalWindow: true} {
		stale := must(c.Plan.Controllers[0].IssueCredentials(renewed.Role, renewed.ID, renewed.Name, renewed.Key, time.Now().Add(delay)))
		if _, err := renewed.WithRelayedChain(stale.Chain, stale.Roots); (err == nil) != isExpected {
			t.Errorf("delay=%s: error=%v, expected is_accepted=%t", delay, err, isExpected)
		}
	}
}

// A controller that has missed the rotation sees nobody who must renew.
func TestListOfUnrenewedNeedsCurrentState(t *testing.T) {
	c := startCluster(t, 3)
	c.loseQuorum(0, 1)
	requireCode(t, "list", discard(c.connect(c.Plan.Admin, 2).ListUnrenewed(t.Context())), apierror.NoQuorum)
}

func TestClientRenewsAtEachRotation(t *testing.T) {
	c := startCluster(t, 1)
	device, rootKeyFile := c.connect(c.enroll(&apiv1.Identity{Name: "wall"})), c.Files.RootKeyFile
	for range 2 {
		next := filepath.Join(t.TempDir(), "root-key.pem")
		c.rotateRoot(rootKeyFile, next)
		rootKeyFile = next
		c.WaitUntil("a renewal is due", func() bool {
			device.PresentCertificate(t.Context())
			return device.IsRenewalDue()
		})
		testcluster.RetryTransient(t, device.RenewCertificate)
		c.waitForUnrenewed(bootstrap.AdminName)
		testcluster.RetryTransient(t, func(ctx context.Context) (*pki.Credentials, error) { return bootstrap.RetireRoots(ctx, c.Admin, next) })
	}
	must(device.Login(t.Context(), ""))
}
