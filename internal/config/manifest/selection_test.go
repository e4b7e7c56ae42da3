package manifest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func exportYAML(writer io.Writer, objects []*apiv1.Object) error {
	return writeDocuments(writer, "---\n", omitProviderClaims(objects, findNamedIdentities(objects)))
}

func exportValues(objects []*apiv1.Object) ([]json.RawMessage, error) {
	return EncodeValues(omitProviderClaims(objects, findNamedIdentities(objects)))
}

func TestSelectionDoesNotDependOnPages(t *testing.T) {
	newStaff := func(name string) *apiv1.Identity {
		return &apiv1.Identity{Name: name, SelfEnrolled: true, Staff: &apiv1.Staff{Provider: "sso", Subject: name}}
	}
	objects := store.Put(&apiv1.OidcProvider{Name: "sso"}, &apiv1.Service{Name: "wms"}, &apiv1.Policy{Name: "dial", Identities: &apiv1.Selector{Names: []string{"named"}}},
		&apiv1.Identity{Name: "device"}, newStaff("named"), newStaff("unnamed")).Puts
	for pageLength := 1; pageLength <= len(objects); pageLength++ {
		var selection Selection
		var selected []*apiv1.Object
		for page := range slices.Chunk(objects, pageLength) {
			selected = append(selected, selection.AddPage(page)...)
		}
		var names []string
		for _, object := range append(selected, selection.Finish()...) {
			names = append(names, store.ObjectName(object))
		}
		if expected := "[sso device named wms dial]"; fmt.Sprint(names) != expected {
			t.Errorf("page_length=%d: names = %v, expected %s", pageLength, names, expected)
		}
	}
}

func TestPlainDocumentsEqualThoseOfTheLibrary(t *testing.T) {
	plainCount := 0
	for _, name := range []string{"scanner-1", "a.b", "NULL", "Yes", "1e3", "e3", "-", ".inf", "inf", "a b", "a,b", "a:b", "_1", "~", "é", strings.Repeat("long", 60)} {
		for _, object := range store.Put(&apiv1.Identity{Name: name, Attributes: []string{name, "x", name}, Admin: new(true)}, &apiv1.HostSettings{Service: name, Cost: 7},
			&apiv1.Policy{Name: name, Identities: &apiv1.Selector{All: true}}).Puts {
			var expected bytes.Buffer
			document, err := encodeDocument(object)
			if err != nil || writeYAML(&expected, document) != nil {
				t.Fatalf("cannot encode %v: %v", object, err)
			}
			if text, isPlain := appendPlainDocument(nil, document); isPlain {
				if plainCount++; string(text) != expected.String() {
					t.Errorf("text = %q, expected %q", text, &expected)
				}
			}
		}
	}
	if plainCount != 10 {
		t.Errorf("plain_count=%d, expected two documents for each of five plain names", plainCount)
	}
}
