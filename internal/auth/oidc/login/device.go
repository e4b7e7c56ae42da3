package login

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/oauth2"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// maxPollSeconds bounds the polling interval that a provider may ask for.
	maxPollSeconds = 600
	// The defaults apply if the provider names no interval or no expiry.
	defaultPollSeconds  = 5
	defaultCodeLifetime = 15 * time.Minute
)

// optionalScopes are requested by default, each if the provider supports it.
var optionalScopes = []string{"email", "profile", "groups", "offline_access"}

// Prompt tells the user where to confirm a login.
type Prompt struct{ URL, UserCode string }

// RunDeviceFlow calls showPrompt, then waits until the user has confirmed or the code has expired.
func RunDeviceFlow(ctx context.Context, client *apiv1.OidcClient, showPrompt func(Prompt)) (*Tokens, error) {
	discovered, err := discoverProvider(ctx, client.Issuer)
	if err != nil {
		return nil, err
	}
	if discovered.DeviceEndpoint == "" {
		return nil, fmt.Errorf("issuer=%q has no device_authorization_endpoint: enable its device flow, or pass an ID token with --id-token-file", client.Issuer)
	}
	tokens := &Tokens{Version: formatVersion, ClientID: client.ClientId, ClientSecret: client.ClientSecret, TokenEndpoint: discovered.TokenEndpoint}
	config := tokens.buildConfig()
	config.Endpoint.DeviceAuthURL = discovered.DeviceEndpoint
	var startOptions, pollOptions []oauth2.AuthCodeOption
	if client.ClientSecret != "" {
		startOptions = append(startOptions, oauth2.SetAuthURLParam("client_secret", client.ClientSecret))
	}
	if slices.Contains(discovered.PKCEMethods, "S256") {
		verifier := oauth2.GenerateVerifier()
		startOptions, pollOptions = append(startOptions, oauth2.S256ChallengeOption(verifier)), append(pollOptions, oauth2.VerifierOption(verifier))
	}
	startFlow := func(scopes ...string) (*oauth2.DeviceAuthResponse, error) {
		// RFC 8628 has no scope in the token request, so config keeps none.
		scoped := *config
		scoped.Scopes = scopes
		return scoped.DeviceAuth(withHTTPClient(ctx), startOptions...)
	}
	scopes := selectScopes(client, discovered)
	authorization, err := startFlow(scopes...)
	if len(client.Scopes) == 0 && isInvalidScope(err) {
		// Keycloak advertises the scopes of the whole realm, and does not say which one this client lacks.
		authorization, err = startFlow(slices.DeleteFunc(scopes, func(scope string) bool {
			if scope == "openid" {
				return false
			}
			_, err := startFlow("openid", scope)
			return isInvalidScope(err)
		})...)
	}
	if err != nil {
		return nil, describeFailure("start the device flow", err)
	}
	if authorization.DeviceCode == "" || authorization.Interval < 0 || authorization.Interval > maxPollSeconds {
		return nil, fmt.Errorf("start the device flow: the provider sent no device_code, or an invalid interval=%d", authorization.Interval)
	}
	showPrompt(Prompt{URL: cmp.Or(authorization.VerificationURIComplete, authorization.VerificationURI), UserCode: authorization.UserCode})
	response, err := pollForTokens(withHTTPClient(ctx), config, authorization, pollOptions)
	if err != nil {
		return nil, err
	}
	return tokens, tokens.adoptResponse(response)
}

// pollForTokens outlasts transient failures until the code expires, and polls less often after each.
func pollForTokens(ctx context.Context, config *oauth2.Config, authorization *oauth2.DeviceAuthResponse, options []oauth2.AuthCodeOption) (*oauth2.Token, error) {
	if authorization.Expiry.IsZero() {
		authorization.Expiry = time.Now().Add(defaultCodeLifetime)
	}
	expiry := "the code expired before the login was confirmed"
	for message := expiry; ; {
		response, err := config.DeviceAccessToken(ctx, authorization, options...)
		switch {
		case err == nil:
			return response, nil
		case errors.Is(err, context.DeadlineExceeded) && !time.Now().Before(authorization.Expiry):
			return nil, apierror.New(apierror.Unauthenticated, "%s", message)
		case ctx.Err() != nil || !isTransient(err):
			return nil, describeFailure("complete the device flow", err)
		}
		message = fmt.Sprintf("%s; %v", expiry, describeFailure("a poll failed", err))
		authorization.Interval = cmp.Or(authorization.Interval, defaultPollSeconds) + 1
	}
}

// isTransient holds if the provider has not judged the request.
func isTransient(err error) bool {
	refusal, isAnswer := errors.AsType[*oauth2.RetrieveError](err)
	if !isAnswer {
		return !errors.Is(err, apierror.InvalidArgument)
	}
	status := refusal.Response.StatusCode
	return status >= http.StatusInternalServerError || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout ||
		refusal.ErrorCode == "temporarily_unavailable" || refusal.ErrorCode == "server_error"
}

func isInvalidScope(err error) bool {
	refusal, isAnswer := errors.AsType[*oauth2.RetrieveError](err)
	return isAnswer && refusal.ErrorCode == "invalid_scope"
}

func selectScopes(client *apiv1.OidcClient, discovered metadata) []string {
	scopes := client.Scopes
	if len(scopes) == 0 {
		scopes = slices.DeleteFunc(slices.Clone(optionalScopes), func(scope string) bool {
			// Listing scopes is optional, and of these only groups is not standard. Okta may not list it, and sends
			// the claim only for it. Entra has no such scope, and may say so only after the user has logged in.
			isAssumed := len(discovered.Scopes) == 0
			if scope == "groups" {
				isAssumed = slices.Contains(client.Claims, scope) && discovered.GraphHost == ""
			}
			return !isAssumed && !slices.Contains(discovered.Scopes, scope)
		})
	}
	if slices.Contains(scopes, "openid") {
		return scopes
	}
	return append([]string{"openid"}, scopes...)
}

// describeFailure makes a provider's refusal UNAUTHENTICATED, and bounds its text.
func describeFailure(operation string, err error) error {
	refusal, isAnswer := errors.AsType[*oauth2.RetrieveError](err)
	switch {
	case !isAnswer:
		return fmt.Errorf("%s: %w", operation, err)
	case refusal.ErrorCode == "" || isTransient(err):
		return fmt.Errorf("%s: the provider answered with status=%d body=%.256q", operation, refusal.Response.StatusCode, refusal.Body)
	}
	return apierror.New(apierror.Unauthenticated, "%s: the provider refused with error=%.64q description=%.256q", operation, refusal.ErrorCode, refusal.ErrorDescription)
}
