package store

import (
	"errors"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func newScannerIdentity(attributes ...string) *apiv1.Identity {
	return &apiv1.Identity{Name: "planned", Attributes: attributes}
}

func newNamedPolicy(names ...string) *apiv1.Policy {
	return newPolicy("named", apiv1.Action_ACTION_DIAL, selectNames(names...), selectNames("wms"))
}

// newSelfEnrolledFixture returns a state before Revision4 in which a key has created the identities "planned" and "other".
func newSelfEnrolledFixture(t *testing.T) *fixture {
	f := newWarehouse(t)
	f.apply(Put(&apiv1.EnrollmentKey{Name: "fleet", SecretHash: deriveKey("fleet"), ExpiryMs: testExpiryMs, Attributes: []string{"fleet"}}))
	f.apply(newEnrollment("fleet", "planned", "a", 1))
	f.apply(newEnrollment("fleet", "other", "b", 1))
	return f
}

func TestSelfEnrolledIdentityGainsNothingByName(t *testing.T) {
	for name, transaction := range map[string]*apiv1.Transaction{
		"attribute": Put(newScannerIdentity("fleet", "payroll")),
		"policy":    Put(newScannerIdentity("fleet"), newNamedPolicy("planned")),
		"staff": Put(&apiv1.Identity{Name: "planned", Staff: &apiv1.Staff{Provider: "corp", Subject: "ada"}},
			&apiv1.OidcProvider{Name: "corp", Issuer: "https://login.example", Audience: "holdfast"}),
	} {
		t.Run(name, func(t *testing.T) {
			f := newSelfEnrolledFixture(t)
			if err := f.CheckNameClaims(transaction); !errors.Is(err, apierror.Conflict) {
				t.Errorf("the proposer's error = %v before the activation, expected CONFLICT", err)
			}
			f.apply(BuildActivation())
			if result := f.apply(Put(newScannerIdentity("fleet"))); result.UnchangedCount != 1 {
				t.Errorf("result = %v for the exported form, expected no change", result)
			}
			f.expectRefusal(transaction, apierror.Conflict, "requires its public_key")
			withKey := transaction.CloneVT()
			withKey.Puts[0].GetIdentity().PublicKey = deriveKey("a")
			f.apply(withKey)
			if result := f.apply(transaction); int(result.UnchangedCount) != len(transaction.Puts) {
				t.Errorf("result = %v after a put with the key, expected no change", result)
			}
		})
	}
}

func TestSelfEnrolledIdentityKeepsGrantsOfEarlierRevision(t *testing.T) {
	f := newSelfEnrolledFixture(t)
	manifest := Put(newScannerIdentity("fleet", "payroll"), newNamedPolicy("planned"))
	f.apply(manifest)
	f.apply(BuildActivation())
	if result := f.apply(manifest); result.UnchangedCount != 2 {
		t.Errorf("result = %v for the same manifest, expected no change", result)
	}
	f.expectRefusal(Put(newNamedPolicy("planned", "other")), apierror.Conflict, `identity "other"`)
	f.apply(Put(newScannerIdentity("fleet"), &apiv1.HostSettings{Service: "wms", Host: "other", Disabled: true}))
}

func TestPruneKeepsNameInPolicyWhoseServiceIsRenamed(t *testing.T) {
	f := newSelfEnrolledFixture(t)
	f.apply(Put(newNamedPolicy("planned")))
	f.apply(BuildActivation())
	manifest := Put(&apiv1.Service{Name: "renamed"}, newPolicy("named", dial, selectNames("planned"), selectNames("renamed")))
	manifest.Prune = true
	f.apply(manifest)
}

func TestObjectsOfRevision3RemainWritable(t *testing.T) {
	f := newWarehouse(t)
	f.apply(&apiv1.Transaction{Revision: Revision3})
	f.apply(Put(newRouterKey()))
	f.apply(newEnrollment("sites", "site-1", "a", 1))
	manifest := Put(&apiv1.Router{Name: "site-1", Attributes: []string{"datacenter"}}, newPolicy("named", useRouter, selectAll(), selectNames("site-1")),
		&apiv1.Terminator{Name: "database", Service: "wms", Router: "site-1", Target: "10.0.0.1:5432"},
		&apiv1.Service{Name: "Printers", Addressable: true}, &apiv1.Service{Name: "ssh", Addressable: true}, &apiv1.Service{Name: "east.ssh"})
	f.apply(manifest)
	f.loadFromStream()
	f.apply(BuildActivation())
	if result := f.apply(manifest); int(result.UnchangedCount) != len(manifest.Puts) {
		t.Errorf("result = %v for the same manifest, expected no change", result)
	}
	f.apply(Put(&apiv1.Service{Name: "labels", Addressable: true}))
}

func TestPutWithKeyIsNotOmittedForSelfEnrolledIdentity(t *testing.T) {
	put := &apiv1.Identity{Name: "planned", Attributes: []string{"fleet"}, PublicKey: deriveKey("a")}
	f := newSelfEnrolledFixture(t)
	f.apply(BuildActivation())
	for range 2 {
		isKept := KeepsIdentity(put, f.Get(identityKind, "planned").GetIdentity())
		if result := f.apply(Put(put)); isKept != (result.UnchangedCount == 1) {
			t.Errorf("KeepsIdentity = %t, but result = %v", isKept, result)
		}
	}
}

func TestRepeatedPutOfAStatedKeyIsAcceptedBeforeRevision4(t *testing.T) {
	f, stated := newSelfEnrolledFixture(t), newScannerIdentity("fleet")
	stated.PublicKey, stated.Attributes = deriveKey("a"), append(stated.Attributes, "added")
	f.apply(Put(stated))
	if err := f.CheckNameClaims(Put(stated)); err != nil {
		t.Errorf("error = %v for the repeated put, expected none", err)
	}
}

// See journal/bugs/stated-key-has-no-effect.md.
func TestKnownIssueStatedKeyHasNoEffectBeforeRevision4(t *testing.T) {
	f, stated := newSelfEnrolledFixture(t), newScannerIdentity("fleet")
	stated.PublicKey = deriveKey("a")
	f.apply(Put(stated))
	if f.CheckNameClaims(Put(stated)) != nil || f.CheckNameClaims(Put(newNamedPolicy("planned"))) == nil {
		t.Fatal("the known issue no longer shows")
	}
	t.Skip("expected failure: a put of the key alone succeeds, and a policy that names the identity is still refused")
}
