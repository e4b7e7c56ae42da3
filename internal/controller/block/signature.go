package block

import (
	"crypto/ed25519"
	"encoding/binary"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// signatureDomain keeps a signature from being valid for another kind of statement.
const signatureDomain = "holdfast pending block v1\x00"

func encodeStatement(clusterID string, block *apiv1.PendingBlock) []byte {
	statement, actor := []byte(signatureDomain), block.Actor
	for _, field := range []uint64{uint64(block.IdentityId), uint64(block.DecidedMs), block.Index, uint64(block.SignerId), uint64(actor.GetId())} {
		statement = binary.BigEndian.AppendUint64(statement, field)
	}
	for _, field := range []string{clusterID, block.Identity, string(actor.GetKey()), actor.GetClaim().GetClaim(), actor.GetClaim().GetValue()} {
		statement = append(binary.BigEndian.AppendUint32(statement, uint32(len(field))), field...)
	}
	return statement
}

// signBlock returns a copy of block that is signed with a controller's node key.
func signBlock(signer *pki.Credentials, block *apiv1.PendingBlock) *apiv1.PendingBlock {
	signed := block.CloneVT()
	signed.SignerId = signer.ID
	signed.Signature = ed25519.Sign(signer.Key, encodeStatement(signer.ClusterID, signed))
	return signed
}

func (m *Manager) hasValidSignature(block *apiv1.PendingBlock) bool {
	nodeKey := m.options.Store.Current().Controller(ids.Controller(block.SignerId)).GetNodeKey()
	return len(nodeKey) == ed25519.PublicKeySize && ed25519.Verify(nodeKey, encodeStatement(m.options.Credentials.ClusterID, block), block.Signature)
}
