package control

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// A controller sends its status every 500 ms. After suspectTimeout it gets
	// no new request, after silenceTimeout it loses its circuits, and after
	// closeTimeout its connection.
	suspectTimeout    = 800 * time.Millisecond
	silenceTimeout    = 1500 * time.Millisecond
	closeTimeout      = 5 * time.Second
	heartbeatInterval = time.Second
	// sampleInterval is the longest time without a latency sample.
	sampleInterval = 5 * time.Second
	// maxBackgroundDelay is how long a release or heartbeat waits to share a request's packet.
	maxBackgroundDelay = 500 * time.Millisecond
	// freshAge is five missed lease renewals.
	freshAge = 5 * time.Second
	// currentAge is well below freshAge. When quorum is lost the survivors turn
	// stale a moment apart, which must not move circuits between them.
	currentAge = 2500 * time.Millisecond
	// requestTimeout is long, because a request on a live connection is late and
	// not lost, and repeating it would lengthen the queue.
	requestTimeout = 30 * time.Second
	// A controller that recovers from silence was only slow. For dampingTime its
	// silence timeouts are dampingFactor times as long.
	dampingTime   = 20 * time.Second
	dampingFactor = 3
	// A controller is congested while it leaves minWindow calls unanswered and
	// the oldest for congestionDelay. It then gets no more, which bounds its queue.
	minWindow       = 2
	congestionDelay = 500 * time.Millisecond
	minHedgeMargin  = 20 * time.Millisecond
	maxHedgeMargin  = 2 * time.Second
)

var limits = wire.Limits{MaxFrameSize: 64 << 20, MaxQueueSize: 16 << 20}

// session is one connection to a controller. Its mutable fields are guarded by Pool.mutex.
type session struct {
	id     ids.Controller
	number uint64
	conn   *wire.Conn
	// preference orders equally near controllers. It is random for each router,
	// which spreads the routers of a region over its controllers.
	preference uint64

	// status is nil until the controller has answered Hello.
	status   *wirev1.Status
	requests map[uint64]pendingRequest
	// outdated says that the controller is stale while another is current.
	outdated bool
	// overdueAt is when a request was last found unanswered in complete silence.
	overdueAt, heartbeatAt clock.Instant
	wasSilent              bool
	dampedUntil            clock.Instant
	// calls holds the request IDs of the calls that may be unanswered, oldest first.
	calls []uint64
	// These are the estimators of RFC 6298, and the least sample.
	smoothedLatency, latencyDeviation, minLatency time.Duration
	// recentDelay follows the latency above minLatency closely, as of sampledAt.
	recentDelay time.Duration
	sampledAt   clock.Instant
}

type pendingRequest struct {
	sentAt clock.Instant
	handle func(*wirev1.ControllerMessage)
	// timed says that the latency is typical of a call.
	timed bool
}

func (s *session) isResponsive(now clock.Instant) bool {
	return s.status.GetReady() && !s.isSilentFor(now, silenceTimeout)
}

func (s *session) isSilentFor(now clock.Instant, timeout time.Duration) bool {
	if now < s.dampedUntil {
		timeout *= dampingFactor
	}
	return now.Sub(s.conn.LastReceived()) >= timeout
}

// updateDamping notices a controller that answers again after being taken for silent.
func (s *session) updateDamping(now clock.Instant) {
	silent := now.Sub(s.conn.LastReceived()) >= silenceTimeout
	if s.wasSilent && !silent {
		s.dampedUntil = now.Add(dampingTime)
	}
	s.wasSilent = silent
}

func (s *session) isCongested(now clock.Instant) bool {
	for ; len(s.calls) > 0; s.calls = s.calls[1:] {
		if oldest, pending := s.requests[s.calls[0]]; pending {
			return len(s.calls) >= minWindow && now.Sub(oldest.sentAt) >= s.minLatency+congestionDelay
		}
	}
	return false
}

func (s *session) isSuspect(now clock.Instant) bool {
	lastReceived := s.conn.LastReceived()
	return lastReceived < s.overdueAt || now.Sub(lastReceived) >= suspectTimeout
}

func (s *session) isFresh() bool { return s.isYoungerThan(freshAge) }

func (s *session) isYoungerThan(limit time.Duration) bool {
	return s.status != nil && s.status.AgeMs >= 0 && s.status.AgeMs < limit.Milliseconds()
}

func (s *session) recordLatency(sample time.Duration) {
	if s.minLatency == 0 {
		s.smoothedLatency, s.latencyDeviation, s.minLatency = sample, sample/8, sample
		return
	}
	if sample < s.minLatency {
		// A lower minimum corrects the estimate of the distance, and says nothing about the spread.
		s.smoothedLatency, s.minLatency = s.smoothedLatency-(s.minLatency-sample), sample
	}
	s.latencyDeviation += ((s.smoothedLatency - sample).Abs() - s.latencyDeviation) / 4
	s.smoothedLatency += (sample - s.smoothedLatency) / 8
	now := clock.ReadProcessClock()
	s.recentDelay, s.sampledAt = (s.estimateQueueing(now)+sample-s.minLatency)/2, now
}

// estimateQueueing halves every second without a sample, so that a controller
// that was avoided for its load is tried again.
func (s *session) estimateQueueing(now clock.Instant) time.Duration {
	return s.recentDelay >> max(now.Sub(s.sampledAt)/time.Second, 0)
}

func (s *session) hedgeDelay() time.Duration {
	margin := s.smoothedLatency - s.minLatency + 4*s.latencyDeviation
	return s.minLatency + min(max(margin, minHedgeMargin), maxHedgeMargin)
}
