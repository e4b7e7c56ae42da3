package controllers

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// block is a pending block that a controller announced.
type block struct {
	relayed *wirev1.RelayedBlock
	// isEnforced is false while a controller with quorum has yet to say whether the block's actor was an admin.
	isEnforced bool
}

// IsBlocked reports whether a pending block denies identity everything.
func (p *Pool) IsBlocked(identity ids.Identity) bool { return p.blockCounts[identity] > 0 }

func (p *Pool) learnBlocks(now clock.Instant, source *Session, list *wirev1.BlockList) {
	hasArbiter := p.hasResponsive(func(other *Session) bool { return other.isYoungerThan(currentAge) })
	for _, relayed := range list.Blocks {
		key := string(relayed.SignedBlock)
		if p.blocks.Has(key) {
			continue
		}
		added := &block{relayed: relayed}
		p.blocks.Set(key, added)
		if !hasArbiter || source.isYoungerThan(currentAge) {
			p.enforceBlock(now, added)
		}
		for _, session := range p.sessions {
			session.offeredIndex = 0
		}
	}
	p.offerBlocks(now)
}

func (p *Pool) enforceBlock(now clock.Instant, pending *block) {
	if pending.isEnforced {
		return
	}
	identity := ids.Identity(pending.relayed.IdentityId)
	pending.isEnforced = true
	p.blockCounts[identity]++
	p.handler.HandleBlock(now, identity)
}

// offerBlocks relays the blocks to each controller that has not judged them at its present index.
func (p *Pool) offerBlocks(now clock.Instant) {
	if p.blocks.Len() == 0 {
		return
	}
	offered := p.blocks.CloneValues()
	list := new(wirev1.BlockList)
	hasArbiter := p.hasResponsive(func(other *Session) bool { return other.isYoungerThan(currentAge) })
	for _, pending := range offered {
		list.Blocks = append(list.Blocks, pending.relayed)
		if !hasArbiter {
			p.enforceBlock(now, pending)
		}
	}
	for _, session := range p.sessions {
		if !session.IsResponsive() || session.offeredIndex == session.status.Index {
			continue
		}
		session.offeredIndex = session.status.Index
		session.Request(now, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Blocks{Blocks: list}},
			func(now clock.Instant, reply *wirev1.ControllerMessage) {
				if verdict := reply.GetBlocks(); verdict != nil {
					p.settleBlocks(now, session, offered, verdict)
				} else {
					session.offeredIndex = 0
				}
			})
	}
}

// settleBlocks drops the offered blocks that the controller's committed state has settled.
func (p *Pool) settleBlocks(now clock.Instant, judge *Session, offered []*block, verdict *wirev1.BlockList) {
	isPending := map[string]bool{}
	for _, relayed := range verdict.Blocks {
		isPending[string(relayed.SignedBlock)] = true
	}
	for _, pending := range offered {
		key := string(pending.relayed.SignedBlock)
		switch identity := ids.Identity(pending.relayed.IdentityId); {
		case p.blocks.Get(key) != pending:
		case !isPending[key]:
			p.blocks.Delete(key)
			// If the block was committed, an answer from before then must be checked again.
			p.revocationIndex = max(p.revocationIndex, verdict.Index)
			if pending.isEnforced {
				if p.blockCounts[identity]--; p.blockCounts[identity] == 0 {
					delete(p.blockCounts, identity)
					p.handler.HandleBlockEnd(now, identity, verdict.Index)
				}
			}
		case judge.isYoungerThan(currentAge):
			p.enforceBlock(now, pending)
		}
	}
}
