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

func TestKnownIssueConditionOfAnOldProposerIsJudgedDifferently(t *testing.T) {
	intact, repaired := newRepairedMembers(t)
	// v0.4.0 proposes the caller's index.
	isAccepted := func(member *fixture) bool {
		return member.checkExpectedIndex(intact.Version(identityKind), member.Index()+1) == nil
	}
	if isAccepted(intact) == isAccepted(repaired) {
		t.Fatal("the known issue is fixed, so make this a regular test")
	}
	t.Skip("expected failure: only the member that dropped the first write refuses its index as expected_index")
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

func TestKnownIssueBlockOfRenumberedIdentityIsRefusedAfterTheUpgrade(t *testing.T) {
	restored, dropped := newWarehouse(t), newWarehouse(t)
	restored.apply(Put(&apiv1.Identity{Name: "lost"}))
	for _, member := range []*fixture{restored, dropped} {
		member.apply(Put(&apiv1.Identity{Name: "stolen"}))
	}
	// A block holds the ID at its proposer, which here runs v0.4.0.
	flag := &apiv1.SetFlag{Name: "stolen", Id: uint32(dropped.findIdentity("stolen").ID), Value: true}
	block := newUpdate(&apiv1.Update{Body: &apiv1.Update_SetBlocked{SetBlocked: flag}})
	dropped.apply(block)
	if _, _, err := restored.Apply(restored.Index()+1, block); err == nil {
		t.Fatal("the known issue is fixed, so make this a regular test")
	}
	t.Skip("expected failure: a member that has restored a dropped identity refuses the block of a later one that v0.4.0 proposed")
}

func TestKnownIssueOldMemberRefusesReassignmentThatNamesRestoredObject(t *testing.T) {
	restored, dropped := newWarehouse(t), newWarehouse(t)
	restored.apply(Put(&apiv1.Identity{Name: "lost"}, &apiv1.Service{Name: "lost"}))
	for _, member := range []*fixture{restored, dropped} {
		member.apply(Put(&apiv1.Service{Name: "later"}))
	}
	restored.apply(Put(&apiv1.HostSettings{Service: "later", Host: "lost"}))
	firstID := restored.FindFirstAmbiguousServiceID(dropped.Snapshot)
	for transaction := restored.BuildServiceReassignment(firstID); transaction != nil; transaction = restored.BuildServiceReassignment(firstID) {
		restored.apply(transaction)
		if next, _, err := dropped.Apply(restored.Index(), transaction); err == nil {
			dropped.Snapshot = next
		}
	}
	if restored.ServiceByName("later").Id == dropped.ServiceByName("later").Id {
		t.Fatal("the known issue is fixed, so make this a regular test")
	}
	t.Skip("expected failure: v0.4.0 keeps the service's old ID, and a host that binds through it is lost at the end of the upgrade")
}
