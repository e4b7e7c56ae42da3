package token

import (
	"crypto/ed25519"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// ApplySuccessor returns statement with the binding and the handshake key of successor, if the host that statement
// names has signed those for the same service. Everything else stays as the controller has signed it, the expiry too.
func ApplySuccessor(statement *wirev1.ListenerStatement, clusterID string, successor *wirev1.Successor) (*wirev1.ListenerStatement, error) {
	binding := protocol.DeriveBinding(statement.HostKey, successor.HandshakeKey)
	if len(statement.HostKey) != ed25519.PublicKeySize ||
		!VerifyListener(statement.HostKey, clusterID, statement.ServiceName, binding, successor.HandshakeKey, successor.Proof) {
		return nil, apierror.New(apierror.Unauthenticated, "the host of binding=%x has not signed the handshake key of its successor", statement.Binding)
	}
	applied := statement.CloneVT()
	applied.Binding, applied.HandshakeKey = uint64(binding), successor.HandshakeKey
	return applied, nil
}
