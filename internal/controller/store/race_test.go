package store

import (
	"errors"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	withdrawnKeys = `{"keys":[{"crv":"Ed25519","kty":"OKP","x":"O2onvM62pC1io6jQKm8Nc2UyFXcd4kOmOsBIoYtZ2ik"}]}`
	currentKeys   = `{"keys":[{"crv":"Ed25519","kty":"OKP","x":"11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}]}`
)

// prepare does what a proposer does before it logs transaction.
func (f *fixture) prepare(transaction *apiv1.Transaction) *apiv1.Transaction {
	f.t.Helper()
	if !f.NeedsPreparation(transaction) {
		return transaction
	}
	if err := f.PrepareTransaction(transaction); err != nil {
		f.t.Fatalf("PrepareTransaction: %v", err)
	}
	return transaction
}

func newEnrollmentKey(secret string) *apiv1.Transaction {
	return Put(&apiv1.EnrollmentKey{Name: "fleet", SecretHash: deriveKey(secret), ExpiryMs: 1 << 50})
}

func newProviderPut(jwks string, replacesKeys bool) *apiv1.Transaction {
	transaction := Put(newProvider("corp", "A"))
	transaction.Puts[0].GetOidcProvider().Jwks, transaction.Puts[0].ReplacesJwks = jwks, replacesKeys
	return transaction
}

func newEnrollmentAt(provider, name string, attributes ...string) *apiv1.Transaction {
	request := &apiv1.EnrollStaff{Name: name, Staff: &apiv1.Staff{Provider: provider, Subject: "2"}, PublicKey: deriveKey(name), Attributes: attributes}
	return newUpdate(&apiv1.Update{Body: &apiv1.Update_EnrollStaff{EnrollStaff: request}})
}

// Both transactions of each case are valid in the state that their proposers see.
func TestSecondOfTwoConcurrentWritesIsChecked(t *testing.T) {
	bob := &apiv1.Identity{Name: "bob", Staff: &apiv1.Staff{Provider: "corp", Subject: "2"}, Blocked: new(true)}
	for _, testCase := range []struct {
		name          string
		first, second *apiv1.Transaction
		expectedCode  apierror.Code
		expectedText  string
	}{
		{"two tokens with one secret", newIdentityToken("secret", "host"), newIdentityToken("secret", "scanner"),
			apierror.Conflict, "secret_hash"},
		{"a token with the secret of a key", newEnrollmentKey("secret"), newIdentityToken("secret", "host"),
			apierror.Conflict, "secret_hash"},
		{"a key with the secret of a token", newIdentityToken("secret", "host"), newEnrollmentKey("secret"),
			apierror.Conflict, "secret_hash"},
		{"an export after a replacement of keys", newProviderPut(currentKeys, true), newProviderPut(withdrawnKeys, false),
			apierror.Conflict, "jwks"},
		{
			"an attribute after an enrollment without it", newEnrollmentAt("corp", "bob"),
			Put(&apiv1.Identity{Name: "bob", Attributes: []string{"payroll"}}),
			apierror.Conflict, "would stop its logins",
		},
		{"an enrollment after a block at another provider", Put(bob), newEnrollmentAt("second", "robert"),
			apierror.PermissionDenied, "is blocked"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			f := newActivatedFixture(t)
			f.apply(Put(newProvider("second", "A")))
			first, second := f.prepare(testCase.first), f.prepare(testCase.second)
			if _, err := f.DryRun(second); err != nil {
				t.Fatal(err)
			}
			f.apply(first)
			f.expectRefusal(second, testCase.expectedCode, testCase.expectedText)
		})
	}
}

func TestTokenAndKeyOfOneTransactionShareNoSecret(t *testing.T) {
	transaction := newEnrollmentKey("secret")
	transaction.Puts = append(transaction.Puts, newIdentityToken("secret", "host").Puts...)
	newActivatedFixture(t).expectRefusal(transaction, apierror.Conflict, "secret_hash")
}

func TestBlockCoversIdentityThatEnrolledAfterItsProposal(t *testing.T) {
	f := newActivatedFixture(t)
	f.apply(Put(newProvider("second", "A")))
	f.apply(newEnrollmentAt("corp", "bob"))
	block := f.prepare(Put(&apiv1.Identity{Name: "bob", Blocked: new(true)}))
	f.apply(newEnrollmentAt("second", "robert"))
	f.apply(block)
	f.expectBlocked(true, "bob", "robert")
}

// A v0.4.1 member accepts the second token, so every member must.
func TestRevisionTwoKeepsTheOutcomeOfARace(t *testing.T) {
	f := newWarehouse(t)
	f.apply(newIdentityToken("secret", "host"))
	second := newIdentityToken("secret", "scanner")
	if !f.NeedsPreparation(second) || !errors.Is(f.PrepareTransaction(second), apierror.Conflict) {
		t.Error("the proposer accepts a used secret")
	}
	f.apply(second)
}

func TestPutThatCreatesStaffWithAttributesStatesSelfEnrolled(t *testing.T) {
	buildPut := func(isSelfEnrolled, hasFixedAttributes bool) *apiv1.Transaction {
		transaction := Put(&apiv1.Identity{
			Name: "bob", Attributes: []string{"former-group"}, Staff: &apiv1.Staff{Provider: "corp", Subject: "2"},
			SelfEnrolled: isSelfEnrolled,
		})
		transaction.Puts[0].HasFixedAttributes = hasFixedAttributes
		return transaction
	}
	for _, revision := range []uint32{MinRevision, Revision3} {
		f := newWarehouse(t)
		f.apply(&apiv1.Transaction{Revision: revision, Puts: Put(newProvider("corp", "A")).Puts})
		for _, isSelfEnrolled := range []bool{false, true} {
			if _, _, err := f.DryRunPrepared(buildPut(isSelfEnrolled, false)); !errors.Is(err, apierror.Conflict) {
				t.Errorf("revision=%d: error = %v, expected CONFLICT", revision, err)
			}
		}
		f.apply(f.prepare(buildPut(false, true)))
		result := f.apply(f.prepare(buildPut(false, false)))
		if stored := f.Get(identityKind, "bob"); result.UnchangedCount != 1 || stored.GetIdentity().SelfEnrolled || stored.HasFixedAttributes {
			t.Errorf("revision=%d: result = %v for the existing identity, expected no change and no stored flag",
				revision, result)
		}
	}
}
