package oidc

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/go-jose/go-jose/v4"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func signClaims(t *testing.T, overrides claimSet) string {
	return signToken(t, jose.SigningKey{Algorithm: jose.EdDSA, Key: providerKey}, overrides)
}

func TestClaimsAsProvidersSendThem(t *testing.T) {
	provider := newProvider(t)
	provider.Issuer = googleIssuer
	provider.RequiredClaims = []*apiv1.Claim{{Claim: "hd", Value: "example.com"}, {Claim: "hd", Value: "example.org"}}
	provider.Mappings = append(provider.Mappings, &apiv1.ClaimMapping{Claim: "groups", Value: "it", Attributes: []string{"it"}})
	for name, testCase := range map[string]struct {
		claims   claimSet
		expected string
	}{
		"required claim":             {claimSet{}, "{1 ada@example.com []} <nil>"},
		"alternative value":          {claimSet{"hd": "example.org"}, "} <nil>"},
		"personal account":           {claimSet{"hd": nil}, `claim "hd"`},
		"another organization":       {claimSet{"hd": "example.net"}, `claim "hd"`},
		"issuer without scheme":      {claimSet{"iss": "accounts.google.com"}, "} <nil>"},
		"verified domain":            {claimSet{"email": "boss@example.com", "xms_edov": "1"}, "{1 boss@example.com [boss]}"},
		"unverified domain":          {claimSet{"email": "boss@example.com", "xms_edov": false}, "{1  []}"},
		"unverified as a number":     {claimSet{"xms_edov": 0}, "{1  []}"},
		"unverified as a string":     {claimSet{"email_verified": "False"}, "{1  []}"},
		"group overage":              {claimSet{"_claim_names": claimSet{"groups": "src1"}}, `left claim "groups" out`},
		"short group overage":        {claimSet{"hasgroups": true}, `left claim "groups" out`},
		"unused claim omitted":       {claimSet{"_claim_names": claimSet{"address": "src1"}}, "} <nil>"},
		"Keycloak ID token":          {claimSet{"typ": "ID"}, "} <nil>"},
		"Cognito ID token":           {claimSet{"token_use": "id"}, "} <nil>"},
		"AD FS ID token":             {claimSet{"scp": "openid allatclaims"}, "} <nil>"},
		"Keycloak access token":      {claimSet{"typ": "Bearer"}, "not an ID token"},
		"Cognito access token":       {claimSet{"token_use": "access"}, "not an ID token"},
		"Entra or Okta access token": {claimSet{"scp": "read"}, "not an ID token"},
		"Entra application token":    {claimSet{"azpacr": "1"}, "not an ID token"},
		"logout token":               {claimSet{"events": claimSet{"logout": claimSet{}}}, "not an ID token"},
	} {
		claims := claimSet{"iss": googleIssuer, "hd": "example.com"}
		maps.Copy(claims, testCase.claims)
		if outcome := describeOutcome(verifyEncoded(provider, signClaims(t, claims))); !strings.Contains(outcome, testCase.expected) {
			t.Errorf("%s: outcome = %q, expected %q", name, outcome, testCase.expected)
		}
	}
}

func TestGreatestMappedRoleWins(t *testing.T) {
	provider := newProvider(t)
	provider.Mappings = []*apiv1.ClaimMapping{
		{Claim: "groups", Value: "support", Role: apiv1.Role_ROLE_HELPDESK}, {Claim: "groups", Value: "it", Role: apiv1.Role_ROLE_VIEWER},
	}
	user, err := verifyEncoded(provider, signClaims(t, claimSet{"groups": []string{"it", "support"}}))
	if err != nil || user.Role != apiv1.Role_ROLE_HELPDESK || user.RoleClaim.GetValue() != "support" {
		t.Errorf("user=%+v error=%v, expected helpdesk through group support", user, err)
	}
}

func TestPublicIssuerNeedsARestrictingClaim(t *testing.T) {
	for _, testCase := range []struct {
		issuer, claim string
		isAccepted    bool
	}{
		{googleIssuer, "", false},
		{"accounts.google.com", "", false},
		{googleIssuer, "email_verified", false},
		{googleIssuer, "hd", true},
		{"https://gitlab.com", "hd", false},
		{"https://gitlab.com", "email", true},
		{"https://login.example", "", true},
	} {
		provider := &apiv1.OidcProvider{Issuer: testCase.issuer, RequiredClaims: []*apiv1.Claim{{Claim: testCase.claim, Value: "x"}}}
		if err := CheckRestricted(provider); (err == nil) != testCase.isAccepted {
			t.Errorf("%+v: error = %v", testCase, err)
		}
	}
}

func TestUndecodableKeysLeaveTheOthersValid(t *testing.T) {
	provider := newProvider(t)
	const undecodable = `{"kty":"AKP","pub":"AAAA"},{"kty":"OKP","crv":"Ed448","x":"AAAA"},{"kty":"EC","crv":"secp256k1","x":"AAAA","y":"AAAA"},{"kty":"RSA"},7,`
	provider.Jwks = strings.Replace(provider.Jwks, "[", "["+undecodable, 1)
	if _, err := verifyEncoded(provider, signClaims(t, nil)); err != nil {
		t.Error(err)
	}
	provider.Jwks = ""
	if _, err := verifyEncoded(provider, signClaims(t, nil)); !errors.Is(err, ErrUnknownKey) {
		t.Errorf("provider without keys: error = %v, expected ErrUnknownKey", err)
	}
}

func TestAbsentClaimIsNamed(t *testing.T) {
	provider := newProvider(t)
	provider.Mappings = []*apiv1.ClaimMapping{{Claim: "groups", Value: "support", Role: apiv1.Role_ROLE_HELPDESK}}
	for _, groups := range []any{nil, []string{"pickers"}} {
		token, err := ParseToken(signClaims(t, claimSet{"groups": groups}))
		if err != nil {
			t.Fatal(err)
		}
		user, err := verifyEncoded(provider, signClaims(t, claimSet{"groups": groups}))
		if err != nil {
			t.Fatal(err)
		}
		for _, absence := range []error{user.AbsentClaim, token.CheckClaims(DescribeClient(provider).Claims)} {
			if isNamed := absence != nil && strings.Contains(absence.Error(), `claim "groups"`); isNamed != (groups == nil) {
				t.Errorf("groups=%v: error = %v", groups, absence)
			}
		}
	}
}

func TestEntraEmailNeedsVerification(t *testing.T) {
	provider := newProvider(t)
	provider.Issuer = "https://login.microsoftonline.com/tenant/v2.0"
	claims := claimSet{"iss": provider.Issuer, "email": "boss@example.com"}
	if user, err := verifyEncoded(provider, signClaims(t, claims)); err != nil || user.Name != "" || len(user.Attributes) > 0 {
		t.Errorf("without xms_edov: user = %+v, error = %v, expected no name or attribute", user, err)
	}
	claims["xms_edov"] = true
	if user, err := verifyEncoded(provider, signClaims(t, claims)); err != nil || user.Name != "boss@example.com" {
		t.Errorf("with xms_edov: user = %+v, error = %v", user, err)
	}
}

func TestBooleanClaimMatchesEveryYAMLSpelling(t *testing.T) {
	for _, value := range []string{"true", "True", "TRUE"} {
		if !matchesClaim(true, value) || matchesClaim(false, value) || matchesClaim("true", value) != (value == "true") {
			t.Errorf("value=%q must match the boolean true, and a string only in the same case", value)
		}
	}
}
