package store

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/oauth2-proxy/mockoidc"
	"golang.org/x/oauth2"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// fetchIDToken runs the authorization code flow against server.
func fetchIDToken(t *testing.T, server *mockoidc.MockOIDC, user *mockoidc.MockUser) string {
	t.Helper()
	server.QueueUser(user)
	config := oauth2.Config{
		ClientID: server.ClientID, ClientSecret: server.ClientSecret, RedirectURL: server.Addr() + "/callback", Scopes: []string{"openid", "email", "groups"},
		Endpoint: oauth2.Endpoint{AuthURL: server.AuthorizationEndpoint(), TokenURL: server.TokenEndpoint(), AuthStyle: oauth2.AuthStyleInParams},
	}
	client := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := client.Get(config.AuthCodeURL("state"))
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	location, err := response.Location()
	if err != nil {
		t.Fatal(err)
	}
	token, err := config.Exchange(t.Context(), location.Query().Get("code"))
	if err != nil {
		t.Fatal(err)
	}
	return token.Extra("id_token").(string)
}

func fetchKeySet(t *testing.T, server *mockoidc.MockOIDC) string {
	t.Helper()
	response, err := http.Get(server.JWKSEndpoint())
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	jwks, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return string(jwks)
}

func TestStaffEnrollAndLogInWhileTheProviderIsDown(t *testing.T) {
	server, err := mockoidc.Run()
	if err != nil {
		t.Fatal(err)
	}
	newUser := func(subject string, groups ...string) *mockoidc.MockUser {
		return &mockoidc.MockUser{Subject: subject, Email: "ada@example.com", EmailVerified: true, Groups: groups}
	}
	member, formerMember := fetchIDToken(t, server, newUser("1", "pickers")), fetchIDToken(t, server, newUser("1"))
	otherSubject := fetchIDToken(t, server, newUser("2", "pickers"))
	f := newWarehouse(t)
	f.apply(Put(&apiv1.OidcProvider{
		Name: "corp", Issuer: server.Issuer(), Audience: server.ClientID, Jwks: fetchKeySet(t, server), Attributes: []string{"staff"},
		Mappings: []*apiv1.ClaimMapping{{Claim: "groups", Value: "pickers", Attributes: []string{"scanner"}}},
	}))
	now := server.Now()
	if err := server.Shutdown(); err != nil {
		t.Fatal(err)
	}

	buildEnrollment := func(idToken string) *apiv1.Transaction {
		update, err := f.BuildStaffEnrollment("corp", idToken, "laptop", deriveKey("ada"), now)
		if err != nil {
			t.Fatal(err)
		}
		return &apiv1.Transaction{Updates: []*apiv1.Update{update}}
	}
	concurrentEnrollment := buildEnrollment(otherSubject)
	f.apply(buildEnrollment(member))
	ada := f.findIdentity("ada@example.com+laptop")
	if !slices.Equal(ada.Attributes, []string{"scanner", "staff"}) || !f.CanDial(ada.ID, 1) {
		t.Errorf("identity = %+v, expected the mapped attributes", ada)
	}
	for name, testCase := range map[string]struct {
		idToken  string
		delay    time.Duration
		expected error
	}{
		"valid":              {member, 0, nil},
		"absent":             {"", 0, apierror.Unauthenticated},
		"malformed":          {"a.b.c", 0, apierror.Unauthenticated},
		"expired":            {member, server.AccessTTL, apierror.Unauthenticated},
		"other subject":      {otherSubject, 0, apierror.Unauthenticated},
		"removed from group": {formerMember, 0, apierror.PermissionDenied},
	} {
		if err := f.CheckStaffLogin(&ada, testCase.idToken, now.Add(testCase.delay)); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, testCase.expected)
		}
	}
	f.expectRefusal(concurrentEnrollment, apierror.Conflict, "does not belong")
	f.apply(BuildActivation())
	concurrentEnrollment.Updates[0].GetEnrollStaff().Name = "ada@example.com+phone"
	f.expectRefusal(concurrentEnrollment, apierror.Conflict, "does not belong")

	secondDevice := buildEnrollment(member)
	secondDevice.Updates[0].GetEnrollStaff().PublicKey, secondDevice.Updates[0].GetEnrollStaff().KeepsKey = deriveKey("second"), true
	f.expectRefusal(secondDevice, apierror.Conflict, "another device")

	f.apply(buildEnrollment(formerMember))
	if ada = f.findIdentity(ada.Name); f.CanDial(ada.ID, 1) || f.CheckStaffLogin(&ada, formerMember, now) != nil {
		t.Errorf("identity = %+v, expected a login without the group's attributes", ada)
	}
	f.apply(newDelete(apiv1.Kind_KIND_OIDC_PROVIDER, "corp"))
	f.expectNames(identityKind, "admin host scanner")
	if _, err := f.BuildStaffEnrollment("", member, "", deriveKey("ada"), now); !errors.Is(err, apierror.Unauthenticated) {
		t.Errorf("enrollment without a provider: error = %v", err)
	}
}

func TestInvalidKeySetNeverEntersTheLog(t *testing.T) {
	if _, err := EncodeCommand(Put(&apiv1.OidcProvider{Name: "a", Issuer: "a", Audience: "a", Jwks: "{}"})); !errors.Is(err, apierror.InvalidArgument) {
		t.Errorf("error = %v, expected INVALID_ARGUMENT", err)
	}
}
