package apiclient

import (
	"context"
	"net/http"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// identityTransport adds a staff identity's ID token to each request.
type identityTransport struct {
	next http.RoundTripper
	// readIDToken may be nil.
	readIDToken func() string
}

func (t identityTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.readIDToken != nil {
		if idToken := t.readIDToken(); idToken != "" {
			request = request.Clone(request.Context())
			request.Header.Set("Authorization", "Bearer "+idToken)
		}
	}
	return t.next.RoundTrip(request)
}

// GetOIDCClient tells a staff identity where to get an ID token.
func (c *Client) GetOIDCClient(ctx context.Context) (*apiv1.OidcClient, error) {
	return callWithFailover(ctx, c.pool, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.OidcClient, error) {
		return e.device.GetOidcClient(ctx, &apiv1.GetOidcClientRequest{MinIndex: c.Index()})
	})
}
