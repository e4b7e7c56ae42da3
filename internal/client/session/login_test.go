package session

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestComputeRefreshDelay(t *testing.T) {
	s := &Session{Loop: reconcile.NewLoop(reconcile.Environment{Random: rand.New(rand.NewPCG(1, 1))}, nil)}
	for _, testCase := range []struct {
		name             string
		limit, age       time.Duration
		earliest, latest time.Duration
	}{
		{"healthy refreshes before half of the lifetime", 10 * time.Minute, time.Second, 210 * time.Second, 288 * time.Second},
		{"degraded refreshes in minutes 7 to 9.5", 10 * time.Minute, 6 * time.Minute, time.Minute, 210 * time.Second},
		{"degraded refreshes early only once", 10 * time.Minute, 7 * time.Minute, 210 * time.Second, 288 * time.Second},
		{"healthy with short limits", 5 * time.Second, time.Second, 1750 * time.Millisecond, 2400 * time.Millisecond},
		{"degraded with short limits", 5 * time.Second, 3 * time.Second, 500 * time.Millisecond, 1750 * time.Millisecond},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			limit := uint32(testCase.limit.Milliseconds())
			reply := &wirev1.LoginReply{LifetimeMs: limit, LeaseLimitMs: limit, LeaseAgeMs: uint32(testCase.age.Milliseconds())}
			least, greatest := time.Hour, time.Duration(0)
			for range 1000 {
				delay := s.computeRefreshDelay(reply)
				least = min(least, delay)
				greatest = max(greatest, delay)
			}
			if least < testCase.earliest || greatest > testCase.latest || greatest-least < (testCase.latest-testCase.earliest)*9/10 {
				t.Errorf("delays span %s to %s, expected %s to %s", least, greatest, testCase.earliest, testCase.latest)
			}
		})
	}
}
