package controller_test

import (
	"crypto/ed25519"
	"encoding/json"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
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
