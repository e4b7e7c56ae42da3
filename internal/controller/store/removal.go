package store

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxRemovedSubjects and maxRemovedPermissions bound RemovalsSince. Together they fit a router's table of denials.
	maxRemovedSubjects    = 100_000
	maxRemovedPermissions = 1 << 14
	// maxPermissionSteps and maxSetSteps bound the time of the searches for single permissions and for sets.
	maxPermissionSteps = 1 << 20
	maxSetSteps        = 1 << 23
	// rulesPerStep is the number of a target's rules that take about as long to index as one step.
	rulesPerStep = 8
	// maxSetPairs bounds the pairs of a set and a class of targets that are expanded.
	maxSetPairs = 1 << 24
	// maxListedPermissions is the number of permissions from which a transaction records sets.
	maxListedPermissions = 1 << 10
	// maxRemovedSetBytes bounds the sets of RemovalsSince.
	maxRemovedSetBytes = 2 << 20
)

// Removal is something that a transaction took away. With one ID, that subject was deleted, blocked
// or rekeyed. With Identity and another, the identity lost its permission on that service or router.
type Removal struct {
	Identity ids.Identity
	Service  ids.Service
	Router   ids.Router
	// IsHost says that the permission was to bind Service. Otherwise it was to dial.
	IsHost bool
	// If Set is not nil, the other fields are zero.
	Set *wirev1.PermissionSet
}

// RemovalsSince returns the subjects and then the permissions that were removed after index, each with the
// newest transaction first, and then the sets, each in a slice of its own. A later one may have restored them. The inner slices are shared and immutable.
func (s *Snapshot) RemovalsSince(index uint64) [][]Removal {
	if index < s.EpochStartIndex() {
		index = min(index, s.history.commonIndex)
	}
	subjects, permissions := removalList{capacity: maxRemovedSubjects}, removalList{capacity: maxRemovedPermissions}
	var sets [][]Removal
	var setBytes int
	for entry := range s.history.listSince(index) {
		for position := 0; position < len(entry.sets) && setBytes < maxRemovedSetBytes; position++ {
			sets = append(sets, entry.sets[position:position+1])
			setBytes += entry.sets[position].Set.SizeVT()
		}
		subjects.addRemovals(entry.subjects)
		permissions.addRemovals(entry.permissions)
	}
	return slices.Concat(subjects.batches, permissions.batches, sets)
}

type removalList struct {
	batches [][]Removal
	// capacity is the number of removals that may still be added.
	capacity int
}

func (l *removalList) addRemovals(removals []Removal) {
	if count := min(len(removals), l.capacity); count > 0 {
		l.batches = append(l.batches, removals[:count])
		l.capacity -= count
	}
}

// permissionSearch finds the permissions that identities have in old and lack in current.
type permissionSearch struct {
	old, current *Snapshot
	// narrowed holds, by kind, the objects that have lost an attribute.
	narrowed map[apiv1.Kind][]uint32
	// If classes is not nil, the search considers only their representatives, and fills losses in place of removals.
	classes  map[apiv1.Kind]objectClasses
	losses   map[apiv1.Action]*actionLosses
	removals []Removal
	// stepsLeft is negative once the search has been cut short.
	stepsLeft int
}

// listRemovedPermissions returns single permissions if they are few, and otherwise sets.
func listRemovedPermissions(old, current *Snapshot, narrowed map[apiv1.Kind][]uint32) (permissions, sets []Removal) {
	search := permissionSearch{old: old, current: current, narrowed: narrowed, stepsLeft: maxPermissionSteps}
	if search.comparePolicies() {
		return search.removals, nil
	}
	return nil, listRemovedSets(old, current, narrowed)
}

// comparePolicies reports whether it has found every removal.
func (s *permissionSearch) comparePolicies() bool {
	policies := s.old.policies.rows.All()
	if len(s.narrowed) == 0 {
		policies = s.old.policies.rows.NotSharedWith(&s.current.policies.rows)
	}
	for before := range policies {
		if !s.addSteps(1) {
			break
		}
		s.compareRules(s.old.rules.Rule(before.Id), s.current.rules.Rule(before.Id))
	}
	return s.addSteps(0)
}

// addSteps reports whether the search may continue.
func (s *permissionSearch) addSteps(count int) bool {
	s.stepsLeft -= count
	return s.stepsLeft >= 0 && len(s.removals) < maxListedPermissions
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
	if dropped := s.listDropped(targetKind, &before.Targets, &after.Targets); len(dropped) > 0 && after.Action == before.Action {
		s.checkPairs(before.Action, s.selectOld(apiv1.Kind_KIND_IDENTITY, &before.Identities), dropped)
	}
}

func (s *permissionSearch) selectOld(kind apiv1.Kind, selector *policy.Selector) []uint32 {
	if s.classes != nil {
		return s.selectRepresentatives(kind, selector)
	}
	if len(selector.IDs) == 0 && !s.addSteps(s.old.Count(kind)) {
		return nil
	}
	return s.old.selectIDs(kind, selector)
}

// listDropped returns the objects that before selected, and that still exist but after does not select.
func (s *permissionSearch) listDropped(kind apiv1.Kind, before, after *policy.Selector) []uint32 {
	candidates := s.narrowed[kind]
	if before != after && !after.Covers(before) {
		candidates = s.selectOld(kind, before)
	} else if !s.addSteps(len(candidates)) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(candidates), func(id uint32) bool {
		entity := s.current.findEntity(kind, id)
		return entity.ID == 0 || after.Matches(entity) || !before.Matches(s.old.findEntity(kind, id))
	})
}

func (s *permissionSearch) checkPairs(action apiv1.Action, identities, targets []uint32) {
	if s.classes != nil {
		s.collectLosses(action, identities, targets)
		return
	}
	for _, identity := range identities {
		for _, target := range targets {
			switch {
			case !s.addSteps(1):
				return
			case s.current.allows(action, identity, target):
			case action == apiv1.Action_ACTION_USE_ROUTER:
				s.removals = append(s.removals, Removal{Identity: ids.Identity(identity), Router: ids.Router(target)})
			default:
				s.removals = append(s.removals, Removal{Identity: ids.Identity(identity), Service: ids.Service(target), IsHost: action == apiv1.Action_ACTION_BIND})
			}
		}
	}
}
