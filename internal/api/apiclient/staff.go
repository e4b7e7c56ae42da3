package apiclient

import (
	"context"
	"net/http"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// identityTransport adds a staff identity's ID token to each request.
type identityTransport struct {
	next http.RoundTripper
	// Both functions may be nil.
	readIDToken   func() string
	reportRefusal func(idToken string)
}

func (t identityTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	idToken := t.getIDToken()
	if idToken == "" {
		return t.next.RoundTrip(request)
	}
	response, err := t.next.RoundTrip(addIDToken(request, idToken))
	if err != nil || response.StatusCode != http.StatusUnauthorized {
		return response, err
	}
	if !t.replaceIDToken(idToken) || request.GetBody == nil {
		return response, nil
	}
	_ = response.Body.Close()
	request = addIDToken(request, t.getIDToken())
	if request.Body, err = request.GetBody(); err != nil {
		return nil, err
	}
	return t.next.RoundTrip(request)
}

func (t identityTransport) getIDToken() string {
	if t.readIDToken == nil {
		return ""
	}
	return t.readIDToken()
}

// replaceIDToken reports whether the source has another ID token than refused, after a refresh if need be.
func (t identityTransport) replaceIDToken(refused string) bool {
	if refused == "" || t.reportRefusal == nil {
		return false
	}
	t.reportRefusal(refused)
	refreshed := t.getIDToken()
	return refreshed != "" && refreshed != refused
}

func addIDToken(request *http.Request, idToken string) *http.Request {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+idToken)
	return request
}

// GetOIDCClient tells a staff identity where to get an ID token.
func (c *Client) GetOIDCClient(ctx context.Context) (*apiv1.OidcClient, error) {
	return callWithFailover(ctx, c.pool, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.OidcClient, error) {
		return e.device.GetOidcClient(ctx, &apiv1.GetOidcClientRequest{MinIndex: c.Index()})
	})
}
