package controller_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func expectCredentialFailure(t *testing.T, hasFailed bool, description string) {
	t.Helper()
	if hasFailed {
		t.Skip("expected failure: " + description)
	}
	t.Error("the known issue no longer shows: " + description)
}

// replaceRoot rotates and retires the first root.
func (c *testCluster) replaceRoot() (rootKeyFile string) {
	rootKeyFile = filepath.Join(c.TempDir(), "root-key.pem")
	c.rotateRoot(c.Files.RootKeyFile, rootKeyFile)
	testcluster.RetryTransient(c, func(ctx context.Context) (*pki.Credentials, error) {
		return bootstrap.RetireRoots(ctx, c.Admin, rootKeyFile)
	})
	return rootKeyFile
}

// prepareRestore copies the state and the credentials of the only controller, and returns the step that restores both.
func (c *testCluster) prepareRestore() (restore func()) {
	var backup bytes.Buffer
	requireCode(c, "backup", c.Admin.Backup(c.Context(), &backup), 0)
	files := c.Files.Controllers[0]
	stored := must(pki.LoadCredentials(files.CredentialsFile))
	return func() {
		c.StopControllers(0)
		requireCode(c, "reset the controller's files", errors.Join(os.RemoveAll(files.DataDirectory), stored.Save(files.CredentialsFile)), 0)
		must(bootstrap.Restore(c.LoadConfig(0), &backup, 0))
		c.StartController(0, controller.Options{})
	}
}

// The restored controller holds only keys that the retirement has distrusted, so routers must refuse it until the new root has certified it.
func TestRepeatedRotationReturnsRoutersToARestoreUnderARetiredRoot(t *testing.T) {
	c := startCluster(t, 1)
	edge := c.enroll(&apiv1.Router{Name: "edge", Region: "east"})
	restore := c.prepareRestore()
	newRootKeyFile := c.replaceRoot()
	edge.Roots = [][]byte{must(pki.LoadRoot(newRootKeyFile)).Certificate}
	restore()
	dialController := func() error {
		conn, err := transport.DialTLS(t.Context(), transport.TCP{}, c.DescribeMember(0).Address, edge.ClientTLS(protocol.Control, pki.RoleController))
		if err == nil {
			_ = conn.Close()
		}
		return err
	}
	if err := dialController(); !errors.Is(err, pki.ErrUntrusted) {
		t.Fatalf("error = %v, expected that the router refuses the retired root", err)
	}
	earlierAdmin := c.connect(c.Plan.Admin)
	testcluster.RetryTransient(c, func(ctx context.Context) (any, error) {
		return nil, bootstrap.RotateRoot(ctx, earlierAdmin, c.Files.RootKeyFile, newRootKeyFile)
	})
	c.WaitUntil("the router accepts the controller", func() bool { return dialController() == nil })
}

func TestKnownIssueRestoreOfRemovedControllersLocksOut(t *testing.T) {
	c := startCluster(t, 1)
	device := c.enroll(&apiv1.Identity{Name: "scanner"})
	restore := c.prepareRestore()
	device.UpdateRevokedIssuers(device.RevocationEpoch, [][]byte{c.Plan.Controllers[0].Issuer.PublicKey()})
	restore()
	_, err := c.connect(device).RefreshDirectory(t.Context())
	expectCredentialFailure(t, err != nil, "a device that saw all of a backup's controllers removed refuses the restored cluster")
}

// See journal/bugs/empty-disk-trusted-removed-controller.md.
func TestKnownIssueStoredCredentialsTrustALaterRemovedController(t *testing.T) {
	c := startCluster(t, 3)
	config := c.LoadConfig(1)
	stored := must(pki.LoadCredentials(config.CredentialsFile))
	c.StopControllers(2)
	c.DeleteObject(apiv1.Kind_KIND_CONTROLLER, "c3")
	c.StopControllers(0, 1)
	requireCode(t, "reset the controller's files", errors.Join(os.RemoveAll(config.DataDirectory), stored.Save(config.CredentialsFile)), 0)
	c.StartController(1, controller.Options{})
	c.StartController(2, controller.Options{})
	c.WaitUntil("the removed controller is accepted", func() bool { return c.Controllers[2].Status().Members[1].Reachable })
	t.Skip("expected failure: a controller with an empty disk accepts one whose removal its credentials predate")
}
