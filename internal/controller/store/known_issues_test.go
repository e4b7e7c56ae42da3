package store

import (
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestKnownIssueOldExportRestoresAttributesOfDeletedPerson(t *testing.T) {
	buildExport := func() *apiv1.Transaction {
		return Put(&apiv1.Identity{Name: "ana", Attributes: []string{"former-group"}, Staff: &apiv1.Staff{Provider: "corp", Subject: "ana"}})
	}
	f := newWarehouse(t)
	f.apply(BuildActivation())
	f.apply(Put(&apiv1.OidcProvider{Name: "corp", Issuer: "https://login.example", Audience: "holdfast"}))
	f.apply(buildExport())
	f.apply(newDelete(identityKind, "ana"))
	export := buildExport()
	if f.PrepareTransaction(export) == nil {
		f.apply(export)
	}
	if identity, _ := f.IdentityByName("ana"); len(identity.Attributes) == 0 {
		t.Fatal("the known issue is fixed, so make this a regular test")
	}
	t.Skip("expected failure: an export of v0.4.0 recreates a person with the attributes of its day")
}
