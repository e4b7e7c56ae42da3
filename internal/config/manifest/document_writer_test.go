package manifest

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const exportedObjectCount = 4

// writeExport returns an export of several pages. One of its values holds the last line of an export.
func writeExport(t *testing.T) string {
	t.Helper()
	objects := store.Put(&apiv1.OidcProvider{Name: "corp", Issuer: "https://login.example", Audience: "a\n# END holdfast export v1\nb\r# END holdfast export v1\rc"},
		&apiv1.Identity{Name: "first"}, &apiv1.Identity{Name: "second", Attributes: []string{"a"}}, &apiv1.Service{Name: "wms"}).Puts
	var output bytes.Buffer
	writer := DocumentWriter{Writer: &output}
	if err := errors.Join(writer.WriteObjects(objects[:2]), writer.WriteObjects(nil), writer.WriteObjects(objects[2:]), writer.Close()); err != nil {
		t.Fatal(err)
	}
	return output.String()
}

func TestTruncatedExportIsRefused(t *testing.T) {
	export := writeExport(t)
	for length := 1; length < len(export)-len("\n"); length++ {
		if _, err := Parse("f", []byte(export[:length])); err == nil || errors.Is(err, ErrNoObject) || !strings.Contains(err.Error(), "f:1: the export is truncated") {
			t.Fatalf("Parse(%q) has error=%v, expected one that reports the truncation", export[:length], err)
		}
	}
	firstDocuments := export[:strings.LastIndex(export, "---")]
	for text, expected := range map[string]string{
		"# note\n\n" + firstDocuments: "f:3: the export is truncated",
		firstDocuments + export:       "f:1: the export is truncated",
		export + firstDocuments:       "the export is truncated",
	} {
		_, err := Parse("f", []byte(text))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%q) has error=%v, expected %q", text, err, expected)
		}
	}
}

func TestEditedExportIsAccepted(t *testing.T) {
	const document = "---\nkind: Service\nname: added\n"
	export := writeExport(t)
	lines := strings.SplitAfter(export, "\n")
	for name, testCase := range map[string]struct {
		text       string
		addedCount int
	}{
		"unchanged":             {export, 0},
		"no final newline":      {strings.TrimSuffix(export, "\n"), 0},
		"CRLF and BOM":          {"\ufeff" + strings.ReplaceAll(export, "\n", "\r\n"), 0},
		"trailing spaces":       {strings.ReplaceAll(export, "\n", " \n"), 0},
		"appended document":     {export + document, 1},
		"prepended document":    {document + export, 1},
		"deleted document":      {strings.Replace(export, "---\n# exported\nkind: Service\nname: wms\n", "", 1), -1},
		"deleted first line":    {strings.Join(lines[1:], ""), 0},
		"deleted both comments": {strings.Join(lines[1:len(lines)-2], ""), 0},
	} {
		if transaction, err := Parse("f", []byte(testCase.text)); err != nil || len(transaction.Puts) != exportedObjectCount+testCase.addedCount {
			t.Errorf("%s: object_count=%d error=%v, expected %d", name, len(transaction.GetPuts()), err, exportedObjectCount+testCase.addedCount)
		}
	}
}

func TestSecondExportHidesNoTruncation(t *testing.T) {
	export, second := writeExport(t), beginLine+"---\n# exported\nkind: Service\nname: added\n"+endMarker+"\n"
	for length := len("# B"); length < len(export)-len("\n"); length++ {
		if _, err := Parse("f", []byte(export[:length]+second)); err == nil || !strings.Contains(err.Error(), "f:1: the export is truncated") {
			t.Fatalf("Parse(%q) has error=%v, expected one that reports the truncation", export[:length]+second, err)
		}
	}
	for _, text := range []string{export + second, strings.TrimSuffix(export, "\n") + second, "\ufeff" + export + "\ufeff" + second, export + "---\n\ufeffkind: Service\nname: added\n"} {
		if transaction, err := Parse("f", []byte(text)); err != nil || len(transaction.Puts) != exportedObjectCount+1 {
			t.Errorf("Parse(%q) has object_count=%d error=%v, expected %d", text, len(transaction.GetPuts()), err, exportedObjectCount+1)
		}
	}
}

func TestBlankFileIsEmpty(t *testing.T) {
	if _, err := Parse("f", []byte("\r\n")); !errors.Is(err, ErrEmptyFile) {
		t.Errorf("error=%v, expected ErrEmptyFile", err)
	}
}
