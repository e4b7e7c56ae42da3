// Package identity holds what all parts of a device know of its identity. The known log index never falls.
package identity

import (
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
)

// Identity holds a device's credentials, and the newest state of the cluster that it has seen.
type Identity struct {
	credentials atomic.Pointer[pki.Credentials]
	save        func(*pki.Credentials)
	knownIndex  uint64
	isIndexLost bool
}

// New returns an Identity that passes each replacement of credentials to save. knownIndex may be 0.
func New(credentials *pki.Credentials, knownIndex uint64, save func(*pki.Credentials)) *Identity {
	i := &Identity{save: save, knownIndex: knownIndex}
	i.credentials.Store(credentials)
	return i
}

// Credentials returns the present credentials, which are immutable. Unlike other methods, it is safe for concurrent use.
func (i *Identity) Credentials() *pki.Credentials { return i.credentials.Load() }

// ReplaceCredentials adopts and saves updated.
func (i *Identity) ReplaceCredentials(updated *pki.Credentials) {
	i.credentials.Store(updated)
	i.save(updated)
}

// KnownIndex returns the greatest log index that an answer has named. A denial below it is stale.
func (i *Identity) KnownIndex() uint64 { return i.knownIndex }

// ObserveIndex records the log index of an answer.
func (i *Identity) ObserveIndex(index uint64) { i.knownIndex = max(i.knownIndex, index) }

// IsIndexLost reports whether an earlier process may have seen a greater index than KnownIndex. Any denial may then be stale.
func (i *Identity) IsIndexLost() bool { return i.isIndexLost }

// SetIndexLost sets the result of IsIndexLost.
func (i *Identity) SetIndexLost(isLost bool) { i.isIndexLost = isLost }
