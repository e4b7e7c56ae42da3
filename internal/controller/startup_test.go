package controller_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// slowFS delays a start by more than the wait for witnesses.
type slowFS struct{ vfs.FS }

func (f slowFS) Lock(name string) (io.Closer, error) {
	time.Sleep(3 * time.Second)
	return f.FS.Lock(name)
}

// isEverReady polls for half of the wait for witnesses.
func isEverReady(started *controller.Controller) bool {
	for range 100 {
		if started.Lease().Ready {
			return true
		}
		time.Sleep(10 * time.Millisecond)
	}
	return false
}

func TestWaitForWitnessesOverlapsASlowStart(t *testing.T) {
	c := startCluster(t, 3)
	c.startNetwork()
	c.waitForReplication()
	c.StopControllers(0, 1, 2)
	c.StartController(0, controller.Options{FS: slowFS{vfs.Default}})
	if !isEverReady(c.Controllers[0]) {
		t.Fatal("the controller waited for witnesses again after its start")
	}
}

func TestRouterExposesAnOldDiskDuringASlowStart(t *testing.T) {
	c := startCluster(t, 3)
	c.startNetwork()
	c.waitForReplication()
	c.StopControllers(0)
	old := c.LoadConfig(0)
	old.DataDirectory = t.TempDir()
	_ = os.Remove(filepath.Join(c.LoadConfig(0).DataDirectory, "admin.sock"))
	if err := os.CopyFS(old.DataDirectory, os.DirFS(c.LoadConfig(0).DataDirectory)); err != nil {
		t.Fatal(err)
	}
	c.StartControllers()
	c.PutObjects(&apiv1.Service{Name: "later"})
	c.waitForReplication()
	c.WaitUntil("the router has connected again", func() bool { return c.Controllers[0].Stats().ConnectedRouters > 0 })
	// The next status has the new disk counter.
	time.Sleep(3 * protocol.StatusInterval)
	c.StopControllers(0, 1, 2)
	c.StartController(0, controller.Options{Config: old, FS: slowFS{vfs.Default}})
	if isEverReady(c.Controllers[0]) {
		t.Fatal("the controller served from an old disk")
	}
}
