package controllers

import (
	"crypto/sha256"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A router that reaches only a minority never hears that a pending block was lifted. It takes no other router's
// word for that, but any router can bring it a controller's signed statement, which is called a proof here.

// MaxNamedBlockCount bounds the blocks and the proofs of one message between routers.
const MaxNamedBlockCount = 8

// maxCommittedBlockCount bounds Pool.committedBlocks, and so the requests that one write can cause.
const maxCommittedBlockCount = 64

// indexProofs returns those of a controller's own reply by the digest of each block that they list.
func indexProofs(proofs [][]byte) map[[sha256.Size]byte][]byte {
	byDigest := map[[sha256.Size]byte][]byte{}
	for _, proof := range proofs {
		statement := new(wirev1.LiftedBlocks)
		if signed, err := token.ParseSigned(proof); err != nil || statement.UnmarshalVT(signed.Content) != nil {
			continue
		}
		for _, digest := range statement.Digests {
			if len(digest) == sha256.Size {
				byDigest[[sha256.Size]byte(digest)] = proof
			}
		}
	}
	return byDigest
}

// ListBlocks returns up to MaxNamedBlockCount of the blocks that make IsBlocked true for identity.
func (p *Pool) ListBlocks(identity ids.Identity) (listed []*wirev1.RelayedBlock) {
	for _, pending := range p.blocks.Values() {
		if pending.isEnforced && slices.Contains(pending.identities, identity) && len(listed) < MaxNamedBlockCount {
			listed = append(listed, pending.relayed)
		}
	}
	return listed
}

// FetchProofs calls finish once, with a proof for each of blocks, or with nil if one is not known to be lifted.
// A controller that is asked takes over any block that is still pending.
func (p *Pool) FetchProofs(now clock.Instant, blocks []*wirev1.RelayedBlock, finish func(now clock.Instant, proofs [][]byte)) {
	listProofs := func(fetched [][]byte) (proofs [][]byte) {
		byDigest := indexProofs(fetched)
		for _, relayed := range blocks {
			key := newEndedBlock(relayed)
			outcome, _ := p.endedBlocks.Get(key)
			proof := outcome.proof
			if proof == nil {
				proof = byDigest[key.digest]
			}
			if proofs = append(proofs, proof); proof == nil {
				return nil
			}
		}
		return proofs
	}
	if proofs := listProofs(nil); proofs != nil || !p.IsAvailable() {
		finish(now, proofs)
		return
	}
	p.Call(now, Call{
		IsAwaited: true, Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Blocks{Blocks: &wirev1.BlockList{Blocks: blocks}}},
		Finish: func(now clock.Instant, reply *wirev1.ControllerMessage) {
			finish(now, listProofs(reply.GetBlocks().GetLiftedBlocks()))
		},
	})
}

// prefetchProofs follows the unblock of an identity whose pending block was committed, so that the proof outlasts the controllers.
// It forgets a block with the identity's record, which the answer that settled it has brought.
func (p *Pool) prefetchProofs(now clock.Instant) {
	p.committedBlocks = slices.DeleteFunc(p.committedBlocks, func(committed *block) bool {
		record, isValid := p.Feed.FindRecord(committed.identities[0])
		if isValid && !record.IsBlocked {
			p.FetchProofs(now, []*wirev1.RelayedBlock{committed.relayed}, func(_ clock.Instant, proofs [][]byte) {
				if key := newEndedBlock(committed.relayed); proofs != nil {
					p.endedBlocks.Add(key.identity, key, blockOutcome{proof: proofs[0]})
				}
			})
		}
		return !isValid || !record.IsBlocked
	})
}

// AcceptProofs ends the blocks that proofs from another router list. It ignores a proof that no committed key has signed.
func (p *Pool) AcceptProofs(now clock.Instant, proofs [][]byte) {
	isInvalid := func(proof []byte) bool {
		signed, err := token.ParseSigned(proof)
		if err == nil {
			_, err = token.VerifyLiftedBlocks(signed, p.ClusterID, p.Feed.FindSigningKey)
		}
		return err != nil
	}
	byDigest := indexProofs(slices.DeleteFunc(proofs[:min(len(proofs), MaxNamedBlockCount)], isInvalid))
	if len(byDigest) == 0 {
		return
	}
	for _, pending := range p.blocks.CloneValues() {
		if proof := byDigest[newEndedBlock(pending.relayed).digest]; proof != nil {
			p.endBlock(now, pending, proof)
		}
	}
}
