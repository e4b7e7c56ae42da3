package store

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	viewerRole   = apiv1.Role_ROLE_VIEWER
	helpdeskRole = apiv1.Role_ROLE_HELPDESK
)

var supportClaim = &apiv1.Claim{Claim: "groups", Value: "support"}

func newCorporateProvider(mappings ...*apiv1.ClaimMapping) *apiv1.OidcProvider {
	return &apiv1.OidcProvider{Name: "corp", Issuer: "https://login.example", Audience: "holdfast", Mappings: mappings}
}

// newStaffedWarehouse adds "second" (an admin), "desk", "viewer", and the staff identities "ann" and "ann+phone".
func newStaffedWarehouse(t *testing.T) *fixture {
	f := newWarehouse(t)
	f.apply(Put(
		newCorporateProvider(&apiv1.ClaimMapping{Claim: supportClaim.Claim, Value: supportClaim.Value, Role: helpdeskRole}),
		&apiv1.Identity{Name: "second", Admin: new(true), PublicKey: deriveKey("second")},
		&apiv1.Identity{Name: "desk", Role: helpdeskRole.Enum(), PublicKey: deriveKey("desk")},
		&apiv1.Identity{Name: "viewer", Role: viewerRole.Enum(), PublicKey: deriveKey("viewer")},
	))
	f.apply(newStaffEnrollment("ann", "ann"))
	f.apply(newStaffEnrollment("ann+phone", "ann"))
	return f
}

func newUpdate(update *apiv1.Update) *apiv1.Transaction {
	return &apiv1.Transaction{TimeMs: 1, Updates: []*apiv1.Update{update}}
}

func newStaffEnrollment(name, subject string) *apiv1.Transaction {
	request := &apiv1.EnrollStaff{Name: name, Staff: &apiv1.Staff{Provider: "corp", Subject: subject}, PublicKey: deriveKey(name)}
	return newUpdate(&apiv1.Update{Body: &apiv1.Update_EnrollStaff{EnrollStaff: request}})
}

func newIdentityToken(secret, target string) *apiv1.Transaction {
	return Put(&apiv1.EnrollmentToken{SecretHash: deriveKey(secret), TargetKind: identityKind, Target: target, ExpiryMs: 1000})
}

func newRedemption(secret string) *apiv1.Transaction {
	request := &apiv1.Enroll{SecretHash: deriveKey(secret), PublicKey: deriveKey("key of " + secret), Name: secret}
	return newUpdate(&apiv1.Update{Body: &apiv1.Update_Enroll{Enroll: request}})
}

// actAs sets the actor of transaction. A staff actor presents supportClaim.
func (f *fixture) actAs(name string, transaction *apiv1.Transaction) *apiv1.Transaction {
	identity := f.findIdentity(name)
	SetActor(transaction, &apiv1.Actor{Id: uint32(identity.ID), Key: identity.PublicKey[:], Claim: supportClaim})
	return transaction
}

func (f *fixture) expectBlocked(expected bool, names ...string) {
	f.t.Helper()
	for _, name := range names {
		if actual := f.findIdentity(name).Blocked; actual != expected {
			f.t.Errorf("%s has blocked=%t, expected %t", name, actual, expected)
		}
	}
}

func TestNoRoleRaisesItsOwnRights(t *testing.T) {
	f := newStaffedWarehouse(t)
	f.apply(f.actAs("admin", newIdentityToken("of-admin", "second")))
	raiseRole := &apiv1.SetMappedRole{IdentityId: uint32(f.findIdentity("ann").ID), Role: helpdeskRole}
	withDelete := newBlock(1, &apiv1.SetFlag{Name: "scanner", Value: true})
	withDelete.Deletes = newDelete(identityKind, "second").Deletes
	withPrune := newIdentityToken("pruning", "scanner")
	withPrune.Prune = true
	for _, transaction := range []*apiv1.Transaction{
		Put(&apiv1.Identity{Name: "desk", Admin: new(true)}),
		Put(&apiv1.Identity{Name: "scanner", Role: helpdeskRole.Enum()}),
		Put(newCorporateProvider()),
		Put(&apiv1.EnrollmentKey{Name: "fleet", SecretHash: deriveKey("fleet"), ExpiryMs: 1000}),
		Put(&apiv1.EnrollmentToken{SecretHash: deriveKey("router"), TargetKind: routerKind, Target: "edge", ExpiryMs: 1000}),
		newIdentityToken("a", "admin"), newIdentityToken("b", "viewer"), newIdentityToken("c", "desk"), newIdentityToken("of-admin", "scanner"),
		newBlock(1, &apiv1.SetFlag{Name: "second", Value: true}), newBlock(1, &apiv1.SetFlag{Name: "viewer"}),
		newUpdate(&apiv1.Update{Body: &apiv1.Update_SetMappedRole{SetMappedRole: raiseRole}}),
		newRedemption("of-admin"), newStaffEnrollment("ann", "ann"), withDelete, withPrune,
	} {
		for _, actor := range []string{"desk", "ann", "viewer", "scanner"} {
			f.expectRefusal(f.actAs(actor, transaction), apierror.PermissionDenied, "")
		}
	}
	for _, transaction := range []*apiv1.Transaction{
		newBlock(1, &apiv1.SetFlag{Name: "host", Value: true}), newBlock(2, &apiv1.SetFlag{Name: "host"}), newIdentityToken("d", "host"),
	} {
		f.expectRefusal(f.actAs("viewer", transaction), apierror.PermissionDenied, "admin or helpdesk")
		f.apply(f.actAs("desk", transaction))
	}
}

func TestLogChecksAMappedRoleAgain(t *testing.T) {
	f := newStaffedWarehouse(t)
	block := f.actAs("ann", newBlock(1, &apiv1.SetFlag{Name: "scanner", Value: true}))
	f.apply(block)
	f.apply(Put(newCorporateProvider(&apiv1.ClaimMapping{Claim: "groups", Value: "another group", Role: helpdeskRole})))
	f.expectRefusal(block, apierror.PermissionDenied, "admin or helpdesk")
}

func TestActorCannotCancelItsOwnPendingBlock(t *testing.T) {
	f := newStaffedWarehouse(t)
	f.expectRefusal(f.actAs("second", newBlock(1, &apiv1.SetFlag{Name: "second"})), apierror.PermissionDenied, "unblock itself")
	f.expectRefusal(f.actAs("ann", newBlock(1, &apiv1.SetFlag{Name: "ann+phone"})), apierror.PermissionDenied, "unblock itself")
}

func TestBlockCoversTheSubject(t *testing.T) {
	f := newStaffedWarehouse(t)
	f.apply(newStaffEnrollment("bob", "bob"))
	f.apply(newBlock(5, &apiv1.SetFlag{Name: "ann+phone", Value: true}))
	f.expectRefusal(newStaffEnrollment("ann+tablet", "ann"), apierror.PermissionDenied, "same subject")
	f.apply(Put(&apiv1.Identity{Name: "ann-desktop", Staff: f.findIdentity("ann").Staff}))
	f.expectBlocked(true, "ann", "ann+phone", "ann-desktop")
	f.expectBlocked(false, "bob")

	f.apply(newBlock(9, &apiv1.SetFlag{Name: "ann"}))
	f.apply(newBlock(10, &apiv1.SetFlag{Name: "ann+phone", Value: true, DecidedMs: 8}))
	f.expectBlocked(false, "ann", "ann+phone", "ann-desktop")

	f.apply(Put(&apiv1.Identity{Name: "ann-desktop", Role: viewerRole.Enum()}))
	f.expectRefusal(f.actAs("desk", newBlock(11, &apiv1.SetFlag{Name: "ann", Value: true})), apierror.PermissionDenied, `"ann-desktop"`)
	f.apply(Put(&apiv1.Identity{Name: "ann", Blocked: new(true)}))
	f.expectBlocked(true, "ann", "ann+phone", "ann-desktop")
}

func TestEnrollmentSecretEndsWithItsAuthority(t *testing.T) {
	newKey := func() *apiv1.Transaction {
		return Put(&apiv1.EnrollmentKey{Name: "fleet", SecretHash: deriveKey("secret"), ExpiryMs: 1000})
	}
	for name, testCase := range map[string]struct {
		creator          string
		creation, change *apiv1.Transaction
	}{
		"creator deleted":        {"second", newIdentityToken("secret", "admin"), newDelete(identityKind, "second")},
		"creator blocked":        {"second", newIdentityToken("secret", "host"), newBlock(1, &apiv1.SetFlag{Name: "second", Value: true})},
		"creator demoted":        {"second", newIdentityToken("secret", "admin"), Put(&apiv1.Identity{Name: "second", Admin: new(false), Role: helpdeskRole.Enum()})},
		"creator's key replaced": {"second", newIdentityToken("secret", "host"), Put(&apiv1.Identity{Name: "second", PublicKey: deriveKey("new")})},
		"creator's mapping gone": {"ann", newIdentityToken("secret", "host"), Put(newCorporateProvider())},
		"target promoted":        {"desk", newIdentityToken("secret", "host"), Put(&apiv1.Identity{Name: "host", Admin: new(true)})},
		"target's key replaced":  {"second", newIdentityToken("secret", "scanner"), Put(&apiv1.Identity{Name: "scanner", PublicKey: deriveKey("new")})},
		"newer token":            {"second", newIdentityToken("secret", "host"), newIdentityToken("newer", "host")},
		"creator of key deleted": {"second", newKey(), newDelete(identityKind, "second")},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStaffedWarehouse(t)
			f.apply(f.actAs(testCase.creator, testCase.creation))
			f.reload()
			if _, err := f.DryRun(newRedemption("secret")); err != nil {
				t.Fatalf("before the change: %v", err)
			}
			f.apply(f.actAs("admin", testCase.change))
			f.expectRefusal(newRedemption("secret"), apierror.Unauthenticated, "")
		})
	}
}

// reload replaces the snapshot with one that is read from its stream.
func (f *fixture) reload() {
	f.t.Helper()
	var err error
	if f.Snapshot, err = ReadSnapshot(bytes.NewReader(encodeSnapshot(f.t, f.Snapshot))); err != nil {
		f.t.Fatal(err)
	}
}

func TestRolesAndBlockTimesSurviveASnapshot(t *testing.T) {
	f := newStaffedWarehouse(t)
	f.apply(newBlock(7, &apiv1.SetFlag{Name: "desk", Value: true, DecidedMs: 6}))
	f.apply(Put(&apiv1.Identity{Name: "desk"}))
	f.reload()
	if desk := f.findIdentity("desk"); desk.Role != helpdeskRole || desk.BlockedMs != 6 {
		t.Errorf("identity = %+v, expected role helpdesk and BlockedMs=6", desk)
	}
}

// TestCommandsWithoutARevisionKeepTheirOutcomes replays commands as v0.2.0 encoded them.
func TestCommandsWithoutARevisionKeepTheirOutcomes(t *testing.T) {
	f, replica := newStaffedWarehouse(t), New()
	f.deactivate()
	replica.working = f.Snapshot
	for offset, transaction := range []*apiv1.Transaction{
		newBlock(0, &apiv1.SetFlag{Name: "ann", Value: true, DecidedMs: 1}), newStaffEnrollment("ann+tablet", "ann"),
		f.actAs("second", newBlock(0, &apiv1.SetFlag{Name: "second"})),
		f.actAs("second", newIdentityToken("older", "host")), f.actAs("admin", newIdentityToken("newer", "host")),
		newDelete(identityKind, "second"), newRedemption("older"),
	} {
		if _, err := replica.Apply(f.Index()+1+uint64(offset), time.UnixMilli(2), encodeMessage(transaction)); err != nil {
			t.Fatalf("command %d: %v", offset, err)
		}
	}
	f.Snapshot = replica.working
	f.expectBlocked(false, "ann+phone", "ann+tablet")
	f.apply(newIdentityToken("creatorless", "admin"))
	f.expectRefusal(newRedemption("creatorless"), apierror.Unauthenticated, "records no creator")
	if blockedMs := f.findIdentity("ann").BlockedMs; blockedMs != 0 {
		t.Errorf("BlockedMs = %d, expected 0 as in a snapshot of v0.2.0", blockedMs)
	}
}

func TestProviderKeysOutliveAPutWithoutThem(t *testing.T) {
	const jwks = `{"keys":[{"kty":"OKP","crv":"Ed25519","x":"O2onvM62pC1io6jQKm8Nc2UyFXcd4kOmOsBIoYtZ2ik"}]}`
	f, provider := newStaffedWarehouse(t), newCorporateProvider()
	setKeys := newUpdate(&apiv1.Update{Body: &apiv1.Update_SetProviderKeys{SetProviderKeys: &apiv1.SetProviderKeys{Provider: "corp", Issuer: provider.Issuer, Jwks: jwks}}})
	f.apply(setKeys)
	if f.apply(Put(provider)); f.OIDCProvider("corp").Jwks != jwks {
		t.Error("a put without jwks removed the keys")
	}
	provider.Issuer = "https://other.example"
	if f.apply(Put(provider)); f.OIDCProvider("corp").Jwks != "" {
		t.Error("the keys of the previous issuer remain")
	}
	f.expectRefusal(setKeys, apierror.Conflict, "issuer")
	provider.Issuer = "https://accounts.google.com"
	if _, err := EncodeCommand(Put(provider)); !errors.Is(err, apierror.InvalidArgument) {
		t.Errorf("public issuer without required_claims: error = %v, expected INVALID_ARGUMENT", err)
	}
}
