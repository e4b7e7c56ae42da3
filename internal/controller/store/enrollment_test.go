package store

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const testExpiryMs = 1000

func newToken(secret string, kind apiv1.Kind, target string) *apiv1.EnrollmentToken {
	return &apiv1.EnrollmentToken{SecretHash: deriveKey(secret), TargetKind: kind, Target: target, ExpiryMs: testExpiryMs}
}

func newEnrollment(secret, name, keyLabel string, timeMs int64) *apiv1.Transaction {
	return &apiv1.Transaction{TimeMs: timeMs, Updates: []*apiv1.Update{{Body: &apiv1.Update_Enroll{Enroll: &apiv1.Enroll{
		SecretHash: deriveKey(secret), Name: name, PublicKey: deriveKey(keyLabel), ExchangeKey: deriveKey("exchange"),
	}}}}}
}

func TestTokenEnrollsOnce(t *testing.T) {
	f := newWarehouse(t)
	f.apply(Put(newToken("first", identityKind, "host"), newToken("second", identityKind, "host"), newToken("router", routerKind, "edge")))
	f.expectRefusal(newEnrollment("absent", "", "a", 1), apierror.Unauthenticated, "unknown")
	f.expectRefusal(newEnrollment("first", "", "a", testExpiryMs), apierror.Unauthenticated, "expired")
	for range 2 {
		result := f.apply(newEnrollment("first", "", "a", testExpiryMs-1))
		if host := f.findIdentity("host"); result.EnrolledId != 3 || result.Enrolled.Name != "host" || !host.HasKey(deriveKey("a")) || host.KeyIndex != 3 {
			t.Errorf("result = %v, host = %+v", result, host)
		}
	}
	f.expectRefusal(newEnrollment("first", "", "b", 1), apierror.Unauthenticated, "already used")
	f.apply(newEnrollment("second", "", "b", 1))
	f.expectRefusal(newEnrollment("first", "", "a", 1), apierror.Unauthenticated, "already used")

	if result := f.apply(newEnrollment("router", "", "r", 1)); result.Enrolled.Kind != routerKind || len(f.Router(2).ExchangeKey) == 0 {
		t.Errorf("result = %v, router = %v", result, f.Router(2))
	}
}

func TestTokenEndsWithItsTarget(t *testing.T) {
	f := newWarehouse(t)
	f.apply(Put(newToken("host", identityKind, "host"), newToken("scanner", identityKind, "scanner")))
	f.apply(newDelete(identityKind, "host"))
	f.apply(Put(&apiv1.Identity{Name: "host"}, &apiv1.Identity{Name: "scanner", Blocked: new(true)}))
	f.expectRefusal(newEnrollment("host", "", "a", 1), apierror.Unauthenticated, "was deleted")
	f.expectRefusal(newEnrollment("scanner", "", "a", 1), apierror.PermissionDenied, "blocked")

	transaction := Put(newToken("later", identityKind, "host"))
	transaction.TimeMs = testExpiryMs
	if result := f.apply(transaction); result.DeletedCount != 2 {
		t.Errorf("deleted_count = %d, expected the 2 expired tokens", result.DeletedCount)
	}
}

func TestExpiredTokenIsVoidUntilEarlierTokenExpires(t *testing.T) {
	f := newWarehouse(t)
	longLived := newToken("host", identityKind, "host")
	longLived.ExpiryMs = 2 * testExpiryMs
	f.apply(Put(longLived))
	f.apply(Put(newToken("scanner", identityKind, "scanner")))
	for _, step := range []struct {
		timeMs       int64
		deletedCount uint32
	}{{testExpiryMs, 0}, {longLived.ExpiryMs, 2}} {
		transaction := Put(&apiv1.EnrollmentToken{SecretHash: deriveKey("later"), TargetKind: routerKind, Target: "edge", ExpiryMs: 3 * testExpiryMs})
		transaction.TimeMs = step.timeMs
		if result := f.apply(transaction); result.DeletedCount != step.deletedCount {
			t.Errorf("time_ms=%d: deleted_count=%d, expected %d", step.timeMs, result.DeletedCount, step.deletedCount)
		}
		f.expectRefusal(newEnrollment("scanner", "", "a", step.timeMs), apierror.Unauthenticated, "expired")
	}
}

func TestKeyCreatesIdentities(t *testing.T) {
	f := newWarehouse(t)
	key := &apiv1.EnrollmentKey{Name: "fleet", SecretHash: deriveKey("fleet"), Attributes: []string{"scanner"}, ExpiryMs: testExpiryMs, MaxUses: 2}
	f.apply(Put(key))
	f.expectRefusal(newEnrollment("fleet", "host", "a", 1), apierror.Conflict, "already exists")
	f.expectRefusal(newEnrollment("fleet", "", "a", 1), apierror.InvalidArgument, "name is empty")
	f.expectRefusal(newEnrollment("fleet", "s1", "a", testExpiryMs), apierror.Unauthenticated, "expired")
	for _, name := range []string{"s1", "s1", "s2", "s2"} {
		f.apply(newEnrollment("fleet", name, name, 1))
	}
	f.apply(Put(key))
	f.expectRefusal(newEnrollment("fleet", "s3", "a", 1), apierror.Unauthenticated, "max_uses=2")
	if !f.CanDial(f.findIdentity("s1").ID, 1) {
		t.Error("the key did not grant its attributes")
	}
	f.expectRefusal(Put(&apiv1.Identity{Name: "s1", Admin: new(true)}), apierror.InvalidArgument, "an enrollment key created")

	f.apply(&apiv1.Transaction{Prune: true, Puts: Put(&apiv1.Service{Name: "wms"}).Puts})
	f.expectNames(identityKind, "admin s1 s2")
}

func TestKeyClaimsOnlyUnenrolledIdentitiesInScope(t *testing.T) {
	f := newWarehouse(t)
	attributes := []string{"scanner"}
	f.apply(Put(
		&apiv1.EnrollmentKey{Name: "fleet", SecretHash: deriveKey("fleet"), Attributes: attributes, ExpiryMs: testExpiryMs, ClaimExisting: true},
		&apiv1.Identity{Name: "imported", Attributes: attributes}, &apiv1.Identity{Name: "operator", Attributes: attributes, Admin: new(true)},
	))
	f.apply(newEnrollment("fleet", "imported", "a", 1))
	for _, name := range []string{"imported", "operator", "host", "scanner", "absent"} {
		f.expectRefusal(newEnrollment("fleet", name, "b", 1), apierror.PermissionDenied, "cannot claim")
	}
}
