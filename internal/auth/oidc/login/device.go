package login

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/oauth2"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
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
	config.Scopes = selectScopes(client.Scopes, discovered.Scopes)
	var options []oauth2.AuthCodeOption
	if client.ClientSecret != "" {
		options = append(options, oauth2.SetAuthURLParam("client_secret", client.ClientSecret))
	}
	authorization, err := config.DeviceAuth(withHTTPClient(ctx), options...)
	if err != nil {
		return nil, describeFailure("start the device flow", err)
	}
	if authorization.DeviceCode == "" || authorization.Interval < 0 || authorization.Interval > maxPollSeconds {
		return nil, fmt.Errorf("start the device flow: the provider sent no device_code, or an invalid interval=%d", authorization.Interval)
	}
	showPrompt(Prompt{URL: cmp.Or(authorization.VerificationURIComplete, authorization.VerificationURI), UserCode: authorization.UserCode})
	config.Scopes = nil // RFC 8628 has no scope in the token request.
	response, err := config.DeviceAccessToken(withHTTPClient(ctx), authorization)
	if errors.Is(err, context.DeadlineExceeded) && authorization.Expiry.Before(readWallClock()) {
		return nil, apierror.New(apierror.Unauthenticated, "the code expired before the login was confirmed")
	} else if err != nil {
		return nil, describeFailure("complete the device flow", err)
	}
	return tokens, tokens.adoptResponse(response)
}

// maxPollSeconds bounds the polling interval that a provider may ask for.
const maxPollSeconds = 600

func selectScopes(configured, supported []string) []string {
	if len(configured) == 0 {
		configured = slices.DeleteFunc(slices.Clone(optionalScopes), func(scope string) bool {
			// Listing scopes is optional, and of these only groups is not standard.
			return !slices.Contains(supported, scope) && (len(supported) > 0 || scope == "groups")
		})
	}
	if slices.Contains(configured, "openid") {
		return configured
	}
	return append([]string{"openid"}, configured...)
}

// describeFailure makes a provider's refusal UNAUTHENTICATED, and bounds its text.
func describeFailure(operation string, err error) error {
	refusal, isAnswer := errors.AsType[*oauth2.RetrieveError](err)
	switch {
	case !isAnswer:
		return fmt.Errorf("%s: %w", operation, err)
	case refusal.ErrorCode == "":
		return fmt.Errorf("%s: the provider answered with status=%d", operation, refusal.Response.StatusCode)
	}
	return apierror.New(apierror.Unauthenticated, "%s: the provider refused with error=%.64q description=%.256q", operation, refusal.ErrorCode, refusal.ErrorDescription)
}
