package manifest

import (
	"bytes"
	"errors"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// A killed process writes nothing more, so its output is that of the last call.
func TestExportIsInvalidUntilItIsComplete(t *testing.T) {
	objects := store.Put(&apiv1.Identity{Name: "first"}, &apiv1.Identity{Name: "second", Attributes: []string{"a"}}, &apiv1.Service{Name: "wms"},
		&apiv1.OidcProvider{Name: "corp", Issuer: "https://login.example", Audience: "a\n" + documentStart + " Service\n"}).Puts
	var output, expected bytes.Buffer
	writer := DocumentWriter{Writer: &output}
	for _, page := range [][]*apiv1.Object{objects[:2], nil, objects[2:3], objects[3:]} {
		if err := writer.WriteObjects(page); err != nil {
			t.Fatal(err)
		}
		if _, err := Parse("f", output.Bytes()); err == nil {
			t.Errorf("the incomplete export %q is valid, expected an error", &output)
		}
	}
	if err := errors.Join(writer.Close(), WriteDocuments(&expected, objects)); err != nil || output.String() != expected.String() {
		t.Errorf("export = %q, error = %v, expected %q", &output, err, &expected)
	}
}
