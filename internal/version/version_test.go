package version

import (
	"os"
	"strings"
	"testing"
)

func TestPackagesHaveTheSameVersion(t *testing.T) {
	for path, expected := range map[string]string{
		".goreleaser.yaml":                "version_template: " + Number + "\n",
		"bindings/python/pyproject.toml":  `version = "` + strings.Replace(Number, "-dev", ".dev0", 1) + `"`,
		"deploy/helm/holdfast/Chart.yaml": "\nversion: " + strings.TrimSuffix(Number, "-dev") + "\n",
	} {
		if content, err := os.ReadFile("../../" + path); err != nil || !strings.Contains(string(content), expected) {
			t.Errorf("error=%v, expected %s to contain %q", err, path, expected)
		}
	}
}
