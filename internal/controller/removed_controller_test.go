package controller_test

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// removeThirdController stops c3, removes it, and empties the disk of c2. The step that it returns restores c3 from an earlier backup.
func (c *testCluster) removeThirdController() (restore func()) {
	var backup bytes.Buffer
	requireCode(c, "backup", c.Admin.Backup(c.Context(), &backup), 0)
	c.StopControllers(2)
	c.DeleteObject(apiv1.Kind_KIND_CONTROLLER, "c3")
	config := c.LoadConfig(1)
	c.WaitUntil("the credentials file lists the removed controller", func() bool {
		return len(must(pki.LoadCredentials(config.CredentialsFile)).RevokedIssuers) == 1
	})
	c.StopControllers(1)
	requireCode(c, "empty the data directory", os.RemoveAll(config.DataDirectory), 0)
	return func() {
		requireCode(c, "empty the data directory", os.RemoveAll(c.LoadConfig(2).DataDirectory), 0)
		must(bootstrap.Restore(c.LoadConfig(2), &backup, 0))
	}
}

func TestEmptyDiskRefusesARemovedController(t *testing.T) {
	c := startCluster(t, 3)
	c.removeThirdController()
	c.StopControllers(0)
	c.StartController(1, controller.Options{})
	c.StartController(2, controller.Options{})
	time.Sleep(contactTimeout)
	if member := c.Controllers[2].Status().Members[1]; member.Reachable {
		t.Errorf("member = %v at the removed controller, expected that it is refused", member)
	}
}

// The empty controller would otherwise pass that epoch on, and so fence the cluster.
func TestEmptyDiskFollowsNoEpochOfARemovedControllerBesideTheCluster(t *testing.T) {
	c := startCluster(t, 3)
	c.removeThirdController()()
	c.StartController(2, controller.Options{})
	c.StartController(1, controller.Options{})
	time.Sleep(2 * contactTimeout)
	if epoch, err := c.Controllers[1].Status().ClusterEpoch, c.Controllers[0].Err(); epoch != 0 || err != nil {
		t.Errorf("cluster_epoch=%d error=%v, expected that the cluster is unaffected", epoch, err)
	}
}

func TestEmptyDisksJoinARestoreThatUndoesARemoval(t *testing.T) {
	c := startCluster(t, 3)
	c.removeThirdController()()
	c.StopControllers(0)
	requireCode(t, "empty the data directory", os.RemoveAll(c.LoadConfig(0).DataDirectory), 0)
	c.StartControllers()
	c.WaitUntil("the credentials file no longer lists the controller", func() bool {
		return len(must(pki.LoadCredentials(c.LoadConfig(1).CredentialsFile)).RevokedIssuers) == 0
	})
}
