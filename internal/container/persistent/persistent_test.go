package persistent

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

type version struct {
	vector   Vector[string]
	index    NameIndex
	expected map[string]uint32
}

func (v *version) check(t *testing.T, start string) {
	t.Helper()
	var names []string
	v.index.Ascend(start, v.vector.Get, func(id uint32) bool {
		names = append(names, v.vector.Get(id))
		return true
	})
	expectedNames := slices.DeleteFunc(slices.Sorted(maps.Keys(v.expected)), func(name string) bool { return name < start })
	if !slices.Equal(names, expectedNames) {
		t.Fatalf("Ascend(%q) gave %d names, expected %d", start, len(names), len(expectedNames))
	}
	for name, id := range v.expected {
		if found := v.index.Find(name, v.vector.Get); found != id {
			t.Fatalf("Find(%q) = %d, expected %d", name, found, id)
		}
	}
	if id := v.index.Find("5-absent", v.vector.Get); id != 0 {
		t.Fatalf("Find of an absent name = %d", id)
	}
}

func TestEditsLeaveOlderVersionsIntact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	versions := []*version{{expected: map[string]uint32{}}}
	lastID := uint32(0)
	// The tree grows to three levels, empties, and grows again.
	for _, deletePercent := range []int{0, 0, 0, 30, 50, 90, 99, 100, 0, 20} {
		previous, owner := versions[len(versions)-1], NewOwner()
		next := &version{previous.vector, previous.index, maps.Clone(previous.expected)}
		var deleted []string
		for name := range previous.vector.All() {
			if random.IntN(100) < deletePercent {
				next.index.Delete(owner, name, next.vector.Get)
				next.vector.Set(owner, next.expected[name], "")
				delete(next.expected, name)
				deleted = append(deleted, name)
			}
		}
		for range 40 * (100 - deletePercent) {
			lastID += 1 + uint32(random.IntN(3)/2*random.IntN(300))
			// Names share prefixes of many lengths, and some are prefixes of others.
			name := fmt.Sprint(random.IntN(10), "-scanner-"[:random.IntN(10)], random.Uint64()>>random.IntN(64))
			if next.expected[name] != 0 {
				continue
			}
			next.vector.Set(owner, lastID, name)
			next.index.Insert(owner, name, lastID, next.vector.Get)
			next.expected[name] = lastID
		}
		if difference := slices.Collect(previous.vector.NotSharedWith(&next.vector)); !slices.Equal(difference, deleted) {
			t.Fatalf("NotSharedWith gave %d values, expected the %d deleted ones", len(difference), len(deleted))
		}
		versions = append(versions, next)
	}
	for _, next := range versions {
		next.check(t, "")
		next.check(t, "5")
	}
}

func TestVectorHoldsExtremeIDs(t *testing.T) {
	var vector Vector[uint32]
	owner, expected := NewOwner(), []uint32{1, upperSpan - 1, upperSpan, math.MaxUint32}
	for _, id := range expected {
		vector.Set(owner, id, id)
	}
	if values := slices.Collect(vector.All()); !slices.Equal(values, expected) {
		t.Errorf("All = %v, expected %v", values, expected)
	}
}
