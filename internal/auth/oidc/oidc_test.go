package oidc

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

var (
	testTime    = time.Unix(1_000_000, 0)
	providerKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

func encodeKeySet(t testing.TB, key jose.JSONWebKey) string {
	encoded, err := json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{key}})
	if err != nil {
		t.Fatal(err)
	}
	return string(encoded)
}

func newProvider(t testing.TB) *apiv1.OidcProvider {
	return &apiv1.OidcProvider{
		Name: "corp", Issuer: "https://login.example", Audience: "holdfast", Jwks: encodeKeySet(t, jose.JSONWebKey{Key: providerKey.Public()}),
		Mappings: []*apiv1.ClaimMapping{
			{Claim: "realm.roles", Value: "dispatch", Attributes: []string{"dispatcher"}},
			{Claim: "https://example.com/site", Value: "12", Attributes: []string{"site-12"}},
			{Claim: "email", Value: "boss@example.com", Attributes: []string{"boss"}},
		},
	}
}

func signToken(t testing.TB, key jose.SigningKey, overrides claimSet) string {
	claims := claimSet{"iss": "https://login.example", "aud": "holdfast", "sub": "1", "email": "ada@example.com", "exp": testTime.Unix() + 1}
	maps.Copy(claims, overrides)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	signer, err := jose.NewSigner(key, nil)
	if err != nil {
		t.Fatal(err)
	}
	token, err := jwt.Signed(signer).Claims(claims).Serialize()
	if err != nil {
		t.Fatal(err)
	}
	return token
}

func verifyEncoded(provider *apiv1.OidcProvider, encoded string) (*User, error) {
	token, err := ParseToken(encoded)
	if err != nil {
		return nil, err
	}
	return token.Verify(provider, testTime)
}

func describeOutcome(user *User, err error) string {
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("{%s %s %v} %v", user.Subject, user.Name, user.Attributes, user.OmittedClaim)
}

func TestVerify(t *testing.T) {
	provider := newProvider(t)
	sign := func(overrides claimSet) string {
		return signToken(t, jose.SigningKey{Algorithm: jose.EdDSA, Key: providerKey}, overrides)
	}
	otherKey := ed25519.NewKeyFromSeed([]byte(strings.Repeat("x", ed25519.SeedSize)))
	unsigned := base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + strings.Split(sign(nil), ".")[1] + "."
	for name, testCase := range map[string]struct{ token, expected string }{
		"valid":              {sign(nil), "{1 ada@example.com []} <nil>"},
		"mapped claims":      {sign(claimSet{"realm": claimSet{"roles": []string{"x", "dispatch"}}, "https://example.com/site": 12}), "[dispatcher site-12]} <nil>"},
		"unverified email":   {sign(claimSet{"email": "boss@example.com", "email_verified": false}), "{1  []} <nil>"},
		"within skew":        {sign(claimSet{"nbf": testTime.Unix() + 60}), "} <nil>"},
		"beyond skew":        {sign(claimSet{"iat": testTime.Unix() + 61}), "not valid yet"},
		"expired":            {sign(claimSet{"exp": testTime.Unix()}), "expired"},
		"no expiry":          {sign(claimSet{"exp": nil}), "lacks sub or exp"},
		"no subject":         {sign(claimSet{"sub": nil}), "lacks sub or exp"},
		"other issuer":       {sign(claimSet{"iss": "https://other.example"}), `has issuer="https://other.example"`},
		"other audience":     {sign(claimSet{"aud": "other"}), `audience="other", expected`},
		"other client":       {sign(claimSet{"aud": []string{"holdfast", "other"}, "azp": "other"}), "another client"},
		"other audience too": {sign(claimSet{"aud": []string{"holdfast", "other"}}), "another client"},
		"authorized party":   {sign(claimSet{"aud": []string{"holdfast", "other"}, "azp": "holdfast"}), "} <nil>"},
		"other key":          {signToken(t, jose.SigningKey{Algorithm: jose.EdDSA, Key: otherKey}, nil), "not signed by a committed key"},
		"symmetric":          {signToken(t, jose.SigningKey{Algorithm: jose.HS256, Key: []byte(providerKey[32:])}, nil), "malformed"},
		"unsigned":           {unsigned, "malformed"},
		"oversized":          {strings.Repeat("a", MaxTokenSize+1), "exceeds limit"},
	} {
		if outcome := describeOutcome(verifyEncoded(provider, testCase.token)); !strings.Contains(outcome, testCase.expected) {
			t.Errorf("%s: outcome = %q, expected %q", name, outcome, testCase.expected)
		}
	}
}

func TestParseKeySetRefusesUnusableSets(t *testing.T) {
	for jwks, expected := range map[string]string{
		"[":                           "not a JSON Web Key Set",
		`{"keys":[{"kty":"future"}]}`: "no signature key",
		encodeKeySet(t, jose.JSONWebKey{Key: providerKey.Public(), Use: "enc"}): "no signature key",
		encodeKeySet(t, jose.JSONWebKey{Key: providerKey}):                      "not a public key",
		encodeKeySet(t, jose.JSONWebKey{Key: []byte("secret")}):                 "not a public key",
	} {
		if _, err := ParseKeySet(jwks); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

func FuzzVerify(f *testing.F) {
	provider := newProvider(f)
	f.Add(signToken(f, jose.SigningKey{Algorithm: jose.EdDSA, Key: providerKey}, nil), provider.Jwks)
	f.Fuzz(func(t *testing.T, token, jwks string) {
		mutated := provider.CloneVT()
		mutated.Jwks = jwks
		if user, err := verifyEncoded(mutated, token); err == nil && (user.Subject != "1" || user.Name != "ada@example.com") {
			t.Errorf("accepted claims that were never signed: %+v", user)
		}
	})
}
