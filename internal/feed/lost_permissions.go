package feed

import (
	"fmt"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A lostPermissions has at most maxPermissionSetCount sets, and each of their lists at most maxPermissionRanges ranges.
// Past either limit it holds a superset.
const (
	maxPermissionSetCount = 128
	maxPermissionRanges   = 1024
)

// permissionSet says that each of identities has lost action on each of targets.
type permissionSet struct {
	action              apiv1.Action
	identities, targets idRanges
}

// lostPermissions is a union of sets.
type lostPermissions []permissionSet

func decodePermissionSet(encoded *wirev1.PermissionSet) permissionSet {
	set := permissionSet{apiv1.Action_ACTION_DIAL, decodeRanges(encoded.IdentityRanges), decodeRanges(encoded.ServiceRanges)}
	if len(encoded.RouterRanges) > 0 {
		set.action, set.targets = apiv1.Action_ACTION_USE_ROUTER, decodeRanges(encoded.RouterRanges)
	} else if encoded.IsHost {
		set.action = apiv1.Action_ACTION_BIND
	}
	return set
}

func (l lostPermissions) encode() (sets []*wirev1.PermissionSet) {
	for _, set := range l {
		encoded := &wirev1.PermissionSet{IdentityRanges: set.identities.encode(), IsHost: set.action == apiv1.Action_ACTION_BIND}
		if set.action == apiv1.Action_ACTION_USE_ROUTER {
			encoded.RouterRanges = set.targets.encode()
		} else {
			encoded.ServiceRanges = set.targets.encode()
		}
		sets = append(sets, encoded)
	}
	return sets
}

// addSets returns the union of l and sets.
func (l lostPermissions) addSets(sets []*wirev1.PermissionSet) lostPermissions {
	if len(sets) == 0 {
		return l
	}
	var added lostPermissions
	for _, encoded := range sets {
		added = append(added, decodePermissionSet(encoded))
	}
	// Each controller announces the same sets. Compacted alone, they equal those that l has from another.
	l = append(l, added.compact()...).compact()
	if len(l) > maxPermissionSetCount {
		l = l.joinSets(func(permissionSet) idRanges { return nil })
	}
	return l
}

// compact returns the same permissions in fewer sets.
func (l lostPermissions) compact() lostPermissions {
	byTargets := l.joinSets(func(set permissionSet) idRanges { return set.targets })
	return byTargets.joinSets(func(set permissionSet) idRanges { return set.identities })
}

// joinSets joins the sets that have the same action and the same key.
func (l lostPermissions) joinSets(selectKey func(permissionSet) idRanges) (joined lostPermissions) {
	indexByKey := map[string]int{}
	for _, set := range l {
		key := fmt.Sprint(set.action, selectKey(set))
		if _, isPresent := indexByKey[key]; !isPresent {
			indexByKey[key], joined = len(joined), append(joined, permissionSet{action: set.action})
		}
		union := &joined[indexByKey[key]]
		union.identities, union.targets = append(union.identities, set.identities...), append(union.targets, set.targets...)
	}
	for index, union := range joined {
		joined[index] = permissionSet{union.action, union.identities.cover(maxPermissionRanges), union.targets.cover(maxPermissionRanges)}
	}
	return joined
}

func (l lostPermissions) contains(action apiv1.Action, identityID, targetID uint32) bool {
	return slices.ContainsFunc(l, func(set permissionSet) bool {
		return set.action == action && set.identities.contains(identityID) && set.targets.contains(targetID)
	})
}

// concernsAccess reports whether l has a permission that access needs.
func (l lostPermissions) concernsAccess(access *policy.Access) bool {
	concernsParty := func(action apiv1.Action, party policy.Party, routerID uint32) bool {
		return l.contains(action, uint32(party.ID), uint32(access.Service)) || l.contains(apiv1.Action_ACTION_USE_ROUTER, uint32(party.ID), routerID)
	}
	return concernsParty(apiv1.Action_ACTION_DIAL, access.Client, uint32(access.Ingress)) ||
		concernsParty(apiv1.Action_ACTION_BIND, access.Host, uint32(access.Egress))
}
