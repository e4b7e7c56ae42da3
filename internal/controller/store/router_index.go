package store

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// RouterIndex holds the routers that each use_router policy selects.
type RouterIndex struct {
	snapshot *Snapshot
	byRule   map[uint32][]ids.Router
}

// NewRouterIndex is for a caller that would otherwise check every router for many identities.
func (s *Snapshot) NewRouterIndex() RouterIndex {
	index := RouterIndex{snapshot: s, byRule: map[uint32][]ids.Router{}}
	for router := range s.Routers() {
		for _, rule := range s.rules.FindRules(apiv1.Action_ACTION_USE_ROUTER, policy.TargetSide, s.findEntity(apiv1.Kind_KIND_ROUTER, router.Id)) {
			index.byRule[rule] = append(index.byRule[rule], ids.Router(router.Id))
		}
	}
	return index
}

// ListUsableRouters returns a new sorted slice of the routers that policies let identity use.
func (x RouterIndex) ListUsableRouters(identity ids.Identity) (routers []ids.Router) {
	entity := x.snapshot.findEntity(apiv1.Kind_KIND_IDENTITY, uint32(identity))
	for _, rule := range x.snapshot.rules.FindRules(apiv1.Action_ACTION_USE_ROUTER, policy.IdentitySide, entity) {
		routers = append(routers, x.byRule[rule]...)
	}
	slices.Sort(routers)
	return slices.Compact(routers)
}

// HasRouterPolicy reports whether a use_router policy selects router.
func (s *Snapshot) HasRouterPolicy(router ids.Router) bool {
	return len(s.rules.FindRules(apiv1.Action_ACTION_USE_ROUTER, policy.TargetSide, s.findEntity(apiv1.Kind_KIND_ROUTER, uint32(router)))) > 0
}

// ListRouterSelectors returns the router selectors of the use_router policies that select identity, and the routers that they name.
func (s *Snapshot) ListRouterSelectors(identity ids.Identity) (selectors []*apiv1.Selector, named []ids.Router) {
	for _, rule := range s.rules.FindRules(apiv1.Action_ACTION_USE_ROUTER, policy.IdentitySide, s.findEntity(apiv1.Kind_KIND_IDENTITY, uint32(identity))) {
		if selector := s.policies.rows.Get(rule).GetRouters(); selector != nil {
			selectors = append(selectors, selector)
			for _, name := range selector.Names {
				named = append(named, ids.Router(s.routers.findID(name)))
			}
		}
	}
	return selectors, named
}
