package controller_test

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/oidctest"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// See journal/bugs/older-id-token-reverts-role.md.
func TestKnownIssueOlderIDTokenRevertsRecordedRole(t *testing.T) {
	for name, clearRoleTimes := range map[string]func(c *testCluster){
		"provider change": func(c *testCluster) {
			c.PutObjects(&apiv1.OidcProvider{Name: "other", Issuer: "https://login.example", Audience: "holdfast"})
		},
		"snapshot": func(c *testCluster) { c.prepareRestore()() },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			provider, olderClaims := c.startProvider(), oidctest.NewClaims("bob")
			olderClaims["iat"] = time.Now().Add(-15 * time.Minute).Unix()
			olderToken := provider.IssueIDToken(olderClaims)
			presentOlderToken := func() apiv1.Role {
				c.enrollStaff(olderToken, "phone")
				return c.getObject(apiv1.Kind_KIND_IDENTITY, "bob").GetIdentity().MappedRole
			}
			c.enrollStaff(olderToken, "phone")
			c.enrollStaff(provider.IssueIDToken(oidctest.NewClaims("bob", "support")), "")
			if role := presentOlderToken(); role != apiv1.Role_ROLE_HELPDESK {
				t.Fatalf("mapped_role = %v before the %s, expected helpdesk", role, name)
			}
			clearRoleTimes(c)
			if presentOlderToken() == apiv1.Role_ROLE_HELPDESK {
				t.Fatal("the known issue is fixed, so make this a regular test")
			}
			t.Skipf("expected failure: after a %s, an older ID token reverts the recorded role", name)
		})
	}
}
