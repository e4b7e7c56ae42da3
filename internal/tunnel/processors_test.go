package tunnel

import "testing"

func TestProcessorCountFollowsSteadyLoadWithoutOscillating(t *testing.T) {
	const limit = 3
	count := 1
	for _, step := range []struct {
		demand        float64
		expectedCount int
	}{{0, 1}, {0.7, 1}, {0.9, 2}, {8, 3}, {1, 3}, {0.7, 2}, {0.5, 1}, {8, 3}, {0, 1}} {
		for interval := range 5 {
			count = chooseProcessorCount(count, limit, min(step.demand, float64(count)))
			if interval >= 1 && count != step.expectedCount {
				t.Fatalf("demand=%.1f interval=%d: count = %d, expected %d", step.demand, interval, count, step.expectedCount)
			}
		}
	}
}
