package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// The limits of AccessChange.groups, and of the lists in an AccessGroup.
const (
	maxAccessGroupCount = 20
	maxAccessNameCount  = 50
)

// ListAccessGains returns what s allows and base does not, by action. Exchanging the two gives the losses.
// They must differ only by a put or a delete of changed, which is an identity, a service or a policy.
// If ctx ends, it returns the gains found so far, and the error of ctx.
func (s *Snapshot) ListAccessGains(ctx context.Context, base *Snapshot, changed *apiv1.Reference) (gains []*apiv1.AccessChange, err error) {
	for _, action := range allActions {
		identities, targets := s.selectCandidates(action, changed)
		if len(identities) == 0 || len(targets) == 0 {
			continue
		}
		search := gainSearch{next: newGrantIndex(s, action, targets), base: newGrantIndex(base, action, targets), groups: map[uint64]*gainGroup{}}
		err = search.compareIdentities(ctx, identities)
		if len(search.groups) > 0 {
			gains = append(gains, search.summarizeGroups())
		}
		if err != nil {
			break
		}
	}
	return gains, err
}

// selectCandidates returns the identities and the targets among which changed can have granted action.
func (s *Snapshot) selectCandidates(action apiv1.Action, changed *apiv1.Reference) (identities, targets []uint32) {
	id, targetKind := s.findTable(changed.Kind).findID(changed.Name), getTargetKind(action)
	all, only := policy.Selector{All: true}, policy.Selector{IDs: []uint32{id}}
	var scope *policy.Rule
	switch {
	case id == 0:
	case changed.Kind == apiv1.Kind_KIND_IDENTITY:
		scope = &policy.Rule{Identities: only, Targets: all}
	case changed.Kind == targetKind:
		scope = &policy.Rule{Identities: all, Targets: only}
	case changed.Kind == apiv1.Kind_KIND_POLICY && s.rules.Rule(id).Action == action:
		scope = s.rules.Rule(id)
	}
	if scope == nil {
		return nil, nil
	}
	return s.selectIDs(apiv1.Kind_KIND_IDENTITY, &scope.Identities), s.selectIDs(targetKind, &scope.Targets)
}

// targetSet is a bitset of indexes into grantIndex.targets.
type targetSet []uint64

func (t targetSet) addIndex(index int) { t[index/64] |= 1 << (index % 64) }

// grantIndex finds which of targets the rules of one snapshot and action grant.
type grantIndex struct {
	snapshot *Snapshot
	action   apiv1.Action
	// targets holds ascending IDs, and entities has ID 0 for each that snapshot lacks.
	targets     []uint32
	entities    []policy.Entity
	present     targetSet
	byAttribute map[string][]int
}

func newGrantIndex(snapshot *Snapshot, action apiv1.Action, targets []uint32) *grantIndex {
	x := &grantIndex{snapshot: snapshot, action: action, targets: targets, present: make(targetSet, (len(targets)+63)/64), byAttribute: map[string][]int{}}
	for index, id := range targets {
		entity := snapshot.findEntity(getTargetKind(action), id)
		if x.entities = append(x.entities, entity); entity.ID != 0 {
			x.present.addIndex(index)
		}
		for _, attribute := range entity.Attributes {
			x.byAttribute[attribute] = append(x.byAttribute[attribute], index)
		}
	}
	return x
}

// findAttributeRules returns the rules that select identity without naming it.
func (x *grantIndex) findAttributeRules(identity uint32) []uint32 {
	entity, isActive := x.snapshot.identities.findEntity(identity)
	if !isActive {
		return nil
	}
	return x.snapshot.rules.FindRules(x.action, policy.IdentitySide, policy.Entity{Attributes: entity.Attributes})
}

func (x *grantIndex) findNamingRules(identity uint32) []uint32 {
	if _, isActive := x.snapshot.identities.findEntity(identity); !isActive {
		return nil
	}
	return x.snapshot.rules.FindRulesNaming(x.action, policy.IdentitySide, identity)
}

// addTargets adds to set the targets that rules grant.
func (x *grantIndex) addTargets(set targetSet, rules []uint32) {
	for _, rule := range rules {
		selector := &x.snapshot.rules.Rule(rule).Targets
		if selector.All {
			copy(set, x.present)
			return
		}
		for _, id := range selector.IDs {
			if index, found := slices.BinarySearch(x.targets, id); found {
				set.addIndex(index)
			}
		}
		for _, attribute := range selector.AnyOf {
			for _, index := range x.byAttribute[attribute] {
				set.addIndex(index)
			}
		}
		if len(selector.AllOf) > 0 {
			rarest := slices.MinFunc(selector.AllOf, func(a, b string) int { return len(x.byAttribute[a]) - len(x.byAttribute[b]) })
			for _, index := range x.byAttribute[rarest] {
				if selector.Matches(x.entities[index]) {
					set.addIndex(index)
				}
			}
		}
	}
}

// gainGroup is an AccessGroup with IDs in place of names.
type gainGroup struct {
	identities, targets        []uint32
	identityCount, targetCount int
}

// gainSearch never visits pairs of an identity and a target, of which there may be 10^10. It computes
// one targetSet for all identities with the same attribute rules, and one for each that a rule names.
type gainSearch struct {
	next, base *grantIndex
	// groups is indexed by the hash of the gained targetSet.
	groups map[uint64]*gainGroup
	buffer []byte
}

func hashWords[Word uint32 | uint64](buffer *[]byte, lists ...[]Word) uint64 {
	encoded := (*buffer)[:0]
	for _, list := range lists {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(len(list)))
		for _, word := range list {
			encoded = binary.LittleEndian.AppendUint64(encoded, uint64(word))
		}
	}
	*buffer = encoded
	return xxhash.Sum64(encoded)
}

// partitionIdentities returns the unblocked identities, in classes that have the same attribute rules in both snapshots.
func (g *gainSearch) partitionIdentities(ctx context.Context, identities []uint32) (classes [][]uint32) {
	classBySet, classByRules := map[uint32]int{}, map[uint64]int{}
	for _, id := range identities {
		_, row := g.next.snapshot.identities.findRow(id)
		if row.has(flagBlocked) {
			continue
		}
		class, found := classBySet[row.attributeSet]
		if !found {
			if ctx.Err() != nil {
				break
			}
			key := hashWords(&g.buffer, g.next.findAttributeRules(id), g.base.findAttributeRules(id))
			if class, found = classByRules[key]; !found {
				class, classes = len(classes), append(classes, nil)
			}
			classBySet[row.attributeSet], classByRules[key] = class, class
		}
		classes[class] = append(classes[class], id)
	}
	return classes
}

func (g *gainSearch) compareIdentities(ctx context.Context, identities []uint32) error {
	newSet := func() targetSet { return make(targetSet, len(g.next.present)) }
	classNext, classBase, next, base := newSet(), newSet(), newSet(), newSet()
	for _, class := range g.partitionIdentities(ctx, identities) {
		clear(classNext)
		clear(classBase)
		g.next.addTargets(classNext, g.next.findAttributeRules(class[0]))
		g.base.addTargets(classBase, g.base.findAttributeRules(class[0]))
		groupByRules := map[uint64]*gainGroup{}
		for _, id := range class {
			nextRules, baseRules := g.next.findNamingRules(id), g.base.findNamingRules(id)
			key := hashWords(&g.buffer, nextRules, baseRules)
			group, found := groupByRules[key]
			if !found {
				if err := ctx.Err(); err != nil {
					return err
				}
				copy(next, classNext)
				copy(base, classBase)
				g.next.addTargets(next, nextRules)
				g.base.addTargets(base, baseRules)
				group = g.findGroup(next, base)
				groupByRules[key] = group
			}
			if group == nil {
				continue
			}
			if group.identityCount++; len(group.identities) < maxAccessNameCount {
				group.identities = append(group.identities, id)
			}
		}
	}
	return ctx.Err()
}

// findGroup returns the group that gains the targets of next that base lacks, or nil if there are none. It overwrites next.
func (g *gainSearch) findGroup(next, base targetSet) *gainGroup {
	targetCount := 0
	for index := range next {
		next[index] &^= base[index]
		targetCount += bits.OnesCount64(next[index])
	}
	if targetCount == 0 {
		return nil
	}
	key := hashWords(&g.buffer, next)
	if g.groups[key] == nil {
		group := &gainGroup{targetCount: targetCount}
		for index, word := range next {
			for ; word != 0 && len(group.targets) < maxAccessNameCount; word &= word - 1 {
				group.targets = append(group.targets, g.next.targets[index*64+bits.TrailingZeros64(word)])
			}
		}
		g.groups[key] = group
	}
	return g.groups[key]
}

func (g *gainSearch) summarizeGroups() *apiv1.AccessChange {
	change := &apiv1.AccessChange{Action: g.next.action}
	listNames := func(kind apiv1.Kind, objectIDs []uint32) (names []string) {
		for _, id := range objectIDs {
			names = append(names, g.next.snapshot.FindName(kind, id))
		}
		slices.Sort(names)
		return names
	}
	for _, group := range slices.SortedFunc(maps.Values(g.groups), func(a, b *gainGroup) int {
		return cmp.Or(b.identityCount-a.identityCount, b.targetCount-a.targetCount, cmp.Compare(a.identities[0], b.identities[0]))
	}) {
		if change.IdentityCount += uint32(group.identityCount); len(change.Groups) < maxAccessGroupCount {
			change.Groups = append(change.Groups, &apiv1.AccessGroup{
				Identities: listNames(apiv1.Kind_KIND_IDENTITY, group.identities), IdentityCount: uint32(group.identityCount),
				Targets: listNames(getTargetKind(change.Action), group.targets), TargetCount: uint32(group.targetCount),
			})
		}
	}
	return change
}
