package controller_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/oidctest"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// newDatedClaims returns the claims of an ID token of bob whose iat is age ago.
func newDatedClaims(age time.Duration, groups ...string) jwt.MapClaims {
	claims := oidctest.NewClaims("bob", groups...)
	claims["iat"] = time.Now().Add(-age).Unix()
	return claims
}

func (c *testCluster) requireMappedRole(name string, expected apiv1.Role) {
	c.Helper()
	if role := c.getObject(apiv1.Kind_KIND_IDENTITY, name).GetIdentity().MappedRole; role != expected {
		c.Fatalf("identity %s has mapped_role=%v, expected %v", name, role, expected)
	}
}

func TestRecordedRoleOutlivesProviderChangeAndSnapshot(t *testing.T) {
	for name, changeState := range map[string]func(c *testCluster){
		"provider change": func(c *testCluster) {
			c.PutObjects(&apiv1.OidcProvider{Name: "other", Issuer: "https://login.example", Audience: "holdfast"})
		},
		"snapshot": func(c *testCluster) { c.prepareRestore()() },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			provider := c.startProvider()
			olderToken := provider.IssueIDToken(newDatedClaims(15 * time.Minute))
			c.enrollStaff(olderToken, "phone")
			c.enrollStaff(provider.IssueIDToken(oidctest.NewClaims("bob", "support")), "")
			changeState(c)
			for _, device := range []string{"phone", "tablet"} {
				c.enrollStaff(olderToken, device)
				c.requireMappedRole("bob", apiv1.Role_ROLE_HELPDESK)
				c.requireMappedRole("bob+"+device, apiv1.Role_ROLE_HELPDESK)
			}
		})
	}
}

func TestBackdatedIDTokensAreOrderedAmongThemselves(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	provider := c.startProvider()
	c.PutObjects(&apiv1.Identity{Name: "scanner"})
	const backdating = 5 * time.Minute
	issue := func(age time.Duration, group string) string {
		return provider.IssueIDToken(newDatedClaims(backdating+age, group))
	}
	bob := c.enrollStaff(issue(40*time.Second, "support"), "")
	present := func(idToken string) { must(c.connectStaff(bob, idToken).GetStatus(ctx)) }

	token := must(c.connectStaff(bob, issue(20*time.Second, "support")).CreateEnrollment(ctx, newTokenRequest("scanner"))).Token
	present(issue(30*time.Second, "audit"))
	c.requireMappedRole("bob", apiv1.Role_ROLE_HELPDESK)
	present(issue(10*time.Second, "audit"))
	c.requireMappedRole("bob", apiv1.Role_ROLE_VIEWER)
	present(issue(20*time.Second, "support"))
	c.requireMappedRole("bob", apiv1.Role_ROLE_VIEWER)
	requireCode(t, "token of the former helpdesk", c.tryEnroll(apiclient.Enrollment{Token: token}), apierror.Unauthenticated)
}

func TestPutMayRestoreOnlyAttributesThatTheIDTokenGrants(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	provider := c.startProvider()
	mapping := &apiv1.ClaimMapping{Claim: "groups", Value: "dispatch", Attributes: []string{"dispatcher"}}
	c.commitProvider(provider, mapping)
	idToken := provider.IssueIDToken(newDatedClaims(time.Minute, "dispatch"))
	bob := c.enrollStaff(idToken, "")
	putAttributes := func(attributes ...string) error {
		return discard(c.Admin.Apply(ctx, &apiv1.ApplyRequest{Transaction: store.Put(&apiv1.Identity{Name: "bob", Attributes: attributes})}))
	}
	requireCode(t, "removal", putAttributes(), 0)
	requireCode(t, "restoration", putAttributes("dispatcher"), 0)
	requireCode(t, "login", discard(c.connectStaff(bob, idToken).Login(ctx, idToken)), 0)
	requireCode(t, "attribute that no claim grants", putAttributes("dispatcher", "other"), apierror.Conflict)

	requireCode(t, "second removal", putAttributes(), 0)
	c.commitProvider(provider)
	requireCode(t, "restoration without the mapping", putAttributes("dispatcher"), apierror.Conflict)
	c.commitProvider(provider, mapping)
	c.enrollStaff(provider.IssueIDToken(newDatedClaims(0)), "phone")
	requireCode(t, "restoration after the loss of the group", putAttributes("dispatcher"), apierror.Conflict)
}

func TestNameOfAPersonGoesToNoOtherSubject(t *testing.T) {
	c := startCluster(t, 1)
	provider := c.startProvider()
	token := c.createToken(&apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_OidcProvider{OidcProvider: "corp"}})
	issue := func(subject, email string) string {
		return provider.IssueIDToken(jwt.MapClaims{"sub": subject, "email": email})
	}
	c.enrollStaff(issue("1", "ada@corp"), "")
	c.enrollStaff(issue("2", "bob@corp"), "laptop")
	c.enrollStaff(issue("2", "robert@corp"), "laptop")
	c.PutObjects(&apiv1.Identity{Name: "eve@corp"})
	for _, email := range []string{"ada@corp", "Ada@corp", "bob@corp", "robert@corp", "eve@corp"} {
		for _, enrollment := range []apiclient.Enrollment{{}, {Name: "phone"}, {FallbackName: "host"}} {
			enrollment.Token, enrollment.IDToken = token, issue("3", email)
			requireCode(t, "another subject as "+email, c.tryEnroll(enrollment), apierror.Conflict)
		}
	}
	c.ApplyTransaction(&apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_IDENTITY, Name: "ada@corp"}}})
	c.enrollStaff(issue("3", "ada@corp"), "")

	const guest = "ada_example.com#EXT#@corp"
	if name := c.enrollStaff(issue("4", guest), "").Name; name != "ada_example.com_EXT_@corp" {
		t.Errorf("guest %s is enrolled as %s", guest, name)
	}
}

func TestRenamedPersonKeepsTheirIdentities(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	provider := c.startProvider()
	issue := func(subject, email string) string {
		return provider.IssueIDToken(jwt.MapClaims{"sub": subject, "email": email})
	}
	replaced, idToken := c.enrollStaff(issue("1", "old@corp"), ""), issue("1", "new@corp")
	laptop, phone := c.enrollStaff(idToken, ""), c.enrollStaff(idToken, "phone")
	if laptop.ID != replaced.ID || phone.Name != "old@corp+phone" {
		t.Fatalf("enrolled %s with id=%d and %s, expected id=%d and the first name", laptop.Name, laptop.ID, phone.Name, replaced.ID)
	}
	requireCode(t, "login with the replaced key", discard(c.connectStaff(replaced, idToken).Login(ctx, idToken)), apierror.Unauthenticated)
	requireCode(t, "block by the new name", discard(c.Admin.Block(ctx, "new@corp")), 0)
	requireCode(t, "login after the block", discard(c.connectStaff(phone, idToken).Login(ctx, idToken)), apierror.PermissionDenied)

	// The provider gives the first name to a person who is already enrolled.
	c.enrollStaff(issue("2", "other@corp"), "")
	c.enrollStaff(issue("2", "old@corp"), "")
	warnings := must(c.Admin.GetStatus(ctx)).ProviderWarnings
	if !slices.ContainsFunc(warnings, func(warning string) bool { return strings.HasSuffix(warning, ": old@corp") }) {
		t.Errorf("warnings = %q, expected one of the shared name", warnings)
	}
}
