package apiclient

import (
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/score"
)

// slowHandicap is the time after a request's probes in which a slow controller does not get the request, although it has answered first.
const slowHandicap = score.MaxDelay / 2

// speed scores the probes of one controller. A controller that stalls often answers a probe, and then stalls with the request.
type speed struct {
	// mutex is a leaf.
	mutex   sync.Mutex
	monitor score.Monitor
}

func (s *speed) recordProbe(answer *probeAnswer, roundTrip time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.monitor.RecordProbe(answer.receivedAt, answer.sentAt, roundTrip)
}

func (s *speed) isSlow() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.monitor.IsAvoided()
}

// selectHandicap is 0 unless the controller is slow, and another of endpoints that is not has been heard recently.
func (e *endpoint) selectHandicap(endpoints []*endpoint) time.Duration {
	now := clock.ReadProcessClock()
	isAlternative := func(other *endpoint) bool {
		receivedAt := clock.Instant(other.lastReceived.Load())
		return receivedAt != 0 && now.Sub(receivedAt) < connectionTimeout && !other.speed.isSlow()
	}
	if e.speed.isSlow() && slices.ContainsFunc(endpoints, isAlternative) {
		return slowHandicap
	}
	return 0
}
