package controllers

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxDenialSetBytes bounds the encoded size of denialSets. Past it, the set with the least index is dropped.
const maxDenialSetBytes = 4 << 20

// denialSet is a PermissionSet in searchable form.
type denialSet struct {
	source                        *wirev1.PermissionSet
	identities, services, routers protocol.IDRanges
	// isLifted holds the permissions that a later allow has restored.
	isLifted  map[Access]bool
	expiresAt clock.Instant
}

// denialSets remembers the permissions that broad edits have removed.
type denialSets struct {
	// sets is in ascending order of index.
	sets      []*denialSet
	byteCount int
}

// listAfter returns the sets whose index is greater than index.
func (s *denialSets) listAfter(index uint64) []*denialSet {
	start, _ := slices.BinarySearchFunc(s.sets, index, func(set *denialSet, index uint64) int {
		if set.source.Index <= index {
			return -1
		}
		return 1
	})
	return s.sets[start:]
}

func (s *denialSets) add(now clock.Instant, source *wirev1.PermissionSet) (isNew bool) {
	if slices.ContainsFunc(s.listAfter(source.Index-1), func(set *denialSet) bool { return set.source.EqualVT(source) }) {
		return false
	}
	s.sets = slices.Insert(s.sets, len(s.sets)-len(s.listAfter(source.Index)), &denialSet{
		source: source, identities: protocol.DecodeIDRanges(source.IdentityRanges), services: protocol.DecodeIDRanges(source.ServiceRanges),
		routers: protocol.DecodeIDRanges(source.RouterRanges), isLifted: map[Access]bool{}, expiresAt: now.Add(denialRetention),
	})
	if s.byteCount += source.SizeVT(); s.byteCount > maxDenialSetBytes {
		s.removeSets(func(*denialSet) bool { return s.byteCount > maxDenialSetBytes })
	}
	return true
}

// removeSets visits the sets in ascending order of index.
func (s *denialSets) removeSets(isRemoved func(*denialSet) bool) {
	s.sets = slices.DeleteFunc(s.sets, func(set *denialSet) bool {
		if !isRemoved(set) {
			return false
		}
		s.byteCount -= set.source.SizeVT()
		return true
	})
}

// findPermission returns the part of access that the set denies.
func (s *denialSet) findPermission(access *Access) (permission Access, isDenied bool) {
	if !s.identities.Contains(uint32(access.Identity)) {
		return Access{}, false
	}
	permission.Identity = access.Identity
	switch {
	case s.routers.Contains(uint32(access.Router)):
		permission.Router = access.Router
	case s.source.IsHost == access.IsHost && s.services.Contains(uint32(access.Service)):
		permission.Service = access.Service
	default:
		return Access{}, false
	}
	return permission, !s.isLifted[permission]
}

func (s *denialSets) find(access *Access, allowedIndex uint64) (denial Denial, isDenied bool) {
	for _, set := range s.listAfter(allowedIndex) {
		if permission, isDenied := set.findPermission(access); isDenied {
			return Denial{set.source.Index, permission.Router != 0}, true
		}
	}
	return Denial{}, false
}

func (s *denialSets) lift(access *Access, index uint64) {
	for _, set := range s.sets[:len(s.sets)-len(s.listAfter(index))] {
		if permission, isDenied := set.findPermission(access); isDenied {
			set.isLifted[permission] = true
		}
	}
}

func (s *denialSets) listSaved() (saved []*wirev1.SavedDenial) {
	for _, set := range s.sets {
		saved = append(saved, &wirev1.SavedDenial{Denial: &wirev1.Denial{Permissions: set.source}})
	}
	return saved
}
