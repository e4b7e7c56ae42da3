// Package oidc verifies OpenID Connect ID tokens against committed keys. It
// never contacts a provider and never reads a clock.
package oidc

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// MaxTokenSize bounds an ID token, in bytes.
	MaxTokenSize = 16 << 10
	// maxClockSkew is how far the provider's clock may be ahead of cluster time.
	maxClockSkew = time.Minute
	emailClaim   = "email"
)

// algorithms excludes "none" and the symmetric algorithms.
var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// User is the content of a verified ID token.
type User struct {
	Subject string
	// Name is the value of the provider's name claim. It is empty if the claim is
	// absent, or is an email address that the provider marks as unverified.
	Name string
	// Attributes is sorted, without duplicates.
	Attributes []string
}

// ParseKeySet returns the signature keys of a JSON Web Key Set. It refuses private
// and symmetric keys, and skips key types that it does not know, as RFC 7517 asks.
func ParseKeySet(jwks string) ([]jose.JSONWebKey, error) {
	var keySet struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := json.Unmarshal([]byte(jwks), &keySet); err != nil {
		return nil, fmt.Errorf("jwks is not a JSON Web Key Set: %w", err)
	}
	var keys []jose.JSONWebKey
	for index, encoded := range keySet.Keys {
		var key jose.JSONWebKey
		switch err := key.UnmarshalJSON(encoded); {
		case errors.Is(err, jose.ErrUnsupportedKeyType):
		case err != nil:
			return nil, fmt.Errorf("jwks key %d: %w", index+1, err)
		case !key.IsPublic():
			return nil, fmt.Errorf("jwks key %d is not a public key", index+1)
		case key.Use == "" || key.Use == "sig":
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		return nil, errors.New("jwks has no signature key")
	}
	return keys, nil
}

// Token is an ID token whose signature has not been checked.
type Token struct {
	signed *jwt.JSONWebToken
	claims jwt.Claims
}

// ParseToken decodes a compact JWT.
func ParseToken(encoded string) (*Token, error) {
	if len(encoded) > MaxTokenSize {
		return nil, fmt.Errorf("ID token size=%d exceeds limit=%d", len(encoded), MaxTokenSize)
	}
	signed, err := jwt.ParseSigned(strings.TrimSpace(encoded), algorithms)
	if err != nil {
		return nil, fmt.Errorf("ID token is malformed: %w", err)
	}
	token := &Token{signed: signed}
	if err := signed.UnsafeClaimsWithoutVerification(&token.claims); err != nil {
		return nil, fmt.Errorf("ID token is malformed: %w", err)
	}
	return token, nil
}

// IsFrom reports whether the token claims the issuer and audience of provider.
func (t *Token) IsFrom(provider *apiv1.OidcProvider) bool {
	return t.claims.Issuer == provider.Issuer && t.claims.Audience.Contains(provider.Audience)
}

// Verify checks the token's issuer, audience, signature and validity at clusterTime.
func (t *Token) Verify(provider *apiv1.OidcProvider, clusterTime time.Time) (*User, error) {
	if !t.IsFrom(provider) {
		return nil, fmt.Errorf("ID token is not from issuer=%q for audience=%q", provider.Issuer, provider.Audience)
	}
	claims, err := t.verifySignature(provider)
	if err != nil {
		return nil, err
	}
	latestStart := clusterTime.Add(maxClockSkew)
	switch {
	case t.claims.Subject == "" || t.claims.Expiry == nil:
		return nil, errors.New("ID token lacks sub or exp")
	case !clusterTime.Before(t.claims.Expiry.Time()):
		return nil, fmt.Errorf("ID token expired at %s", t.claims.Expiry.Time().UTC().Format(time.RFC3339))
	case t.claims.NotBefore.Time().After(latestStart) || t.claims.IssuedAt.Time().After(latestStart):
		return nil, fmt.Errorf("ID token is not valid yet at cluster time %s", clusterTime.UTC().Format(time.RFC3339))
	case len(t.claims.Audience) > 1 && claims["azp"] != provider.Audience:
		return nil, fmt.Errorf("ID token is also for another client, and its azp is not %q", provider.Audience)
	}
	return &User{Subject: t.claims.Subject, Name: readName(provider, claims), Attributes: mapAttributes(provider, claims)}, nil
}

// claimSet is a decoded JSON object.
type claimSet = map[string]any

func (t *Token) verifySignature(provider *apiv1.OidcProvider) (claimSet, error) {
	keys, err := ParseKeySet(provider.Jwks)
	if err != nil {
		return nil, err
	}
	header := t.signed.Headers[0]
	for _, key := range keys {
		if header.KeyID != "" && key.KeyID != "" && header.KeyID != key.KeyID || key.Algorithm != "" && key.Algorithm != header.Algorithm {
			continue
		}
		var claims claimSet
		if t.signed.Claims(key.Key, &claims) == nil {
			return claims, nil
		}
	}
	return nil, fmt.Errorf("ID token with kid=%.64q is not signed by a committed key of provider %q", header.KeyID, provider.Name)
}

func readName(provider *apiv1.OidcProvider, claims claimSet) string {
	claim := provider.NameClaim
	if claim == "" {
		claim = emailClaim
	}
	name, _ := findClaim(claims, claim).(string)
	return name
}

func mapAttributes(provider *apiv1.OidcProvider, claims claimSet) []string {
	attributes := slices.Clone(provider.Attributes)
	for _, mapping := range provider.Mappings {
		if matchesClaim(findClaim(claims, mapping.Claim), mapping.Value) {
			attributes = append(attributes, mapping.Attributes...)
		}
	}
	slices.Sort(attributes)
	return slices.Compact(attributes)
}

// findClaim looks name up literally, and then as a dotted path such as realm_access.roles.
func findClaim(claims claimSet, name string) any {
	if name == emailClaim && matchesClaim(claims["email_verified"], "false") {
		return nil
	}
	if value, found := claims[name]; found {
		return value
	}
	parent, path, _ := strings.Cut(name, ".")
	if nested, isObject := claims[parent].(claimSet); isObject {
		return findClaim(nested, path)
	}
	return nil
}

func matchesClaim(claim any, expected string) bool {
	switch claim := claim.(type) {
	case string:
		return claim == expected
	case bool:
		return strconv.FormatBool(claim) == expected
	case float64:
		return strconv.FormatFloat(claim, 'f', -1, 64) == expected
	case []any:
		return slices.ContainsFunc(claim, func(element any) bool { return matchesClaim(element, expected) })
	}
	return false
}
