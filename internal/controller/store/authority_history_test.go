package store

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func newProvider(name, issuer string) *apiv1.OidcProvider {
	return &apiv1.OidcProvider{Name: name, Issuer: issuer, Audience: "holdfast"}
}

// newActivatedFixture has the staff identity ana of provider corp and issuer A.
func newActivatedFixture(t testing.TB) *fixture {
	f := newWarehouse(t)
	f.deactivate()
	f.apply(BuildActivation())
	f.apply(Put(newProvider("corp", "A"), &apiv1.Identity{Name: "ana", Staff: &apiv1.Staff{Provider: "corp", Subject: "1"}}))
	return f
}

func (f *fixture) loadFromStream() {
	f.t.Helper()
	var err error
	if f.Snapshot, err = ReadSnapshot(bytes.NewReader(encodeSnapshot(f.t, f.Snapshot))); err != nil {
		f.t.Fatal(err)
	}
}

// deactivate gives the state the form that commands of revision 1 leave.
func (f *fixture) deactivate() { f.activeRevision, f.authority = 0, nil }

func TestStreamVersionIsTheActiveRevision(t *testing.T) {
	f := newWarehouse(t)
	f.deactivate()
	if f.loadFromStream(); f.ActiveRevision() != 0 || !bytes.HasPrefix(encodeSnapshot(t, f.Snapshot), []byte(streamMagic+"\x01")) {
		t.Error("the state before the activation is not of version 1")
	}
	f.apply(BuildActivation())
	if f.loadFromStream(); f.ActiveRevision() != MaxRevision || !bytes.HasPrefix(encodeSnapshot(t, f.Snapshot), []byte(streamMagic+"\x04")) {
		t.Error("the state after the activation is not of version 4")
	}
}

func TestDeletionKeepsAConcurrentBlock(t *testing.T) {
	f, deletion := newActivatedFixture(t), newDelete(identityKind, "ana")
	if err := f.PrepareTransaction(deletion); err != nil {
		t.Fatal(err)
	}
	f.apply(newBlock(1, &apiv1.SetFlag{Name: "ana", Value: true}))
	f.expectRefusal(deletion, apierror.Conflict, "blocked subject")
}

func TestBlockReturnsWithItsIssuer(t *testing.T) {
	deletion, staff := newDelete(apiv1.Kind_KIND_OIDC_PROVIDER, "corp"), &apiv1.Staff{Provider: "other", Subject: "1"}
	for name, testCase := range map[string]struct {
		transactions []*apiv1.Transaction
		isBlocked    bool
	}{
		"another provider":    {[]*apiv1.Transaction{deletion, Put(newProvider("other", "A"))}, true},
		"the name is taken":   {[]*apiv1.Transaction{deletion, Put(&apiv1.Identity{Name: "ana"}), Put(newProvider("other", "A"))}, true},
		"a listed identity":   {[]*apiv1.Transaction{deletion, Put(newProvider("other", "A"), &apiv1.Identity{Name: "ana+phone", Staff: staff})}, true},
		"an explicit unblock": {[]*apiv1.Transaction{deletion, Put(newProvider("other", "A"), &apiv1.Identity{Name: "ana", Staff: staff, Blocked: new(false)})}, false},
		"another issuer":      {[]*apiv1.Transaction{deletion, Put(newProvider("other", "B"))}, false},
		"a changed issuer":    {[]*apiv1.Transaction{Put(newProvider("other", "A")), Put(newProvider("corp", "B"))}, true},
		"an unblock during a change of issuer": {[]*apiv1.Transaction{
			Put(newProvider("corp", "B")), newBlock(2, &apiv1.SetFlag{Name: "ana"}), Put(newProvider("corp", "A"), newProvider("other", "A")),
		}, false},
	} {
		f := newActivatedFixture(t)
		f.apply(newBlock(1, &apiv1.SetFlag{Name: "ana", Value: true}))
		for _, transaction := range testCase.transactions {
			f.apply(transaction)
			f.loadFromStream()
		}
		if err := f.CheckPersonUnblocked(staff); (err != nil) != testCase.isBlocked {
			t.Errorf("%s: error = %v, expected is_blocked=%t", name, err, testCase.isBlocked)
		}
	}
}

func TestVoidSecretsStayVoid(t *testing.T) {
	putCreator := func(isAdmin, isBlocked bool, key string) *apiv1.Transaction {
		return Put(&apiv1.Identity{Name: "creator", Admin: &isAdmin, Blocked: &isBlocked, PublicKey: deriveKey(key)})
	}
	valid := putCreator(true, false, "creator")
	for name, interruption := range map[string]*apiv1.Transaction{
		"none": valid, "block": putCreator(true, true, "creator"), "demotion": putCreator(false, false, "creator"), "another key": putCreator(true, false, "other"),
	} {
		f := newActivatedFixture(t)
		f.apply(valid)
		secrets := Put(&apiv1.EnrollmentToken{SecretHash: deriveKey("token"), TargetKind: identityKind, Target: "host", ExpiryMs: 100},
			&apiv1.EnrollmentKey{Name: "fleet", SecretHash: deriveKey("key"), ExpiryMs: 100})
		SetActor(secrets, &apiv1.Actor{Id: uint32(f.findIdentity("creator").ID), Key: deriveKey("creator")})
		f.apply(secrets)
		f.apply(interruption)
		f.apply(valid)
		f.apply(Put(&apiv1.Identity{Name: "creator", Attributes: []string{"unrelated"}}))
		for _, secret := range []string{"token", "key"} {
			enroll := &apiv1.Enroll{SecretHash: deriveKey(secret), PublicKey: deriveKey("device"), Name: "device"}
			if _, err := f.DryRun(&apiv1.Transaction{TimeMs: 1, Updates: []*apiv1.Update{{Body: &apiv1.Update_Enroll{Enroll: enroll}}}}); (err == nil) != (interruption == valid) {
				t.Errorf("interruption %q: error = %v for the %s", name, err, secret)
			}
		}
	}
}

func TestKeyFromBeforeTheActivationHasAnUnknownOrigin(t *testing.T) {
	promotion := Put(&apiv1.Identity{Name: "scanner", Admin: new(true)})
	newActivatedFixture(t).expectRefusal(promotion, apierror.Conflict, "helpdesk")
}

func TestDeletionTimesSurviveASnapshotAndOtherDeletions(t *testing.T) {
	f, creation, deletion := newWarehouse(t), &apiv1.Transaction{}, &apiv1.Transaction{TimeMs: 7}
	for number := range 2000 {
		name := fmt.Sprintf("%x", deriveKey(fmt.Sprint(number)))
		creation.Puts = append(creation.Puts, NewObject(&apiv1.Identity{Name: name}))
		deletion.Deletes = append(deletion.Deletes, &apiv1.Reference{Kind: identityKind, Name: name})
	}
	for ; deletion.TimeMs < 9; deletion.TimeMs++ {
		f.apply(creation)
		f.apply(deletion)
		f.loadFromStream()
		for _, reference := range deletion.Deletes {
			if timeMs := f.FindDeletionTime(reference.Name); timeMs != deletion.TimeMs {
				t.Fatalf("time_ms = %d for %s, expected %d", timeMs, reference.Name, deletion.TimeMs)
			}
		}
	}
}
