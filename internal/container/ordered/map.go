// Package ordered provides a map whose order of iteration depends only on the
// calls made, as a deterministic state machine needs.
package ordered

import "slices"

// Map is not safe for concurrent use. The zero value is empty.
type Map[Key comparable, Value any] struct {
	// indexes maps each key to its index in keys and values.
	indexes map[Key]int32
	keys    []Key
	values  []Value
}

// Len returns the number of entries.
func (m *Map[Key, Value]) Len() int { return len(m.keys) }

// Has reports whether key has an entry.
func (m *Map[Key, Value]) Has(key Key) bool {
	_, found := m.indexes[key]
	return found
}

// Get returns the value of key, or the zero value.
func (m *Map[Key, Value]) Get(key Key) (value Value) {
	if index, found := m.indexes[key]; found {
		value = m.values[index]
	}
	return value
}

// Set adds or replaces the entry of key.
func (m *Map[Key, Value]) Set(key Key, value Value) {
	if index, found := m.indexes[key]; found {
		m.values[index] = value
		return
	}
	if m.indexes == nil {
		m.indexes = map[Key]int32{}
	}
	m.indexes[key] = int32(len(m.keys))
	m.keys = append(m.keys, key)
	m.values = append(m.values, value)
}

// Delete removes the entry of key, if there is one. The last entry takes its index.
func (m *Map[Key, Value]) Delete(key Key) {
	index, found := m.indexes[key]
	if !found {
		return
	}
	last := len(m.keys) - 1
	if last == 0 {
		*m = Map[Key, Value]{}
		return
	}
	m.keys[index] = m.keys[last]
	m.values[index] = m.values[last]
	m.indexes[m.keys[index]] = index
	delete(m.indexes, key)
	m.keys = slices.Delete(m.keys, last, last+1)
	m.values = slices.Delete(m.values, last, last+1)
}

// Values returns the values. The result is valid until the next Set or Delete.
func (m *Map[Key, Value]) Values() []Value { return m.values }

// Keys is Values for the keys, which have the same order.
func (m *Map[Key, Value]) Keys() []Key { return m.keys }

// Select returns a new slice of the values for which isSelected is true, so that
// the caller may change the map while it iterates.
func (m *Map[Key, Value]) Select(isSelected func(Value) bool) []Value {
	var selected []Value
	for _, value := range m.values {
		if isSelected(value) {
			selected = append(selected, value)
		}
	}
	return selected
}

// CloneValues returns a copy of Values.
func (m *Map[Key, Value]) CloneValues() []Value { return slices.Clone(m.values) }
