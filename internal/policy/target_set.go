package policy

import (
	"slices"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// TargetSet is an immutable set of services or routers.
type TargetSet struct{ words bitset }

// NewTargetSet is fastest for ascending targetIDs.
func NewTargetSet(targetIDs []uint32) TargetSet {
	var words []word
	for _, id := range targetIDs {
		words = appendID(words, id)
	}
	return TargetSet{mergeWords(words)}
}

// Union returns the members of s and of other.
func (s TargetSet) Union(other TargetSet) TargetSet {
	return TargetSet{mergeWords(slices.Concat(s.words, other.words))}
}

// ListIDs returns the members in ascending order.
func (s TargetSet) ListIDs() []uint32 { return s.words.list() }

// EncodeKey returns a string that identifies s, and is empty if s is.
func (s TargetSet) EncodeKey() string { return string(s.words.appendEncoded(nil)) }

// CountWords returns the size of s, in words of up to 64 members.
func (s TargetSet) CountWords() int { return len(s.words) }

// Grants holds the targets that each rule of one action selects, so that it can judge 64 of them in one step.
type Grants struct {
	index         *Index
	action        apiv1.Action
	targetsByRule map[uint32]bitset
}

// NewGrants returns Grants with no targets.
func (x *Index) NewGrants(action apiv1.Action) *Grants {
	return &Grants{x, action, map[uint32]bitset{}}
}

// AddTarget requires ascending IDs. It returns the number of rules that select target.
func (g *Grants) AddTarget(target Entity) (ruleCount int) {
	ruleIDs := g.index.FindRules(g.action, TargetSide, target)
	for _, id := range ruleIDs {
		g.targetsByRule[id] = appendID(g.targetsByRule[id], target.ID)
	}
	return len(ruleIDs)
}

// SelectDenied returns those of targets that no rule grants to identity, and the number of words that it has visited.
func (g *Grants) SelectDenied(identity Entity, targets TargetSet) (denied TargetSet, wordCount int) {
	for _, id := range g.index.FindRules(g.action, IdentitySide, identity) {
		wordCount += len(targets.words)
		targets.words = targets.words.subtract(g.targetsByRule[id])
	}
	return targets, wordCount
}
