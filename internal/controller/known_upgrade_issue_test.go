package controller_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/storage"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// startUpgradedController returns once the only controller accepts writes, which follows any reassignment of service IDs.
func (c *testCluster) startUpgradedController() {
	c.StartControllers()
	c.WaitUntil("a write is acknowledged", func() bool {
		_, err := c.Admin.Apply(c.Context(), &apiv1.ApplyRequest{Transaction: store.Put(&apiv1.Identity{Name: "probe"})})
		return err == nil
	})
}

// See journal/bugs/upgrade-renumbers-services.md.
func TestKnownIssueRestoredIdentityLocksOutLaterOne(t *testing.T) {
	t.Parallel()
	logInAfterUpgrade := func(dropped proto.Message) error {
		c := &testCluster{testcluster.New(t, testcluster.Options{ControllerCount: 1})}
		// v0.4.0 gave the scanner the ID after the admin's.
		issuer := must(pki.LoadCredentials(c.Files.Controllers[0].CredentialsFile))
		scanner := must(issuer.IssueCredentials(pki.RoleIdentity, 2, "scanner", pki.GenerateKey(), time.Now()))
		appendDroppedObject(t, c.LoadConfig(0).DataDirectory, dropped, &apiv1.Identity{Name: "scanner", PublicKey: scanner.PublicKey()})
		c.startUpgradedController()
		defer c.StopControllers(0)
		device := c.connect(scanner, 0)
		return testcluster.RetryTransient(t, func(ctx context.Context) (refusal error, transient error) {
			_, err := device.Login(ctx, "")
			if code := apierror.CodeOf(err); code == apierror.Unauthenticated || code == apierror.PermissionDenied {
				return err, nil
			}
			return nil, err
		})
	}
	requireCode(t, "login after a restored service", logInAfterUpgrade(&apiv1.Service{Name: "payroll"}), 0)
	err := logInAfterUpgrade(&apiv1.Identity{Name: "printer"})
	if err == nil {
		t.Fatal("the known issue is fixed, so make this a regular test")
	}
	t.Skipf("expected failure: an identity that was created after a restored one cannot log in: %v", err)
}

// See journal/bugs/upgrade-renumbers-services.md.
func TestKnownIssueControllerWithoutEvidenceKeepsRenumberedServices(t *testing.T) {
	t.Parallel()
	// v0.4.0 dropped "payroll", and gave this ID to "wms".
	const previousID = 1
	getRestoredServiceID := func(hasEvidence bool) uint32 {
		c := &testCluster{testcluster.New(t, testcluster.Options{ControllerCount: 1})}
		dataDirectory := c.LoadConfig(0).DataDirectory
		appendDroppedWrite(t, dataDirectory, &apiv1.Service{Name: "wms"})
		if !hasEvidence {
			// A controller that starts with an empty directory receives the same entries, and writes its log itself.
			directory := must(storage.Open(vfs.Default, dataDirectory))
			state := must(directory.ReadLog())
			state.Base.HasDeterministicOutcomes = true
			requireCode(t, "rewrite the log", directory.WriteBatch(state), 0)
			directory.Close()
		}
		c.startUpgradedController()
		defer c.StopControllers(0)
		return c.getObject(apiv1.Kind_KIND_SERVICE, "payroll").GetService().Id
	}
	if getRestoredServiceID(true) == previousID {
		t.Fatalf("id=%d at a controller that kept its directory, expected an unused one", previousID)
	}
	if getRestoredServiceID(false) != previousID {
		t.Fatal("the known issue is fixed, so make this a regular test")
	}
	t.Skip("expected failure: a controller without the log file of v0.4.0 serves a restored service under the ID that v0.4.0 gave another")
}
