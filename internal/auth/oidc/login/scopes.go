package login

import (
	"errors"
	"slices"
	"strings"

	"golang.org/x/oauth2"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	openIDScope  = "openid"
	groupsScope  = "groups"
	offlineScope = "offline_access"
)

// optionalScopes are requested by default, each if the provider supports it.
var optionalScopes = []string{"email", "profile", groupsScope, offlineScope}

func isInvalidScope(err error) bool {
	refusal, isAnswer := errors.AsType[*oauth2.RetrieveError](err)
	return isAnswer && refusal.ErrorCode == "invalid_scope"
}

// findRefusedScope returns the one of scopes that most probably caused a refusal at the token endpoint, or "".
// Some scopes depend on the user, so a provider can judge them only after the login.
func findRefusedScope(err error, scopes []string) string {
	refusal, isAnswer := errors.AsType[*oauth2.RetrieveError](err)
	if !isAnswer || isTransient(err) {
		return ""
	}
	description := strings.ToLower(refusal.ErrorDescription)
	var suspects []string
	// Keycloak answers not_allowed to a user without the role offline_access.
	if strings.Contains(description, "offline") || refusal.ErrorCode == "not_allowed" {
		suspects = append(suspects, offlineScope)
	}
	if isInvalidScope(err) || strings.Contains(description, "scope") {
		suspects = append(suspects, slices.DeleteFunc(slices.Clone(scopes), func(scope string) bool { return !strings.Contains(description, scope) })...)
	}
	if isInvalidScope(err) {
		suspects = append(suspects, offlineScope, groupsScope)
	}
	for _, scope := range suspects {
		if scope != openIDScope && slices.Contains(scopes, scope) {
			return scope
		}
	}
	return ""
}

func selectScopes(client *apiv1.OidcClient, discovered metadata) []string {
	scopes := client.Scopes
	if len(scopes) == 0 {
		scopes = slices.DeleteFunc(slices.Clone(optionalScopes), func(scope string) bool {
			// Listing scopes is optional, and of these only groups is not standard. Okta may not list it, and sends
			// the claim only for it. Entra has no such scope, and may say so only after the user has logged in.
			isAssumed := len(discovered.Scopes) == 0
			if scope == groupsScope {
				isAssumed = slices.Contains(client.Claims, scope) && discovered.GraphHost == ""
			}
			return !isAssumed && !slices.Contains(discovered.Scopes, scope)
		})
	}
	if slices.Contains(scopes, openIDScope) {
		return scopes
	}
	return append([]string{openIDScope}, scopes...)
}
