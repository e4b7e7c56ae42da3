package apicodec

import (
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func buildProviderPuts(replacesJwks ...bool) *apiv1.Transaction {
	transaction := &apiv1.Transaction{}
	for _, replaces := range replacesJwks {
		body := &apiv1.Object_OidcProvider{OidcProvider: &apiv1.OidcProvider{Jwks: "{}"}}
		transaction.Puts = append(transaction.Puts, &apiv1.Object{Body: body, ReplacesJwks: replaces})
	}
	return transaction
}

func TestKeyReplacementsTravelOutsideTheBody(t *testing.T) {
	for _, flags := range [][]bool{{false, false, false}, {true, false, true}} {
		original := buildProviderPuts(flags...)
		sent, header := EncodeKeyReplacements(original)
		if !sent.EqualVT(buildProviderPuts(false, false, false)) {
			t.Errorf("body = %v, expected no replaces_jwks, which v0.4.0 refuses", sent)
		}
		if DecodeKeyReplacements(sent, header, true); !sent.EqualVT(original) || !original.EqualVT(buildProviderPuts(flags...)) {
			t.Errorf("received = %v, original = %v, expected replaces_jwks=%v in both", sent, original, flags)
		}
	}
}

func TestRequestWithoutKeyReplacementsGetsTheDefault(t *testing.T) {
	for _, replacesByDefault := range []bool{false, true} {
		transaction := buildProviderPuts(false)
		if DecodeKeyReplacements(transaction, nil, replacesByDefault); transaction.Puts[0].ReplacesJwks != replacesByDefault {
			t.Errorf("replaces_jwks=%t, expected %t", !replacesByDefault, replacesByDefault)
		}
	}
}
