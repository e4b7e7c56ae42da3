package oidc

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"
)

// ErrUnknownKey is in the error for an ID token that no key of its provider verifies.
var ErrUnknownKey = errors.New("not signed by a committed key")

// ParseKeySet returns the signature keys of a JSON Web Key Set. It refuses private
// and symmetric keys. It skips keys that it cannot decode, as RFC 7517 asks, so
// that a provider's new algorithm does not invalidate its other keys.
func ParseKeySet(jwks string) ([]jose.JSONWebKey, error) {
	var keySet struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := json.Unmarshal([]byte(jwks), &keySet); err != nil {
		return nil, fmt.Errorf("jwks is not a JSON Web Key Set: %w", err)
	}
	var keys []jose.JSONWebKey
	emptyError := errors.New("jwks has no signature key")
	for index, encoded := range keySet.Keys {
		var key jose.JSONWebKey
		switch err := key.UnmarshalJSON(encoded); {
		case hasSecret(encoded):
			return nil, fmt.Errorf("jwks key %d is not a public key", index+1)
		case err != nil:
			emptyError = fmt.Errorf("jwks has no signature key: jwks key %d: %w", index+1, err)
		case key.Use == "" || key.Use == "sig":
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		return nil, emptyError
	}
	return keys, nil
}

// hasSecret works for keys of unknown types too.
func hasSecret(encodedKey json.RawMessage) bool {
	var parameters map[string]json.RawMessage
	_ = json.Unmarshal(encodedKey, &parameters) // A key that is no object has no parameter.
	return parameters["d"] != nil || parameters["k"] != nil || parameters["priv"] != nil
}

// UnknownKeys counts, by provider name, the ID tokens that were refused with
// ErrUnknownKey. Its zero value is ready for concurrent use.
type UnknownKeys struct {
	// mutex is a leaf in every lock order.
	mutex    sync.Mutex
	refusals map[string]KeyRefusals
}

// KeyRefusals describes the refusals for one provider.
type KeyRefusals struct {
	Count uint64
	// LastAt is the cluster time of the latest.
	LastAt time.Time
}

// RecordRefusal counts one refusal at clusterTime.
func (u *UnknownKeys) RecordRefusal(provider string, clusterTime time.Time) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.refusals == nil {
		u.refusals = map[string]KeyRefusals{}
	}
	u.refusals[provider] = KeyRefusals{Count: u.refusals[provider].Count + 1, LastAt: clusterTime}
}

// ReadRefusals returns the zero value if provider has none.
func (u *UnknownKeys) ReadRefusals(provider string) KeyRefusals {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.refusals[provider]
}
