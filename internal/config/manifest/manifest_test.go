package manifest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func readWarehouse(t testing.TB) []byte {
	data, err := os.ReadFile("testdata/warehouse.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func parseValid(t testing.TB, data []byte) *apiv1.Transaction {
	t.Helper()
	transaction, err := Parse("f", data)
	if err != nil {
		t.Fatalf("Parse: %v\n%s", err, data)
	}
	return transaction
}

func applyToEmpty(t testing.TB, transaction *apiv1.Transaction) *store.Snapshot {
	t.Helper()
	snapshot, _, err := store.Empty().Apply(1, transaction)
	if err != nil {
		t.Fatal(err)
	}
	return snapshot
}

func exportSnapshot(t testing.TB, snapshot *store.Snapshot) []byte {
	t.Helper()
	var exported bytes.Buffer
	for _, kind := range ExportedKinds {
		objects, _ := snapshot.List(kind, store.ListOptions{})
		if err := exportYAML(&exported, objects); err != nil {
			t.Fatal(err)
		}
	}
	return exported.Bytes()
}

func summarizeIdentities(objects []*apiv1.Object) (summary string) {
	for _, object := range objects {
		summary += fmt.Sprintf("%s %s %v;", object.Source, object.GetIdentity().Name, object.GetIdentity().Attributes)
	}
	return summary
}

func expectInvalid(t *testing.T, name string, err error, expected string) {
	t.Helper()
	if !errors.Is(err, apierror.InvalidArgument) || !strings.Contains(err.Error(), expected) {
		t.Errorf("%s: error = %v, expected INVALID_ARGUMENT with %q", name, err, expected)
	}
}

func TestParseReadsEveryKind(t *testing.T) {
	transaction := parseValid(t, readWarehouse(t))
	if err := Check(transaction); err != nil || len(transaction.Assertions) != 1 {
		t.Fatalf("Check = %v with %d assertions", err, len(transaction.Assertions))
	}
	snapshot := applyToEmpty(t, transaction)
	if !snapshot.CanDial(1, 1) || snapshot.CanDial(2, 1) || !snapshot.CanUseRouter(2, 1) || !snapshot.Service(1).CloseOnSessionExpiry ||
		snapshot.HostSettings(1, 2).GetCost() != 10 || snapshot.Terminator("wms-direct").GetWeight() != 5 ||
		snapshot.Terminator("wms-direct").Precedence != apiv1.Precedence_PRECEDENCE_STANDBY {
		t.Errorf("the state differs from the manifest:\n%s", exportSnapshot(t, snapshot))
	}
}

func TestParseAcceptsEachSyntax(t *testing.T) {
	for name, testCase := range map[string]struct{ text, expected string }{
		"JSON object":      {"{\n\t\"kind\": \"Identity\", \"name\": \"\\ud83d\\udce6\", \"attributes\": null}", "f:1 📦 [];"},
		"JSON array":       {"[\n{\"kind\":\"Identity\",\"name\":\"a\"},\n{\"name\":7,\"kind\":\"Identity\"}]", "f:2 a [];f:3 7 [];"},
		"JSON lines":       {"{\"kind\":\"Identity\",\"name\":\"a\"}\n{\"kind\":\"Identity\",\"name\":\"b\"}\n", "f:1 a [];f:2 b [];"},
		"flow YAML":        {"{kind: Identity, name: a}", "f:1 a [];"},
		"list and aliases": {"- {kind: Identity, name: a, attributes: &x [p]}\n- {kind: Identity, name: b, attributes: *x}", "f:1 a [p];f:2 b [p];"},
		"numeric text":     {"kind: Identity\nname: 007\nattributes: [1e3, no, 2024-01-02]", "f:1 007 [1e3 no 2024-01-02];"},
		"empty documents":  {"---\n# comment\n---\nkind: Identity\nname: a\n---\n", "f:4 a [];"},
		"BOM and CRLF":     {"\ufeff\r\nkind: Identity\r\nname: a\r\n", "f:2 a [];"},
	} {
		if summary := summarizeIdentities(parseValid(t, []byte(testCase.text)).Puts); summary != testCase.expected {
			t.Errorf("%s: parsed %q, expected %q", name, summary, testCase.expected)
		}
	}
}

func TestErrorsNameFileAndLine(t *testing.T) {
	const service, policy = "kind: Service\nname: a\n", "kind: Policy\nname: p\naction: dial\n"
	const aliasFormat = "- {kind: Policy, name: p%d, action: dial, identities: {all: true}, services: {names: %s}}\n"
	aliases := fmt.Sprintf(aliasFormat, 0, "&x ["+strings.Repeat("a,", 3000)+"]")
	for index := range 1000 {
		aliases += fmt.Sprintf(aliasFormat, index+1, "*x")
	}
	for name, testCase := range map[string]struct{ text, expected string }{
		"unknown field":    {service + "labels: [b]", `f.json:3: unknown field "labels"`},
		"zero weight":      {"kind: HostSettings\nservice: a\nhost: b\nweight: 0", "weight=0 must be from 1 to 10000; `disabled: true`"},
		"excessive weight": {"kind: HostSettings\nservice: a\nhost: b\nweight: 10001", "weight=10001 must be from 1 to 10000"},
		"assigned field":   {service + "id: 4", `:3: unknown field "id"`},
		"nested field":     {policy + "identities:\n  anyof: [a]", `:5: unknown field "anyof"`},
		"unknown kind":     {service + "---\nname: b\nkind: Servce", `:5: unknown kind "Servce"`},
		"missing kind":     {"name: a", ":1: field kind is missing"},
		"missing name":     {service + "---\nkind: Service", `:4: service "": name is empty`},
		"repeated field":   {service + service, `:3: field "kind" repeats line 1`},
		"duplicate object": {service + "---\n" + service, `:4: service "a": duplicate of the definition at f.json:1`},
		"empty selector":   {policy + "services: {all: true}\nidentities: {}", `:5: policy "p": selector identities is empty`},
		"null selector":    {policy + "identities:\nservices: {all: true}", `:4: policy "p": selector identities is empty`},
		"empty list":       {policy + "identities: {all: true}\nservices: {any_of: []}", `:5: policy "p": selector services is empty`},
		"all false":        {policy + "identities: {all: false}\nservices: {all: true}", `:4: policy "p": selector identities is empty`},
		"dangling name":    {policy + "identities: {all: true}\nservices: {names: [wms]}", `:5: policy "p": service "wms" does not exist`},
		"unknown action":   {"kind: Policy\naction: call", `:2: action is "call"; expected one of dial, bind, use_router`},
		"scalar for list":  {service + "attributes: b", ":3: attributes must be a list"},
		"null in list":     {service + "attributes: [null]", ":3: attributes is"},
		"invalid name":     {service + "attributes:\n- b\n- c d", `:5: attributes "c d" has ' '`},
		"invalid flag":     {service + "close_on_session_expiry: maybe", ":3: close_on_session_expiry is"},
		"negative cost":    {"kind: HostSettings\ncost: -1", ":2: cost is"},
		"no expectation":   {"kind: Assertion\nname: a", ":1: an Assertion needs expect"},
		"failed assertion": {strings.Replace(string(readWarehouse(t)), "expect: allow", "expect: deny", 1), `:55: assertion "scanners-reach-wms": expected deny`},
		"curly quotes":     {service + "attributes: [“b”]", `:3: attributes "“b”" has one of`},
		"no-break space":   {"kind:\u00a0Service\nname: a", ":1: invalid YAML: replace the no-break space"},
		"YAML syntax":      {service + "x: y: z", ":3: invalid YAML"},
		"JSON syntax":      {"[\n{\"kind\": \"Service\",\n}]", ":3: invalid JSON"},
		"JSON comment":     {"// note\n{\"kind\": \"Service\"}", ":1: invalid JSON: invalid character '/'"},
		"JSON field":       {"{\"kind\": \"Service\",\n\"nme\": \"a\"}", `:2: unknown field "nme"`},
		"JSON depth":       {strings.Repeat("[", 99) + strings.Repeat("]", 99), ":1: invalid JSON: nesting"},
		"Latin-1":          {service + "# \xfc", ":3: byte 0xfc is not text"},
		"no object":        {"# comment", ":1: the file defines no object"},
		"alias expansion":  {aliases, "aliases expand"},
	} {
		transaction, err := Parse("f.json", []byte(testCase.text))
		if err == nil {
			err = Check(transaction)
		}
		expectInvalid(t, name, err, testCase.expected)
	}
}

// checkExportRoundTrip checks that applying an export with prune changes nothing.
func checkExportRoundTrip(t *testing.T, snapshot *store.Snapshot) {
	t.Helper()
	if exported := exportSnapshot(t, snapshot); len(exported) > 0 {
		transaction := parseValid(t, exported)
		transaction.Prune = true
		if result, err := snapshot.DryRun(transaction); err != nil || len(result.Changes) > 0 {
			t.Errorf("DryRun = %v, %v for the export\n%s", result, err, exported)
		}
	}
}

func TestExportRoundTripsWithoutKeys(t *testing.T) {
	transaction := parseValid(t, readWarehouse(t))
	transaction.Puts = append(transaction.Puts, store.NewObject(&apiv1.Identity{
		Name: "null", Attributes: []string{"007", "true", "a:", "it's"}, Admin: new(true), PublicKey: make([]byte, 32), Staff: &apiv1.Staff{Provider: "corp", Subject: "# a: b\n"},
	}))
	snapshot := applyToEmpty(t, transaction)
	checkExportRoundTrip(t, snapshot)
	if bytes.Contains(exportSnapshot(t, snapshot), []byte("public_key")) {
		t.Error("the export contains a key")
	}
}

func TestExportValuesRoundTripThroughJSON(t *testing.T) {
	transaction := parseValid(t, append(readWarehouse(t), "---\n{kind: Identity, name: '007', attributes: ['true', '2024-01-02']}"...))
	values, err := exportValues(transaction.Puts)
	if err != nil {
		t.Fatal(err)
	}
	encoded, err := json.Marshal(values)
	var expected, actual bytes.Buffer
	if err := errors.Join(err, exportYAML(&expected, transaction.Puts), exportYAML(&actual, parseValid(t, encoded).Puts)); err != nil || actual.String() != expected.String() {
		t.Errorf("exported %s with error=%v, expected %s", &actual, err, &expected)
	}
}

func TestWriteDiff(t *testing.T) {
	snapshot := applyToEmpty(t, parseValid(t, []byte("- {kind: Identity, name: a, attributes: [x], admin: true}\n- {kind: Service, name: old}")))
	transaction := parseValid(t, []byte("- {kind: Identity, name: a, attributes: [z, x]}\n- {kind: Service, name: new, attributes: [b]}"))
	transaction.Prune = true
	result, err := snapshot.DryRun(transaction)
	if err != nil {
		t.Fatal(err)
	}
	const expected = `~ identity a
    - attributes: [x]
    + attributes: [x, z]
    - admin: true
+ service new
    + attributes: [b]
- service old
`
	var diff strings.Builder
	if err := WriteDiff(&diff, result.Changes); err != nil || diff.String() != expected {
		t.Errorf("WriteDiff = %v\n%s\nexpected\n%s", err, diff.String(), expected)
	}
}

var locatedError = regexp.MustCompile(`^INVALID_ARGUMENT: f:\d+: `)

func FuzzParse(f *testing.F) {
	f.Add(readWarehouse(f))
	f.Add([]byte(`[{"kind":"Identity","name":"a","attributes":["b"],"admin":true}]`))
	f.Add([]byte("- &a {kind: Service, name: a, attributes: &b [c]}\n- {kind: Identity, name: a, attributes: *b}"))
	f.Fuzz(func(t *testing.T, data []byte) {
		transaction, err := Parse("f", data)
		if err == nil {
			err = Check(transaction)
		}
		if err == nil {
			checkExportRoundTrip(t, applyToEmpty(t, transaction))
		} else if !locatedError.MatchString(err.Error()) {
			t.Errorf("error = %v, expected a file and line", err)
		}
	})
}

func BenchmarkParse50000(b *testing.B) {
	for format, template := range map[string]string{
		"YAML": "---\nkind: Identity\nname: scanner-%d\nattributes: [scanner, site-12]\n",
		"JSON": `{"kind": "Identity", "name": "scanner-%d", "attributes": ["scanner", "site-12"]}` + "\n",
	} {
		b.Run(format, func(b *testing.B) {
			var data []byte
			for index := range 50_000 {
				data = fmt.Appendf(data, template, index)
			}
			for b.Loop() {
				parseValid(b, data)
			}
		})
	}
}
