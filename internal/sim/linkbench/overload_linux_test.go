package linkbench

import (
	"math"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
	"github.com/wirrin-logistics/holdfast/sdk"
)

func TestFindRecoveryTime(t *testing.T) {
	const duration, spacing = 2 * time.Second, 10 * time.Millisecond
	for _, testCase := range []struct {
		name                    string
		missed                  map[time.Duration]outcome
		expected, expectedFirst workload.Milliseconds
	}{
		{"normal at once", nil, 0, 0},
		{"late reply", map[time.Duration]outcome{300 * time.Millisecond: {latency: capacityLatency}}, 500, 500},
		{"failure after a normal second", map[time.Duration]outcome{0: {err: sdk.ErrOverloaded}, 1500 * time.Millisecond: {err: sdk.ErrOverloaded}}, 1750, 250},
		{"failure in the last window", map[time.Duration]outcome{duration - spacing: {err: sdk.ErrOverloaded}}, workload.Milliseconds(math.Inf(1)), 0},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var outcomes []outcome
			for offset := time.Duration(0); offset < duration; offset += spacing {
				result := testCase.missed[offset]
				result.dueAt = time.Unix(0, 0).Add(offset)
				outcomes = append(outcomes, result)
			}
			if actual := findRecoveryTime(outcomes, duration); actual != testCase.expected {
				t.Errorf("recovery_ms=%s, expected %s", actual, testCase.expected)
			}
			if actual := findFirstNormalTime(outcomes, duration); actual != testCase.expectedFirst {
				t.Errorf("first_normal_ms=%s, expected %s", actual, testCase.expectedFirst)
			}
		})
	}
}
