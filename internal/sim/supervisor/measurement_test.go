package supervisor

import (
	"maps"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
)

// Every shard must read equal scores, so an answer after the freeze may change nothing.
func TestScoresAreFrozenBeforeTheyAreRead(t *testing.T) {
	for _, testCase := range []struct {
		name         string
		awaitedCount int
		timeout      time.Duration
	}{
		{"all children answer", 1, time.Hour},
		{"one child is silent", 2, time.Millisecond},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			board := newMeasurementBoard([]scenario.Fault{{Target: scenario.Target{Pick: scenario.PickBusiest}}})
			board.awaitAnswers(0, testCase.awaitedCount, testCase.timeout)
			board.addScores(process.Measurement{Scores: timeline.Scores{7: 1}})
			first, err := board.waitForScores(t.Context(), 0)
			if err != nil {
				t.Fatal(err)
			}
			first = maps.Clone(first)
			board.addScores(process.Measurement{Scores: timeline.Scores{8: 9}})
			if second, _ := board.waitForScores(t.Context(), 0); !maps.Equal(first, second) {
				t.Errorf("scores changed from %v to %v", first, second)
			}
			if _, err := board.waitForScores(t.Context(), 1); err == nil {
				t.Error("fault index 1 has scores, expected an error")
			}
		})
	}
}
