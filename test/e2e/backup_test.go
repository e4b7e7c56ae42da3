package e2e

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
)

func TestBackupRecordsItsIndex(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	// The copy has no state file.
	identityFile := c.writeFile("job-*.pem", c.readFile("admin.pem"))
	saved := decodeOutput[struct {
		ClusterID string `json:"cluster_id"`
		Index     uint64
	}](c.runWithIdentity(identityFile, []string{"backup", "--out", c.resolvePath("nightly.backup")}))
	if recorded, _ := apiclient.LoadIndex(identityFile, saved.ClusterID); recorded < saved.Index {
		t.Errorf("recorded index=%d, expected the backup's index=%d", recorded, saved.Index)
	}
}
