package fairtable

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestFloodDisplacesOnlyItsOwnEntries(t *testing.T) {
	table := New[string, int, int](4)
	table.Add("scanner", -1, -1)
	for key := range 100 {
		table.Add("flood", key, key)
	}
	if keys := slices.Sorted(maps.Keys(maps.Collect(table.All()))); !slices.Equal(keys, []int{-1, 97, 98, 99}) {
		t.Errorf("keys = %v, expected the scanner's and the flood's newest three", keys)
	}
}

func TestEvictionMatchesLinearSearch(t *testing.T) {
	const limit = 12
	type modelEntry struct{ source, key int }
	// model is in order of use.
	var model []modelEntry
	table, random := New[int, int, int](limit), rand.New(rand.NewPCG(1, 2))
	for step := range 20000 {
		current := modelEntry{random.IntN(1 + step%20), random.IntN(40)}
		index := slices.IndexFunc(model, func(candidate modelEntry) bool { return candidate.key == current.key })
		if _, found := table.Get(current.key); found != (index >= 0) || table.Len() != len(model) {
			t.Fatalf("step=%d: key=%d found=%t, Len = %d, model = %v", step, current.key, found, table.Len(), model)
		}
		var previous []modelEntry
		if index >= 0 {
			previous = []modelEntry{model[index]}
			model = slices.Delete(model, index, index+1)
		}
		switch random.IntN(4) {
		case 0:
			table.Remove(current.key)
		case 1:
			table.Touch(current.key)
			model = append(model, previous...)
		default:
			evicted, didEvict := table.Add(current.source, current.key, current.key)
			if model = append(model, current); didEvict != (len(model) > limit) {
				t.Fatalf("step=%d: didEvict=%t with %d entries", step, didEvict, len(model))
			}
			if !didEvict {
				continue
			}
			counts := map[int]int{}
			for _, candidate := range model {
				counts[candidate.source]++
			}
			maxCount := slices.Max(slices.Collect(maps.Values(counts)))
			index = slices.IndexFunc(model, func(candidate modelEntry) bool { return counts[candidate.source] == maxCount })
			if evicted != model[index].key {
				t.Fatalf("step=%d: evicted key=%d, expected %d of %v", step, evicted, model[index].key, model)
			}
			model = slices.Delete(model, index, index+1)
		}
	}
}
