package e2e

import (
	"fmt"
	"strings"
	"testing"
)

// formatBulkIdentities returns documents of about 8 KB, of which 9,000 exceed the size of one request.
func formatBulkIdentities(first, count, attributeCount int) string {
	var attributes []string
	for index := range attributeCount {
		attributes = append(attributes, fmt.Sprintf("a%0119d", index))
	}
	var manifest strings.Builder
	for index := range count {
		fmt.Fprintf(&manifest, "---\nkind: Identity\nname: bulk-%05d\nattributes: [%s]\n", first+index, strings.Join(attributes, ", "))
	}
	return manifest.String()
}

func TestRepeatOfLargeApplyReturnsFirstResult(t *testing.T) {
	t.Parallel()
	const identityCount, attributeCount = 9000, 64
	c := startDevCluster(t, "--controllers", "1")
	c.applyManifest(formatBulkIdentities(0, identityCount/2, attributeCount)).requireExit(0)
	manifest := formatBulkIdentities(0, identityCount, attributeCount)
	applyLarge := func(content string) commandResult {
		return c.runAsAdmin("apply", "-f", c.writeFile("*.yaml", content), "--request-id", "large")
	}
	first := applyLarge(manifest).requireExit(0).requireOutput(`"created_count": 4500,`, `"unchanged_count": 4500`)
	requireFirstResult := func() {
		t.Helper()
		if repeat := applyLarge(manifest).requireExit(0); repeat.Stdout != first.Stdout {
			t.Errorf("the repeat printed %s, expected %s", repeat.Stdout, first.Stdout)
		}
	}
	requireFirstResult()

	t.Log("another manifest is refused, although its differences are those of a repeat")
	applyLarge(formatBulkIdentities(1, identityCount-1, attributeCount)).requireExit(exitFailure).requireOutput("used for other content")

	t.Log("the differences no longer fit in one request")
	c.applyManifest(formatBulkIdentities(0, identityCount, 0)).requireExit(0)
	requireFirstResult()
	if attributes := c.listItems("identity", "bulk-08999")[0].Attributes; len(attributes) != 0 {
		t.Errorf("attribute_count=%d, expected that the repeat changes nothing", len(attributes))
	}
	c.runAsAdmin("apply", "-f", c.writeFile("*.yaml", manifest), "--request-id", "new").requireExit(exitInvalidArgument).requireOutput("unchanged identities")
}
