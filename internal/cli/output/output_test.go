package output

import (
	"strings"
	"testing"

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
