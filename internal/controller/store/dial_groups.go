package store

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// DialGroup stands for all identities to which the same policies grant some of a set of services.
type DialGroup struct {
	// Identity is one of them. It is 0 if there is none yet, and one with only Attributes would be.
	Identity   ids.Identity
	Attributes []string
	// Grants holds, for each of those policies, the services of the set that it grants.
	Grants [][]ids.Service
}

// GroupDialers yields each DialGroup of services once, first those that have an unblocked identity.
// It evaluates policies once for each service, each distinct set of attributes, and each identity that a policy names.
func (s *Snapshot) GroupDialers(services []ids.Service) iter.Seq[DialGroup] {
	return func(yield func(DialGroup) bool) {
		grants := map[uint32][]ids.Service{}
		for _, service := range services {
			for _, rule := range s.rules.FindRules(apiv1.Action_ACTION_DIAL, policy.TargetSide, s.findEntity(apiv1.Kind_KIND_SERVICE, uint32(service))) {
				grants[rule] = append(grants[rule], service)
			}
		}
		seenRules := map[string]bool{}
		for entity := range s.listDistinctDialers(slices.Sorted(maps.Keys(grants))) {
			rules := slices.DeleteFunc(s.rules.FindRules(apiv1.Action_ACTION_DIAL, policy.IdentitySide, entity), func(rule uint32) bool { return grants[rule] == nil })
			key := fmt.Sprint(rules)
			if len(rules) == 0 || seenRules[key] {
				continue
			}
			seenRules[key] = true
			group := DialGroup{Identity: ids.Identity(entity.ID), Attributes: entity.Attributes}
			for _, rule := range rules {
				group.Grants = append(group.Grants, grants[rule])
			}
			if !yield(group) {
				return
			}
		}
	}
}

// listDistinctDialers yields the unblocked identities that dial policies can tell apart,
// and then the least attributes that each of rules selects, and those of each enrollment key.
func (s *Snapshot) listDistinctDialers(rules []uint32) iter.Seq[policy.Entity] {
	return func(yield func(policy.Entity) bool) {
		if len(rules) == 0 {
			return
		}
		named := map[uint32]bool{}
		var attributeSets [][]string
		for _, rule := range rules {
			selector := &s.rules.Rule(rule).Identities
			for _, id := range selector.IDs {
				named[id] = true
			}
			attributeSets = append(slices.AppendSeq(attributeSets, slices.Chunk(selector.AnyOf, 1)), selector.AllOf)
		}
		for key := range s.keys.inNameOrder() {
			if !key.ForRouters {
				attributeSets = append(attributeSets, key.Attributes)
			}
		}
		seenSets := map[uint32]bool{}
		for id := range s.identities.allIDs() {
			_, row := s.identities.findRow(id)
			if row.has(flagBlocked) || !named[id] && seenSets[row.attributeSet] {
				continue
			}
			if !named[id] {
				seenSets[row.attributeSet] = true
			}
			if entity, _ := s.identities.findEntity(id); !yield(entity) {
				return
			}
		}
		for _, attributes := range attributeSets {
			if !yield(policy.Entity{Attributes: attributes}) {
				return
			}
		}
	}
}
