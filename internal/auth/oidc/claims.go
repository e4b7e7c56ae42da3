package oidc

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	emailClaim   = "email"
	groupsClaim  = "groups"
	googleIssuer = "https://accounts.google.com"
)

// publicIssuers sign ID tokens for anyone who opens an account. Each maps to the
// claims, other than sub and email, that can restrict them to one organization.
var publicIssuers = map[string][]string{
	googleIssuer:                {"hd"},
	"https://appleid.apple.com": nil,
	"https://gitlab.com":        {groupsClaim, "groups_direct", "namespace_id", "namespace_path", "project_id", "project_path"},
	"https://login.microsoftonline.com/9188040d-6c67-4c5b-b112-36a304b66dad/v2.0": {"oid"},
	"https://token.actions.githubusercontent.com":                                 {"repository", "repository_id", "repository_owner", "repository_owner_id"},
}

// entraIssuer matches the issuers of Microsoft Entra in each of its clouds.
var entraIssuer = regexp.MustCompile(`^https://(login\.microsoftonline\.(com|us)|login\.partner\.microsoftonline\.cn|sts\.windows\.net|sts\.chinacloudapi\.cn|[^/]+\.ciamlogin\.com)/`)

// GetIssuer returns a text that is equal for the providers of one issuer.
func GetIssuer(provider *apiv1.OidcProvider) string { return normalizeIssuer(provider.GetIssuer()) }

// normalizeIssuer accounts for Google, whose tokens name it with or without the scheme.
func normalizeIssuer(issuer string) string {
	if "https://"+issuer == googleIssuer {
		return googleIssuer
	}
	return issuer
}

// CheckRestricted returns an error if any member of the public could enroll through provider.
func CheckRestricted(provider *apiv1.OidcProvider) error {
	organizationClaims, isPublic := publicIssuers[strings.TrimSuffix(normalizeIssuer(provider.Issuer), "/")]
	restricting := append(slices.Clip(organizationClaims), emailClaim, "sub")
	isRestricted := slices.ContainsFunc(provider.RequiredClaims, func(required *apiv1.Claim) bool { return slices.Contains(restricting, required.Claim) })
	if isPublic && !isRestricted {
		return fmt.Errorf("anyone can get an ID token from issuer=%q, so required_claims must name one of: %s", provider.Issuer, strings.Join(restricting, ", "))
	}
	return nil
}

// User is the content of a verified ID token.
type User struct {
	Subject string
	// Name is the value of the provider's name claim. It is empty if the claim is
	// absent, or is an email address that the provider marks as unverified.
	Name string
	// UnverifiedName is set if Name is empty because the provider must be configured to verify it.
	UnverifiedName error
	// IssuedAtMs is the token's iat, or 0. Some providers backdate it, so it compares only with another token's.
	IssuedAtMs int64
	ExpiresAt  time.Time
	// Attributes is sorted, without duplicates.
	Attributes []string
	// Role is the greatest that a mapping grants. RoleClaim is that mapping's claim, or nil.
	Role      apiv1.Role
	RoleClaim *apiv1.Claim
	// OtherRoleClaims are those of the later mappings that grant Role too.
	OtherRoleClaims []*apiv1.Claim
	// OmittedClaim is set if the provider left out a claim that a mapping reads, so
	// that Attributes and Role may be incomplete.
	OmittedClaim error
	// AbsentClaim is set if the token lacks a claim that a mapping reads. Most providers send no empty list, so that may be right.
	AbsentClaim error
}

// claimSet is a decoded JSON object.
type claimSet = map[string]any

func newUser(provider *apiv1.OidcProvider, subject string, claims claimSet) *User {
	user := &User{Subject: subject, Attributes: slices.Clone(provider.Attributes)}
	user.Name, _ = findClaim(claims, cmp.Or(provider.NameClaim, emailClaim)).(string)
	if lacksEntraVerification(claims) {
		user.UnverifiedName = checkPresent(claims, cmp.Or(provider.NameClaim, emailClaim))
	}
	for _, mapping := range provider.Mappings {
		if !matchesClaim(findClaim(claims, mapping.Claim), mapping.Value) {
			user.OmittedClaim = cmp.Or(user.OmittedClaim, checkNotOmitted(claims, mapping.Claim))
			user.AbsentClaim = cmp.Or(user.AbsentClaim, checkPresent(claims, mapping.Claim))
			continue
		}
		user.Attributes = append(user.Attributes, mapping.Attributes...)
		if claim := (&apiv1.Claim{Claim: mapping.Claim, Value: mapping.Value}); mapping.Role > user.Role {
			user.Role, user.RoleClaim, user.OtherRoleClaims = mapping.Role, claim, nil
		} else if mapping.Role == user.Role && user.RoleClaim != nil {
			user.OtherRoleClaims = append(user.OtherRoleClaims, claim)
		}
	}
	slices.Sort(user.Attributes)
	user.Attributes = slices.Compact(user.Attributes)
	return user
}

func checkRequiredClaims(provider *apiv1.OidcProvider, claims claimSet) error {
	isSatisfied := map[string]bool{}
	for _, required := range provider.RequiredClaims {
		isSatisfied[required.Claim] = isSatisfied[required.Claim] || matchesClaim(findClaim(claims, required.Claim), required.Value)
	}
	for _, required := range provider.RequiredClaims {
		if !isSatisfied[required.Claim] {
			return cmp.Or(checkNotOmitted(claims, required.Claim), checkPresent(claims, required.Claim),
				fmt.Errorf("ID token lacks a value of claim %q that provider %q requires", required.Claim, provider.Name))
		}
	}
	return nil
}

func checkPresent(claims claimSet, name string) error {
	if findClaim(claims, name) != nil {
		return nil
	}
	if name == emailClaim && lacksEntraVerification(claims) {
		return fmt.Errorf("claim %q of Microsoft Entra is unverified without xms_edov; add that optional claim to the application's ID token", name)
	}
	return fmt.Errorf("the ID token has no claim %q, so nothing that depends on it is granted; the provider must put it into the ID token, not only into userinfo", name)
}

// checkNotOmitted detects a claim that the token replaces with a reference, as
// Microsoft Entra does for a member of more than 200 groups.
func checkNotOmitted(claims claimSet, name string) error {
	references, _ := claims["_claim_names"].(claimSet)
	isReferenced := references[name] != nil || name == groupsClaim && matchesClaim(claims["hasgroups"], "true")
	if isReferenced && claims[name] == nil {
		return fmt.Errorf("the provider left claim %q out of the ID token because it has too many values; make it send only the groups that are assigned to this application", name)
	}
	return nil
}

func lacksEntraVerification(claims claimSet) bool {
	issuer, _ := claims["iss"].(string)
	return claims["xms_edov"] == nil && claims["email_verified"] == nil && entraIssuer.MatchString(issuer)
}

// isEmailUnverified reads the standard claim and Microsoft Entra's. Providers
// encode them as booleans, numbers or strings. Entra sends unverified addresses by default.
func isEmailUnverified(claims claimSet) bool {
	if lacksEntraVerification(claims) {
		return true
	}
	return slices.ContainsFunc([]any{claims["email_verified"], claims["xms_edov"]}, func(flag any) bool {
		isVerified, _ := strconv.ParseBool(fmt.Sprint(flag))
		return flag != nil && !isVerified
	})
}

// findClaim looks name up literally, and then as a dotted path such as realm_access.roles.
func findClaim(claims claimSet, name string) any {
	if name == emailClaim && isEmailUnverified(claims) {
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
		// A manifest keeps the spelling of True and TRUE, which are booleans in YAML.
		return strings.EqualFold(strconv.FormatBool(claim), expected)
	case float64:
		return strconv.FormatFloat(claim, 'f', -1, 64) == expected
	case []any:
		return slices.ContainsFunc(claim, func(element any) bool { return matchesClaim(element, expected) })
	}
	return false
}
