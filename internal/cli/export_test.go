package cli

import (
	"bytes"
	"context"
	"os"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (f *fakeController) List(context.Context, *apiv1.ListRequest) (*apiv1.ListResponse, error) {
	if f.listError != 0 {
		return nil, apicodec.EncodeError(f.listError)
	}
	objects := store.Put(&apiv1.Service{Name: "wms"}, &apiv1.Identity{Name: "scanner", Attributes: []string{"fleet"}}).Puts
	return &apiv1.ListResponse{Index: 4, Objects: objects}, nil
}

// The directory has a second file, so a prefix that defines no object must be an error too.
func TestPruneRefusesEveryPrefixOfExport(t *testing.T) {
	f := &fakeController{}
	f.startServer(t)
	t.Chdir(t.TempDir())
	writeFile := func(path, content string) {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	writeFile("other.yaml", "kind: Service\nname: erp\n")
	for _, format := range []string{"table", "yaml", "json"} {
		output, _ := f.runUntilOutput("# index 4\n", "export", "-o", format)
		export := strings.TrimSuffix(strings.Replace(output, "# index 4\n", "", 1), "\n")
		for _, path := range []string{"export.yaml", "export.json"} {
			for length := range len(export) {
				writeFile(path, export[:length])
				for _, command := range []string{"apply", "diff"} {
					var output bytes.Buffer
					Run([]string{command, "--prune", "-f", ".", "--identity", f.identityFile}, strings.NewReader(""), &output, &output)
					if f.lastSource.Load() != nil || !strings.Contains(output.String(), "INVALID_ARGUMENT: "+path+":") {
						t.Fatalf("%s of %s with content %q: output = %q, expected a refusal of that file", command, path, export[:length], &output)
					}
				}
			}
			writeFile(path, export)
			requireResult(t, "validate -f .", 0, "3 objects")
			if err := os.Remove(path); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestPruneRefusesTruncatedExportWithoutItsFirstLine(t *testing.T) {
	f := &fakeController{}
	f.startServer(t)
	output, _ := f.runUntilOutput("# index 4\n", "export")
	export := strings.Replace(output, "# index 4\n", "", 1)
	_, documents, _ := strings.Cut(export, "\n")
	isSent := func(content string, flags ...string) bool {
		var output bytes.Buffer
		Run(append([]string{"apply", "-f", "-", "--identity", f.identityFile}, flags...), strings.NewReader(content), &output, &output)
		return !strings.Contains(output.String(), "INVALID_ARGUMENT: standard input:")
	}
	for _, edited := range []string{documents, "# reviewed: " + export, "  " + export} {
		for length := range len(edited) - len("\n") {
			if isSent(edited[:length], "--prune") {
				t.Fatalf("apply --prune sent %q, expected a refusal", edited[:length])
			}
		}
		if excerpt := edited[:strings.LastIndex(edited, "---")]; !isSent(edited, "--prune") || !isSent(excerpt) {
			t.Errorf("apply refused %q with --prune, or %q without it", edited, excerpt)
		}
	}
}
