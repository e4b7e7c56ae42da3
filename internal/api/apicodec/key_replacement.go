package apicodec

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// keyReplacementHeader lists the indexes of an Apply request's puts that have replaces_jwks, separated by
// commas. v0.4.0 refuses that field in the body. It ignores the header, and lets every put replace keys.
const keyReplacementHeader = "Holdfast-Replaces-Jwks"

// EncodeKeyReplacements returns transaction, or a copy without replaces_jwks, and the header that states that field.
// The header is nil if no put is a provider.
func EncodeKeyReplacements(transaction *apiv1.Transaction) (*apiv1.Transaction, http.Header) {
	if !slices.ContainsFunc(transaction.GetPuts(), func(object *apiv1.Object) bool { return object.GetOidcProvider() != nil }) {
		return transaction, nil
	}
	transaction = transaction.CloneVT()
	var indexes []string
	for index, object := range transaction.Puts {
		if object.GetReplacesJwks() {
			object.ReplacesJwks, indexes = false, append(indexes, strconv.Itoa(index))
		}
	}
	return transaction, http.Header{keyReplacementHeader: {strings.Join(indexes, ",")}}
}

// DecodeKeyReplacements sets replaces_jwks of the providers that header lists. If header has no list, it sets that of all if replacesByDefault.
func DecodeKeyReplacements(transaction *apiv1.Transaction, header http.Header, replacesByDefault bool) {
	lists := header.Values(keyReplacementHeader)
	indexes := strings.Split(strings.Join(lists, ","), ",")
	for index, object := range transaction.Puts {
		if object.GetOidcProvider() != nil && (len(lists) == 0 && replacesByDefault || slices.Contains(indexes, strconv.Itoa(index))) {
			object.ReplacesJwks = true
		}
	}
}
