package login

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
)

const (
	formatVersion = 1
	// fileSuffix names the file beside an identity file that holds its Tokens.
	fileSuffix       = ".oidc"
	lockPollInterval = 20 * time.Millisecond
)

// Tokens is the result of a login at a provider.
type Tokens struct {
	Version       int    `json:"version"`
	ClientID      string `json:"client_id"`
	ClientSecret  string `json:"client_secret,omitempty"`
	TokenEndpoint string `json:"token_endpoint"`
	// SendsSecretInHeader selects the method by which the provider last accepted ClientSecret.
	SendsSecretInHeader bool `json:"sends_secret_in_header,omitempty"`
	// Scopes are those of the login. It may be empty in an older file.
	Scopes  []string `json:"scopes,omitempty"`
	IDToken string   `json:"id_token"`
	// RefreshToken is empty if the provider issued none.
	RefreshToken string `json:"refresh_token,omitempty"`
	// ReceivedAt and ExpiresAt are readings of this machine's clock, which may differ from the provider's.
	ReceivedAt time.Time `json:"received_at"`
	ExpiresAt  time.Time `json:"expires_at"`
}

// readWallClock drops the monotonic reading, which stops while a laptop sleeps.
func readWallClock() time.Time { return time.Now().Round(0) }

// buildConfig leaves the secret to an exchange.
func (t *Tokens) buildConfig() *oauth2.Config {
	return &oauth2.Config{ClientID: t.ClientID, Endpoint: oauth2.Endpoint{TokenURL: t.TokenEndpoint, AuthStyle: oauth2.AuthStyleInParams}}
}

var errNoIDToken = errors.New("the provider's response has no id_token")

// refresh replaces the tokens. isChanged may hold beside an error, and the refresh token must then be saved.
func (t *Tokens) refresh(ctx context.Context) (isChanged bool, err error) {
	current := &exchange{tokens: t}
	// OpenID Connect lets a refresh omit the ID token. Some providers then send one if the request repeats the scopes.
	for _, scopes := range [][]string{nil, t.Scopes} {
		// Only this type of package oauth2 can send scopes with a refresh token.
		config := clientcredentials.Config{
			ClientID: t.ClientID, TokenURL: t.TokenEndpoint, AuthStyle: oauth2.AuthStyleInParams, Scopes: scopes,
			EndpointParams: url.Values{"grant_type": {"refresh_token"}, "refresh_token": {t.RefreshToken}},
		}
		response, requestError := config.Token(current.attach(ctx))
		if requestError != nil {
			return isChanged, errors.Join(err, describeFailure("refresh", requestError))
		}
		if isChanged, err = true, t.adoptResponse(response, current.providerTime); !errors.Is(err, errNoIDToken) || len(t.Scopes) == 0 {
			break
		}
	}
	return isChanged, err
}

// adoptResponse takes the refresh token even if it fails, because the provider may have revoked the previous one.
func (t *Tokens) adoptResponse(response *oauth2.Token, providerTime time.Time) error {
	t.RefreshToken = response.RefreshToken
	idToken, _ := response.Extra("id_token").(string)
	if idToken == "" {
		return errNoIDToken
	}
	parsed, err := oidc.ParseToken(idToken)
	if err != nil {
		return err
	}
	issuedAt, expiresAt := parsed.ReadValidity()
	t.IDToken = idToken
	t.ReceivedAt = readWallClock()
	t.ExpiresAt = t.ReceivedAt.Add(estimateLifetime(issuedAt, expiresAt, providerTime, t.ReceivedAt))
	return nil
}

// estimateLifetime returns the time until expiresAt by the first of clocks at which the token is valid. The
// token's whole validity is only the last resort, because a provider may backdate iat or repeat an earlier token.
func estimateLifetime(issuedAt, expiresAt time.Time, clocks ...time.Time) time.Duration {
	for _, now := range clocks {
		if isValid := !now.IsZero() && !now.Before(issuedAt) && now.Before(expiresAt); isValid {
			return expiresAt.Sub(now)
		}
	}
	if issuedAt.IsZero() {
		return 0
	}
	return expiresAt.Sub(issuedAt)
}

// isRefreshDue holds in the second half of the ID token's lifetime, and if the clock has been set back.
func (t *Tokens) isRefreshDue(now time.Time) bool {
	return now.Before(t.ReceivedAt) || now.Sub(t.ReceivedAt) >= t.ExpiresAt.Sub(t.ReceivedAt)/2
}

// Save stores the tokens beside identityFile, for its owner only.
func (t *Tokens) Save(ctx context.Context, identityFile string) error {
	unlock, err := lockTokens(ctx, identityFile)
	if err != nil {
		return err
	}
	defer unlock()
	return t.writeFile(identityFile)
}

func (t *Tokens) writeFile(identityFile string) error {
	content, err := json.Marshal(t)
	if err != nil {
		return err
	}
	return atomicfile.WriteCompanion(identityFile+fileSuffix, identityFile, content)
}

// RemoveTokens deletes the tokens of identityFile, if it has any.
func RemoveTokens(identityFile string) error {
	return atomicfile.RemoveCompanion(identityFile + fileSuffix)
}

// loadTokens returns an error with fs.ErrNotExist if identityFile has no tokens.
func loadTokens(identityFile string) (*Tokens, error) {
	path, tokens := identityFile+fileSuffix, &Tokens{}
	content, err := atomicfile.ReadCompanion(path)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(content, tokens); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if tokens.Version != formatVersion {
		return nil, fmt.Errorf("%s has version=%d, expected %d", path, tokens.Version, formatVersion)
	}
	return tokens, nil
}

// lockTokens excludes other processes, because a provider may end a login whose refresh token is used twice.
func lockTokens(ctx context.Context, identityFile string) (unlock func(), err error) {
	path := identityFile + fileSuffix + ".lock"
	if err := atomicfile.CreateCompanion(path, identityFile); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*requestTimeout)
	defer cancel()
	lock := flock.New(path)
	if _, err := lock.TryLockContext(ctx, lockPollInterval); err != nil {
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return func() { _ = lock.Unlock() }, nil
}
