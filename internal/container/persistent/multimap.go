package persistent

import "slices"

// MultiMap maps sparse IDs to sets of IDs. An edit copies each set that it changes, once.
type MultiMap struct {
	sets Vector[*node[[]uint32]]
}

// Get returns the members of the set of id, ascending. The caller must not modify them.
func (m *MultiMap) Get(id uint32) []uint32 {
	if set := m.sets.Get(id); set != nil {
		return set.value
	}
	return nil
}

// Add adds member to the set of id.
func (m *MultiMap) Add(owner Owner, id, member uint32) {
	if index, isFound := slices.BinarySearch(m.Get(id), member); !isFound {
		set := m.editSet(owner, id)
		*set = slices.Insert(*set, index, member)
	}
}

// Remove removes member from the set of id.
func (m *MultiMap) Remove(owner Owner, id, member uint32) {
	if index, isFound := slices.BinarySearch(m.Get(id), member); isFound {
		set := m.editSet(owner, id)
		if *set = slices.Delete(*set, index, index+1); len(*set) == 0 {
			m.sets.Set(owner, id, nil)
		}
	}
}

func (m *MultiMap) editSet(owner Owner, id uint32) *[]uint32 {
	if set := m.sets.Get(id); set == nil || set.owner != owner {
		m.sets.Set(owner, id, &node[[]uint32]{value: slices.Clone(m.Get(id)), owner: owner})
	}
	return &m.sets.Get(id).value
}
