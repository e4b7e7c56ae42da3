package adminapi

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// See journal/bugs/export-restores-provider-state.md.
func TestKnownIssueOldCommandRestoresProviderKeysBeforeActivation(t *testing.T) {
	const withdrawn = `{"keys":[{"crv":"Ed25519","kty":"OKP","x":"O2onvM62pC1io6jQKm8Nc2UyFXcd4kOmOsBIoYtZ2ik"}]}`
	const current = `{"keys":[{"crv":"Ed25519","kty":"OKP","x":"11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}]}`
	buildPut := func(jwks string) *apiv1.Transaction {
		return store.Put(&apiv1.OidcProvider{Name: "corp", Issuer: "https://login.example", Audience: "holdfast", Jwks: jwks})
	}
	applyOldExport := func(isActivated bool) (jwks string, err error) {
		server := &Server{}
		server.Store = store.New()
		commit := func(transaction *apiv1.Transaction) {
			command, err := store.EncodeCommand(transaction)
			requireNoError(t, err)
			index := server.Store.Current().Index() + 1
			_, err = server.Store.Apply(index, time.UnixMilli(1), command)
			requireNoError(t, err)
			server.Store.Publish(index)
		}
		commit(buildPut(withdrawn))
		commit(buildPut(current))
		if isActivated {
			commit(store.BuildActivation())
		}
		// A command of v0.4.0 sends no list of key replacements.
		export := buildPut(withdrawn)
		server.markKeyReplacements(t.Context(), export)
		if err = server.Store.Current().PrepareTransaction(export); err == nil {
			commit(export)
		}
		return server.Store.Current().OIDCProvider("corp").Jwks, err
	}
	if jwks, err := applyOldExport(true); jwks != current || !errors.Is(err, apierror.Conflict) {
		t.Fatalf("jwks=%s error=%v after the activation, expected the current keys and CONFLICT", jwks, err)
	}
	if jwks, _ := applyOldExport(false); jwks != withdrawn {
		t.Fatal("the known issue is fixed, so make this a regular test")
	}
	t.Skip("expected failure: until revision 2 is active, a command of v0.4.0 restores the provider keys of an old export")
}
