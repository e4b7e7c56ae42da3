package controller_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/oidctest"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (c *testCluster) getObject(kind apiv1.Kind, name string) *apiv1.Object {
	return must(c.Admin.List(c.Context(), &apiv1.ListRequest{Kinds: []apiv1.Kind{kind}, Name: name, Linearizable: true})).Objects[0]
}

func (c *testCluster) tryApply(transaction *apiv1.Transaction) error {
	return discard(c.Admin.Apply(c.Context(), &apiv1.ApplyRequest{Transaction: transaction}))
}

func (c *testCluster) tryEnroll(enrollment apiclient.Enrollment) error {
	return discard(apiclient.Enroll(c.Context(), enrollment, apiclient.Options{}))
}

func (c *testCluster) deleteEnrollmentToken(target string) {
	tokens := must(c.Admin.List(c.Context(), &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_ENROLLMENT_TOKEN}, Linearizable: true})).Objects
	index := slices.IndexFunc(tokens, func(token *apiv1.Object) bool { return token.GetEnrollmentToken().Target == target })
	c.DeleteObject(apiv1.Kind_KIND_ENROLLMENT_TOKEN, store.ObjectName(tokens[index]))
}

func newTokenRequest(name string) *apiv1.CreateEnrollmentRequest {
	return &apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_Name{Name: name}}
}

func newKeyRequest() *apiv1.CreateEnrollmentRequest {
	return &apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_Key{Key: &apiv1.EnrollmentKey{Name: "fleet"}}}
}

func newDeletion(kind apiv1.Kind, name string) *apiv1.Transaction {
	return &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: kind, Name: name}}}
}

func TestLostMappedRoleVoidsTokensAndProtection(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	provider := c.startProvider()
	member, formerMember := provider.IssueIDToken(oidctest.NewClaims("bob", "support")), provider.IssueIDToken(oidctest.NewClaims("bob"))
	laptop, phone := c.enrollStaff(member, ""), c.enrollStaff(member, "phone")
	c.PutObjects(&apiv1.Identity{Name: "scanner"})
	desk := c.connect(c.enroll(&apiv1.Identity{Name: "desk", Role: apiv1.Role_ROLE_HELPDESK.Enum()}))
	token := must(c.connectStaff(laptop, member).CreateEnrollment(ctx, newTokenRequest("scanner"))).Token

	requireCode(t, "call without the role", discard(c.connectStaff(phone, formerMember).List(ctx, &apiv1.ListRequest{})), apierror.PermissionDenied)
	requireCode(t, "token of the former helpdesk", c.tryEnroll(apiclient.Enrollment{Token: token}), apierror.Unauthenticated)
	requireCode(t, "block of the former helpdesk", discard(desk.Block(ctx, "bob")), 0)
}

func TestRepeatedEnrollmentChangesNothingAndNeedsItsCreator(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	credentials, identityFile := c.enroll(&apiv1.Identity{Name: "installer", Admin: new(true)}), filepath.Join(t.TempDir(), "identity.pem")
	requireCode(t, "save", credentials.Save(identityFile), 0)
	c.PutObjects(&apiv1.Router{Name: "site"})
	installer := c.connect(credentials)
	router := apiclient.Enrollment{Token: must(installer.CreateEnrollment(ctx, newTokenRequest("site"))).Token, RequireRouter: true}
	device := apiclient.Enrollment{Token: must(installer.CreateEnrollment(ctx, newKeyRequest())).Token, Name: "scanner"}
	router.Key, device.Key = c.redeemToken(router).Key, c.redeemToken(device).Key

	body := must(protojson.Marshal(&apiv1.EnrollRequest{
		Secret: must(apicodec.DecodeGrant(router.Token)).Secret, PublicKey: router.Key.Public().(ed25519.PublicKey), ExchangeKey: make([]byte, 32),
	}))
	if result := sendHTTP(t, c.newHTTPClient(identityFile), c.formatURL("/holdfast.v1.DeviceService/Enroll"), bytes.NewReader(body)); result.statusCode != http.StatusUnauthorized {
		t.Errorf("result = %.100v for another exchange_key, expected UNAUTHENTICATED", result)
	}
	requireCode(t, "repeat with the token", c.tryEnroll(router), 0)
	requireCode(t, "repeat with the key", c.tryEnroll(device), 0)
	c.DeleteObject(apiv1.Kind_KIND_IDENTITY, "installer")
	requireCode(t, "repeat with a void token", c.tryEnroll(router), apierror.Unauthenticated)
	requireCode(t, "repeat with a void key", c.tryEnroll(device), apierror.Unauthenticated)
}

func TestEnrollmentSecretsAreUniqueAndExpire(t *testing.T) {
	c := startCluster(t, 1)
	c.PutObjects(&apiv1.Identity{Name: "scanner"})
	putToken := func(secret []byte, lifetime time.Duration) error {
		hash := sha256.Sum256(secret)
		return c.tryApply(store.Put(&apiv1.EnrollmentToken{SecretHash: hash[:], TargetKind: apiv1.Kind_KIND_IDENTITY, Target: "scanner", ExpiryMs: time.Now().Add(lifetime).UnixMilli()}))
	}
	for _, request := range []*apiv1.CreateEnrollmentRequest{newKeyRequest(), newTokenRequest("admin")} {
		requireCode(t, "reused secret", putToken(must(apicodec.DecodeGrant(c.createToken(request))).Secret, time.Hour), apierror.Conflict)
	}
	requireCode(t, "367 days", putToken(nil, 367*24*time.Hour), apierror.InvalidArgument)
	requireCode(t, "365 days", putToken(nil, 365*24*time.Hour), 0)
}

func TestProvidersOfOneIssuerShareOnlyBlocks(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	idToken := c.startProvider().IssueIDToken(oidctest.NewClaims("carol"))
	second := c.getObject(apiv1.Kind_KIND_OIDC_PROVIDER, "corp").GetOidcProvider()
	second.Id, second.Name = 0, "warehouse"
	c.PutObjects(second)
	phone := apiclient.Enrollment{IDToken: idToken, Name: "phone"}
	phone.Token = c.createToken(&apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_OidcProvider{OidcProvider: "warehouse"}})
	c.enrollStaff(idToken, "")
	must(c.Admin.Block(ctx, "carol"))
	requireCode(t, "enrollment while blocked", c.tryEnroll(phone), apierror.PermissionDenied)
	must(c.Admin.Unblock(ctx, "carol"))
	c.redeemToken(phone)
	if staff := c.getObject(apiv1.Kind_KIND_IDENTITY, "carol+phone").GetIdentity().Staff; staff.Provider != "warehouse" {
		t.Errorf("staff = %v, expected the provider of the enrollment token", staff)
	}
	if must(c.Admin.Block(ctx, "carol")); !c.isBlocked("carol+phone") {
		t.Error("the block omitted the identity of the other provider")
	}
	if must(c.Admin.Unblock(ctx, "carol")); c.isBlocked("carol+phone") {
		t.Error("the unblock omitted the identity of the other provider")
	}
	if c.PutObjects(&apiv1.Identity{Name: "carol", Blocked: new(true)}); !c.isBlocked("carol+phone") {
		t.Error("the put omitted the identity of the other provider")
	}
}

func TestNoDeletionLiftsABlock(t *testing.T) {
	c := startCluster(t, 1)
	newManifest := func(provider string, names ...string) *apiv1.Transaction {
		transaction := store.Put(&apiv1.OidcProvider{Name: provider, Issuer: "https://login.example", Audience: "holdfast"})
		for _, name := range names {
			transaction.Puts = append(transaction.Puts, store.NewObject(&apiv1.Identity{Name: name, Staff: &apiv1.Staff{Provider: provider, Subject: "1"}}))
		}
		transaction.Prune = true
		return transaction
	}
	c.ApplyTransaction(newManifest("corp", "ana", "ana+phone"))
	must(c.Admin.Block(t.Context(), "ana"))
	c.ApplyTransaction(newManifest("corp", "ana"))
	for name, transaction := range map[string]*apiv1.Transaction{
		"rename the provider":                       newManifest("company", "ana"),
		"rename the provider and omit the identity": newManifest("company"),
		"omit the identity":                         newManifest("corp"),
		"omit the provider":                         {Puts: store.Put(&apiv1.Service{Name: "wms"}).Puts, Prune: true},
		"delete the identity":                       newDeletion(apiv1.Kind_KIND_IDENTITY, "ana"),
	} {
		requireCode(t, name, discard(c.Admin.Apply(t.Context(), &apiv1.ApplyRequest{Transaction: transaction, DryRun: true})), apierror.Conflict)
		requireCode(t, name, c.tryApply(transaction), apierror.Conflict)
	}
	must(c.Admin.Unblock(t.Context(), "ana"))
	c.ApplyTransaction(newManifest("corp"))
}

func TestExportedStaffIdentityKeepsItsClaimedAttributes(t *testing.T) {
	c, provider := startCluster(t, 1), oidctest.Start(t, time.Hour)
	c.commitProvider(provider, &apiv1.ClaimMapping{Claim: "groups", Value: "dispatch", Attributes: []string{"dispatcher"}})
	c.enrollStaff(provider.IssueIDToken(oidctest.NewClaims("ana", "dispatch")), "")
	c.PutObjects(&apiv1.Identity{Name: "ana", SelfEnrolled: true, Staff: c.getObject(apiv1.Kind_KIND_IDENTITY, "ana").GetIdentity().Staff})
	if attributes := c.getObject(apiv1.Kind_KIND_IDENTITY, "ana").GetIdentity().Attributes; !slices.Equal(attributes, []string{"dispatcher"}) {
		t.Errorf("attributes = %v, expected those of the ID token", attributes)
	}
}

func TestKeyFromAHelpdeskGainsNoRole(t *testing.T) {
	c := startCluster(t, 1)
	c.PutObjects(&apiv1.Identity{Name: "ada"})
	desk := c.connect(c.enroll(&apiv1.Identity{Name: "desk", Role: apiv1.Role_ROLE_HELPDESK.Enum()}))
	c.redeemToken(apiclient.Enrollment{Token: must(desk.CreateEnrollment(t.Context(), newTokenRequest("ada"))).Token})
	promotion := store.Put(&apiv1.Identity{Name: "ada", Admin: new(true)})
	requireCode(t, "promotion", c.tryApply(promotion), apierror.Conflict)
	c.deleteEnrollmentToken("ada")
	requireCode(t, "promotion after the token's deletion", c.tryApply(promotion), apierror.Conflict)
	c.enroll(&apiv1.Identity{Name: "ada"})
	requireCode(t, "promotion after an admin's token", c.tryApply(promotion), 0)
}

func TestRouterEnrollmentLeavesAnIdentityTokenUnused(t *testing.T) {
	c := startCluster(t, 1)
	c.PutObjects(&apiv1.Identity{Name: "server"}, &apiv1.Router{Name: "server"})
	token := c.createToken(newTokenRequest("server"))
	requireCode(t, "enrollment of a router", c.tryEnroll(apiclient.Enrollment{Token: token, RequireRouter: true}), apierror.InvalidArgument)
	c.redeemToken(apiclient.Enrollment{Token: token})
}

func TestRepeatedTerminatorDeletionReturnsTheFirstResult(t *testing.T) {
	c := startCluster(t, 1)
	c.PutObjects(&apiv1.Service{Name: "s"}, &apiv1.Router{Name: "edge"}, &apiv1.TerminatorRecord{ServiceId: 1, HostId: 1, RouterId: 1},
		&apiv1.Policy{Name: "p", Action: apiv1.Action_ACTION_BIND, Identities: &apiv1.Selector{All: true}, Services: &apiv1.Selector{All: true}})
	request := &apiv1.ApplyRequest{RequestId: "cleanup", Transaction: newDeletion(apiv1.Kind_KIND_TERMINATOR, store.TerminatorRecordName(1, 1, 1, ""))}
	for range 2 {
		if response, err := c.Admin.Apply(t.Context(), request); response.GetResult().GetDeletedCount() != 1 {
			t.Fatalf("response = %v, error = %v, expected one deletion", response, err)
		}
	}
}

func TestLoginRecordsAChangedMappedRole(t *testing.T) {
	c := startCluster(t, 1)
	provider := c.startProvider()
	staff := c.connect(c.enrollStaff(provider.IssueIDToken(oidctest.NewClaims("bob", "support")), ""))
	for role, group := range []string{apiv1.Role_ROLE_UNSPECIFIED: "sales", apiv1.Role_ROLE_VIEWER: "audit"} {
		idToken := provider.IssueIDToken(oidctest.NewClaims("bob", group))
		c.WaitUntil("the role of group "+group+" is recorded", func() bool {
			_, err := staff.Login(t.Context(), idToken)
			return err == nil && c.getObject(apiv1.Kind_KIND_IDENTITY, "bob").GetIdentity().MappedRole == apiv1.Role(role)
		})
	}
}

func TestOlderIDTokenKeepsTheRecordedRole(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	provider, olderClaims := c.startProvider(), oidctest.NewClaims("bob")
	olderClaims["iat"] = time.Now().Add(-15 * time.Minute).Unix()
	olderToken := provider.IssueIDToken(olderClaims)
	phone := c.enrollStaff(olderToken, "phone")
	member := provider.IssueIDToken(oidctest.NewClaims("bob", "support"))
	laptop := c.enrollStaff(member, "")
	c.PutObjects(&apiv1.Identity{Name: "scanner"})
	token := must(c.connectStaff(laptop, member).CreateEnrollment(ctx, newTokenRequest("scanner"))).Token

	requireCode(t, "call with the older ID token", discard(c.connectStaff(phone, olderToken).List(ctx, &apiv1.ListRequest{})), apierror.PermissionDenied)
	c.enrollStaff(olderToken, "tablet")
	requireCode(t, "token of the helpdesk", c.tryEnroll(apiclient.Enrollment{Token: token}), 0)

	// A new mapping changes what the older ID token grants.
	c.commitProvider(provider, &apiv1.ClaimMapping{Claim: "aud", Value: oidctest.ClientID, Role: apiv1.Role_ROLE_VIEWER})
	c.enrollStaff(olderToken, "tablet")
	if role := c.getObject(apiv1.Kind_KIND_IDENTITY, "bob").GetIdentity().MappedRole; role != apiv1.Role_ROLE_VIEWER {
		t.Errorf("mapped_role = %v after the mapping changed, expected viewer", role)
	}
}

func TestHelpdeskCannotBlockAnAdminOfAnotherProviderWithoutQuorum(t *testing.T) {
	c := startCluster(t, 3)
	for provider, name := range map[string]string{"corp": "ana", "warehouse": "ana+phone"} {
		c.PutObjects(&apiv1.OidcProvider{Name: provider, Issuer: "https://login.example", Audience: provider},
			&apiv1.Identity{Name: name, Admin: new(provider == "corp"), Staff: &apiv1.Staff{Provider: provider, Subject: "1"}})
	}
	desk := c.enroll(&apiv1.Identity{Name: "desk", Role: apiv1.Role_ROLE_HELPDESK.Enum()})
	c.loseQuorum(1, 2)
	requireCode(t, "block", discard(c.connect(desk, 0).Block(t.Context(), "ana+phone")), apierror.PermissionDenied)
}

func TestUnknownDeviceNameBypassesNoBlockCheck(t *testing.T) {
	c := startCluster(t, 3)
	idToken := c.startProvider().IssueIDToken(oidctest.NewClaims("ana"))
	admin := c.enrollStaff(idToken, "")
	c.PutObjects(&apiv1.Identity{Name: "ana", Admin: new(true), Staff: c.getObject(apiv1.Kind_KIND_IDENTITY, "ana").GetIdentity().Staff})
	desk := c.enroll(&apiv1.Identity{Name: "desk", Role: apiv1.Role_ROLE_HELPDESK.Enum()})
	c.loseQuorum(1, 2)
	requireCode(t, "block by a helpdesk", discard(c.connect(desk, 0).Block(t.Context(), "ana+absent")), apierror.PermissionDenied)
	requireCode(t, "block by the same person", discard(c.connectStaff(admin, idToken).Block(t.Context(), "ana+absent")), apierror.InvalidArgument)
}

func TestDeviceLearnsOnlyTheNamesOfRoutersOnItsPaths(t *testing.T) {
	c := startCluster(t, 1)
	everything := &apiv1.Selector{All: true}
	c.PutObjects(&apiv1.Router{Id: 1, Name: "own"}, &apiv1.Router{Id: 2, Name: "transit", Transit: true}, &apiv1.Router{Id: 3, Name: "other-site"},
		&apiv1.Router{Id: 4, Name: "hosting"}, &apiv1.Service{Name: "wms"}, &apiv1.Terminator{Name: "wms", Service: "wms", Router: "hosting", Target: c.DescribeMember(0).Address},
		&apiv1.Policy{Name: "routers", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: everything, Routers: &apiv1.Selector{Names: []string{"own"}}})
	c.StartRouter(c.enroll(&apiv1.Router{Name: "hosting"}))
	c.WaitForOnlineTerminator()
	device := c.connect(c.enroll(&apiv1.Identity{Name: "scanner"}))
	expected := map[uint32]string{1: "own", 2: "transit"}
	requireNames := func() {
		if names := must(device.ResolveRouterNames(t.Context(), []uint32{1, 2, 3, 4})); !maps.Equal(names, expected) {
			t.Errorf("names = %v, expected %v", names, expected)
		}
	}
	requireNames()
	device.ObserveIndex(c.PutObjects(&apiv1.Policy{Name: "dial", Action: apiv1.Action_ACTION_DIAL, Identities: everything, Services: everything}).Index)
	expected[4] = "hosting"
	requireNames()
}

func TestDryRunNeedsNoQuorum(t *testing.T) {
	c := startCluster(t, 3)
	c.loseQuorum(1, 2)
	survivor, transaction := c.connect(c.Plan.Admin, 0), &apiv1.Transaction{}
	for _, objectCount := range []int{1, 5000} {
		for len(transaction.Puts) < objectCount {
			transaction.Puts = append(transaction.Puts, store.NewObject(&apiv1.Service{Name: rand.Text()}))
		}
		requireCode(t, "dry run", discard(survivor.Apply(t.Context(), &apiv1.ApplyRequest{Transaction: transaction, DryRun: true})), 0)
	}
	requireCode(t, "write", discard(survivor.Apply(t.Context(), &apiv1.ApplyRequest{Transaction: transaction})), apierror.NoQuorum)
}

func TestIDTokenWithoutARequiredClaimEndsTheMappedRole(t *testing.T) {
	c := startCluster(t, 1)
	provider := c.startProvider()
	restricted := c.getObject(apiv1.Kind_KIND_OIDC_PROVIDER, "corp").GetOidcProvider()
	restricted.RequiredClaims = []*apiv1.Claim{{Claim: "groups", Value: "employees"}}
	c.PutObjects(restricted, &apiv1.Identity{Name: "scanner"})
	member := provider.IssueIDToken(oidctest.NewClaims("bob", "employees", "support"))
	laptop := c.enrollStaff(member, "")
	token := must(c.connectStaff(laptop, member).CreateEnrollment(t.Context(), newTokenRequest("scanner"))).Token
	staff, formerMember := c.connect(laptop), provider.IssueIDToken(oidctest.NewClaims("bob"))
	c.WaitUntil("a refused login has ended the role", func() bool {
		_, err := staff.Login(t.Context(), formerMember)
		return err != nil && c.getObject(apiv1.Kind_KIND_IDENTITY, "bob").GetIdentity().MappedRole == apiv1.Role_ROLE_UNSPECIFIED
	})
	requireCode(t, "token of the former helpdesk", c.tryEnroll(apiclient.Enrollment{Token: token}), apierror.Unauthenticated)
}
