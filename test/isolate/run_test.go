package main

import (
	"maps"
	"regexp"
	"strings"
	"testing"
)

func TestEveryOutcomeIsCounted(t *testing.T) {
	tests, err := buildTests(t.TempDir(), []string{"./testdata/sample"}, false, regexp.MustCompile("Omitted"))
	if err != nil {
		t.Fatal(err)
	}
	var report strings.Builder
	counts := runTests(tests, 2, false, &report)
	if expected := (map[outcome]int{passed: 1, failed: 2, skipped: 1}); !maps.Equal(counts, expected) {
		t.Errorf("counts = %v, expected %v", counts, expected)
	}
	for _, expected := range []string{"the cause of the failure", "sample TestFails", "sample TestExitsEarly", "sample TestSkips"} {
		if !strings.Contains(report.String(), expected) {
			t.Errorf("the report lacks %q:\n%s", expected, &report)
		}
	}
}
