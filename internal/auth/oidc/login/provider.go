// Package login is the side of OpenID Connect that calls a provider: discovery,
// the device flow of RFC 8628, and refresh. Controllers never use it.
package login

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
)

const (
	requestTimeout  = 15 * time.Second
	maxDocumentSize = 1 << 20
)

// httpClient uses the system's roots and the proxy of the environment.
var httpClient = &http.Client{Transport: secureTransport{}, Timeout: requestTimeout}

// secureTransport checks every URL, whether it comes from the configuration, from
// a discovery document or from a redirect.
type secureTransport struct{}

func (secureTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !isSecure(request.URL) {
		return nil, apierror.New(apierror.InvalidArgument, "an OIDC provider's URL must use https, except on a loopback address")
	}
	request = request.Clone(request.Context())
	request.Header.Set("Accept", "application/json, application/jwk-set+json")
	return http.DefaultTransport.RoundTrip(request)
}

func isSecure(location *url.URL) bool {
	address, _ := netip.ParseAddr(location.Hostname())
	return location.Scheme == "https" || address.IsLoopback() || location.Hostname() == "localhost"
}

// metadata is a discovery document.
type metadata struct {
	Issuer         string   `json:"issuer"`
	KeySetURL      string   `json:"jwks_uri"`
	DeviceEndpoint string   `json:"device_authorization_endpoint"`
	TokenEndpoint  string   `json:"token_endpoint"`
	Scopes         []string `json:"scopes_supported"`
	PKCEMethods    []string `json:"code_challenge_methods_supported"`
	SecretMethods  []string `json:"token_endpoint_auth_methods_supported"`
	// GraphHost is set by Microsoft Entra only.
	GraphHost string `json:"msgraph_host"`
}

func (m metadata) prefersSecretInHeader() bool {
	return len(m.SecretMethods) == 0 || slices.Contains(m.SecretMethods, secretInHeader) && !slices.Contains(m.SecretMethods, secretInBody)
}

// keySet keeps the parameters of each key, known or not.
type keySet struct {
	Keys []map[string]json.RawMessage `json:"keys"`
}

func fetchDocument[Document metadata | keySet](ctx context.Context, location string) (document Document, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if err != nil {
		return document, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return document, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return document, fmt.Errorf("GET %.256q: status=%d", location, response.StatusCode)
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxDocumentSize)).Decode(&document); err != nil {
		return document, fmt.Errorf("GET %.256q: expected JSON of at most %d bytes: %w", location, maxDocumentSize, err)
	}
	return document, nil
}

func discoverProvider(ctx context.Context, issuer string) (metadata, error) {
	discovered, err := fetchDocument[metadata](ctx, strings.TrimSuffix(issuer, "/")+"/.well-known/openid-configuration")
	if err != nil {
		return discovered, fmt.Errorf("discover issuer=%q: %w", issuer, err)
	}
	if discovered.Issuer != issuer {
		return discovered, apierror.New(apierror.InvalidArgument, "the provider calls itself issuer=%.256q, but the configuration has issuer=%q", discovered.Issuer, issuer)
	}
	return discovered, nil
}

// FetchKeySet returns the current JSON Web Key Set of issuer, and the IDs of its
// signature keys. Equal sets give equal text, whatever order the provider uses.
func FetchKeySet(ctx context.Context, issuer string) (jwks string, keyIDs []string, err error) {
	discovered, err := discoverProvider(ctx, issuer)
	if err != nil {
		return "", nil, err
	}
	fetched, err := fetchDocument[keySet](ctx, discovered.KeySetURL)
	if err != nil {
		return "", nil, fmt.Errorf("fetch the keys of issuer=%q: %w", issuer, err)
	}
	encodedKeys := make([]string, len(fetched.Keys))
	for index, key := range fetched.Keys {
		encoded, err := json.Marshal(key)
		if err != nil {
			return "", nil, err
		}
		encodedKeys[index] = string(encoded)
	}
	slices.Sort(encodedKeys)
	jwks = `{"keys":[` + strings.Join(encodedKeys, ",") + `]}`
	keys, err := oidc.ParseKeySet(jwks)
	if err != nil {
		return "", nil, fmt.Errorf("the keys of issuer=%q are unusable: %w", issuer, err)
	}
	for _, key := range keys {
		keyIDs = append(keyIDs, key.KeyID)
	}
	return jwks, keyIDs, nil
}
