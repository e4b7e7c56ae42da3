package login

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/oidctest"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const clientSecret = "a secret+with:signs"

// strictProvider uses the freedoms that the specifications leave to a provider.
type strictProvider struct {
	// secretMethod is the only one that it accepts, or "". listedMethods is its metadata.
	secretMethod  string
	listedMethods []string
	// refusedScope fails the token request with refusal.
	refusedScope string
	refusal      map[string]any
	// needsRefreshScope omits the ID token from a refresh without the scope openid.
	needsRefreshScope bool
	// clockOffset is added to its Date header.
	clockOffset time.Duration
	idToken     string

	mutex               sync.Mutex
	scope, refreshToken string
	clientRefusalCount  int
}

func (p *strictProvider) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	response := p.answerRequest(request)
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Date", time.Now().Add(p.clockOffset).UTC().Format(http.TimeFormat))
	if response["error"] != nil {
		writer.WriteHeader(http.StatusBadRequest)
	}
	_ = json.NewEncoder(writer).Encode(response)
}

func (p *strictProvider) answerRequest(request *http.Request) map[string]any {
	if issuer := "http://" + request.Host; request.Method == http.MethodGet {
		return map[string]any{
			"issuer": issuer, "device_authorization_endpoint": issuer + "/device", "token_endpoint": issuer + "/token",
			"token_endpoint_auth_methods_supported": p.listedMethods,
		}
	}
	_, password, _ := request.BasicAuth()
	inHeader, inBody := password == url.QueryEscape(clientSecret), request.FormValue("client_secret") == clientSecret
	switch isRefresh := request.FormValue("grant_type") == "refresh_token"; {
	case inHeader != (p.secretMethod == secretInHeader) || inBody != (p.secretMethod == secretInBody):
		p.clientRefusalCount++
		return map[string]any{"error": "invalid_client"}
	case request.URL.Path == "/device":
		p.scope = request.FormValue("scope")
		return map[string]any{"device_code": "code", "user_code": "ABCD", "verification_uri": "https://login.example", "interval": 1}
	case p.refusedScope != "" && strings.Contains(p.scope, p.refusedScope):
		return p.refusal
	case request.FormValue("refresh_token") != p.refreshToken:
		return map[string]any{"error": "invalid_grant"}
	case isRefresh && p.needsRefreshScope && request.FormValue("scope") != p.scope:
		p.refreshToken += "x"
		return map[string]any{"access_token": "access", "refresh_token": p.refreshToken}
	}
	p.refreshToken += "x"
	return map[string]any{"access_token": "access", "refresh_token": p.refreshToken, "id_token": p.idToken}
}

// logInAndRefresh returns the tokens of a login, after it has refreshed them through their file.
func (p *strictProvider) logInAndRefresh(t *testing.T, client *apiv1.OidcClient) (*Tokens, error) {
	server := httptest.NewServer(p)
	defer server.Close()
	if client.Issuer = server.URL; p.secretMethod != "" {
		client.ClientSecret = clientSecret
	}
	tokens, err := RunDeviceFlow(t.Context(), client, func(Prompt) {})
	if err != nil {
		return nil, err
	}
	identityFile, expired := filepath.Join(t.TempDir(), "me.pem"), *tokens
	expired.ReceivedAt, expired.ExpiresAt = time.Unix(1, 0), time.Unix(2, 0)
	if err := os.WriteFile(identityFile, nil, 0o600); err != nil {
		return nil, err
	}
	if err := expired.Save(t.Context(), identityFile); err != nil {
		return nil, err
	}
	_, err = NewSource(identityFile, slog.New(slog.DiscardHandler)).ReadIDToken(t.Context())
	return tokens, err
}

func TestLoginAndRefreshAtStrictProviders(t *testing.T) {
	t.Parallel()
	both := []string{secretInHeader, secretInBody}
	keycloak := map[string]any{"error": "not_allowed", "error_description": "Offline tokens not allowed for the user or client"}
	idToken := oidctest.Start(t, time.Hour).IssueIDToken(oidctest.NewClaims("ada"))
	var flows sync.WaitGroup
	defer flows.Wait()
	for name, testCase := range map[string]struct {
		provider             *strictProvider
		scopes               []string
		expectedRefusalCount int
		expectedError        string
	}{
		"the default method":            {provider: &strictProvider{secretMethod: secretInHeader}},
		"only the header is listed":     {provider: &strictProvider{secretMethod: secretInHeader, listedMethods: both[:1]}},
		"the body is listed":            {provider: &strictProvider{secretMethod: secretInBody, listedMethods: both}},
		"a client with the header only": {provider: &strictProvider{secretMethod: secretInHeader, listedMethods: both}, expectedRefusalCount: 1},
		"the body, which is not listed": {provider: &strictProvider{secretMethod: secretInBody}, expectedRefusalCount: 1},
		"a user without offline_access": {provider: &strictProvider{refusedScope: offlineScope, refusal: keycloak}},
		"a named scope is refused late": {provider: &strictProvider{refusedScope: "profile", refusal: map[string]any{"error": "invalid_scope", "error_description": "profile"}}},
		"a refresh needs the scopes":    {provider: &strictProvider{needsRefreshScope: true}},
		"a configured scope is refused late": {
			provider: &strictProvider{refusedScope: offlineScope, refusal: keycloak}, scopes: []string{offlineScope}, expectedError: "`scopes`",
		},
	} {
		testCase.provider.idToken = idToken
		flows.Go(func() {
			_, err := testCase.provider.logInAndRefresh(t, &apiv1.OidcClient{ClientId: oidctest.ClientID, Scopes: testCase.scopes})
			if (err == nil) != (testCase.expectedError == "") || err != nil && !strings.Contains(err.Error(), testCase.expectedError) {
				t.Errorf("%s: error = %v, expected %q", name, err, testCase.expectedError)
			}
			if count := testCase.provider.clientRefusalCount; count != testCase.expectedRefusalCount {
				t.Errorf("%s: the client was refused %d times, expected %d", name, count, testCase.expectedRefusalCount)
			}
		})
	}
}

func TestBackdatedIDTokenExpiresOnTime(t *testing.T) {
	t.Parallel()
	const lifetime = 10 * time.Minute
	for _, offset := range []time.Duration{0, 3 * time.Hour} {
		claims, now := oidctest.NewClaims("ada"), time.Now().Add(offset)
		claims["iat"], claims["exp"] = now.Add(-5*time.Minute).Unix(), now.Add(lifetime).Unix()
		provider := &strictProvider{clockOffset: offset, idToken: oidctest.Start(t, 0).IssueIDToken(claims)}
		tokens, err := provider.logInAndRefresh(t, &apiv1.OidcClient{})
		if err != nil {
			t.Fatal(err)
		}
		if estimate := tokens.ExpiresAt.Sub(tokens.ReceivedAt); estimate > lifetime || estimate < lifetime-time.Minute {
			t.Errorf("clock offset=%s: lifetime = %s, expected just under %s", offset, estimate, lifetime)
		}
	}
}
