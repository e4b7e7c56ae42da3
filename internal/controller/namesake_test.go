package controller_test

import (
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/oidctest"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func issueNamedToken(provider *oidctest.Provider, subject, email string, age time.Duration) string {
	return provider.IssueIDToken(jwt.MapClaims{"sub": subject, "email": email, "iat": time.Now().Add(-age).Unix()})
}

// requireNamesake expects a block of name to fail because of the identity namesake, and to succeed once that is blocked.
func (c *testCluster) requireNamesake(name, namesake string) {
	c.Helper()
	_, err := c.Admin.Block(c.Context(), name)
	if err == nil || !strings.HasSuffix(err.Error(), ": "+namesake) {
		c.Fatalf("error = %v, expected one that ends with %s", err, namesake)
	}
	requireCode(c, "block of the namesake", discard(c.Admin.Block(c.Context(), namesake)), 0)
	requireCode(c, "repeated block", discard(c.Admin.Block(c.Context(), name)), 0)
}

func TestBlockFailsWhileAnotherPersonHasTheName(t *testing.T) {
	c := startCluster(t, 1)
	provider := c.startProvider()
	enroll := func(subject string, emails ...string) {
		for _, email := range emails {
			c.enrollStaff(issueNamedToken(provider, subject, email, 0), "")
		}
	}

	// The provider exchanges two addresses.
	enroll("1", "ada@corp")
	enroll("2", "bob@corp", "Ada@corp")
	enroll("1", "bob@corp")
	c.requireNamesake("ada@corp", "bob@corp")

	// Two subjects share a name, as earlier releases allowed.
	enroll("3", "eve@corp")
	c.PutObjects(&apiv1.Identity{Name: "eve@corp+laptop", Staff: &apiv1.Staff{Provider: "corp", Subject: "4"}})
	c.requireNamesake("eve@corp", "eve@corp+laptop")

	// Two records have a name that no identity has.
	enroll("5", "first@corp", "shared@corp")
	enroll("6", "second@corp", "shared@corp")
	c.requireNamesake("shared@corp", "second@corp")

	// The newer name of a person is unambiguous, although another person has their first one.
	enroll("7", "old@corp", "new@corp")
	enroll("8", "heir@corp", "old@corp")
	requireCode(t, "block by the newer name", discard(c.Admin.Block(t.Context(), "new@corp")), 0)
	if c.isBlocked("heir@corp") || !c.isBlocked("old@corp") {
		t.Error("the block of new@corp must cover old@corp, and not heir@corp")
	}
}

func TestBlockWithoutQuorumKnowsANameFromALogin(t *testing.T) {
	c := startCluster(t, 3)
	provider := c.startProvider()
	c.enrollStaff(issueNamedToken(provider, "1", "ada@corp", time.Minute), "")
	olderToken := issueNamedToken(provider, "2", "bob@corp", time.Minute)
	bob := c.enrollStaff(olderToken, "")
	c.waitForReplication()
	c.loseQuorum(1, 2)
	for _, idToken := range []string{issueNamedToken(provider, "2", "ada@corp", 0), olderToken} {
		requireCode(t, "login", discard(c.connectStaff(bob, idToken).Login(t.Context(), idToken)), 0)
	}
	c.requireNamesake("ada@corp", "bob@corp")
}

func TestRestartWithoutQuorumKeepsANameFromALogin(t *testing.T) {
	c := startCluster(t, 3)
	provider := c.startProvider()
	c.enrollStaff(issueNamedToken(provider, "1", "ada@corp", time.Minute), "")
	bob := c.enrollStaff(issueNamedToken(provider, "2", "bob@corp", time.Minute), "")
	c.loseQuorum(1, 2)
	idToken := issueNamedToken(provider, "2", "ada@corp", 0)
	requireCode(t, "login", discard(c.connectStaff(bob, idToken).Login(t.Context(), idToken)), 0)
	c.StopControllers(0)
	c.StartController(0, controller.Options{})
	c.WaitUntil("the block is in force", func() bool {
		_, err := c.Admin.Block(t.Context(), "ada@corp")
		if err == nil {
			t.Fatal("the block has succeeded, expected an error that names bob@corp")
		}
		return strings.HasSuffix(err.Error(), ": bob@corp")
	})
}

// The two controllers never run together.
func TestKnownIssueBlockMissesNameThatOnlyAStoppedControllerHasSeen(t *testing.T) {
	c := startCluster(t, 3)
	provider := c.startProvider()
	c.enrollStaff(issueNamedToken(provider, "1", "ada@corp", time.Minute), "")
	bob := c.enrollStaff(issueNamedToken(provider, "2", "bob@corp", time.Minute), "")
	c.loseQuorum(1, 2)
	idToken := issueNamedToken(provider, "2", "ada@corp", 0)
	requireCode(t, "login", discard(c.connectStaff(bob, idToken).Login(t.Context(), idToken)), 0)
	c.StopControllers(0)
	c.StartController(1, controller.Options{})
	c.WaitUntil("the block is in force", func() bool {
		_, err := c.Admin.Block(t.Context(), "ada@corp")
		if err != nil && strings.HasSuffix(err.Error(), ": bob@corp") {
			t.Fatal("the known issue no longer shows")
		}
		return err == nil
	})
	t.Skip("expected failure: the block has succeeded, although bob@corp has logged in under that name")
}
