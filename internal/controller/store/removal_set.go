package store

import (
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/policy"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxSetRangeCount bounds each list of a PermissionSet, so that a status can carry a part of a large removal.
const maxSetRangeCount = 1024

var allActions = [...]apiv1.Action{apiv1.Action_ACTION_DIAL, apiv1.Action_ACTION_BIND, apiv1.Action_ACTION_USE_ROUTER}

// objectClasses groups the objects of one kind that both states hold. Those of a class have
// equal attributes and the same rules name them, so their permissions are equal.
type objectClasses struct {
	// representatives has the first ID of each class, and keys members, which are indexes into allIDs. All lists are ascending.
	allIDs, representatives []uint32
	members                 map[uint32][]uint32
}

func classifyObjects(old, current *Snapshot, kind apiv1.Kind) objectClasses {
	classes, firstIDs := objectClasses{members: map[uint32][]uint32{}}, map[string]uint32{}
	var key []byte
	for id := range old.findTable(kind).allIDs() {
		if current.findEntity(kind, id).ID == 0 {
			continue
		}
		key = current.appendClassKey(old.appendClassKey(key[:0], kind, id), kind, id)
		firstID, isKnown := firstIDs[string(key)]
		if !isKnown {
			firstID, firstIDs[string(key)] = id, id
			classes.representatives = append(classes.representatives, id)
		}
		classes.members[firstID] = append(classes.members[firstID], uint32(len(classes.allIDs)))
		classes.allIDs = append(classes.allIDs, id)
	}
	return classes
}

// appendClassKey appends everything that decides the permissions of an object. No attribute has a zero byte, and no rule has ID 0.
func (s *Snapshot) appendClassKey(key []byte, kind apiv1.Kind, id uint32) []byte {
	side := policy.TargetSide
	if kind == apiv1.Kind_KIND_IDENTITY {
		_, row := s.identities.findRow(id)
		side, key = policy.IdentitySide, append(key, byte(row.flags&flagBlocked))
	}
	for _, attribute := range s.findEntity(kind, id).Attributes {
		key = append(append(key, attribute...), 0)
	}
	key = append(key, 0)
	for _, action := range allActions {
		if side == policy.IdentitySide || getTargetKind(action) == kind {
			for _, ruleID := range s.rules.FindRulesNaming(action, side, id) {
				key = binary.AppendUvarint(key, uint64(ruleID))
			}
		}
	}
	return append(key, 0)
}

// expandRepresentatives returns the members of their classes, in ascending order.
// It reuses the memory of members.
func (c objectClasses) expandRepresentatives(members, representatives []uint32) []uint32 {
	members = members[:0]
	for _, id := range representatives {
		members = append(members, c.members[id]...)
	}
	sortIndexes(members, len(c.allIDs))
	for position, index := range members {
		members[position] = c.allIDs[index]
	}
	return members
}

// sortIndexes sorts distinct indexes below limit. It takes linear time if they are dense, because the log waits for thousands of such sorts.
func sortIndexes(indexes []uint32, limit int) {
	wordCount := limit/64 + 1
	if len(indexes) < wordCount {
		slices.Sort(indexes)
		return
	}
	words := make([]uint64, wordCount)
	for _, index := range indexes {
		words[index/64] |= 1 << (index % 64)
	}
	sorted := indexes[:0]
	for wordIndex, word := range words {
		for ; word != 0; word &= word - 1 {
			sorted = append(sorted, uint32(wordIndex*64+bits.TrailingZeros64(word)))
		}
	}
}

func (s *permissionSearch) selectRepresentatives(kind apiv1.Kind, selector *policy.Selector) (selected []uint32) {
	classes := s.classes[kind]
	candidates := classes.representatives
	if len(selector.IDs) > 0 {
		candidates = selector.IDs
	}
	if !s.addSteps(len(candidates)) {
		return nil
	}
	for _, id := range candidates {
		if selector.Matches(s.old.findEntity(kind, id)) && classes.members[id] != nil {
			selected = append(selected, id)
		}
	}
	return selected
}

// listRemovedSets searches with one object of each class, so its cost does not grow with the size of the classes.
func listRemovedSets(old, current *Snapshot, narrowed map[apiv1.Kind][]uint32) (sets []Removal) {
	search := permissionSearch{
		old: old, current: current, narrowed: map[apiv1.Kind][]uint32{}, classes: map[apiv1.Kind]objectClasses{},
		losses: map[apiv1.Action]*actionLosses{}, stepsLeft: maxSetSteps,
	}
	for _, kind := range []apiv1.Kind{apiv1.Kind_KIND_IDENTITY, apiv1.Kind_KIND_SERVICE, apiv1.Kind_KIND_ROUTER} {
		search.classes[kind] = classifyObjects(old, current, kind)
		if narrowed[kind] != nil {
			search.narrowed[kind] = slices.DeleteFunc(slices.Clone(narrowed[kind]), func(id uint32) bool { return search.classes[kind].members[id] == nil })
		}
	}
	search.comparePolicies()
	var pairCount, byteCount int
	var identities, targets []uint32
	for _, action := range allActions {
		for _, loss := range search.losses[action].groupIdentities() {
			targetClasses := loss.targets.ListIDs()
			// RemovalsSince returns no set beyond maxRemovedSetBytes.
			if pairCount += len(targetClasses); pairCount > maxSetPairs || byteCount >= maxRemovedSetBytes {
				return sets
			}
			identities = search.classes[apiv1.Kind_KIND_IDENTITY].expandRepresentatives(identities, loss.identities)
			targets = search.classes[getTargetKind(action)].expandRepresentatives(targets, targetClasses)
			previousCount := len(sets)
			sets = appendSets(sets, current.index, action, identities, targets)
			byteCount += measureSets(sets[previousCount:])
		}
	}
	return sets
}

// actionLosses holds the representatives of the targets on which each class of identities has lost one action.
type actionLosses struct {
	grants            *policy.Grants
	targetsByIdentity map[uint32]policy.TargetSet
}

// collectLosses records those of targets on which each of identities no longer has action.
func (s *permissionSearch) collectLosses(action apiv1.Action, identities, targets []uint32) {
	losses, targetKind := s.losses[action], getTargetKind(action)
	if losses == nil {
		losses = &actionLosses{s.current.rules.NewGrants(action), map[uint32]policy.TargetSet{}}
		s.losses[action] = losses
		for _, id := range s.classes[targetKind].representatives {
			if !s.addSteps(losses.grants.AddTarget(s.current.findEntity(targetKind, id)) / rulesPerStep) {
				return
			}
		}
	}
	candidates := policy.NewTargetSet(targets)
	for _, id := range identities {
		lost, wordCount := candidates, 0
		if identity, isActive := s.current.identities.findEntity(id); isActive {
			lost, wordCount = losses.grants.SelectDenied(identity, candidates)
		}
		lost = lost.Union(losses.targetsByIdentity[id])
		if !s.addSteps(1 + wordCount + lost.CountWords()) {
			return
		}
		losses.targetsByIdentity[id] = lost
	}
}

// sharedLoss says that each of identities has lost each of targets.
type sharedLoss struct {
	identities []uint32
	targets    policy.TargetSet
}

// groupIdentities joins the identities that have lost the same targets. l may be nil.
func (l *actionLosses) groupIdentities() (losses []*sharedLoss) {
	if l == nil {
		return nil
	}
	byTargets := map[string]*sharedLoss{}
	for _, identity := range slices.Sorted(maps.Keys(l.targetsByIdentity)) {
		targets := l.targetsByIdentity[identity]
		key := targets.EncodeKey()
		if key == "" {
			continue
		}
		if byTargets[key] == nil {
			byTargets[key] = &sharedLoss{targets: targets}
			losses = append(losses, byTargets[key])
		}
		byTargets[key].identities = append(byTargets[key].identities, identity)
	}
	return losses
}

func appendSets(sets []Removal, index uint64, action apiv1.Action, identities, targets []uint32) []Removal {
	targetParts := protocol.EncodeIDRanges(targets, maxSetRangeCount)
	for _, identityRanges := range protocol.EncodeIDRanges(identities, maxSetRangeCount) {
		for _, targetRanges := range targetParts {
			set := &wirev1.PermissionSet{Index: index, IdentityRanges: identityRanges, ServiceRanges: targetRanges, IsHost: action == apiv1.Action_ACTION_BIND}
			if action == apiv1.Action_ACTION_USE_ROUTER {
				set.ServiceRanges, set.RouterRanges = nil, targetRanges
			}
			sets = append(sets, Removal{Set: set})
		}
	}
	return sets
}

func measureSets(sets []Removal) (byteCount int) {
	for _, removal := range sets {
		byteCount += removal.Set.SizeVT()
	}
	return byteCount
}
