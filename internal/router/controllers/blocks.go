package controllers

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxEndedBlockCount has room for a controller's limit on pending blocks.
const maxEndedBlockCount = 1 << 15

// maxBlockWaiterCount bounds Pool.blockWaiters.
const maxBlockWaiterCount = 256

// endedBlock identifies a block that must not return.
type endedBlock struct {
	identity ids.Identity
	digest   [sha256.Size]byte
}

func newEndedBlock(relayed *wirev1.RelayedBlock) endedBlock {
	return endedBlock{ids.Identity(relayed.IdentityId), sha256.Sum256(relayed.SignedBlock)}
}

// blockOutcome has at most one field set.
type blockOutcome struct {
	// proof is a controller's statement that the block was lifted.
	proof []byte
	// unlifted is the block, if the log has settled it without such a statement.
	unlifted *block
}

// block is a pending block that a controller announced.
type block struct {
	relayed *wirev1.RelayedBlock
	// identities are those that the block names, or covers by their names.
	identities []ids.Identity
	// pendingIndex is the greatest index of a controller that has called the block pending.
	pendingIndex uint64
	// isEnforced is false while a controller that knows more has yet to judge the block.
	isEnforced bool
	// isReopened is true from reopenBlocks until a controller calls the block pending. Meanwhile it covers no identity by name.
	isReopened bool
}

// IsBlocked reports whether a pending block denies identity everything.
func (p *Pool) IsBlocked(identity ids.Identity) bool { return p.blockCounts[identity] > 0 }

// HasEndedBlock reports whether the log has settled a pending block of identity. A controller that is behind may still enforce it.
func (p *Pool) HasEndedBlock(identity ids.Identity) bool {
	_, hasEnded := p.endedBlocks.Get(endedBlock{identity: identity})
	return hasEnded
}

// hasBetterJudge reports whether a responsive controller may know that the log has settled pending.
func (p *Pool) hasBetterJudge(pending *block) bool {
	return p.hasResponsive(func(other *Session) bool {
		return other.isYoungerThan(currentAge) || other.status.Index > pending.pendingIndex
	})
}

func (p *Pool) learnBlocks(now clock.Instant, source *Session, list *wirev1.BlockList) {
	for _, relayed := range list.Blocks {
		if _, hasEnded := p.endedBlocks.Get(newEndedBlock(relayed)); hasEnded || p.blocks.Has(string(relayed.SignedBlock)) {
			continue
		}
		added := &block{relayed: relayed, pendingIndex: list.Index}
		p.findCoveredIdentities(added)
		if p.addBlock(added); source.isYoungerThan(currentAge) {
			p.enforceBlock(now, added)
		}
	}
	p.offerBlocks(now)
}

func (p *Pool) addBlock(added *block) {
	p.blocks.Set(string(added.relayed.SignedBlock), added)
	for _, session := range p.sessions {
		session.offeredIndex = 0
	}
}

func (p *Pool) enforceBlock(now clock.Instant, pending *block) {
	if pending.isEnforced {
		return
	}
	pending.isEnforced = true
	for _, identity := range pending.identities {
		p.denyIdentity(now, identity)
	}
}

func (p *Pool) denyIdentity(now clock.Instant, identity ids.Identity) {
	p.blockCounts[identity]++
	p.handler.HandleBlock(now, identity)
}

// offerBlocks relays the blocks to each controller that has not judged them at its present index.
func (p *Pool) offerBlocks(now clock.Instant) {
	if p.blocks.Len() == 0 {
		return
	}
	for _, pending := range p.blocks.CloneValues() {
		if !p.hasBetterJudge(pending) {
			p.enforceBlock(now, pending)
		}
	}
	for _, session := range p.sessions {
		if session.IsResponsive() && session.offeredIndex != session.status.Index {
			p.requestJudgment(now, session, func(clock.Instant) {})
		}
	}
}

// requestJudgment calls finish after judge has answered or failed.
func (p *Pool) requestJudgment(now clock.Instant, judge *Session, finish func(now clock.Instant)) {
	offered := p.blocks.CloneValues()
	list := new(wirev1.BlockList)
	for _, pending := range offered {
		list.Blocks = append(list.Blocks, pending.relayed)
	}
	judge.offeredIndex = judge.status.Index
	judge.Request(now, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Blocks{Blocks: list}}, func(now clock.Instant, reply *wirev1.ControllerMessage) {
		if verdict := reply.GetBlocks(); verdict != nil {
			p.settleBlocks(now, judge, offered, verdict)
		} else {
			judge.offeredIndex = 0
		}
		finish(now)
	})
}

// JudgeBlocks calls resume once a controller that has applied every acknowledged write has judged the pending blocks,
// one of which an unblock may just have lifted, or no controller has quorum. It calls it at once if identity has none.
func (p *Pool) JudgeBlocks(now clock.Instant, identity ids.Identity, resume func(now clock.Instant)) {
	if !p.IsBlocked(identity) || len(p.blockWaiters) >= maxBlockWaiterCount {
		resume(now)
		return
	}
	if p.blockWaiters = append(p.blockWaiters, resume); !p.isJudgingBlocks {
		p.serveBlockWaiters(now)
	}
}

func (p *Pool) serveBlockWaiters(now clock.Instant) {
	waiters := p.blockWaiters
	if p.blockWaiters, p.isJudgingBlocks = nil, len(waiters) > 0; !p.isJudgingBlocks {
		return
	}
	timeout := new(clock.Timer)
	timeout.Fire = func(now clock.Instant) {
		if resumed := waiters; resumed != nil {
			waiters = nil
			p.Timers.Cancel(timeout)
			for _, resume := range resumed {
				resume(now)
			}
			p.serveBlockWaiters(now)
		}
	}
	p.reader.readIndex(now, func(now clock.Instant, result readResult) {
		if judge := cmp.Or(result.source, result.unsupportedLeader); judge != nil && !judge.isClosed {
			p.Timers.Schedule(timeout, now.Add(protocol.StatusInterval))
			p.requestJudgment(now, judge, timeout.Fire)
		} else {
			timeout.Fire(now)
		}
	})
}

// settleBlocks drops the offered blocks that the controller's committed state has settled.
func (p *Pool) settleBlocks(now clock.Instant, judge *Session, offered []*block, verdict *wirev1.BlockList) {
	p.Feed.suspectSubjects(now, verdict.Index, verdict.Denials)
	proofs := indexProofs(verdict.LiftedBlocks)
	isPending := map[string]bool{}
	for _, relayed := range verdict.Blocks {
		isPending[string(relayed.SignedBlock)] = true
	}
	for _, pending := range offered {
		key := string(pending.relayed.SignedBlock)
		switch {
		case p.blocks.Get(key) != pending:
		case !isPending[key]:
			p.endBlock(now, pending, proofs[newEndedBlock(pending.relayed).digest])
		default:
			p.confirmReopenedBlock(now, pending)
			if pending.pendingIndex = max(pending.pendingIndex, verdict.Index); judge.isYoungerThan(currentAge) || !p.hasBetterJudge(pending) {
				p.enforceBlock(now, pending)
			}
		}
	}
}

// endBlock takes a nil proof unless a controller has signed that ended was lifted.
func (p *Pool) endBlock(now clock.Instant, ended *block, proof []byte) {
	p.blocks.Delete(string(ended.relayed.SignedBlock))
	outcome := blockOutcome{proof: proof}
	if proof == nil {
		outcome.unlifted = ended
	}
	p.endedBlocks.Add(ids.Identity(ended.relayed.IdentityId), newEndedBlock(ended.relayed), outcome)
	if proof == nil && len(ended.identities) > 0 {
		p.committedBlocks = append(p.committedBlocks[max(0, len(p.committedBlocks)+1-maxCommittedBlockCount):], ended)
	}
	for _, identity := range ended.identities {
		p.endedBlocks.Add(identity, endedBlock{identity: identity}, blockOutcome{})
		if !ended.isEnforced {
			continue
		}
		if p.blockCounts[identity]--; p.blockCounts[identity] == 0 {
			delete(p.blockCounts, identity)
			p.handler.HandleBlockEnd(now, identity)
		}
	}
}

// reopenBlocks follows a new cluster epoch, whose history may lack the commit of a block. It must precede that epoch's feed.
// Each ended block is enforced again on those of its identities that are still denied, until a controller of that epoch has judged it.
func (p *Pool) reopenBlocks(now clock.Instant) {
	var reopened []*block
	for _, outcome := range p.endedBlocks.All() {
		ended := outcome.unlifted
		if ended == nil {
			continue
		}
		denied := slices.DeleteFunc(slices.Clone(ended.identities), func(identity ids.Identity) bool {
			_, isDenied := p.FindDenial(Access{Party: Party{Identity: identity}}, ended.pendingIndex)
			return !isDenied
		})
		if len(denied) > 0 {
			reopened = append(reopened, &block{relayed: ended.relayed, identities: denied, pendingIndex: ended.pendingIndex, isReopened: true})
		}
	}
	slices.SortFunc(reopened, func(a, b *block) int { return bytes.Compare(a.relayed.SignedBlock, b.relayed.SignedBlock) })
	for _, pending := range reopened {
		p.endedBlocks.Remove(newEndedBlock(pending.relayed))
		p.addBlock(pending)
		p.enforceBlock(now, pending)
	}
}

// confirmReopenedBlock extends a reopened block, which a controller has called pending, to every identity that it covers.
func (p *Pool) confirmReopenedBlock(now clock.Instant, pending *block) {
	if !pending.isReopened {
		return
	}
	pending.isReopened = false
	covered := &block{relayed: pending.relayed}
	p.findCoveredIdentities(covered)
	for _, identity := range covered.identities {
		if !slices.Contains(pending.identities, identity) {
			pending.identities = append(pending.identities, identity)
			p.denyIdentity(now, identity)
		}
	}
}
