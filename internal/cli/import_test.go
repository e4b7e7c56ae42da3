package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

func TestLargeImportWithoutQuorumSendsNoBatch(t *testing.T) {
	f := &fakeController{listError: apierror.NoQuorum, writeError: apierror.NoQuorum}
	f.startServer(t)
	path, rows := filepath.Join(t.TempDir(), "fleet.csv"), []byte("name,attributes\n")
	for index := range importBatchSize + 1 {
		rows = fmt.Appendf(rows, "scanner-%d,fleet\n", index)
	}
	if err := os.WriteFile(path, rows, 0o600); err != nil {
		t.Fatal(err)
	}
	f.runUntilOutput("NO_QUORUM", "import", "-f", path)
	if source := f.lastSource.Load(); source != nil {
		t.Errorf("a batch up to %s was sent, expected a refusal before the dry runs", *source)
	}
}
