package controller_test

import (
	"context"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/oidctest"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// expectAuthorityFailure skips a test while its known issue shows, and fails it once the issue is fixed.
func expectAuthorityFailure(t *testing.T, hasFailed bool, description string) {
	t.Helper()
	if !hasFailed {
		t.Fatalf("the known issue %q is fixed, so make this a regular test", description)
	}
	t.Skip("expected failure: " + description)
}

func TestKnownIssueMappedRoleNeedsANewIDTokenToEnd(t *testing.T) {
	c := startCluster(t, 1)
	provider := c.startProvider()
	member := provider.IssueIDToken(oidctest.NewClaims("bob", "support"))
	laptop := c.enrollStaff(member, "")
	c.PutObjects(&apiv1.Identity{Name: "scanner"})
	token := must(c.connectStaff(laptop, member).CreateEnrollment(t.Context(), newTokenRequest("scanner"))).Token
	// The person has left the group, and presents this ID token to no controller.
	provider.IssueIDToken(oidctest.NewClaims("bob"))
	expectAuthorityFailure(t, c.tryEnroll(apiclient.Enrollment{Token: token}) == nil, "a former helpdesk who presents no new ID token keeps their enrollment tokens")
}

func TestKnownIssueKeyFromADeletedHelpdeskGainsARole(t *testing.T) {
	c := startCluster(t, 1)
	c.PutObjects(&apiv1.Identity{Name: "ada"})
	desk := c.connect(c.enroll(&apiv1.Identity{Name: "desk", Role: apiv1.Role_ROLE_HELPDESK.Enum()}))
	c.redeemToken(apiclient.Enrollment{Token: must(desk.CreateEnrollment(t.Context(), newTokenRequest("ada"))).Token})
	c.deleteEnrollmentToken("ada")
	c.DeleteObject(apiv1.Kind_KIND_IDENTITY, "desk")
	err := c.tryApply(store.Put(&apiv1.Identity{Name: "ada", Admin: new(true)}))
	expectAuthorityFailure(t, err == nil, "a key that a helpdesk holds gains a role once its token and every helpdesk are gone")
}

func TestKnownIssueDeletedProviderDropsBlocks(t *testing.T) {
	c := startCluster(t, 1)
	provider := c.startProvider()
	idToken := provider.IssueIDToken(oidctest.NewClaims("ana"))
	c.enrollStaff(idToken, "")
	c.PutObjects(&apiv1.Identity{Name: "ana", Blocked: new(true)})
	c.DeleteObject(apiv1.Kind_KIND_OIDC_PROVIDER, "corp")
	c.commitProvider(provider)
	token := c.createToken(&apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_OidcProvider{OidcProvider: "corp"}})
	err := c.tryEnroll(apiclient.Enrollment{Token: token, IDToken: idToken})
	expectAuthorityFailure(t, err == nil, "a blocked person enrolls after their provider was deleted and added again")
}

func TestKnownIssueUnblockRestoresAVoidToken(t *testing.T) {
	c := startCluster(t, 1)
	c.PutObjects(&apiv1.Identity{Name: "scanner"})
	desk := c.connect(c.enroll(&apiv1.Identity{Name: "desk", Role: apiv1.Role_ROLE_HELPDESK.Enum()}))
	enrollment := apiclient.Enrollment{Token: must(desk.CreateEnrollment(t.Context(), newTokenRequest("scanner"))).Token}
	c.PutObjects(&apiv1.Identity{Name: "desk", Blocked: new(true)})
	requireCode(t, "enrollment during the block", c.tryEnroll(enrollment), apierror.Unauthenticated)
	c.PutObjects(&apiv1.Identity{Name: "desk", Blocked: new(false)})
	expectAuthorityFailure(t, c.tryEnroll(enrollment) == nil, "a void enrollment token works again after its creator is unblocked")
}

func TestKnownIssueExportOfAnEarlierReleaseRestoresProviderKeys(t *testing.T) {
	c := startCluster(t, 1)
	const withdrawnKeys = `{"keys":[{"kty":"OKP","crv":"Ed25519","x":"O2onvM62pC1io6jQKm8Nc2UyFXcd4kOmOsBIoYtZ2ik"}]}`
	provider := oidctest.Start(t, time.Hour)
	// v0.4.0 exports jwks with the provider's other fields.
	exported := &apiv1.OidcProvider{Name: "corp", Issuer: provider.URL, Audience: oidctest.ClientID, Jwks: withdrawnKeys}
	c.PutObjects(exported)
	c.commitProvider(provider)
	c.PutObjects(exported)
	keys := c.getObject(apiv1.Kind_KIND_OIDC_PROVIDER, "corp").GetOidcProvider().Jwks
	expectAuthorityFailure(t, keys == withdrawnKeys, "an export of v0.4.0 restores a withdrawn provider key")
}

func TestKnownIssueRecreatedStaffIdentityGetsNoClaimedAttributes(t *testing.T) {
	c, provider := startCluster(t, 1), oidctest.Start(t, time.Hour)
	c.commitProvider(provider, &apiv1.ClaimMapping{Claim: "groups", Value: "dispatch", Attributes: []string{"dispatcher"}})
	idToken := provider.IssueIDToken(oidctest.NewClaims("ana", "dispatch"))
	c.enrollStaff(idToken, "")
	exported := &apiv1.Identity{Name: "ana", SelfEnrolled: true, Staff: c.getObject(apiv1.Kind_KIND_IDENTITY, "ana").GetIdentity().Staff}
	c.DeleteObject(apiv1.Kind_KIND_IDENTITY, "ana")
	c.PutObjects(exported)
	c.enrollStaff(idToken, "")
	attributes := c.getObject(apiv1.Kind_KIND_IDENTITY, "ana").GetIdentity().Attributes
	expectAuthorityFailure(t, len(attributes) == 0, "a staff identity that an export recreates never gets the attributes of its ID token")
}

func TestKnownIssueRepeatedRemovalCountsAPutAsUnchanged(t *testing.T) {
	c := startCluster(t, 3)
	client, transaction := c.connect(c.Plan.Admin, 0), store.Put(&apiv1.Service{Name: "created"})
	transaction.Deletes = []*apiv1.Reference{{Kind: apiv1.Kind_KIND_CONTROLLER, Name: "c3"}}
	for range 2 {
		response := testcluster.RetryTransient(c, func(ctx context.Context) (*apiv1.ApplyResponse, error) {
			return client.Apply(ctx, &apiv1.ApplyRequest{RequestId: "removal", Transaction: transaction})
		})
		if response.Result.UnchangedCount != 0 {
			t.Skip("expected failure: the repeat of a transaction that removes a voter counts its created object as unchanged too")
		}
	}
}
