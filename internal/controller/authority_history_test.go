package controller_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/oidctest"
	"github.com/wirrin-logistics/holdfast/internal/config/manifest"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestTokenOfAMappedRoleEndsWithTheIDToken(t *testing.T) {
	c := startCluster(t, 1)
	claims, expiresAt := oidctest.NewClaims("bob", "support"), time.Now().Add(30*time.Minute).Truncate(time.Second)
	claims["exp"] = expiresAt.Unix()
	member := c.startProvider().IssueIDToken(claims)
	desk := c.connectStaff(c.enrollStaff(member, ""), member)
	c.PutObjects(&apiv1.Identity{Name: "scanner"})
	created := must(desk.CreateEnrollment(t.Context(), newTokenRequest("scanner")))
	if created.ExpiryMs != expiresAt.UnixMilli() {
		t.Errorf("expiry_ms = %d, expected the ID token's %d", created.ExpiryMs, expiresAt.UnixMilli())
	}
	c.redeemToken(apiclient.Enrollment{Token: created.Token})

	c.PutObjects(&apiv1.Identity{Name: "bob", Role: apiv1.Role_ROLE_HELPDESK.Enum()})
	if created := must(desk.CreateEnrollment(t.Context(), newTokenRequest("scanner"))); created.ExpiryMs <= expiresAt.UnixMilli() {
		t.Errorf("expiry_ms = %d for a configured role, expected the default lifetime", created.ExpiryMs)
	}
}

func TestKeyFromADeletedHelpdeskGainsNoRole(t *testing.T) {
	c := startCluster(t, 1)
	c.PutObjects(&apiv1.Identity{Name: "ada"})
	desk := c.connect(c.enroll(&apiv1.Identity{Name: "desk", Role: apiv1.Role_ROLE_HELPDESK.Enum()}))
	c.redeemToken(apiclient.Enrollment{Token: must(desk.CreateEnrollment(t.Context(), newTokenRequest("ada"))).Token})
	c.deleteEnrollmentToken("ada")
	c.DeleteObject(apiv1.Kind_KIND_IDENTITY, "desk")
	promotion := store.Put(&apiv1.Identity{Name: "ada", Admin: new(true)})
	requireCode(t, "promotion", c.tryApply(promotion), apierror.Conflict)
	c.enroll(&apiv1.Identity{Name: "ada"})
	c.deleteEnrollmentToken("ada")
	requireCode(t, "promotion of a key from after the last helpdesk", c.tryApply(promotion), 0)
}

func TestBlockOutlivesItsProvider(t *testing.T) {
	c := startCluster(t, 1)
	provider := c.startProvider()
	idToken := provider.IssueIDToken(oidctest.NewClaims("ana"))
	c.enrollStaff(idToken, "")
	c.PutObjects(&apiv1.Identity{Name: "ana", Blocked: new(true)})
	c.DeleteObject(apiv1.Kind_KIND_OIDC_PROVIDER, "corp")
	c.commitProvider(provider)
	token := c.createToken(&apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_OidcProvider{OidcProvider: "corp"}})
	requireCode(t, "enrollment", c.tryEnroll(apiclient.Enrollment{Token: token, IDToken: idToken}), apierror.PermissionDenied)
	must(c.Admin.Unblock(t.Context(), "ana"))
	c.redeemToken(apiclient.Enrollment{Token: token, IDToken: idToken})
}

func TestUnblockRestoresNoVoidToken(t *testing.T) {
	c := startCluster(t, 1)
	c.PutObjects(&apiv1.Identity{Name: "scanner"})
	desk := c.connect(c.enroll(&apiv1.Identity{Name: "desk", Role: apiv1.Role_ROLE_HELPDESK.Enum()}))
	enrollment := apiclient.Enrollment{Token: must(desk.CreateEnrollment(t.Context(), newTokenRequest("scanner"))).Token}
	c.PutObjects(&apiv1.Identity{Name: "desk", Blocked: new(true)})
	requireCode(t, "enrollment during the block", c.tryEnroll(enrollment), apierror.Unauthenticated)
	c.PutObjects(&apiv1.Identity{Name: "desk", Blocked: new(false)})
	requireCode(t, "enrollment after the block", c.tryEnroll(enrollment), apierror.Unauthenticated)
	c.redeemToken(apiclient.Enrollment{Token: must(desk.CreateEnrollment(t.Context(), newTokenRequest("scanner"))).Token})
}

func TestExportOfAnEarlierReleaseRestoresNoProviderKeys(t *testing.T) {
	c := startCluster(t, 1)
	const header = "kind: OidcProvider\nname: corp\nissuer: https://login.example\naudience: holdfast\njwks: "
	const withdrawn = `{"keys":[{"crv":"Ed25519","kty":"OKP","x":"O2onvM62pC1io6jQKm8Nc2UyFXcd4kOmOsBIoYtZ2ik"}]}`
	const current = `{"keys":[{"crv":"Ed25519","kty":"OKP","x":"11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}]}`
	applyKeys := func(jwks string) error { return c.tryApply(must(manifest.Parse("network.yaml", []byte(header+jwks)))) }
	// v0.4.0 exports jwks as a string.
	const exported = "'" + withdrawn + "'"
	requireCode(t, "creation", applyKeys(exported), 0)
	requireCode(t, "unchanged keys", applyKeys(exported), 0)
	requireCode(t, "keys that the store has not seen", applyKeys("'"+current+"'"), apierror.Conflict)
	requireCode(t, "replacement by a mapping", applyKeys(current), 0)
	requireCode(t, "export", applyKeys(exported), apierror.Conflict)
	if keys := c.getObject(apiv1.Kind_KIND_OIDC_PROVIDER, "corp").GetOidcProvider().Jwks; keys != current {
		t.Errorf("jwks = %s, expected %s", keys, current)
	}
	c.DeleteObject(apiv1.Kind_KIND_OIDC_PROVIDER, "corp")
	requireCode(t, "export after the deletion", applyKeys(exported), apierror.Conflict)
	requireCode(t, "last keys after the deletion", applyKeys("'"+current+"'"), apierror.Conflict)
	requireCode(t, "a mapping after the deletion", applyKeys(current), 0)
}

func TestRecreatedStaffIdentityGetsItsClaimedAttributes(t *testing.T) {
	c, provider := startCluster(t, 1), oidctest.Start(t, time.Hour)
	c.commitProvider(provider, &apiv1.ClaimMapping{Claim: "groups", Value: "dispatch", Attributes: []string{"dispatcher"}})
	idToken := provider.IssueIDToken(oidctest.NewClaims("ana", "dispatch"))
	c.enrollStaff(idToken, "")
	exported := &apiv1.Identity{Name: "ana", SelfEnrolled: true, Admin: new(true), Staff: c.getObject(apiv1.Kind_KIND_IDENTITY, "ana").GetIdentity().Staff}
	c.DeleteObject(apiv1.Kind_KIND_IDENTITY, "ana")
	c.PutObjects(exported)
	c.enrollStaff(idToken, "")
	if attributes := c.getObject(apiv1.Kind_KIND_IDENTITY, "ana").GetIdentity().Attributes; !slices.Equal(attributes, []string{"dispatcher"}) {
		t.Errorf("attributes = %v, expected those of the ID token", attributes)
	}
}

func TestRepeatedRemovalCountsNoPutAsUnchanged(t *testing.T) {
	c := startCluster(t, 3)
	client, transaction := c.connect(c.Plan.Admin, 0), store.Put(&apiv1.Service{Name: "created"})
	transaction.Deletes = []*apiv1.Reference{{Kind: apiv1.Kind_KIND_CONTROLLER, Name: "c3"}}
	for range 2 {
		response := testcluster.RetryTransient(c, func(ctx context.Context) (*apiv1.ApplyResponse, error) {
			return client.Apply(ctx, &apiv1.ApplyRequest{RequestId: "removal", Transaction: transaction})
		})
		if response.Result.UnchangedCount != 0 {
			t.Fatalf("result = %v, expected no unchanged object", response.Result)
		}
	}
}

func TestTokenLastsWhileOneMappingOfItsCreatorRemains(t *testing.T) {
	c, provider := startCluster(t, 1), oidctest.Start(t, time.Hour)
	day := &apiv1.ClaimMapping{Claim: "groups", Value: "day", Role: apiv1.Role_ROLE_HELPDESK}
	night := &apiv1.ClaimMapping{Claim: "groups", Value: "night", Role: apiv1.Role_ROLE_HELPDESK}
	c.commitProvider(provider, day, night)
	c.PutObjects(&apiv1.Identity{Name: "scanner"})
	member := provider.IssueIDToken(oidctest.NewClaims("bob", "day", "night"))
	desk := c.connectStaff(c.enrollStaff(member, ""), member)
	created := must(desk.CreateEnrollment(t.Context(), newTokenRequest("scanner")))
	c.commitProvider(provider, night)
	c.redeemToken(apiclient.Enrollment{Token: created.Token})

	c.commitProvider(provider, day, night)
	created = must(desk.CreateEnrollment(t.Context(), newTokenRequest("scanner")))
	c.commitProvider(provider, &apiv1.ClaimMapping{Claim: "groups", Value: "weekend", Role: apiv1.Role_ROLE_HELPDESK})
	requireCode(t, "enrollment without either mapping", c.tryEnroll(apiclient.Enrollment{Token: created.Token}), apierror.Unauthenticated)
}
