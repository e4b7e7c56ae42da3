package store

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// MaxLostPermissionCount bounds ListLostPermissions, so that its result fits a router's table of denials.
	MaxLostPermissionCount = 1 << 14
	// maxSearchStepCount bounds its time.
	maxSearchStepCount = 1 << 19
)

// permissionSearch finds the permissions that identities have in old and lack in current.
type permissionSearch struct {
	old, current *Snapshot
	// narrowed holds, by kind, the objects that have lost an attribute.
	narrowed           map[apiv1.Kind][]uint32
	removals           []Removal
	remainingStepCount int
}

// ListLostPermissions returns the permissions that old grants and s does not, as far as the limits allow.
// It is only for routers of v0.4.1, which have no feed. Its cost is not in proportion to an edit, so Apply must not call it.
func (s *Snapshot) ListLostPermissions(old *Snapshot) []Removal {
	search := permissionSearch{old: old, current: s, narrowed: map[apiv1.Kind][]uint32{}, remainingStepCount: maxSearchStepCount}
	search.findNarrowed()
	policies := old.policies.rows.All()
	if len(search.narrowed) == 0 {
		policies = old.policies.rows.NotSharedWith(&s.policies.rows)
	}
	for before := range policies {
		if !search.spendSteps(1) {
			break
		}
		search.compareRules(old.rules.Rule(before.Id), s.rules.Rule(before.Id))
	}
	return search.removals
}

// spendSteps reports whether the search may continue.
func (s *permissionSearch) spendSteps(count int) bool {
	s.remainingStepCount -= count
	return s.remainingStepCount >= 0 && len(s.removals) < MaxLostPermissionCount
}

func (s *permissionSearch) findNarrowed() {
	compareAttributes := func(kind apiv1.Kind, id uint32) {
		after := s.current.findEntity(kind, id)
		if after.ID != 0 && !policy.ContainsAll(after.Attributes, s.old.findEntity(kind, id).Attributes) {
			s.narrowed[kind] = append(s.narrowed[kind], id)
		}
	}
	for before := range s.old.routers.rows.NotSharedWith(&s.current.routers.rows) {
		compareAttributes(apiv1.Kind_KIND_ROUTER, before.Id)
	}
	for before := range s.old.services.rows.NotSharedWith(&s.current.services.rows) {
		compareAttributes(apiv1.Kind_KIND_SERVICE, before.Id)
	}
	for firstID, page := range s.old.identities.pages.NotSharedWith(&s.current.identities.pages) {
		if !s.spendSteps(len(page.rows)) {
			return
		}
		for offset := range page.rows {
			compareAttributes(apiv1.Kind_KIND_IDENTITY, firstID+uint32(offset))
		}
	}
}

// compareRules takes nil for a rule that was deleted.
func (s *permissionSearch) compareRules(before, after *policy.Rule) {
	if after == nil || after.Action != before.Action {
		after = &policy.Rule{}
	}
	targetKind := getTargetKind(before.Action)
	if dropped := s.listDropped(apiv1.Kind_KIND_IDENTITY, &before.Identities, &after.Identities); len(dropped) > 0 {
		s.checkPairs(before.Action, dropped, s.selectOld(targetKind, &before.Targets))
	}
	if after.Action != before.Action {
		return
	}
	if dropped := s.listDropped(targetKind, &before.Targets, &after.Targets); len(dropped) > 0 {
		s.checkPairs(before.Action, s.selectOld(apiv1.Kind_KIND_IDENTITY, &before.Identities), dropped)
	}
}

func (s *permissionSearch) selectOld(kind apiv1.Kind, selector *policy.Selector) []uint32 {
	if len(selector.IDs) == 0 && !s.spendSteps(s.old.Count(kind)) {
		return nil
	}
	return s.old.selectIDs(kind, selector)
}

// listDropped returns the objects that before selected, and that still exist but after does not select.
func (s *permissionSearch) listDropped(kind apiv1.Kind, before, after *policy.Selector) []uint32 {
	candidates := s.narrowed[kind]
	if before != after && !after.Covers(before) {
		candidates = s.selectOld(kind, before)
	} else if !s.spendSteps(len(candidates)) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(candidates), func(id uint32) bool {
		entity := s.current.findEntity(kind, id)
		return entity.ID == 0 || after.Matches(entity) || !before.Matches(s.old.findEntity(kind, id))
	})
}

func (s *permissionSearch) checkPairs(action apiv1.Action, identities, targets []uint32) {
	for _, identity := range identities {
		for _, target := range targets {
			switch {
			case !s.spendSteps(1):
				return
			case s.current.allows(action, identity, target), s.isDeleted(action, identity, target):
			case action == apiv1.Action_ACTION_USE_ROUTER:
				s.removals = append(s.removals, Removal{Identity: ids.Identity(identity), Router: ids.Router(target)})
			default:
				isHost := action == apiv1.Action_ACTION_BIND
				s.removals = append(s.removals, Removal{Identity: ids.Identity(identity), Service: ids.Service(target), IsHost: isHost})
			}
		}
	}
}

// isDeleted reports whether RemovalsSince names one side of a permission, which covers it.
func (s *permissionSearch) isDeleted(action apiv1.Action, identity, target uint32) bool {
	return s.current.identities.findName(identity) == "" || s.current.findEntity(getTargetKind(action), target).ID == 0
}
