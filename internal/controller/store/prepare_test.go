package store

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestConcurrentDeletionsKeepABlock(t *testing.T) {
	f, staff := newWarehouse(t), &apiv1.Staff{Provider: "corp", Subject: "1"}
	f.apply(Put(&apiv1.OidcProvider{Name: "corp", Issuer: "https://login.example", Audience: "holdfast"},
		&apiv1.Identity{Name: "ana", Staff: staff, Blocked: new(true)}, &apiv1.Identity{Name: "ana+phone", Staff: staff}))
	deletions := []*apiv1.Transaction{newDelete(identityKind, "ana"), newDelete(identityKind, "ana+phone")}
	for _, deletion := range deletions {
		if err := f.PrepareTransaction(deletion); err != nil {
			t.Fatal(err)
		}
	}
	f.apply(deletions[0])
	f.expectRefusal(deletions[1], apierror.Conflict, "enroll again")
}

func TestPutAddsNoAttributeThatALoginWouldRefuse(t *testing.T) {
	f := newWarehouse(t)
	f.apply(Put(&apiv1.OidcProvider{Name: "corp", Issuer: "https://login.example", Audience: "holdfast"}))
	f.apply(newUpdate(&apiv1.Update{Body: &apiv1.Update_EnrollStaff{EnrollStaff: &apiv1.EnrollStaff{
		Name: "ana", Staff: &apiv1.Staff{Provider: "corp", Subject: "1"}, PublicKey: deriveKey("ana"), Attributes: []string{"dispatcher", "staff"},
	}}}))
	for _, attributes := range [][]string{{"staff", "dispatcher"}, {"staff"}} {
		if _, _, err := f.DryRunPrepared(Put(&apiv1.Identity{Name: "ana", Attributes: attributes})); err != nil {
			t.Errorf("attributes=%v: %v", attributes, err)
		}
	}
	if _, _, err := f.DryRunPrepared(Put(&apiv1.Identity{Name: "ana", Attributes: []string{"staff", "site-12"}})); apierror.CodeOf(err) != apierror.Conflict {
		t.Errorf("error=%v, expected CONFLICT", err)
	}
}

func TestPutRestoresAttributeThatEveryIDTokenGrants(t *testing.T) {
	f := newWarehouse(t)
	f.apply(Put(&apiv1.OidcProvider{
		Name: "corp", Issuer: "https://login.example", Audience: "holdfast", Attributes: []string{"staff"},
		Mappings: []*apiv1.ClaimMapping{{Claim: "groups", Value: "payroll", Attributes: []string{"accountant"}}},
	}))
	f.apply(newUpdate(&apiv1.Update{Body: &apiv1.Update_EnrollStaff{EnrollStaff: &apiv1.EnrollStaff{
		Name: "ana", Staff: &apiv1.Staff{Provider: "corp", Subject: "1"}, PublicKey: deriveKey("ana"), Attributes: []string{"dispatcher", "staff"},
	}}}))
	for _, attributes := range [][]string{{"dispatcher"}, {"dispatcher", "staff"}} {
		transaction := Put(&apiv1.Identity{Name: "ana", Attributes: attributes})
		if err := f.PrepareTransaction(transaction); err != nil {
			t.Fatalf("attributes=%v: %v", attributes, err)
		}
		f.apply(transaction)
		if identity := f.findIdentity("ana"); !identity.SelfEnrolled || len(identity.Attributes) != len(attributes) {
			t.Fatalf("identity=%+v, expected a self-enrolled one with attributes=%v", identity, attributes)
		}
	}
	if _, _, err := f.DryRunPrepared(Put(&apiv1.Identity{Name: "ana", Attributes: []string{"accountant"}})); apierror.CodeOf(err) != apierror.Conflict {
		t.Errorf("error=%v for an attribute that needs a claim, expected CONFLICT", err)
	}
}

func TestWeightIsRefusedUntilEveryControllerKnowsIt(t *testing.T) {
	f := newWarehouse(t)
	f.deactivate()
	f.apply(Put(&apiv1.Identity{Name: "canary"}))
	settings := &apiv1.HostSettings{Service: "wms", Host: "canary", Weight: new(uint32(5))}
	if _, _, err := f.DryRunPrepared(Put(settings)); apierror.CodeOf(err) != apierror.InvalidArgument {
		t.Errorf("error=%v before revision 3, expected INVALID_ARGUMENT", err)
	}
	f.apply(BuildActivation())
	if _, _, err := f.DryRunPrepared(Put(settings)); err != nil {
		t.Errorf("error=%v at revision 3, expected none", err)
	}
}
