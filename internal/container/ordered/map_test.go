package ordered

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMapAgreesWithBuiltInMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var actual Map[int, int]
	expected := map[int]int{}
	for step := range 5000 {
		key := random.IntN(8)
		if random.IntN(2) == 0 {
			actual.Set(key, step)
			expected[key] = step
		} else {
			actual.Delete(key)
			delete(expected, key)
		}
		values := actual.CloneValues()
		slices.Sort(values)
		_, isPresent := expected[key]
		if !slices.Equal(values, slices.Sorted(maps.Values(expected))) || actual.Get(key) != expected[key] || actual.Has(key) != isPresent {
			t.Fatalf("step %d: values=%v, expected %v", step, values, expected)
		}
	}
}
