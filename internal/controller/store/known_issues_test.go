package store

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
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

func TestKnownIssuePutCannotRestoreAttributeOfSelfEnrolledPerson(t *testing.T) {
	f := newWarehouse(t)
	f.apply(Put(&apiv1.OidcProvider{Name: "corp", Issuer: "https://login.example", Audience: "holdfast"}))
	f.apply(newUpdate(&apiv1.Update{Body: &apiv1.Update_EnrollStaff{EnrollStaff: &apiv1.EnrollStaff{
		Name: "ana", Staff: &apiv1.Staff{Provider: "corp", Subject: "1"}, PublicKey: deriveKey("ana"), Attributes: []string{"dispatcher", "staff"},
	}}}))
	removal := Put(&apiv1.Identity{Name: "ana", Attributes: []string{"staff"}})
	if err := f.PrepareTransaction(removal); err != nil {
		t.Fatal(err)
	}
	f.apply(removal)
	if identity := f.findIdentity("ana"); !identity.SelfEnrolled || len(identity.Attributes) != 1 {
		t.Fatalf("identity = %+v, expected a self-enrolled one with one attribute", identity)
	}
	_, err := f.DryRunPrepared(Put(&apiv1.Identity{Name: "ana", Attributes: []string{"dispatcher", "staff"}}))
	if apierror.CodeOf(err) != apierror.Conflict {
		t.Fatalf("error = %v, expected CONFLICT; if the known issue is fixed, make this a regular test", err)
	}
	t.Skip("expected failure: a put cannot restore an attribute that a put has removed from a self-enrolled person")
}
