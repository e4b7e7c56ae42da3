package manifest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// parseExports returns the transactions of the YAML and the JSON export of objects.
func parseExports(t *testing.T, objects []*apiv1.Object) []*apiv1.Transaction {
	t.Helper()
	var text bytes.Buffer
	values, valuesError := exportValues(objects)
	encoded, err := json.Marshal(values)
	if err := errors.Join(err, valuesError, exportYAML(&text, objects)); err != nil {
		t.Fatal(err)
	}
	return []*apiv1.Transaction{parseValid(t, text.Bytes()), parseValid(t, encoded)}
}

func TestExportOmitsProviderKeysAndClaims(t *testing.T) {
	newStaff := func(name string, admin bool) *apiv1.Identity {
		return &apiv1.Identity{Name: name, Admin: &admin, Attributes: []string{"group"}, SelfEnrolled: true, Staff: &apiv1.Staff{Provider: "corp", Subject: name}}
	}
	objects := store.Put(&apiv1.OidcProvider{Name: "corp", Issuer: "https://login.example", Audience: "a", Jwks: "withdrawn"},
		newStaff("plain", false), newStaff("named", false), newStaff("admin", true), &apiv1.Identity{Name: "scanner", Attributes: []string{"fleet"}, SelfEnrolled: true},
		&apiv1.Policy{Name: "p", Action: apiv1.Action_ACTION_DIAL, Identities: &apiv1.Selector{Names: []string{"named"}}, Services: &apiv1.Selector{All: true}}).Puts
	for _, transaction := range parseExports(t, objects) {
		var summary string
		for _, object := range transaction.Puts {
			summary += fmt.Sprint(store.ObjectName(object), object.GetIdentity().GetAttributes(), object.GetOidcProvider().GetJwks())
		}
		if expected, err := "corp[]named[]admin[]scanner[fleet]p[]", Check(transaction); summary != expected || err != nil {
			t.Errorf("exported %s with error=%v, expected %s", summary, err, expected)
		}
	}
}

func TestExportRoundTripsValuesThatLookPasted(t *testing.T) {
	for _, secret := range []string{"plain", " padded ", "a\ufffdb", "“quoted”", "\n a\n", "\\\ufffd"} {
		provider := &apiv1.OidcProvider{Name: "corp", Issuer: "https://login.example", Audience: "a", ClientSecret: secret}
		policy := &apiv1.Policy{Name: "p", Action: apiv1.Action_ACTION_DIAL, Identities: &apiv1.Selector{AnyOf: []string{"“a”"}}, Services: &apiv1.Selector{All: true}}
		for _, transaction := range parseExports(t, store.Put(provider, &apiv1.Identity{Name: "倉庫、1"}, policy).Puts) {
			if !transaction.Puts[0].GetOidcProvider().EqualVT(provider) || store.ObjectName(transaction.Puts[1]) != "倉庫、1" {
				t.Errorf("client_secret=%q: parsed %v", secret, transaction)
			}
		}
	}
	_, err := Parse("f", []byte("- {kind: Service, name: a、b, verbatim: true}\n- {kind: Service, name: c、d}"))
	expectInvalid(t, "document after a verbatim one", err, "f:2: name")
}

func TestExportStatesThatAManifestGaveStaffItsAttributes(t *testing.T) {
	staff := &apiv1.Identity{Name: "ana", Attributes: []string{"payroll"}, Staff: &apiv1.Staff{Provider: "corp", Subject: "1"}}
	for _, transaction := range parseExports(t, store.Put(staff).Puts) {
		if object := transaction.Puts[0]; !object.HasFixedAttributes || len(object.GetIdentity().Attributes) != 1 {
			t.Errorf("object = %v, expected has_fixed_attributes and the attribute", object)
		}
	}
}

func TestOnlySelfEnrolledFalseFixesAttributes(t *testing.T) {
	for fields, expected := range map[string]bool{
		"attributes: [a], self_enrolled: false": true,
		"attributes: [a], self_enrolled: null":  false,
		"attributes: [a]":                       false,
		"self_enrolled: true":                   false,
	} {
		transaction, err := Parse("f", []byte("{kind: Identity, name: ana, staff: {provider: corp, subject: s}, "+fields+"}"))
		if err != nil || transaction.Puts[0].HasFixedAttributes != expected {
			t.Errorf("%s: transaction=%v error=%v, expected has_fixed_attributes=%t", fields, transaction, err, expected)
		}
	}
}
