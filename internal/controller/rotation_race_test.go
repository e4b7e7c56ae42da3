package controller_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// connectWithHook returns an admin's client that calls hook before each request.
func (c *testCluster) connectWithHook(hook func()) *apiclient.Client {
	admin := must(apiclient.New(c.Plan.Admin, apiclient.Options{ReadIDToken: func() string {
		hook()
		return ""
	}}))
	c.Cleanup(func() { _ = admin.Close() })
	return admin
}

func (c *testCluster) expectControllersUnderRoot(rootKeyFile string, expectedCount int) {
	listing := testcluster.RetryTransient(c, func(ctx context.Context) (*apiv1.ListResponse, error) {
		return c.Admin.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_CONTROLLER}, Linearizable: true})
	})
	for _, object := range listing.Objects {
		if member := object.GetController(); pki.IdentifyIssuerRoot(member.IssuerChain) != pki.IdentifyRoot(must(pki.LoadRoot(rootKeyFile)).Certificate) {
			c.Errorf("controller %q is under a superseded root", member.Name)
		}
	}
	if len(listing.Objects) != expectedCount {
		c.Errorf("controller count = %d, expected %d", len(listing.Objects), expectedCount)
	}
}

func TestAdditionThatFollowsAConcurrentRotationIsUndone(t *testing.T) {
	testcluster.RunUntilConclusive(t, addControllerDuringRotation)
}

// addControllerDuringRotation returns the addition's error if a stall of the machine can explain it.
func addControllerDuringRotation(t *testing.T) error {
	c, directory, rootKeyFile := startCluster(t, 1), t.TempDir(), filepath.Join(t.TempDir(), "root-key.pem")
	rotateOnce := sync.OnceFunc(func() { c.rotateRoot(c.Files.RootKeyFile, rootKeyFile) })
	// The first request after the member's files are saved is the write.
	admin := c.connectWithHook(func() {
		if len(must(os.ReadDir(directory))) > 0 {
			rotateOnce()
		}
	})
	_, err := bootstrap.AddController(t.Context(), admin, c.Files.RootKeyFile, c.DescribeMember(1), directory)
	if apierror.CodeOf(err) == apierror.NoQuorum || errors.Is(err, apierror.OutcomeUnknown) {
		return err
	}
	requireCode(t, "addition", err, apierror.Conflict)
	c.expectControllersUnderRoot(rootKeyFile, 1)
	testcluster.RetryTransient(c, func(ctx context.Context) (bootstrap.ControllerFiles, error) {
		return bootstrap.AddController(ctx, c.Admin, rootKeyFile, c.DescribeMember(1), directory)
	})
	return nil
}

func TestRotationCoversAControllerThatIsAddedBeforeItsWrite(t *testing.T) {
	c, directory, rootKeyFile := startCluster(t, 1), t.TempDir(), filepath.Join(t.TempDir(), "root-key.pem")
	var requestCount atomic.Int64
	// The settings, the status and the members are read before the write.
	admin := c.connectWithHook(func() {
		if requestCount.Add(1) == 4 {
			testcluster.RetryTransient(c, func(ctx context.Context) (bootstrap.ControllerFiles, error) {
				return bootstrap.AddController(ctx, c.Admin, c.Files.RootKeyFile, c.DescribeMember(1), directory)
			})
		}
	})
	testcluster.RetryTransient(c, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, bootstrap.RotateRoot(ctx, admin, c.Files.RootKeyFile, rootKeyFile)
	})
	c.expectControllersUnderRoot(rootKeyFile, 2)
}

func TestAdditionThatIsKilledAfterAConcurrentRotationAddsNothing(t *testing.T) {
	c, directory, rootKeyFile := startCluster(t, 1), t.TempDir(), filepath.Join(t.TempDir(), "root-key.pem")
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	var isRotated atomic.Bool
	admin := c.connectWithHook(func() {
		switch {
		case len(must(os.ReadDir(directory))) == 0:
		case isRotated.Swap(true):
			kill()
		default:
			c.rotateRoot(c.Files.RootKeyFile, rootKeyFile)
		}
	})
	c.WaitUntil("the addition has reached its write", func() bool {
		_, _ = bootstrap.AddController(ctx, admin, c.Files.RootKeyFile, c.DescribeMember(1), directory)
		return isRotated.Load()
	})
	c.expectControllersUnderRoot(rootKeyFile, 1)
}

func TestRotationThatIsKilledAfterAConcurrentAdditionOmitsNoController(t *testing.T) {
	c, directory, rootKeyFile := startCluster(t, 1), t.TempDir(), filepath.Join(t.TempDir(), "root-key.pem")
	c.ApplyTransaction(store.BuildActivation())
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	var requestCount atomic.Int64
	// The settings, the status and the members are read before the write.
	admin := c.connectWithHook(func() {
		switch requestCount.Add(1) {
		case 4:
			c.addSecondController(directory)
		case 5:
			kill()
		}
	})
	if err := bootstrap.RotateRoot(ctx, admin, c.Files.RootKeyFile, rootKeyFile); err == nil {
		t.Fatal("the killed rotation has succeeded")
	}
	listing := testcluster.RetryTransient(c, func(ctx context.Context) (*apiv1.ListResponse, error) {
		return c.Admin.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_CLUSTER_SETTINGS}, Linearizable: true})
	})
	if len(listing.Objects[0].GetClusterSettings().Roots) > 1 {
		c.expectControllersUnderRoot(rootKeyFile, 2)
	}
	c.rotateRoot(c.Files.RootKeyFile, rootKeyFile)
	c.expectControllersUnderRoot(rootKeyFile, 2)
}

func TestRepeatedAdditionCertifiesAControllerThatARotationMissed(t *testing.T) {
	c, directory, rootKeyFile := startCluster(t, 1), t.TempDir(), filepath.Join(t.TempDir(), "root-key.pem")
	c.addSecondController(directory)
	missed := must(c.Admin.List(t.Context(), &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_CONTROLLER}})).Objects[1].GetController()
	c.rotateRoot(c.Files.RootKeyFile, rootKeyFile)
	missed.IssuerChain = must(c.Plan.Root.CertifyIssuer(missed.Name, missed.IssuerKey, time.Now()))
	c.PutObjects(missed)
	testcluster.RetryTransient(c, func(ctx context.Context) (bootstrap.ControllerFiles, error) {
		return bootstrap.AddController(ctx, c.Admin, rootKeyFile, c.DescribeMember(1), directory)
	})
	c.expectControllersUnderRoot(rootKeyFile, 2)
}

func TestTokenOutlastsTwoRotations(t *testing.T) {
	c := startCluster(t, 1)
	c.PutObjects(&apiv1.Identity{Name: "scanner"})
	token := c.createToken(&apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_Name{Name: "scanner"}})
	c.rotateRoot(c.replaceRoot(), filepath.Join(t.TempDir(), "root-key.pem"))
	key := pki.GenerateKey()
	testcluster.RetryTransient(c, func(ctx context.Context) (*pki.Credentials, error) {
		return apiclient.Enroll(ctx, apiclient.Enrollment{Token: token, Key: key}, apiclient.Options{})
	})
}
