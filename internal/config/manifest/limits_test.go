package manifest

import (
	"bytes"
	"errors"
	"runtime"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestLargeWrongFilesAreRefusedWhileReading(t *testing.T) {
	const maxAllocatedSize = 64 << 20
	for _, testCase := range []struct{ fileName, prefix, unit, expectedError string }{
		{"flow.yaml", "[a,", "{},", "limit of 1000000 values"},
		{"block.yaml", "", "- a\n", "limit of 1000000 values"},
		{"empty.yaml", "", "---\n", "YAML documents"},
		{"many.yaml", "", "kind:", "object_count"},
		{"duplicates.yaml", "", "---\nkind: Service\nname: wms\n", "duplicate"},
		{"objects.json", "[", "{},", "kind is missing"},
		{"rows.csv", "name,attributes\n", "a,\n", "1048576 rows"},
		{"cells.csv", "name,attributes\n", ",,,", "row exceeds"},
		{"header.csv", "", ",,,", "row exceeds"},
		{"duplicates.csv", "name,attributes\n", "scanner,site-12\n", "duplicate"},
	} {
		t.Run(testCase.fileName, func(t *testing.T) {
			data := []byte(testCase.prefix + strings.Repeat(testCase.unit, (6<<20)/len(testCase.unit)))
			var before, after runtime.MemStats
			var err error
			runtime.ReadMemStats(&before)
			if strings.HasSuffix(testCase.fileName, ".csv") {
				_, err = ParseCSV(testCase.fileName, data)
			} else {
				_, err = Parse(testCase.fileName, data)
			}
			runtime.ReadMemStats(&after)
			if !errors.Is(err, apierror.InvalidArgument) || !strings.Contains(err.Error(), testCase.expectedError) {
				t.Errorf("error = %v, expected INVALID_ARGUMENT with %q", err, testCase.expectedError)
			}
			if size := after.TotalAlloc - before.TotalAlloc; size > maxAllocatedSize {
				t.Errorf("allocated_size=%d, expected at most %d", size, maxAllocatedSize)
			}
		})
	}
}

func TestJSONSyntaxErrorsAfterTheCheckedPrefix(t *testing.T) {
	prefix := `[{"kind": "Service", "name": "wms"}` + strings.Repeat(" ", syntaxCheckSize)
	parseValid(t, []byte(prefix+"]"))
	for _, suffix := range []string{"", ",]", "]]", `,{"kind": "Service", "name": "erp"`, `{"kind": "Service", "name": "erp"}]`} {
		if _, err := Parse("f.json", []byte(prefix+suffix)); err == nil || !strings.Contains(err.Error(), "invalid JSON") {
			t.Errorf("suffix %q: error = %v, expected invalid JSON", suffix, err)
		}
	}
}

func TestExportQuotesWhatOlderYAMLMisreads(t *testing.T) {
	for _, name := range []string{"no", "On", "y", "12:34:56", "1_000", "2027-01-08", "007"} {
		var exported bytes.Buffer
		if err := exportYAML(&exported, []*apiv1.Object{store.NewObject(&apiv1.Service{Name: name, Attributes: []string{name}})}); err != nil {
			t.Fatal(err)
		}
		if strings.Count(exported.String(), `"`+name+`"`) != 2 {
			t.Errorf("export = %q, expected %q in quotes twice", &exported, name)
		}
	}
}
