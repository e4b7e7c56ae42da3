package block

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxRequestAge is how long a command waits for a controller. It bounds how far a caller can backdate a block.
const maxRequestAge = 5 * time.Second

// maxEstimateError allows for a follower's estimate of the leader's time at its last renewal.
const maxEstimateError = 100 * time.Millisecond

// Block denies target, and for staff every identity of its subject, on the authority
// of actor. It then commits the block or, failing that, shares it with the reachable peers.
// An invalid request.Proof is omitted. Without quorum this controller may be behind, so unless request has an ID, it blocks target's name too. target.ID may then be 0.
func (m *Manager) Block(ctx context.Context, actor *apiv1.Actor, request *apiv1.BlockRequest, target store.Identity) (*apiv1.BlockResponse, error) {
	if request.OperationId == 0 && !request.Prepare && request.DecidedMs == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "operation_id is required: send a random nonzero number, and the same in each retry of this block")
	}
	decidedAt := m.options.Clock.Now()
	status, snapshot := m.options.ReadStatus(), m.options.Store.Current()
	decidedMs, isConfirmed := selectDecisionTime(snapshot, target.ID, status), request.IdentityId != 0
	if decidedMs != 0 && !isConfirmed && !status.Quorum {
		decidedMs += boundClockLag(snapshot, status.Age)
	}
	if decidedMs != 0 && request.Prepare {
		return &apiv1.BlockResponse{DecidedMs: decidedMs}, nil
	}
	if decidedMs != 0 && request.DecidedMs != 0 {
		if err := checkPreparedTime(snapshot, target, status, request.DecidedMs); err != nil {
			return nil, err
		}
		decidedAt = decidedAt.Add(time.Duration(min(request.DecidedMs-decidedMs, 0)) * time.Millisecond)
		decidedMs = min(decidedMs, request.DecidedMs)
	}
	blockID := selectBlockID(snapshot, request)
	proof := m.selectProof(actor, request.Proof, target, blockID)
	newBlock := func(id ids.Identity, name string) *apiv1.PendingBlock {
		block := &apiv1.PendingBlock{
			IdentityId: uint32(cmp.Or(id, ids.UnresolvedIdentity)), Identity: name, Actor: actor, Proof: proof,
			DecidedMs: decidedMs, Index: snapshot.Index(), BlockId: blockID,
		}
		if block.DecidedMs == 0 {
			block.DecidedAt = m.readLocalTime()
		}
		return signBlock(m.options.Credentials, block)
	}
	blocks, response := []*apiv1.PendingBlock{newBlock(target.ID, target.Name)}, &apiv1.BlockResponse{}
	if err := checkBlock(snapshot, blocks[0]); err != nil && !mayExistLater(snapshot, blocks[0], err) {
		return nil, err
	}
	if m.settle(blocks[0]) == Lifted {
		return nil, apierror.New(apierror.Conflict, "an unblock of %q has lifted this block; a new block needs a new operation_id", target.Name)
	}
	for _, identity := range snapshot.ListSubjectIdentities(target.ID) {
		response.Identities = append(response.Identities, identity.Name)
		if identity.ID != target.ID {
			blocks = append(blocks, newBlock(identity.ID, identity.Name))
		}
	}
	// A name without an ID may be misspelled, so it is not reported as an identity.
	if len(response.Identities) == 0 && target.ID != 0 {
		response.Identities = []string{target.Name}
	}
	for _, resolved := range m.resolveNames(blocks) {
		blocks, response.Identities = append(blocks, resolved), append(response.Identities, resolved.Identity)
	}
	if status.Quorum {
		defer m.withholdBlocks(blocks)()
	}
	if err := m.pending.addBlocks(blocks...); err != nil {
		return nil, err
	}
	if status.Quorum {
		m.Synchronize(ctx)
	}
	// If a peer has blocked the actor, reconcile commits the two in order.
	if !m.pending.containsIdentity(ids.Identity(actor.GetId())) {
		for _, block := range blocks {
			applied, err := m.commitBlock(ctx, block)
			if isRejection(err) {
				return nil, err
			} else if err != nil {
				break
			}
			response.Committed = true
			response.Index = applied.Index
			response.RegionDurable = applied.RegionDurable
		}
	}
	savedByController := map[string]bool{}
	if !response.Committed {
		if !isConfirmed && target.ID != 0 {
			blocks = append(blocks, newBlock(0, target.Name))
			if err := m.pending.addBlocks(blocks...); err != nil {
				return nil, err
			}
		}
		m.recordDecisions(blocks, decidedAt)
		savedByController = m.exchangeBlocks(ctx, blocks)
	}
	savedByController[m.options.Credentials.Name] = response.Committed || m.pending.waitUntilSaved()
	response.Controllers = slices.Sorted(maps.Keys(savedByController))
	response.Unsaved = slices.DeleteFunc(slices.Clone(response.Controllers), func(name string) bool { return savedByController[name] })
	return response, nil
}

// selectDecisionTime returns 0 if cluster time is unknown.
func selectDecisionTime(snapshot *store.Snapshot, id ids.Identity, status lease.Status) int64 {
	if status.ClusterTime.IsZero() {
		return 0
	}
	// An applied unblock precedes this block, even if its proposer's cluster time was ahead.
	decidedMs := status.ClusterTime.UnixMilli()
	for _, identity := range snapshot.ListSubjectIdentities(id) {
		decidedMs = max(decidedMs, identity.UnblockedMs+1)
	}
	return decidedMs
}

// boundClockLag returns the milliseconds by which a clock without renewals for age may be behind the majority's. The block of
// a name is dated that much later, so that no earlier deletion voids it. It returns 0 while times also order blocks with unblocks.
func boundClockLag(snapshot *store.Snapshot, age time.Duration) int64 {
	if snapshot.ActiveRevision() < store.Revision3 {
		return 0
	}
	return (maxEstimateError + age/lease.DriftDivisor).Milliseconds()
}

// checkPreparedTime refuses a request that was delayed since its preparation, so that its caller may have given up.
func checkPreparedTime(snapshot *store.Snapshot, target store.Identity, status lease.Status, preparedMs int64) error {
	if ageMs := status.ClusterTime.UnixMilli() - preparedMs; ageMs > maxRequestAge.Milliseconds() || preparedMs < 0 {
		return apierror.New(apierror.Conflict, "the request arrived after age_ms=%d, so an unblock may have followed it; repeat the command", ageMs)
	}
	if identity, _ := snapshot.Identity(target.ID); identity.UnblockedMs >= preparedMs {
		return apierror.New(apierror.Conflict, "an unblock of %q has followed this request", target.Name)
	}
	return nil
}

// selectBlockID returns 0 while a member may run a release that cannot verify or store a block with an ID.
func selectBlockID(snapshot *store.Snapshot, request *apiv1.BlockRequest) uint64 {
	if snapshot.ActiveRevision() < store.Revision3 {
		return 0
	}
	return cmp.Or(request.OperationId, rand.Uint64()|1)
}

// selectProof returns the valid parts of proof, or nil. Routers hold the block, so it keeps no unknown field of any size.
func (m *Manager) selectProof(actor *apiv1.Actor, proof *apiv1.BlockProof, target store.Identity, blockID uint64) *apiv1.BlockProof {
	clusterID := m.options.Credentials.ClusterID
	if proof.GetIdentity() != target.Name || !token.VerifyBlockRequest(actor.GetKey(), clusterID, proof) {
		return nil
	}
	valid := &apiv1.BlockProof{Identity: proof.Identity, TimeMs: proof.TimeMs, Signature: proof.Signature}
	if blockID != 0 && token.VerifyBlockID(actor.GetKey(), clusterID, proof, blockID) {
		valid.IdSignature = proof.IdSignature
	}
	return valid
}
