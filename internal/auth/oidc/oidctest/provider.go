// Package oidctest runs an OIDC provider for tests. It has the device flow, which
// mockoidc lacks, and accepts each refresh token once.
package oidctest

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"
)

// ClientID is the audience of every ID token.
const ClientID = "holdfast"

// Provider is safe for concurrent use. Its URL is the issuer.
type Provider struct {
	*httptest.Server

	mutex sync.Mutex
	key   ed25519.PrivateKey
	keyID string
	// claims are those of the user who confirms the next login. If nil, the user declines.
	claims   jwt.MapClaims
	lifetime time.Duration
	// grants maps each unused device code and refresh token to its claims.
	grants       map[string]jwt.MapClaims
	refreshCount int
}

// Start returns a provider that issues ID tokens with lifetime.
func Start(t testing.TB, lifetime time.Duration) *Provider {
	p := &Provider{lifetime: lifetime, grants: map[string]jwt.MapClaims{}}
	p.RotateKey()
	p.Server = httptest.NewServer(http.HandlerFunc(p.serveRequest))
	t.Cleanup(p.Close)
	return p
}

// NewClaims returns the claims of a user whose subject and email address are name.
func NewClaims(name string, groups ...string) jwt.MapClaims {
	return jwt.MapClaims{"sub": name, "email": name, "groups": groups}
}

// SetUser selects who confirms later logins. With nil they are declined.
func (p *Provider) SetUser(claims jwt.MapClaims) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.claims = claims
}

// RotateKey replaces the only signing key.
func (p *Provider) RotateKey() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, p.key, _ = ed25519.GenerateKey(nil)
	p.keyID = rand.Text()
}

// RevokeGrants invalidates every refresh token.
func (p *Provider) RevokeGrants() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	clear(p.grants)
}

// RefreshCount returns the number of refresh requests so far.
func (p *Provider) RefreshCount() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.refreshCount
}

// IssueIDToken returns an ID token without a login.
func (p *Provider) IssueIDToken(claims jwt.MapClaims) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.signIDToken(claims)
}

func (p *Provider) signIDToken(claims jwt.MapClaims) string {
	now := time.Now()
	all := jwt.MapClaims{"iss": p.URL, "aud": ClientID, "iat": now.Unix(), "exp": now.Add(p.lifetime).Unix(), "jti": rand.Text()}
	maps.Copy(all, claims)
	token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, all)
	token.Header["kid"] = p.keyID
	signed, err := token.SignedString(p.key)
	if err != nil {
		panic(err)
	}
	return signed
}

// object is a JSON object.
type object = map[string]any

func (p *Provider) serveRequest(writer http.ResponseWriter, request *http.Request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	response, statusCode := p.answerRequest(request), http.StatusOK
	if response["error"] != nil {
		statusCode = http.StatusBadRequest
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(response)
}

func (p *Provider) answerRequest(request *http.Request) object {
	switch request.URL.Path {
	case "/.well-known/openid-configuration":
		return object{"issuer": p.URL, "jwks_uri": p.URL + "/keys", "device_authorization_endpoint": p.URL + "/device", "token_endpoint": p.URL + "/token"}
	case "/keys":
		undecodable := object{"kty": "OKP", "crv": "Ed448", "kid": "future", "x": "AAAA"}
		return object{"keys": []any{undecodable, jose.JSONWebKey{Key: p.key.Public(), KeyID: p.keyID}}}
	case "/device":
		code := rand.Text()
		p.grants[code] = p.claims
		return object{"device_code": code, "user_code": "ABCD-EFGH", "verification_uri": p.URL + "/confirm", "expires_in": 60, "interval": 1}
	case "/token":
		return p.redeemGrant(request.FormValue("device_code"), request.FormValue("refresh_token"))
	}
	return object{"error": "invalid_request"}
}

func (p *Provider) redeemGrant(deviceCode, refreshToken string) object {
	claims := p.grants[deviceCode+refreshToken]
	delete(p.grants, deviceCode+refreshToken)
	refusal := "access_denied"
	if refreshToken != "" {
		p.refreshCount++
		refusal = "invalid_grant"
	}
	if claims == nil {
		return object{"error": refusal}
	}
	next := rand.Text()
	p.grants[next] = claims
	return object{"access_token": rand.Text(), "token_type": "Bearer", "id_token": p.signIDToken(claims), "refresh_token": next}
}
