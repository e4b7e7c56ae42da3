// Package policy decides which identities may dial, bind or use what. Controllers and routers
// give the same answer for the same records, because both call Check.
//
// An inverted index maps each attribute and each named ID to a bitset of the
// policies that select it. A decision intersects the bitsets of the identity with
// those of the target. Nothing is stored for an identity that no policy names,
// so editing a policy costs the size of its selectors.
package policy

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Rule is a policy with its names resolved. It is immutable once added to an Index.
type Rule struct {
	ID         uint32
	Action     apiv1.Action
	Identities Selector
	// Routers for ACTION_USE_ROUTER, otherwise services.
	Targets Selector
}

// Index is a persistent set of rules: copying the struct makes an independent
// version. Reads take no lock.
type Index struct {
	rules   persistent.Vector[*Rule]
	actions [apiv1.Action_ACTION_USE_ROUTER + 1]struct{ identities, targets postings }
}

// postings indexes one side of the rules of one action.
type postings struct {
	all  bitset
	byID persistent.Vector[*bitset]
	// byAttribute maps findPostingBucket to an immutable list.
	byAttribute persistent.Vector[*attributePostings]
}

type attributePostings struct {
	attribute string
	// next has another attribute with the same hash, or is nil.
	next *attributePostings

	anyOf bitset
	// An all_of selector is posted under one of its attributes, so these are
	// candidates that need verification.
	allOf bitset
}

// Rule returns the rule with the given ID, or nil.
func (x *Index) Rule(id uint32) *Rule { return x.rules.Get(id) }

// Add inserts a rule whose ID is absent.
func (x *Index) Add(owner persistent.Owner, rule *Rule) {
	x.rules.Set(owner, rule.ID, rule)
	x.toggleRule(owner, rule)
}

// Remove deletes the rule with the given ID, if there is one.
func (x *Index) Remove(owner persistent.Owner, id uint32) {
	if rule := x.rules.Get(id); rule != nil {
		x.rules.Set(owner, id, nil)
		x.toggleRule(owner, rule)
	}
}

func (x *Index) toggleRule(owner persistent.Owner, rule *Rule) {
	x.actions[rule.Action].identities.toggleSelector(owner, rule.ID, &rule.Identities)
	x.actions[rule.Action].targets.toggleSelector(owner, rule.ID, &rule.Targets)
}

// toggleSelector posts the selector of a rule, or removes it if it is posted.
func (p *postings) toggleSelector(owner persistent.Owner, ruleID uint32, selector *Selector) {
	if selector.All {
		p.all = p.all.toggle(ruleID)
	}
	for _, id := range selector.IDs {
		if toggled := p.findByID(id).toggle(ruleID); len(toggled) > 0 {
			p.byID.Set(owner, id, &toggled)
		} else {
			p.byID.Set(owner, id, nil)
		}
	}
	for _, attribute := range selector.AnyOf {
		entry := *p.findByAttribute(attribute)
		entry.anyOf = entry.anyOf.toggle(ruleID)
		p.setAttribute(owner, attribute, entry)
	}
	if len(selector.AllOf) > 0 {
		attribute := p.chooseAttribute(ruleID, selector.AllOf)
		entry := *p.findByAttribute(attribute)
		entry.allOf = entry.allOf.toggle(ruleID)
		p.setAttribute(owner, attribute, entry)
	}
}

// chooseAttribute returns the attribute under which the rule is posted, or else
// the one with the fewest candidates, which is the best guess for the rarest.
func (p *postings) chooseAttribute(ruleID uint32, attributes []string) (chosen string) {
	lowestCount := -1
	for _, attribute := range attributes {
		candidates := p.findByAttribute(attribute).allOf
		for range candidates.intersect(bitset{newWord(ruleID)}) {
			return attribute
		}
		if count := candidates.count(); lowestCount < 0 || count < lowestCount {
			chosen, lowestCount = attribute, count
		}
	}
	return chosen
}

func (p *postings) setAttribute(owner persistent.Owner, attribute string, entry attributePostings) {
	bucket := findPostingBucket(attribute)
	var head *attributePostings
	for other := p.byAttribute.Get(bucket); other != nil; other = other.next {
		if other.attribute != attribute {
			head = &attributePostings{other.attribute, head, other.anyOf, other.allOf}
		}
	}
	if len(entry.anyOf) > 0 || len(entry.allOf) > 0 {
		head = &attributePostings{attribute, head, entry.anyOf, entry.allOf}
	}
	p.byAttribute.Set(owner, bucket, head)
}

// postingBucketCount is small, because each router holds an Index, and each used page of buckets takes 0.5 KB.
const postingBucketCount = 1 << 14

func findPostingBucket(attribute string) uint32 { return hashAttribute(attribute) % postingBucketCount }

// noPostings stands for an attribute that no rule has.
var noPostings attributePostings

func (p *postings) findByAttribute(attribute string) *attributePostings {
	for entry := p.byAttribute.Get(findPostingBucket(attribute)); entry != nil; entry = entry.next {
		if entry.attribute == attribute {
			return entry
		}
	}
	return &noPostings
}

func (p *postings) findByID(id uint32) bitset {
	if set := p.byID.Get(id); set != nil {
		return *set
	}
	return nil
}

// visitCandidates visits nonempty bitsets whose union includes every rule that
// selects entity, until visit returns true. It reports whether visit did.
func (p *postings) visitCandidates(entity Entity, visit func(set bitset, isExact bool) bool) bool {
	if named := p.findByID(entity.ID); len(named) > 0 && visit(named, true) || len(p.all) > 0 && visit(p.all, true) {
		return true
	}
	for _, attribute := range entity.Attributes {
		entry := p.findByAttribute(attribute)
		if len(entry.anyOf) > 0 && visit(entry.anyOf, true) || len(entry.allOf) > 0 && visit(entry.allOf, false) {
			return true
		}
	}
	return false
}

// Allows reports whether a rule grants action on target to identity. It does not allocate.
func (x *Index) Allows(action apiv1.Action, identity, target Entity) bool {
	sides := &x.actions[action]
	return sides.targets.visitCandidates(target, func(targetSet bitset, isTargetExact bool) bool {
		return sides.identities.visitCandidates(identity, func(identitySet bitset, isIdentityExact bool) bool {
			for common := range targetSet.intersect(identitySet) {
				if isTargetExact && isIdentityExact {
					return true
				}
				for id := range common.ids() {
					if rule := x.rules.Get(id); rule.Identities.Matches(identity) && rule.Targets.Matches(target) {
						return true
					}
				}
			}
			return false
		})
	})
}

// Side is one of a rule's two selectors.
type Side int

// The sides of a rule.
const (
	IdentitySide Side = iota
	TargetSide
)

func (x *Index) findPostings(action apiv1.Action, side Side) *postings {
	if side == IdentitySide {
		return &x.actions[action].identities
	}
	return &x.actions[action].targets
}

// matchRules returns exactly the rules whose side selects entity. It overwrites buffer.
func (x *Index) matchRules(buffer []word, action apiv1.Action, side Side, entity Entity) bitset {
	words := buffer[:0]
	x.findPostings(action, side).visitCandidates(entity, func(set bitset, isExact bool) bool {
		if isExact {
			words = append(words, set...)
			return false
		}
		for _, candidates := range set {
			for id := range candidates.ids() {
				rule := x.rules.Get(id)
				if side == IdentitySide && rule.Identities.Matches(entity) || side == TargetSide && rule.Targets.Matches(entity) {
					words = append(words, newWord(id))
				}
			}
		}
		return false
	})
	return mergeWords(words)
}

// FindRules returns the ascending IDs of the rules of action whose side selects entity.
func (x *Index) FindRules(action apiv1.Action, side Side, entity Entity) []uint32 {
	return x.matchRules(nil, action, side, entity).list()
}

// FindRulesNaming returns the ascending IDs of the rules of action whose side lists id.
func (x *Index) FindRulesNaming(action apiv1.Action, side Side, id uint32) []uint32 {
	return x.findPostings(action, side).findByID(id).list()
}

// FindGrants returns the ascending IDs of the rules that grant action on target to identity.
func (x *Index) FindGrants(action apiv1.Action, identity, target Entity) []uint32 {
	common := x.matchRules(nil, action, IdentitySide, identity).intersect(x.matchRules(nil, action, TargetSide, target))
	return bitset(slices.Collect(common)).list()
}
