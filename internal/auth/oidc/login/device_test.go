package login

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/oauth2"

	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/oidctest"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// quirkyProvider requires PKCE, and fails the first polls with pollStatuses. Status 0 closes the connection.
type quirkyProvider struct {
	// discovery holds further fields of the discovery document.
	discovery, allowedScopes string
	pollStatuses             []int
	idToken                  string

	mutex            sync.Mutex
	challenge, scope string
}

func (p *quirkyProvider) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	writer.Header().Set("Content-Type", "application/json")
	refuse := func(status int, code string) {
		writer.WriteHeader(status)
		fmt.Fprintf(writer, `{"error": %q}`, code)
	}
	switch {
	case request.Method == http.MethodGet:
		fmt.Fprintf(writer, `{"issuer": "http://%s", "device_authorization_endpoint": "http://%[1]s/device", "token_endpoint": "http://%[1]s/token",
			%s "code_challenge_methods_supported": ["S256"]}`, request.Host, p.discovery)
	case request.URL.Path == "/device":
		p.challenge, p.scope = request.FormValue("code_challenge"), request.FormValue("scope")
		for scope := range strings.FieldsSeq(p.scope) {
			if !strings.Contains(p.allowedScopes, scope) {
				refuse(http.StatusBadRequest, "invalid_scope")
				return
			}
		}
		fmt.Fprint(writer, `{"device_code": "code", "user_code": "ABCD", "verification_uri": "https://login.example", "expires_in": 60, "interval": 1}`)
	case len(p.pollStatuses) > 0:
		status := p.pollStatuses[0]
		if p.pollStatuses = p.pollStatuses[1:]; status == 0 {
			panic(http.ErrAbortHandler)
		}
		refuse(status, "scripted")
	case oauth2.S256ChallengeFromVerifier(request.FormValue("code_verifier")) != p.challenge:
		refuse(http.StatusBadRequest, "invalid_grant")
	default:
		fmt.Fprintf(writer, `{"access_token": "access", "id_token": %q}`, p.idToken)
	}
}

func TestDeviceFlowWithProvidersAsTheyAre(t *testing.T) {
	t.Parallel()
	const (
		standard = "openid email profile offline_access"
		all      = "openid email profile groups offline_access"
	)
	idToken := oidctest.Start(t, time.Hour).IssueIDToken(oidctest.NewClaims("ada"))
	var flows sync.WaitGroup
	defer flows.Wait()
	for name, testCase := range map[string]struct {
		provider *quirkyProvider
		client   *apiv1.OidcClient
		// expected is the granted scopes, or a part of the error.
		expected string
	}{
		"a bad gateway":       {&quirkyProvider{allowedScopes: all, pollStatuses: []int{502}}, &apiv1.OidcClient{}, standard},
		"a rate limit":        {&quirkyProvider{allowedScopes: all, pollStatuses: []int{429}}, &apiv1.OidcClient{}, standard},
		"a closed connection": {&quirkyProvider{allowedScopes: all, pollStatuses: []int{0}}, &apiv1.OidcClient{}, standard},
		"a refusal":           {&quirkyProvider{allowedScopes: all, pollStatuses: []int{400}}, &apiv1.OidcClient{}, `error="scripted"`},
		"an advertised scope that the client lacks": {
			&quirkyProvider{allowedScopes: standard, discovery: `"scopes_supported": ["email", "groups", "offline_access"],`}, &apiv1.OidcClient{}, "openid email offline_access",
		},
		"a configured scope that the client lacks": {&quirkyProvider{allowedScopes: standard}, &apiv1.OidcClient{Scopes: []string{"roles"}}, `error="invalid_scope"`},
		"groups that are mapped and not advertised": {
			&quirkyProvider{allowedScopes: all, discovery: `"scopes_supported": ["email"],`}, &apiv1.OidcClient{Claims: []string{"groups"}}, "openid email groups",
		},
		"groups that are mapped at Entra": {
			&quirkyProvider{allowedScopes: all, discovery: `"msgraph_host": "graph.example",`}, &apiv1.OidcClient{Claims: []string{"groups"}}, standard,
		},
	} {
		testCase.provider.idToken = idToken
		flows.Go(func() {
			server := httptest.NewServer(testCase.provider)
			testCase.client.Issuer = server.URL
			_, err := RunDeviceFlow(t.Context(), testCase.client, func(Prompt) {})
			server.Close()
			if isRight := err == nil && testCase.provider.scope == testCase.expected || err != nil && strings.Contains(err.Error(), testCase.expected); !isRight {
				t.Errorf("%s: scope=%q error=%v, expected %q", name, testCase.provider.scope, err, testCase.expected)
			}
		})
	}
}
