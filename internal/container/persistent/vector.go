package persistent

import (
	"iter"
	"slices"
)

// Vector maps sparse IDs to values. The zero value of T means absent.
type Vector[T comparable] struct {
	pages Pages[[PageSize]T]
}

// Get returns the value of id.
func (v *Vector[T]) Get(id uint32) (value T) {
	if page := v.pages.Get(id); page != nil {
		value = page[id%PageSize]
	}
	return value
}

// HasPage reports whether any ID of the page of id has a value.
func (v *Vector[T]) HasPage(id uint32) bool { return v.pages.Get(id) != nil }

// Set stores the value of id. Storing the zero value deletes it.
func (v *Vector[T]) Set(owner Owner, id uint32, value T) {
	if v.Get(id) == value {
		return
	}
	var zero T
	page := v.pages.Edit(owner, id)
	page[id%PageSize] = value
	if value == zero && *page == [PageSize]T{} {
		v.pages.Delete(owner, id)
	}
}

// All yields the values in ascending order of ID.
func (v *Vector[T]) All() iter.Seq[T] { return v.NotSharedWith(&Vector[T]{}) }

// NotSharedWith yields the values that other does not hold under the same ID.
// If one version derives from the other, the cost is proportional to the edits.
func (v *Vector[T]) NotSharedWith(other *Vector[T]) iter.Seq[T] {
	return func(yield func(T) bool) {
		var zero T
		for firstID, page := range v.pages.NotSharedWith(&other.pages) {
			otherPage := other.pages.Get(firstID)
			for offset, value := range page {
				if value != zero && (otherPage == nil || value != otherPage[offset]) && !yield(value) {
					return
				}
			}
		}
	}
}

// Entries yields each ID with its value, in ascending order of ID.
func (v *Vector[T]) Entries() iter.Seq2[uint32, T] {
	return func(yield func(uint32, T) bool) {
		var zero T
		for firstID, page := range v.pages.All() {
			for offset, value := range page {
				if value != zero && !yield(firstID+uint32(offset), value) {
					return
				}
			}
		}
	}
}

// ListChangedIDs returns the IDs whose values differ from those of other, ascending. It costs as NotSharedWith does.
func (v *Vector[T]) ListChangedIDs(other *Vector[T]) (changedIDs []uint32) {
	for _, versions := range [2][2]*Vector[T]{{v, other}, {other, v}} {
		for firstID, page := range versions[0].pages.NotSharedWith(&versions[1].pages) {
			for offset, value := range page {
				if id := firstID + uint32(offset); value != versions[1].Get(id) {
					changedIDs = append(changedIDs, id)
				}
			}
		}
	}
	slices.Sort(changedIDs)
	return slices.Compact(changedIDs)
}
