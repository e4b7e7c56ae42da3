package protocol

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// DeriveBinding names a listener. hostKey is the Ed25519 key of its identity,
// or of the router that hosts it. Routers and controllers refuse any other
// binding, so that no host can take the binding of another.
func DeriveBinding(hostKey, handshakeKey []byte) ids.Binding {
	digest := sha256.Sum256(append(append([]byte("holdfast binding v2\x00"), hostKey...), handshakeKey...))
	return ids.Binding(binary.BigEndian.Uint64(digest[:]) | 1)
}

// HashTerminator identifies the listener with binding at one egress.
func HashTerminator(binding ids.Binding, egress ids.Router) uint64 {
	return uint64(binding) + HashCircuit(uint64(egress))
}
