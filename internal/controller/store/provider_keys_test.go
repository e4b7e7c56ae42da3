package store

import (
	"errors"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestOldExportRestoresNoKeysOfDeletedProvider(t *testing.T) {
	const withdrawn, current = withdrawnKeys, currentKeys
	buildPut := func(jwks string) *apiv1.Transaction {
		return Put(&apiv1.OidcProvider{Name: "corp", Issuer: "https://login.example", Audience: "holdfast", Jwks: jwks})
	}
	f := newWarehouse(t)
	f.Snapshot = f.advance(2 << epochShift)
	if err := f.PrepareTransaction(buildPut(withdrawn)); err != nil {
		t.Errorf("first provider after a recovery: error = %v, expected nil", err)
	}
	f.apply(buildPut(withdrawn))
	f.apply(buildPut(current))
	f.apply(newDelete(apiv1.Kind_KIND_OIDC_PROVIDER, "corp"))
	f.deactivate()
	f.apply(BuildActivation())
	if err := f.PrepareTransaction(buildPut(withdrawn)); !errors.Is(err, apierror.Conflict) {
		t.Errorf("export: error = %v, expected CONFLICT", err)
	}
	replacement := buildPut(current)
	replacement.Puts[0].ReplacesJwks = true
	if err := errors.Join(f.PrepareTransaction(replacement), f.PrepareTransaction(buildPut(""))); err != nil {
		t.Errorf("a mapping, or no keys: error = %v, expected nil", err)
	}
}
