// Package oidc verifies OpenID Connect ID tokens against committed keys. It
// never contacts a provider and never reads a clock.
package oidc

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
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
)

// algorithms excludes "none" and the symmetric algorithms.
var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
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
	return normalizeIssuer(t.claims.Issuer) == normalizeIssuer(provider.Issuer) && t.claims.Audience.Contains(provider.Audience)
}

// DescribeOrigin returns the unverified issuer and audience, for an error message.
func (t *Token) DescribeOrigin() string {
	return fmt.Sprintf("issuer=%.256q audience=%.256q", t.claims.Issuer, strings.Join(t.claims.Audience, ","))
}

// ReadValidity returns the unverified iat and exp. Each is the zero Time if absent.
func (t *Token) ReadValidity() (issuedAt, expiresAt time.Time) {
	return t.claims.IssuedAt.Time(), t.claims.Expiry.Time()
}

// CheckClaims returns an error if the unverified token lacks one of names.
func (t *Token) CheckClaims(names []string) error {
	var claims claimSet
	err := t.signed.UnsafeClaimsWithoutVerification(&claims)
	for _, name := range names {
		err = cmp.Or(err, checkPresent(claims, name))
	}
	return err
}

// Verify checks the token's issuer, audience, signature, required claims and validity at clusterTime.
func (t *Token) Verify(provider *apiv1.OidcProvider, clusterTime time.Time) (*User, error) {
	if !t.IsFrom(provider) {
		return nil, fmt.Errorf("ID token has %s, expected issuer=%q audience=%q", t.DescribeOrigin(), provider.Issuer, provider.Audience)
	}
	claims, err := t.verifySignature(provider)
	if err != nil {
		return nil, err
	}
	tokenType, _ := t.signed.Headers[0].ExtraHeaders[jose.HeaderType].(string)
	if marker := findOtherPurpose(tokenType, claims); marker != "" {
		return nil, fmt.Errorf("the token with %s is an access token or an event, not an ID token", marker)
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
	issuedAtMs := max(0, t.claims.IssuedAt.Time().UnixMilli())
	if err := checkRequiredClaims(provider, claims); err != nil {
		return nil, ExclusionError{err, &User{Subject: t.claims.Subject, IssuedAtMs: issuedAtMs}}
	}
	user := newUser(provider, t.claims.Subject, claims)
	user.IssuedAtMs, user.ExpiresAt = issuedAtMs, t.claims.Expiry.Time()
	return user, nil
}

// ExclusionError refuses an authentic ID token that lacks a required claim.
type ExclusionError struct {
	error
	// User has no role and no attributes.
	User *User
}

func (t *Token) verifySignature(provider *apiv1.OidcProvider) (claimSet, error) {
	var keys []jose.JSONWebKey
	if provider.Jwks != "" {
		var err error
		if keys, err = ParseKeySet(provider.Jwks); err != nil {
			return nil, err
		}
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
	return nil, fmt.Errorf("ID token with kid=%.64q is %w of provider %q; if the provider has new keys, an admin must run `holdfast oidc sync %s`",
		header.KeyID, ErrUnknownKey, provider.Name, provider.Name)
}

// DescribeClient returns what a device needs to get an ID token that provider accepts.
func DescribeClient(provider *apiv1.OidcProvider) *apiv1.OidcClient {
	var claims []string
	for _, mapping := range provider.Mappings {
		claims = append(claims, mapping.Claim)
	}
	for _, required := range provider.RequiredClaims {
		claims = append(claims, required.Claim)
	}
	slices.Sort(claims)
	return &apiv1.OidcClient{Issuer: provider.Issuer, ClientId: provider.Audience, ClientSecret: provider.ClientSecret, Scopes: provider.Scopes, Claims: slices.Compact(claims)}
}

// findOtherPurpose names the header or claim that marks an access token or an event, or returns "".
// Those can have the issuer, audience and key of an ID token.
func findOtherPurpose(tokenType string, claims claimSet) string {
	subtype, isExplicit := strings.CutSuffix(strings.TrimPrefix(strings.ToLower(tokenType), "application/"), "+jwt")
	if isExplicit && subtype != "id_token" {
		return fmt.Sprintf("typ=%.64q", tokenType)
	}
	// Keycloak and Cognito state the purpose. A value of "JWT" only repeats the header.
	for _, name := range []string{"typ", "token_use"} {
		if purpose, _ := claims[name].(string); !slices.Contains([]string{"", "id", "jwt"}, strings.ToLower(purpose)) {
			return fmt.Sprintf("claim %s=%.64q", name, purpose)
		}
	}
	// Entra and Okta put scp in access tokens alone. Under the scope allatclaims, AD FS copies it to the ID token.
	if scopes, _ := claims["scp"].(string); claims["scp"] != nil && !slices.Contains(strings.Fields(scopes), "allatclaims") {
		return `claim "scp"`
	}
	// After the first, these are claims of Entra's access tokens.
	for _, name := range []string{"events", "azpacr", "appidacr"} {
		if claims[name] != nil {
			return fmt.Sprintf("claim %q", name)
		}
	}
	return ""
}
