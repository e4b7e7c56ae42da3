package policy

import (
	"cmp"
	"slices"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Entity is an identity, a service or a router, as a selector sees it.
type Entity struct {
	ID uint32
	// Sorted, without duplicates.
	Attributes []string
}

// Selector has exactly one field set. Each slice is sorted, without duplicates.
type Selector struct {
	All   bool
	IDs   []uint32
	AnyOf []string
	AllOf []string
}

// Matches reports whether s selects entity.
func (s *Selector) Matches(entity Entity) bool {
	if len(s.AllOf) > 0 {
		return ContainsAll(entity.Attributes, s.AllOf)
	}
	if _, found := slices.BinarySearch(s.IDs, entity.ID); found || s.All {
		return true
	}
	return slices.ContainsFunc(entity.Attributes, func(attribute string) bool {
		_, found := slices.BinarySearch(s.AnyOf, attribute)
		return found
	})
}

// MayMatch reports whether s selects the entity with id, for some attributes.
func (s *Selector) MayMatch(id uint32) bool { return len(s.IDs) == 0 || s.Matches(Entity{ID: id}) }

// Covers reports whether s provably selects everything that other selects.
func (s *Selector) Covers(other *Selector) bool {
	switch {
	case s.All || other.All:
		return s.All
	case len(other.IDs) > 0:
		return ContainsAll(s.IDs, other.IDs)
	case len(other.AnyOf) > 0:
		return ContainsAll(s.AnyOf, other.AnyOf)
	default:
		return s.Matches(Entity{Attributes: other.AllOf})
	}
}

// subtract returns a selector for at least what s selects and other does not, and at most what s selects.
func (s *Selector) subtract(other *Selector) *Selector {
	if other.Covers(s) {
		return &Selector{}
	}
	return &Selector{All: s.All, IDs: Subtract(s.IDs, other.IDs), AnyOf: Subtract(s.AnyOf, other.AnyOf), AllOf: s.AllOf}
}

// Encode returns a message that shares memory with s.
func (s *Selector) Encode() *wirev1.FeedSelector {
	return &wirev1.FeedSelector{All: s.All, Ids: s.IDs, AnyOf: s.AnyOf, AllOf: s.AllOf}
}

// Subtract returns the elements of set that removed lacks. Both are sorted.
func Subtract[T cmp.Ordered](set, removed []T) (remaining []T) {
	for _, element := range set {
		if _, isRemoved := slices.BinarySearch(removed, element); !isRemoved {
			remaining = append(remaining, element)
		}
	}
	return remaining
}

// ContainsAll reports whether subset is a subset of set. Both are sorted, without duplicates.
func ContainsAll[T comparable](set, subset []T) bool {
	for _, element := range set {
		if len(subset) > 0 && element == subset[0] {
			subset = subset[1:]
		}
	}
	return len(subset) == 0
}
