package sdk

import (
	"testing"
	"time"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestComputeRefreshDelay(t *testing.T) {
	for _, testCase := range []struct {
		name                 string
		limit, age           time.Duration
		earliest, latestTime time.Duration
	}{
		{"healthy", 10 * time.Minute, time.Second, 5 * time.Minute, 8 * time.Minute},
		{"degraded refreshes in minutes 7 to 9.5", 10 * time.Minute, 6 * time.Minute, time.Minute, 210 * time.Second},
		{"degraded refreshes only once more", 10 * time.Minute, 7 * time.Minute, 5 * time.Minute, 8 * time.Minute},
		{"healthy with short limits", 5 * time.Second, time.Second, 2500 * time.Millisecond, 4 * time.Second},
		{"degraded with short limits", 5 * time.Second, 3 * time.Second, 500 * time.Millisecond, 1750 * time.Millisecond},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			limit := uint32(testCase.limit.Milliseconds())
			reply := &wirev1.LoginReply{LifetimeMs: limit, LeaseLimitMs: limit, LeaseAgeMs: uint32(testCase.age.Milliseconds())}
			least, greatest := time.Hour, time.Duration(0)
			for range 1000 {
				delay := computeRefreshDelay(reply)
				least, greatest = min(least, delay), max(greatest, delay)
			}
			if least < testCase.earliest || greatest > testCase.latestTime || greatest-least < (testCase.latestTime-testCase.earliest)*9/10 {
				t.Errorf("delays span %s to %s, expected %s to %s", least, greatest, testCase.earliest, testCase.latestTime)
			}
		})
	}
}
