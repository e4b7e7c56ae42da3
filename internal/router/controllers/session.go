package controllers

import (
	"cmp"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/score"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// staleAge is five missed lease renewals.
	staleAge = 5 * time.Second
	// currentAge is well below staleAge. When quorum is lost the survivors turn
	// stale a moment apart, which must not move circuits between them.
	currentAge = staleAge / 2
	// distanceStep is the difference in latency below which two controllers count as equally near.
	distanceStep = 15 * time.Millisecond
	// sampleInterval is the longest time without a latency sample.
	sampleInterval = 10 * time.Second
)

var controlTimers = liveness.Config{
	IdleInterval: protocol.StatusInterval * 3 / 2, MinMargin: protocol.StatusInterval, CloseTimeout: protocol.CloseTimeout,
}

// ReplyHandler receives a request's reply, or nil if the connection ended first.
type ReplyHandler func(now clock.Instant, reply *wirev1.ControllerMessage)

type pendingRequest struct {
	sentAt clock.Instant
	// size is 0 unless the request is a call's.
	size int
	// isTimed says that the request's latency is typical of a call.
	isTimed bool
	handle  ReplyHandler
}

// Session is one connection to a controller.
type Session struct {
	pool     *Pool
	id       ids.Controller
	conn     protocol.Conn
	detector liveness.Detector
	timer    clock.Timer
	// monitor scores the answers to timed requests, and the gaps between statuses.
	monitor score.Monitor
	// issuerKey is that of the controller's certificate.
	issuerKey []byte
	// preference orders equally near controllers. It is random for each router,
	// which spreads the routers of a region over its controllers.
	preference uint64
	requests   ordered.Map[uint64, pendingRequest]
	// pendingSize sums the sizes of requests.
	pendingSize int
	// load is the controller's level for logins.
	load overload.Limit

	// status is nil until the controller has answered Hello.
	status *wirev1.Status
	// readIndex is the greatest ReadIndexReply.index, which may be ahead of status.
	readIndex uint64
	// feedHead is the last that the controller has announced. It is nil if the controller has no feed.
	feedHead *wirev1.FeedHead
	// isTrusted says that the last status was of the router's cluster epoch.
	isTrusted bool
	// held has the configurations and blocks that wait for isTrusted.
	held []*wirev1.ControllerMessage
	// sampledAt is when the latency was last measured, or Hello was sent.
	sampledAt clock.Instant
	// statusAt is when the last status arrived.
	statusAt clock.Instant
	// suspectAt is when the controller was last found silent, or 0. A request from before then measures the outage.
	suspectAt clock.Instant
	// overdueAt is when a call was last found unanswered in complete silence.
	overdueAt clock.Instant
	// behindSince is when the controller was first found to lack an index that
	// another had reported a heartbeat earlier, or 0.
	behindSince clock.Instant
	// offeredIndex is the controller's index when it was last offered the pending blocks.
	offeredIndex uint64
	// isProxied says that conn leads through a neighbor.
	isProxied, isClosed bool
}

// ID returns the controller's ID.
func (s *Session) ID() ids.Controller { return s.id }

// IsResponsive reports whether the controller is connected, ready and not suspected.
func (s *Session) IsResponsive() bool {
	return !s.isClosed && s.status.GetReady() && s.detector.State() == liveness.Alive
}

func (s *Session) getAppliedIndex() uint64 { return max(s.status.GetIndex(), s.readIndex) }

// HasAnswered reports whether the controller has answered Hello.
func (s *Session) HasAnswered() bool { return s.status != nil }

// Send sends a message that has no reply.
func (s *Session) Send(flags protocol.Flags, message *wirev1.RouterMessage) {
	s.conn.SendMessage(protocol.Flow{}, flags, message)
}

// Request sends message in the data class, in order with other such requests.
func (s *Session) Request(now clock.Instant, message *wirev1.RouterMessage, handle ReplyHandler) {
	s.sendRequest(protocol.Flow{}, 0, message, pendingRequest{sentAt: now, handle: handle})
}

func (s *Session) sendRequest(flow protocol.Flow, flags protocol.Flags, message *wirev1.RouterMessage, request pendingRequest) {
	s.pool.lastRequestID++
	message.RequestId, message.FeedIndex = s.pool.lastRequestID, s.pool.Feed.heardIndex
	s.requests.Set(message.RequestId, request)
	s.pendingSize += request.size
	s.conn.SendMessage(flow, flags, message)
}

func (s *Session) handleReply(now clock.Instant, reply *wirev1.ControllerMessage) {
	request := s.requests.Get(reply.RequestId)
	if request.handle == nil {
		return
	}
	s.requests.Delete(reply.RequestId)
	s.pendingSize -= request.size
	if request.isTimed && request.sentAt > s.suspectAt {
		s.detector.Latency.Observe(now.Sub(request.sentAt))
		s.sampledAt = now
	}
	if request.isTimed {
		s.scoreAnswer(now, request.sentAt)
	}
	s.pool.Feed.learnFromReply(now, s, reply)
	request.handle(now, reply)
}

// sendProbe sends a heartbeat that the controller answers.
func (s *Session) sendProbe(now clock.Instant) {
	s.sampledAt = now
	request := pendingRequest{sentAt: now, isTimed: true, handle: func(clock.Instant, *wirev1.ControllerMessage) {}}
	s.sendRequest(protocol.Flow{}, protocol.FlagUrgent, s.pool.newHeartbeat(now), request)
}

// expectAnswer makes the failure detector probe a controller that is silent.
func (s *Session) expectAnswer(now clock.Instant) {
	s.detector.Expect(now)
	s.pool.Timers.ScheduleBy(&s.timer, s.detector.Deadline())
}

// checkLiveness is the session's timer.
func (s *Session) checkLiveness(now clock.Instant) {
	wasResponsive := s.IsResponsive()
	s.detector.Receive(s.conn.LastReceived())
	s.detector.Grace = s.pool.Timers.Lateness.Grace(now)
	if s.detector.Check(now) {
		s.sendProbe(now)
	}
	if s.detector.State() == liveness.Suspect {
		s.suspectAt = now
	}
	if s.detector.State() == liveness.Dead {
		s.pool.Remove(now, s)
		return
	}
	s.pool.Timers.Schedule(&s.timer, s.detector.Deadline())
	if wasResponsive != s.IsResponsive() {
		s.pool.handler.HandleAvailability(now)
	}
}

// isOverdue reports whether the controller has left a call unanswered, or missed a status, in complete silence.
func (s *Session) isOverdue() bool {
	return s.conn.LastReceived() < s.overdueAt || s.detector.IsProbing()
}

// isSampleDue is true at each heartbeat while the latency estimate still holds a queue, or the controller may be slow.
func (s *Session) isSampleDue(now clock.Instant) bool {
	latency := &s.detector.Latency
	isDoubtful := s.monitor.IsAvoided() || s.monitor.NeedsProbes() || latency.Timeout(0) > 2*latency.Minimum()+protocol.StatusInterval/2
	return now.Sub(s.sampledAt) >= sampleInterval || isDoubtful && s.requests.Len() == 0
}

func (s *Session) isYoungerThan(limit time.Duration) bool {
	return s.status != nil && s.status.AgeMs >= 0 && s.status.AgeMs < limit.Milliseconds()
}

// isOutdated reports whether the controller is stale while another is current.
func (s *Session) isOutdated() bool { return s.pool.hasCurrent && !s.isYoungerThan(staleAge) }

// measureDistance returns the latency in units of distanceStep. Within the router's region only queueing counts.
// A slow controller is as far as its late answers make it.
func (s *Session) measureDistance(latency time.Duration) time.Duration {
	if s.monitor.IsAvoided() {
		latency += score.MaxDelay
	}
	if s.status.Region == s.pool.Config().GetRegion() {
		return (latency - s.detector.Latency.Minimum()) / distanceStep
	}
	return 1 + latency/distanceStep
}

// compareKnowledge prefers the controller that is not behind, then the one that is not outdated.
func compareKnowledge(a, b *Session) int {
	return cmp.Or(preferTrue(a.behindSince == 0, b.behindSince == 0), preferTrue(!a.isOutdated(), !b.isOutdated()))
}

// compareDistance prefers the controller with the least distance and queueing.
func compareDistance(a, b *Session) int {
	return cmp.Or(
		cmp.Compare(a.measureDistance(a.detector.Latency.Smoothed()), b.measureDistance(b.detector.Latency.Smoothed())),
		cmp.Compare(a.preference, b.preference),
	)
}

func preferTrue(a, b bool) int { return ordered.CompareBools(b, a) }
