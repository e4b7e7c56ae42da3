package store

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// A controller of v0.4.1 cannot store the date of an ID token. See journal/staff-names-and-token-order.md.
func TestKnownIssueOlderIDTokenRevertsRecordedRoleBeforeRevision3(t *testing.T) {
	presentTokens := func(f *fixture) apiv1.Role {
		staff := &apiv1.Staff{Provider: "corp", Subject: "1"}
		f.apply(Put(&apiv1.OidcProvider{Name: "corp", Issuer: "https://login.example", Audience: "holdfast"}, &apiv1.Identity{Name: "ada", Staff: staff}))
		for _, user := range []*oidc.User{{IssuedAtMs: 2000, Name: "ada"}, {IssuedAtMs: 1000, Name: "ada", Role: apiv1.Role_ROLE_HELPDESK}} {
			if updates := f.BuildMappedRoleUpdates(staff, user); len(updates) > 0 {
				f.apply(&apiv1.Transaction{Updates: updates})
			}
		}
		return f.findIdentity("ada").MappedRole
	}
	upgraded := newWarehouse(t)
	upgraded.apply(BuildActivation())
	if role := presentTokens(upgraded); role != apiv1.Role_ROLE_UNSPECIFIED {
		t.Fatalf("mapped_role=%v under revision 3, expected none", role)
	}
	if presentTokens(newWarehouse(t)) == apiv1.Role_ROLE_HELPDESK {
		t.Skip("expected failure: before revision 3, the older ID token sets the recorded role")
	}
	t.Error("the known issue no longer shows")
}
