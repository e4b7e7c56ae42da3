package consensus

import (
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

// KeyRevocations yields a request whenever earlier tokens could outlive their lifetime. The node is not ready until the receiver
// has committed a revocation of every signing key, and has passed the latest request to ConfirmKeyRevocation.
func (n *Node) KeyRevocations() <-chan uint64 { return n.keyRevocations }

// ConfirmKeyRevocation ends a request from KeyRevocations.
func (n *Node) ConfirmKeyRevocation(request uint64) {
	n.enqueue(func() { n.core.HandleKeysRevoked(request) })
}

// requestKeyRevocation never blocks, because the loop is the only sender.
func (n *Node) requestKeyRevocation(request uint64) {
	select {
	case <-n.keyRevocations:
	default:
	}
	n.keyRevocations <- request
}

// AnnounceSigningKeys tells the peers this controller's next public keys, whose IDs start at firstKeyID.
func (n *Node) AnnounceSigningKeys(firstKeyID uint32, publicKeys [][]byte) {
	keys := &peerv1.NextSigningKeys{ControllerId: n.options.Credentials.ID, FirstKeyId: firstKeyID, PublicKeys: publicKeys}
	n.enqueue(func() { n.core.AnnounceSigningKeys(keys) })
}

// FindNextSigningKey returns the public key that a peer has announced under keyID, also to an earlier process, or nil.
func (n *Node) FindNextSigningKey(controller ids.Controller, keyID uint32) []byte {
	publicKey, _ := callCore(n.ctx, n, func(done func([]byte)) { done(n.core.FindNextSigningKey(controller, keyID)) })
	return publicKey
}
