package block

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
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
	// The last field above has a length, so this suffix is unambiguous.
	if block.BlockId != 0 {
		statement = binary.BigEndian.AppendUint64(statement, block.BlockId)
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

// isProvenByActor reports whether the actor's own signature vouches for the block of a removed controller. That
// controller's key may be stolen, so the fields that the actor has not signed must agree with snapshot.
func (m *Manager) isProvenByActor(snapshot *store.Snapshot, block *apiv1.PendingBlock) bool {
	proof := block.Proof
	if snapshot.Controller(ids.Controller(block.SignerId)) != nil || !token.VerifyBlockRequest(block.Actor.GetKey(), m.options.Credentials.ClusterID, proof) {
		return false
	}
	covered := snapshot.ListNamedIdentities(proof.Identity)
	isTarget := func(identity store.Identity) bool {
		return isByName(block) && block.Identity == proof.Identity || identity.ID == getTargetID(block) && identity.Name == block.Identity
	}
	// The caller judges a proven ID. Any other could be a new one for a lifted block.
	hasProvenID := block.BlockId != 0 && token.VerifyBlockID(block.Actor.GetKey(), m.options.Credentials.ClusterID, proof, block.BlockId)
	isLifted := func(identity store.Identity) bool { return !hasProvenID && identity.UnblockedMs >= proof.TimeMs }
	// A false index extends the proof by no more than the steps of cluster time, and only toward denial.
	if !slices.ContainsFunc(covered, isTarget) || slices.ContainsFunc(covered, isLifted) || isDeletedSince(snapshot, proof.Identity, proof.TimeMs, block.Index) {
		return false
	}
	return snapshot.ResolveRecordedPermission(block.Actor) >= store.PermissionSupport &&
		!snapshot.IsSameSubject(covered[0].ID, ids.Identity(block.Actor.Id)) && snapshot.CheckBlockAuthority(block.Actor, covered[0].ID) == nil
}
