package decision

import (
	"crypto/sha256"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxLiftedBlockCount bounds one LiftedBlocks, so that an ingress can pass several on in one frame.
const maxLiftedBlockCount = 32

// SignLiftedBlocks returns the encoded statements that together list lifted, or nil if the controller has no signing key.
func (a *Authority) SignLiftedBlocks(snapshot *store.Snapshot, lifted []*wirev1.RelayedBlock) (statements [][]byte) {
	signer, err := a.readSigner(snapshot)
	if err != nil {
		return nil
	}
	for blocks := range slices.Chunk(lifted, maxLiftedBlockCount) {
		statement := new(wirev1.LiftedBlocks)
		for _, block := range blocks {
			digest := sha256.Sum256(block.SignedBlock)
			statement.Digests = append(statement.Digests, digest[:])
		}
		statements = append(statements, token.Encode(token.SignLiftedBlocks(signer.key, a.clusterID, statement)))
	}
	return statements
}
