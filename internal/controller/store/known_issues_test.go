package store

import (
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestKnownIssueOldExportRestoresKeysOfDeletedProvider(t *testing.T) {
	const withdrawn = `{"keys":[{"crv":"Ed25519","kty":"OKP","x":"O2onvM62pC1io6jQKm8Nc2UyFXcd4kOmOsBIoYtZ2ik"}]}`
	const current = `{"keys":[{"crv":"Ed25519","kty":"OKP","x":"11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}]}`
	buildPut := func(jwks string) *apiv1.Transaction {
		return Put(&apiv1.OidcProvider{Name: "corp", Issuer: "https://login.example", Audience: "holdfast", Jwks: jwks})
	}
	f := newWarehouse(t)
	f.apply(buildPut(withdrawn))
	f.apply(buildPut(current))
	f.apply(BuildActivation())
	if f.PrepareTransaction(buildPut(withdrawn)) == nil {
		t.Fatal("the export is accepted while the provider exists")
	}
	f.apply(newDelete(apiv1.Kind_KIND_OIDC_PROVIDER, "corp"))
	export := buildPut(withdrawn)
	if err := f.PrepareTransaction(export); err != nil {
		t.Fatalf("the known issue no longer shows: %v", err)
	}
	f.apply(export)
	if f.OIDCProvider("corp").Jwks == withdrawn {
		t.Skip("expected failure: an export of v0.4.0 recreates a provider with keys that were replaced before the upgrade")
	}
	t.Error("the known issue no longer shows")
}
