package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

func TestEveryResolveNamesFileOfLargeWrite(t *testing.T) {
	f := &fakeController{writeError: apierror.OutcomeUnknown}
	f.startServer(t)
	var content []byte
	for index := range 1000 {
		content = fmt.Appendf(content, "- {kind: Identity, name: i%d}\n", index)
	}
	path := filepath.Join(t.TempDir(), strings.Repeat("d", 100)+".yaml")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	for attempt := 0; attempt < 20 && f.lastSource.Load() == nil; attempt++ {
		f.runUntilOutput("OUTCOME_UNKNOWN", "apply", "-f", path, "--request-id", "large")
	}
	for index := range 3 {
		if output, _ := f.runUntilOutput("Not applied", "resolve", "large"); !strings.Contains(output, path+":1000: refused") {
			t.Fatalf("output of resolve %d = %q, expected the file's name", index+1, output)
		}
	}
}

func TestResolveNamesTheExceptionOfAForcedRecovery(t *testing.T) {
	f := new(fakeController)
	f.lastSource.Store(new("manifest.yaml"))
	f.startServer(t)
	if output, _ := f.runUntilOutput("Not applied", "resolve", "aborted"); !strings.Contains(output, "only a forced recovery could still apply it") {
		t.Errorf("output = %q, expected the exception of a forced recovery", output)
	}
}
