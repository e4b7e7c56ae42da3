package manifest

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func exportYAML(writer io.Writer, objects []*apiv1.Object) error {
	return WriteDocuments(writer, omitProviderClaims(objects, findNamedIdentities(objects)))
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
