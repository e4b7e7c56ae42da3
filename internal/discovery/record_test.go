package discovery

import "testing"

func TestMerge(t *testing.T) {
	held := &Record{Incarnation: 1, Version: 5, IsDraining: true, Liveness: Live}
	for name, testCase := range map[string]struct{ relayed, expected *Record }{
		"greater version from a controller that no longer hears the egress": {
			&Record{Incarnation: 1, Version: 6, IsUnheard: true}, &Record{Incarnation: 1, Version: 6, IsUnheard: true, Liveness: Live},
		},
		"lesser version on a live connection":  {&Record{Incarnation: 1, Version: 4, Liveness: Live}, held},
		"withdrawal from before the record":    {&Record{Incarnation: 1, Version: 4, IsWithdrawn: true}, held},
		"controller that never had the egress": {&Record{IsWithdrawn: true, IsUnheard: true}, held},
		"withdrawal keeps the last state": {
			&Record{Incarnation: 1, Version: 9, IsWithdrawn: true}, &Record{Incarnation: 1, Version: 9, IsWithdrawn: true, IsDraining: true, Liveness: Live},
		},
		"other incarnation on a live connection": {
			&Record{Incarnation: 2, Version: 1, Liveness: Live}, &Record{Incarnation: 2, Version: 1, Liveness: Live},
		},
		"loss of another incarnation": {&Record{Incarnation: 2, Version: 9, IsUnheard: true, Liveness: Lost}, held},
		"loss of the incarnation": {
			&Record{Incarnation: 1, Version: 4, IsUnheard: true, Liveness: Lost}, &Record{Incarnation: 1, Version: 5, IsDraining: true, Liveness: Lost},
		},
	} {
		if merged := Merge(held, testCase.relayed); !merged.EqualVT(testCase.expected) {
			t.Errorf("%s: merged=%v, expected %v", name, merged, testCase.expected)
		}
	}
}
