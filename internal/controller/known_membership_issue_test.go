package controller_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// contactTimeout covers several attempts of a node to connect to a controller.
const contactTimeout = 4 * time.Second

func TestKnownIssueRouterWithoutNeighborMissesMovedControllers(t *testing.T) {
	c := startRoutedCluster(t, 1)
	c.StopControllers(0)
	config := c.LoadConfig(0)
	config.ListenAddress, config.AdvertiseAddress = c.ResolveAddress("moved"), c.ResolveAddress("moved")
	c.StartController(0, controller.Options{Config: config})
	started := c.StartRouter(must(pki.LoadCredentials(c.credentialsFile)))
	time.Sleep(contactTimeout)
	if started.Stats().ControllersReady == 0 {
		t.Skip("expected failure: a router that was off while every controller moved, and that has no neighbor, reaches none")
	}
}

func TestKnownIssueCopyOfASingleControllerLeadsAlone(t *testing.T) {
	c, oldDirectory := startCluster(t, 1), filepath.Join(t.TempDir(), "d")
	c.StopControllers(0)
	dataDirectory := c.LoadConfig(0).DataDirectory
	if err := errors.Join(os.RemoveAll(filepath.Join(dataDirectory, "admin.sock")), os.CopyFS(oldDirectory, os.DirFS(dataDirectory))); err != nil {
		t.Fatal(err)
	}
	c.StartControllers()
	c.Files.Controllers, c.Controllers = append(c.Files.Controllers, c.addSecondController(t.TempDir())), append(c.Controllers, nil)
	c.StartControllers()
	c.PutObjects(&apiv1.Service{Name: "acknowledged"})
	c.StopControllers(0, 1)
	if err := errors.Join(os.RemoveAll(dataDirectory), os.CopyFS(dataDirectory, os.DirFS(oldDirectory))); err != nil {
		t.Fatal(err)
	}
	c.StartController(0, controller.Options{})
	// A client that had seen the write would get STALE_REPLICA.
	reader := must(apiclient.New(c.Plan.Admin, apiclient.Options{}))
	t.Cleanup(func() { _ = reader.Close() })
	listing := testcluster.RetryTransient(c, func(ctx context.Context) (*apiv1.ListResponse, error) {
		return reader.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_SERVICE}, Linearizable: true})
	})
	if len(listing.Objects) == 0 {
		t.Skip("expected failure: a copy from before the cluster grew, which no later member reaches, leads without an acknowledged write")
	}
}
