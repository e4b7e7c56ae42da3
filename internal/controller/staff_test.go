package controller_test

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/login"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/oidctest"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestStaffNeedAnIDTokenForEveryOperation(t *testing.T) {
	const issuer, audience, name = "https://provider.example", "holdfast", "ada@example.com"
	c, ctx, providerKey := startCluster(t, 3), t.Context(), pki.GenerateKey()
	signIDToken := func(key ed25519.PrivateKey, subject string) string {
		return must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{
			"iss": issuer, "aud": audience, "sub": subject, "email": name, "email_verified": true,
			"iat": time.Now().Unix(), "exp": time.Now().Add(time.Hour).Unix(),
		}).SignedString(key))
	}
	jwks := must(json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: providerKey.Public(), Algorithm: string(jose.EdDSA), Use: "sig"}}}))
	c.PutObjects(&apiv1.OidcProvider{Name: "corp", Issuer: issuer, Audience: audience, Jwks: string(jwks)})
	token := c.createToken(&apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_OidcProvider{OidcProvider: "corp"}})
	valid, forged := signIDToken(providerKey, "1"), signIDToken(pki.GenerateKey(), "1")

	_, err := apiclient.Enroll(ctx, apiclient.Enrollment{Token: token, IDToken: forged}, apiclient.Options{})
	requireCode(t, "enrollment with a forged ID token", err, apierror.Unauthenticated)
	staff := c.connect(c.redeemToken(apiclient.Enrollment{Token: token, IDToken: valid}))
	c.PutObjects(&apiv1.Identity{Name: name, Admin: new(true)})
	c.loseQuorum(0, 1)

	requireCode(t, "admin call by certificate alone", discard(staff.GetStatus(ctx)), apierror.PermissionDenied)
	for idToken, expected := range map[string]apierror.Code{
		valid: 0, "": apierror.Unauthenticated, forged: apierror.Unauthenticated, signIDToken(providerKey, "2"): apierror.Unauthenticated,
	} {
		requireCode(t, "login", discard(staff.Login(ctx, idToken)), expected)
		requireCode(t, "lookup", discard(staff.ListServices(ctx, &apiv1.ListServicesRequest{IdToken: idToken})), expected)
	}
}

func TestAuditOutlivesItsIDToken(t *testing.T) {
	c, ctx, provider := startCluster(t, 1), t.Context(), oidctest.Start(t, time.Hour)
	var idToken atomic.Pointer[string]
	replaceProviderKey := func() {
		provider.RotateKey()
		idToken.Store(new(provider.IssueIDToken(oidctest.NewClaims("ada"))))
		jwks, _, err := login.FetchKeySet(ctx, provider.URL)
		requireCode(t, "fetch the keys", err, 0)
		c.PutObjects(&apiv1.OidcProvider{Name: "corp", Issuer: provider.URL, Audience: oidctest.ClientID})
		keys := &apiv1.SetProviderKeys{Provider: "corp", Issuer: provider.URL, Jwks: jwks}
		c.ApplyTransaction(&apiv1.Transaction{Updates: []*apiv1.Update{{Body: &apiv1.Update_SetProviderKeys{SetProviderKeys: keys}}}})
	}
	replaceProviderKey()
	token := c.createToken(&apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_OidcProvider{OidcProvider: "corp"}})
	credentials := c.redeemToken(apiclient.Enrollment{Token: token, IDToken: *idToken.Load()})
	c.PutObjects(&apiv1.Identity{Name: credentials.Name, Admin: new(true)})
	staff := must(apiclient.New(credentials, apiclient.Options{ReadIDToken: func() string { return *idToken.Load() }}))
	defer staff.Close()

	errFound := errors.New("found the last write")
	invalidateIDToken := sync.OnceFunc(func() {
		replaceProviderKey()
		c.PutObjects(&apiv1.Service{Name: "last"})
	})
	err := staff.ReadAudit(ctx, &apiv1.ReadAuditRequest{Follow: true}, apiclient.AuditHandlers{HandleEvents: func(events []*apiv1.AuditEvent) error {
		invalidateIDToken()
		if slices.ContainsFunc(events, func(event *apiv1.AuditEvent) bool { return strings.HasSuffix(event.Target, "last") }) {
			return errFound
		}
		return nil
	}})
	if !errors.Is(err, errFound) {
		t.Fatalf("the audit ended with %v", err)
	}
}
