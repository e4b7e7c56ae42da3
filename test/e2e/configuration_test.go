package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

type writeDocument struct {
	Index         uint64 `json:"index"`
	RegionDurable bool   `json:"region_durable"`
	CreatedCount  int    `json:"created_count"`
}

const denyAssertion = `
---
kind: Assertion
name: visitors-stay-out
expect: deny
action: dial
identities: {names: [visitor]}
services: {all: true}
`

const openPolicy = `
---
kind: Policy
name: everyone-dials
action: dial
identities: {all: true}
services: {all: true}
`

func TestConfigurationCommands(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)

	t.Log("a request ID returns its first result, and a dry run writes nothing")
	first := decodeOutput[writeDocument](c.createService("erp", "--request-id", "create-erp"))
	c.runAsAdmin("delete", "service", "erp").requireExit(0)
	if retry := decodeOutput[writeDocument](c.createService("erp", "--request-id", "create-erp")); retry.Index != first.Index || first.Index == 0 {
		t.Errorf("retry = %+v, expected %+v", retry, first)
	}
	c.runAsAdmin("resolve", "create-erp").requireExit(0).requireOutput(`"applied": true`)
	c.createService("crm", "--dry-run").requireExit(0)

	t.Log("an invalid file applies nothing and is reported with its line")
	c.applyManifest("kind: Service\nname: partial\n---\nkind: Service\nname: other\ncolour: red\n").requireExit(exitInvalidArgument).requireOutput(".yaml:6", "colour")
	c.applyManifest("kind: Service\nname: partial\n---\nkind: Policy\nname: p\naction: dial\nidentities: {names: [nobody]}\nservices: {all: true}\n").
		requireExit(exitInvalidArgument).requireOutput(".yaml:", "nobody")
	requireNames(t, c.listItems("services", "--linearizable"), "wms")
	c.runAsAdmin("get", "service", "absent").requireExit(exitFailure).requireOutput("NOT_FOUND")

	t.Log("only an admin lists or writes, and a view follows policy")
	c.runAs("scanner", "get", "identities").requireExit(exitPermissionDenied)
	c.runAs("scanner", "delete", "service", "wms").requireExit(exitPermissionDenied)
	requireNames(t, decodeOutput[listDocument](c.runAs("scanner", "services")).Items, "wms")
	requireNames(t, decodeOutput[listDocument](c.runAs("visitor", "services")).Items)
	info, err := os.Stat(c.resolveIdentity("scanner"))
	requireNoError(t, err)
	requireNoError(t, checkCondition(info.Mode().Perm() == 0o600, "identity file mode = %v, expected 0600", info.Mode()))

	t.Log("an assertion gates an apply, and runs offline")
	c.applyManifest(openPolicy + denyAssertion).requireExit(exitInvalidArgument).requireOutput("visitors-stay-out")
	runHoldfast(t, "validate", "-f", c.writeFile("*.yaml", baseManifest+denyAssertion)).requireExit(0)
	runHoldfast(t, "validate", "-f", c.writeFile("*.yaml", baseManifest+openPolicy+denyAssertion)).requireExit(exitInvalidArgument).requireOutput("visitors-stay-out")

	t.Log("an export applies without change, and prune removes what it omits")
	exported := c.writeFile("*.yaml", runHoldfast(t, "export", "--identity", c.AdminIdentity).requireExit(0).requireOutput("# index ").Stdout)
	c.runAsAdmin("diff", "-f", exported, "--prune", "--exit-code").requireExit(0)
	c.runAsAdmin("diff", "-f", c.writeFile("*.json", string(decodeOutput[json.RawMessage](c.runAsAdmin("export")))), "--prune", "--exit-code").requireExit(0)
	c.createService("unmanaged").requireExit(0)
	runHoldfast(t, "diff", "-f", exported, "--prune", "--exit-code", "--identity", c.AdminIdentity).requireExit(exitFailure).requireOutput("unmanaged")
	c.runAsAdmin("apply", "-f", exported, "--prune").requireExit(0)
	requireNames(t, c.listItems("services"), "wms")
	c.runAs("scanner", "login").requireExit(0)

	t.Log("every kind prints in every format")
	for _, kind := range []string{"identities", "services", "policies", "routers", "terminators", "links", "circuits", "enrollment-keys"} {
		for _, format := range []string{"table", "yaml"} {
			c.runAsAdmin("get", kind, "-o", format).requireExit(0).requireOutput("index")
		}
		c.runAsAdmin("get", kind, "absent").requireExit(exitFailure).requireOutput("NOT_FOUND")
	}
}

func TestStaleControllerRefusesClientThatHasSeenMore(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	c.waitForQuorum(c.Controllers...)
	stale, majority := c.Controllers[4], c.Controllers[:4]
	stale.Kill()
	c.waitForQuorum(majority...)
	writeIndex := decodeOutput[writeDocument](c.createService("newer")).Index
	killNodes(majority...)
	c.startNodes(stale)
	waitUntil(t, convergenceTimeout, "the stale controller refuses the read", func() error {
		result := c.runAsAdmin("get", "services")
		if result.ExitCode == 0 {
			t.Fatalf("a read went back to an earlier index: %s", result.Stdout)
		}
		return result.checkExit(exitStaleReplica)
	})
	if index := decodeOutput[writeDocument](c.runAsAdmin("cluster", "status")).Index; index < writeIndex {
		t.Errorf("cluster status has index=%d after a write at index=%d", index, writeIndex)
	}
}

func TestImportValidatesFirstAndResumes(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	const rowCount = 12_000
	rows := []string{"\ufeffname,attributes\r\n"}
	for index := range rowCount {
		rows = append(rows, fmt.Sprintf("device-%05d,\"scanner, site-%d\"\r\n", index, index%40))
	}
	importRows := func(rows ...string) commandResult {
		return c.runAsAdmin("import", "-f", c.writeFile("*.csv", strings.Join(rows, "")))
	}
	token := decodeOutput[tokenDocument](c.runAsAdmin("enrollment", "create", "--key", "fleet")).Token
	runHoldfast(t, "enroll", "--token", token, "--name", "planned", "--out", c.resolveIdentity("planned")).requireExit(0)
	initialCount := len(c.listItems("identities"))

	importRows(append(slices.Clone(rows), "planned,payroll\r\n")...).requireExit(exitFailure).requireOutput(fmt.Sprintf(".csv:%d", rowCount+2))
	importRows(append(slices.Clone(rows), ",nameless\r\n")...).requireExit(exitInvalidArgument).requireOutput(fmt.Sprintf(".csv:%d", rowCount+2))
	if count := len(c.listItems("identities", "--linearizable")); count != initialCount {
		t.Fatalf("identity count = %d after a rejected import, expected %d", count, initialCount)
	}
	importRows(rows[:1+7000]...).requireExit(0)
	if report := decodeOutput[writeDocument](importRows(rows...)); report.CreatedCount != rowCount-7000 {
		t.Errorf("created_count = %d, expected %d", report.CreatedCount, rowCount-7000)
	}
	if count := len(c.listItems("identities")); count != initialCount+rowCount {
		t.Errorf("identity count = %d, expected %d", count, initialCount+rowCount)
	}
	for _, truncated := range []string{"device-00012,scanner site-1", "device-00012,scanner site-12 added\nnew-device,site-1"} {
		importRows(rows[0], truncated).requireExit(exitInvalidArgument).requireOutput("no line ending")
	}
	c.runAsAdmin("get", "identity", "new-device", "--linearizable").requireExit(1)
	importRows(rows[0], `new-device,"site-12"`).requireExit(0)
	importRows(rows[0], "device-00012,scanner site-1\n").requireExit(0)
	if attributes := c.listItems("identity", "device-11999")[0].Attributes; !slices.Equal(attributes, []string{"scanner", "site-39"}) {
		t.Errorf("attributes = %v, expected scanner and site-39", attributes)
	}
}

// The identities take several pages, and together exceed the size of one request.
func TestExportOfLargeClusterIsApplicable(t *testing.T) {
	t.Parallel()
	const identityCount, batchLength = 12_000, 3000
	c := startDevCluster(t)
	var attributes []string
	for index := range 50 {
		attributes = append(attributes, fmt.Sprintf("a%0119d", index))
	}
	for first := 0; first < identityCount; first += batchLength {
		var manifest strings.Builder
		for index := range batchLength {
			fmt.Fprintf(&manifest, "---\nkind: Identity\nname: bulk-%05d\nattributes: [%s]\n", first+index, strings.Join(attributes, ", "))
		}
		c.applyManifest(manifest.String()).requireExit(0)
	}
	exported := runHoldfast(t, "export", "--linearizable", "--identity", c.AdminIdentity).requireExit(0).Stdout
	if count := strings.Count(exported, "name: bulk-"); count != identityCount {
		t.Fatalf("the export has identity_count=%d, expected %d", count, identityCount)
	}
	path := c.writeFile("*.yaml", strings.Replace(exported, "name: bulk-11999", "name: renamed", 1))
	c.runAsAdmin("apply", "-f", path, "--prune", "--expected-index", "1000000").requireExit(exitFailure).requireOutput("expected_index=1000000 is greater")
	c.runAsAdmin("apply", "-f", path, "--prune").requireExit(0).requireOutput(`"created_count": 1,`, `"updated_count": 0,`, `"deleted_count": 1,`)
	c.runAsAdmin("get", "identity", "bulk-11999", "--linearizable").requireExit(exitFailure)
	table := runHoldfast(t, "get", "identities", "--limit", "10500", "--identity", c.AdminIdentity).requireExit(0).Stdout
	if lineCount := strings.Count(table, "\n"); lineCount != 10502 || !strings.Contains(table, "(truncated by --limit") {
		t.Errorf("line_count=%d, expected a header, 10500 rows and a note of truncation", lineCount)
	}
}
