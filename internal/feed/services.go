package feed

import (
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// serviceIndex holds the IDs of one version of the services. Each list is ascending.
type serviceIndex struct {
	all         []uint32
	byAttribute map[string][]uint32
}

func newServiceIndex(records *table) *serviceIndex {
	index := &serviceIndex{byAttribute: map[string][]uint32{}}
	for id, service := range records.rows[serviceKind].Entries() {
		index.all = append(index.all, id)
		for _, attribute := range service.attributes {
			index.byAttribute[attribute] = append(index.byAttribute[attribute], id)
		}
	}
	return index
}

// listCandidates returns ascending lists that together hold every service that selector selects.
func (x *serviceIndex) listCandidates(selector *policy.Selector) (lists [][]uint32) {
	if selector.All {
		return [][]uint32{x.all}
	}
	for _, attribute := range slices.Concat(selector.AnyOf, selector.AllOf) {
		lists = append(lists, x.byAttribute[attribute])
	}
	if len(selector.AllOf) > 0 {
		return [][]uint32{slices.MinFunc(lists, func(a, b []uint32) int { return cmp.Compare(len(a), len(b)) })}
	}
	return append(lists, selector.IDs)
}

// ListServices returns the least maxCount IDs of the services that a policy lets identity dial, in ascending order.
func (r *Replica) ListServices(identity policy.Entity, maxCount int) (listed []uint32) {
	if r.services == nil {
		r.services = newServiceIndex(&r.records.table)
	}
	rules := &r.records.rules
	for _, ruleID := range rules.FindRules(apiv1.Action_ACTION_DIAL, policy.IdentitySide, identity) {
		targets := &rules.Rule(ruleID).Targets
		for _, candidates := range r.services.listCandidates(targets) {
			listed = r.appendSelected(listed, targets, candidates, maxCount)
		}
	}
	slices.Sort(listed)
	listed = slices.Compact(listed)
	return listed[:min(len(listed), maxCount)]
}

// appendSelected appends the first maxCount of candidates that exist, and that selector selects.
func (r *Replica) appendSelected(listed []uint32, selector *policy.Selector, candidates []uint32, maxCount int) []uint32 {
	maxLength := len(listed) + maxCount
	for _, id := range candidates {
		if service := r.FindService(ids.Service(id)); service.ID != 0 && selector.Matches(service.Entity) {
			if listed = append(listed, id); len(listed) == maxLength {
				break
			}
		}
	}
	return listed
}

// FindService returns ID 0 for an absent service.
func (r *Replica) FindService(id ids.Service) policy.Service {
	return view{records: &r.records}.FindService(id)
}
