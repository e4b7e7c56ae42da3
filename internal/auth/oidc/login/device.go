package login

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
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

// Prompt tells the user where to confirm a login.
type Prompt struct {
	URL, UserCode string
	// RefusedScope is set if the user must confirm again, because the provider has refused this default scope.
	RefusedScope string
}

// deviceFlow is one login, which may take several confirmations.
type deviceFlow struct {
	exchange
	client     *apiv1.OidcClient
	discovered metadata
}

// RunDeviceFlow calls showPrompt, then waits until the user has confirmed or the code has expired.
// If the provider then refuses a default scope, it starts again without that scope.
func RunDeviceFlow(ctx context.Context, client *apiv1.OidcClient, showPrompt func(Prompt)) (*Tokens, error) {
	discovered, err := discoverProvider(ctx, client.Issuer)
	if err != nil {
		return nil, err
	}
	if discovered.DeviceEndpoint == "" {
		return nil, fmt.Errorf("issuer=%q has no device_authorization_endpoint: enable its device flow, or pass an ID token with --id-token-file", client.Issuer)
	}
	tokens := &Tokens{
		Version: formatVersion, ClientID: client.ClientId, ClientSecret: client.ClientSecret, TokenEndpoint: discovered.TokenEndpoint,
		SendsSecretInHeader: client.ClientSecret != "" && discovered.prefersSecretInHeader(), Scopes: selectScopes(client, discovered),
	}
	flow := &deviceFlow{exchange{tokens: tokens}, client, discovered}
	ctx = flow.attach(ctx)
	for refusedScope := ""; ; {
		authorization, pollOptions, err := flow.requestCode(ctx)
		if err != nil {
			return nil, err
		}
		showPrompt(Prompt{cmp.Or(authorization.VerificationURIComplete, authorization.VerificationURI), authorization.UserCode, refusedScope})
		response, err := pollForTokens(ctx, tokens.buildConfig(), authorization, pollOptions)
		if err == nil {
			return tokens, tokens.adoptResponse(response, flow.providerTime)
		}
		if refusedScope = findRefusedScope(err, tokens.Scopes); refusedScope == "" || len(client.Scopes) > 0 {
			return nil, flow.describeFailure("complete the device flow", err)
		}
		tokens.Scopes = slices.DeleteFunc(tokens.Scopes, func(scope string) bool { return scope == refusedScope })
	}
}

// requestCode starts an authorization, without the default scopes that the provider refuses to this client.
func (f *deviceFlow) requestCode(ctx context.Context) (_ *oauth2.DeviceAuthResponse, pollOptions []oauth2.AuthCodeOption, _ error) {
	var startOptions []oauth2.AuthCodeOption
	if slices.Contains(f.discovered.PKCEMethods, "S256") {
		verifier := oauth2.GenerateVerifier()
		startOptions, pollOptions = append(startOptions, oauth2.S256ChallengeOption(verifier)), append(pollOptions, oauth2.VerifierOption(verifier))
	}
	startFlow := func(scopes ...string) (*oauth2.DeviceAuthResponse, error) {
		// RFC 8628 has no scope in the token request, so only this config has any.
		config := f.tokens.buildConfig()
		config.Endpoint.DeviceAuthURL, config.Scopes = f.discovered.DeviceEndpoint, scopes
		return config.DeviceAuth(ctx, startOptions...)
	}
	authorization, err := startFlow(f.tokens.Scopes...)
	if len(f.client.Scopes) == 0 && isInvalidScope(err) {
		// Keycloak advertises the scopes of the whole realm, and does not say which one this client lacks.
		f.tokens.Scopes = slices.DeleteFunc(f.tokens.Scopes, func(scope string) bool {
			if scope == openIDScope {
				return false
			}
			_, err := startFlow(openIDScope, scope)
			return isInvalidScope(err)
		})
		authorization, err = startFlow(f.tokens.Scopes...)
	}
	if err != nil {
		return nil, nil, f.describeFailure("start the device flow", err)
	}
	if authorization.DeviceCode == "" || authorization.Interval < 0 || authorization.Interval > maxPollSeconds {
		return nil, nil, fmt.Errorf("start the device flow: the provider sent no device_code, or an invalid interval=%d", authorization.Interval)
	}
	return authorization, pollOptions, nil
}

// describeFailure names the field of the OidcProvider that may have caused a refusal.
func (f *deviceFlow) describeFailure(operation string, err error) error {
	refusal, _ := errors.AsType[*oauth2.RetrieveError](err)
	switch {
	case isInvalidScope(err) || findRefusedScope(err, f.tokens.Scopes) != "":
		operation += fmt.Sprintf(" with %q, which the field `scopes` of the OidcProvider can change", strings.Join(f.tokens.Scopes, " "))
	case refusal != nil && refusal.ErrorCode == "invalid_client":
		operation += " with the `audience` and `client_secret` of the OidcProvider"
	}
	return describeFailure(operation, err)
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
			return nil, err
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
