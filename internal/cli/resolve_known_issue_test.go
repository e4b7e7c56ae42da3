package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

// See journal/bugs/apply-refuses-export.md.
func TestKnownIssueResolveOnOtherMachinePrintsAliasOfFile(t *testing.T) {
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
	f.runUntilOutput(path+":1000: refused", "resolve", "large")
	// The other machine has the identity file, and no state file.
	credentials := requireValue(os.ReadFile(f.identityFile))
	f.identityFile = filepath.Join(t.TempDir(), "admin.pem")
	if err := os.WriteFile(f.identityFile, credentials, 0o600); err != nil {
		t.Fatal(err)
	}
	if output, _ := f.runUntilOutput("Not applied", "resolve", "large"); !strings.Contains(output, "#1:1000: refused") {
		t.Fatalf("the known issue no longer shows: output = %q", output)
	}
	t.Skip("expected failure: on another machine, resolve prints #1 for the file of a large refused write")
}
