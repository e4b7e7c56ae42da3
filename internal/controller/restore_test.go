package controller_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestFailedRestoreCanBeRepeated(t *testing.T) {
	c := startCluster(t, 1)
	var backup bytes.Buffer
	requireCode(t, "backup", c.Admin.Backup(t.Context(), &backup), 0)
	c.StopControllers(0)
	config := c.LoadConfig(0)
	config.DataDirectory = t.TempDir()
	restore := func(lastEpoch uint64) error {
		return discard(bootstrap.Restore(config, bytes.NewReader(backup.Bytes()), lastEpoch))
	}

	blocksFile := filepath.Join(config.DataDirectory, "blocks.json")
	requireCode(t, "make the blocks unwritable", os.Mkdir(blocksFile, 0o700), 0)
	requireCode(t, "restore that cannot write the blocks", restore(0), apierror.Internal)
	requireCode(t, "make the blocks writable", os.Remove(blocksFile), 0)
	requireCode(t, "restore that leaves no identity IDs", restore(300), apierror.InvalidArgument)
	requireCode(t, "repeated restore", restore(253), 0)
	c.StartController(0, controller.Options{Config: config})
	c.PutObjects(&apiv1.Identity{Name: "later"})
}

func TestEachRestoreStartsAGreaterEpoch(t *testing.T) {
	c := startCluster(t, 1)
	var backup bytes.Buffer
	requireCode(t, "backup", c.Admin.Backup(t.Context(), &backup), 0)
	config := c.LoadConfig(0)
	for expectedEpoch := uint64(1); expectedEpoch <= 3; expectedEpoch++ {
		c.StopControllers(0)
		config.DataDirectory = t.TempDir()
		must(bootstrap.Restore(config, bytes.NewReader(backup.Bytes()), 0))
		c.StartController(0, controller.Options{Config: config})
		if epoch := c.Controllers[0].Status().ClusterEpoch; epoch != expectedEpoch {
			t.Fatalf("cluster_epoch = %d, expected %d", epoch, expectedEpoch)
		}
	}
	c.StopControllers(0)
}
