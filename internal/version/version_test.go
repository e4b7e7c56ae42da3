package version

import (
	"os"
	"strings"
	"testing"
)

func TestPackagesHaveTheSameVersion(t *testing.T) {
	content, err := os.ReadFile("../../.goreleaser.yaml")
	if expected := "version_template: " + Number + "\n"; err != nil || !strings.Contains(string(content), expected) {
		t.Errorf("error=%v, expected .goreleaser.yaml to contain %q", err, expected)
	}
}
