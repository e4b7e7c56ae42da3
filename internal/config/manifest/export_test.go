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
	values, valuesError := ExportValues(objects)
	encoded, err := json.Marshal(values)
	if err := errors.Join(err, valuesError, Export(&text, objects)); err != nil {
		t.Fatal(err)
	}
	return []*apiv1.Transaction{parseValid(t, text.Bytes()), parseValid(t, encoded)}
}

func TestExportOmitsProviderKeysAndClaims(t *testing.T) {
	newStaff := func(name string, admin bool) *apiv1.Identity {
		return &apiv1.Identity{Name: name, Admin: &admin, Attributes: []string{"group"}, SelfEnrolled: new(true), Staff: &apiv1.Staff{Provider: "corp", Subject: name}}
	}
	objects := store.Put(&apiv1.OidcProvider{Name: "corp", Issuer: "https://login.example", Audience: "a", Jwks: "withdrawn"},
		newStaff("plain", false), newStaff("named", false), newStaff("admin", true), &apiv1.Identity{Name: "scanner", Attributes: []string{"fleet"}, SelfEnrolled: new(true)},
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
		if identity := transaction.Puts[0].GetIdentity(); identity.SelfEnrolled == nil || *identity.SelfEnrolled || len(identity.Attributes) != 1 {
			t.Errorf("identity = %v, expected self_enrolled=false and the attribute", identity)
		}
	}
}
