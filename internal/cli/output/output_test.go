package output

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestWrite(t *testing.T) {
	document := Object{
		&apiv1.TransferLeaderRequest{Target: "0123"},
		&apiv1.Reference{Kind: apiv1.Kind_KIND_HOST_SETTINGS, Name: "true"},
		&apiv1.ListResponse{Index: 1<<60 + 1},
	}
	for format, expected := range map[Format]string{
		JSON: "{\n  \"target\": \"0123\",\n  \"kind\": \"host_settings\",\n  \"name\": \"true\",\n" +
			"  \"index\": 1152921504606846977,\n  \"objects\": [],\n  \"truncated\": false\n}\n",
		YAML:  "target: \"0123\"\nkind: \"host_settings\"\nname: \"true\"\nindex: 1152921504606846977\nobjects: []\ntruncated: false\n",
		Table: "NAME           ATTRIBUTES\n\"a\\x1b[2J\\nb\"  x,y\nc              -\n",
	} {
		var written strings.Builder
		err := format.Write(&written, document, func(text *Text) {
			text.WriteHeader("NAME ATTRIBUTES")
			text.WriteRow("a\x1b[2J\nb", []string{"x", "y"})
			text.WriteRow("c", []string{})
		})
		if err != nil || written.String() != expected {
			t.Errorf("%s output = %q, %v; expected %q", format, written.String(), err, expected)
		}
	}
}

func TestYAMLParsesToTheSameDocument(t *testing.T) {
	expected := map[string]any{
		"empty": map[string]any{}, "absent": nil, "ratio": 1.5,
		"items": []any{
			map[string]any{"name": "yes: #\"\\\n\x7f\u0085é", "nested": map[string]any{"list": []any{1, true}}},
			[]any{[]any{}, []any{"a", "b"}},
		},
	}
	var written strings.Builder
	var parsed map[string]any
	err := errors.Join(new(YAML).Write(&written, expected, nil), yaml.Unmarshal([]byte(written.String()), &parsed))
	if err != nil || !reflect.DeepEqual(parsed, expected) {
		t.Errorf("parsed = %v, %v; expected %v from:\n%s", parsed, err, expected, &written)
	}
}
