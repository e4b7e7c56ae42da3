package login

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/oidctest"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// fixture is an identity file that has logged in. Its ID tokens last an hour.
type fixture struct {
	*testing.T
	provider     *oidctest.Provider
	identityFile string
}

func runDeviceFlow(t *testing.T, provider *oidctest.Provider) (*Tokens, error) {
	return RunDeviceFlow(t.Context(), &apiv1.OidcClient{Issuer: provider.URL, ClientId: oidctest.ClientID}, func(prompt Prompt) {
		if prompt.UserCode == "" || !strings.HasPrefix(prompt.URL, provider.URL) {
			t.Errorf("prompt = %+v, expected a code and a URL of the provider", prompt)
		}
	})
}

func newFixture(t *testing.T) fixture {
	t.Parallel()
	f := fixture{t, oidctest.Start(t, time.Hour), filepath.Join(t.TempDir(), "me.pem")}
	f.provider.SetUser(oidctest.NewClaims("ada"))
	tokens, err := runDeviceFlow(t, f.provider)
	f.requireNoError(err)
	f.requireNoError(os.WriteFile(f.identityFile, nil, 0o600))
	f.requireNoError(tokens.Save(t.Context(), f.identityFile))
	return f
}

func (f fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// advanceTime makes the saved tokens older by elapsed, and returns their ID token.
func (f fixture) advanceTime(elapsed time.Duration) string {
	tokens, err := loadTokens(f.identityFile)
	f.requireNoError(err)
	tokens.ReceivedAt = tokens.ReceivedAt.Add(-elapsed)
	tokens.ExpiresAt = tokens.ExpiresAt.Add(-elapsed)
	f.requireNoError(tokens.Save(f.Context(), f.identityFile))
	return tokens.IDToken
}

// readIDToken uses a new Source, as another process would.
func (f fixture) readIDToken() (string, error) {
	source := NewSource(f.identityFile, slog.New(slog.DiscardHandler))
	defer source.Wait()
	return source.ReadIDToken(f.Context())
}

func TestProcessesShareOneRefresh(t *testing.T) {
	f := newFixture(t)
	if actual, err := f.readIDToken(); err != nil || actual != f.advanceTime(0) || f.provider.RefreshCount() != 0 {
		t.Fatalf("error=%v refresh_count=%d, expected the saved ID token and no refresh", err, f.provider.RefreshCount())
	}
	for round := 1; round <= 2; round++ {
		expired := f.advanceTime(2 * time.Hour)
		var readers sync.WaitGroup
		for range 8 {
			readers.Go(func() {
				if actual, err := f.readIDToken(); err != nil || actual == expired {
					t.Errorf("error=%v is_expired=%t, expected a new ID token", err, actual == expired)
				}
			})
		}
		if readers.Wait(); f.provider.RefreshCount() != round {
			t.Fatalf("refresh_count=%d, expected %d", f.provider.RefreshCount(), round)
		}
	}
	if info, err := os.Stat(f.identityFile + fileSuffix); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("info=%v error=%v, expected mode 0600", info, err)
	}
}

func TestIDTokenOutlastsAFailedRefreshUntilItExpires(t *testing.T) {
	for name, testCase := range map[string]struct {
		fail     func(*oidctest.Provider)
		expected string
	}{
		"provider is down": {(*oidctest.Provider).Close, "refused"},
		"login is revoked": {(*oidctest.Provider).RevokeGrants, "invalid_grant"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			testCase.fail(f.provider)
			expected := f.advanceTime(45 * time.Minute)
			if actual, err := f.readIDToken(); err != nil || actual != expected {
				t.Errorf("error = %v, expected the ID token that is still valid", err)
			}
			f.advanceTime(time.Hour)
			if _, err := f.readIDToken(); !errors.Is(err, apierror.Unauthenticated) || !strings.Contains(err.Error(), testCase.expected) {
				t.Errorf("error = %v, expected UNAUTHENTICATED with %q", err, testCase.expected)
			}
		})
	}
}

func TestAbsentAndDamagedTokenFiles(t *testing.T) {
	f := fixture{T: t, identityFile: filepath.Join(t.TempDir(), "me.pem")}
	if idToken, err := f.readIDToken(); idToken != "" || err != nil {
		t.Errorf("absent file: id_token=%q error=%v, expected neither", idToken, err)
	}
	for content, expected := range map[string]string{"": "damaged", `{"version": 2}`: "version=2"} {
		f.requireNoError(os.WriteFile(f.identityFile+fileSuffix, []byte(content), 0o600))
		if _, err := f.readIDToken(); err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), "login --oidc") {
			t.Errorf("error = %v, expected %q and the remedy", err, expected)
		}
	}
}

func TestDeclinedLoginIsUnauthenticated(t *testing.T) {
	t.Parallel()
	if _, err := runDeviceFlow(t, oidctest.Start(t, time.Hour)); !errors.Is(err, apierror.Unauthenticated) || !strings.Contains(err.Error(), "access_denied") {
		t.Errorf("error = %v, expected UNAUTHENTICATED with access_denied", err)
	}
}

func TestSelectScopes(t *testing.T) {
	for _, testCase := range []struct{ configured, supported, expected string }{
		{"", "", "openid email profile offline_access"},
		{"", "openid email profile", "openid email profile"},
		{"", "groups offline_access openid", "openid groups offline_access"},
		{"roles", "openid email", "openid roles"},
	} {
		if actual := selectScopes(&apiv1.OidcClient{Scopes: strings.Fields(testCase.configured)}, metadata{Scopes: strings.Fields(testCase.supported)}); !slices.Equal(actual, strings.Fields(testCase.expected)) {
			t.Errorf("%+v: scopes = %q", testCase, actual)
		}
	}
}

// startKeyServer returns the URL of a provider that calls itself that URL plus issuerSuffix.
func startKeyServer(t *testing.T, issuerSuffix, jwks string) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/keys" {
			fmt.Fprint(writer, jwks)
			return
		}
		fmt.Fprintf(writer, `{"issuer": "http://%s%s", "jwks_uri": "http://%[1]s/keys"}`, request.Host, issuerSuffix)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestFetchKeySet(t *testing.T) {
	const key = `{"kty": "OKP", "crv": "Ed25519", "x": "O2onvM62pC1io6jQKm8Nc2UyFXcd4kOmOsBIoYtZ2ik", "kid": "%s"}`
	fetchKeys := func(first, second string) string {
		jwks, keyIDs, err := FetchKeySet(t.Context(), startKeyServer(t, "", fmt.Sprintf(`{"keys": [`+key+",\n"+key+`]}`, first, second)))
		if err != nil || !slices.Equal(keyIDs, []string{"a", "b"}) {
			t.Fatalf("key_ids=%q error=%v, expected a and b", keyIDs, err)
		}
		return jwks
	}
	if first, second := fetchKeys("a", "b"), fetchKeys("b", "a"); first != second {
		t.Errorf("the order of keys changed the text from %s to %s", first, second)
	}
	for issuer, expected := range map[string]string{
		startKeyServer(t, "/", "{}"):                                  "calls itself",
		startKeyServer(t, "", `{"keys": []}`):                         "no signature key",
		startKeyServer(t, "", "<html>"):                               "expected JSON",
		startKeyServer(t, "", strings.Repeat(" ", maxDocumentSize+1)): "at most",
	} {
		if _, _, err := FetchKeySet(t.Context(), issuer); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

func TestPlainHTTPIsOnlyForLoopback(t *testing.T) {
	for url, expected := range map[string]bool{"https://login.example": true, "http://127.0.0.1:80": true, "http://localhost": true, "http://login.example": false} {
		request := httptest.NewRequest(http.MethodGet, url, nil)
		if actual := isSecure(request.URL); actual != expected {
			t.Errorf("isSecure(%s) = %t, expected %t", url, actual, expected)
		}
	}
}

func TestTokensThatTheDiskRefusedAreSavedAtExit(t *testing.T) {
	f := newFixture(t)
	source := NewSource(f.identityFile, slog.New(slog.DiscardHandler))
	refreshed, err := loadTokens(f.identityFile)
	f.requireNoError(err)
	refreshed.RefreshToken = "rotated"
	source.unsaved = refreshed
	source.Wait()
	if saved, err := loadTokens(f.identityFile); err != nil || saved.RefreshToken != "rotated" {
		t.Errorf("error = %v, expected the rotated refresh token in the file", err)
	}
}

func TestRefusedIDTokenWaitsForSlowRefresh(t *testing.T) {
	f := newFixture(t)
	source := NewSource(f.identityFile, slog.New(slog.DiscardHandler))
	refused, err := source.ReadIDToken(t.Context())
	f.requireNoError(err)
	source.ReportRefusal(refused)
	unlock, err := lockTokens(t.Context(), f.identityFile)
	f.requireNoError(err)
	time.AfterFunc(validTokenWait+time.Second, unlock)
	if idToken, err := source.ReadIDToken(t.Context()); err != nil || idToken == refused {
		t.Errorf("ReadIDToken returned the refused token or error=%v, expected a refreshed token", err)
	}
}
