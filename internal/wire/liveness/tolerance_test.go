package liveness

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

func TestToleranceFollowsOnlySharedLateness(t *testing.T) {
	const excess, interval = 200 * time.Millisecond, 5 * time.Millisecond
	for name, testCase := range map[string]struct {
		latePeerCount, answersPerLateAnswer int
		isRaised                            bool
	}{
		"one slow peer":                     {1, 0, false},
		"rare late answers from many peers": {100, 2 * AnswersPerLateAnswer, false},
		"frequent ones from many peers":     {100, AnswersPerLateAnswer / 4, true},
	} {
		t.Run(name, func(t *testing.T) {
			var tolerance Tolerance
			now, nextCountTimes := clock.Instant(time.Hour), make([]clock.Instant, testCase.latePeerCount)
			for index := range 1000 {
				for range testCase.answersPerLateAnswer {
					tolerance.RecordAnswer()
				}
				now = now.Add(interval)
				tolerance.RecordLateAnswer(now, &nextCountTimes[index%len(nextCountTimes)], excess)
			}
			if grace := tolerance.Grace(now); grace > excess != testCase.isRaised || !testCase.isRaised && grace != 0 {
				t.Errorf("grace=%s, expected over %s: %t", grace, excess, testCase.isRaised)
			}
			if grace := tolerance.Grace(now.Add(5 * time.Second)); grace > 50*time.Millisecond {
				t.Errorf("grace=%s 5s after the last late answer, expected at most 50ms", grace)
			}
		})
	}
}
