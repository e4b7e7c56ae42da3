package endpoint

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

func TestResumeDeadlineCountsFromClose(t *testing.T) {
	const now, resumeWithin = 100, 26 * time.Second
	toInstant := func(seconds int) clock.Instant { return clock.Instant(time.Duration(seconds) * time.Second) }
	silenced := &association{expiresAt: toInstant(150), lastSilence: silence{endedAt: toInstant(98), expiresAt: toInstant(110)}}
	for name, testCase := range map[string]struct{ closedAt, expected int }{
		"early in the silence": {60, 110},
		"late in the silence":  {95, 121},
		"after the silence":    {99, 126},
	} {
		actual := silenced.computeResumeDeadline(toInstant(now), toInstant(testCase.closedAt), resumeWithin)
		if actual != toInstant(testCase.expected) {
			t.Errorf("%s: deadline=%s, expected %d s", name, time.Duration(actual), testCase.expected)
		}
	}
}
