package controllers

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// scoreAnswer follows the reply to a timed request from sentAt.
func (s *Session) scoreAnswer(now, sentAt clock.Instant) {
	s.scoreLatency(now, sentAt, s.detector.Latency.Minimum())
}

// scoreStatus counts a late status, which is the only sample of a controller that gets no calls.
// One that is in time proves little, since it leaves when the controller runs.
func (s *Session) scoreStatus(now clock.Instant) {
	dueAt := s.statusAt.Add(protocol.StatusInterval)
	if s.statusAt != 0 && now.Sub(dueAt) >= protocol.StatusInterval/5 {
		s.scoreLatency(now, dueAt, 0)
	}
	s.statusAt = now
}

func (s *Session) scoreLatency(now, sentAt clock.Instant, roundTrip time.Duration) {
	p := s.pool
	if !p.Timers.Lateness.Explains(now, now.Sub(sentAt)-roundTrip) && s.monitor.RecordProbe(now, sentAt, roundTrip) {
		p.Logger.Info("controller speed changed", "controller_id", s.id, "slow", s.monitor.IsAvoided(), "delay_ms", s.monitor.AvoidedDelayMs())
	}
}

// ListAvoidances describes the controllers that are slow.
func (p *Pool) ListAvoidances(now clock.Instant) (avoidances []*wirev1.Avoidance) {
	for _, session := range p.sessions {
		if session.monitor.IsAvoided() {
			avoidances = append(avoidances, session.monitor.Describe(now, wirev1.AvoidedKind_AVOIDED_KIND_CONTROLLER, uint32(session.id), wirev1.AvoidanceReason_AVOIDANCE_REASON_LATE_ANSWERS))
		}
	}
	return avoidances
}

// ListSlowLinks returns the Status.slow_links of every responsive controller, in ascending order.
func (p *Pool) ListSlowLinks() (links []uint64) {
	for _, session := range p.sessions {
		if session.IsResponsive() {
			links = append(links, session.status.SlowLinks...)
		}
	}
	slices.Sort(links)
	return slices.Compact(links)
}

// BroadcastHeartbeat sends one ahead of its time.
func (p *Pool) BroadcastHeartbeat(now clock.Instant) {
	p.Broadcast(protocol.FlagUrgent, p.newHeartbeat(now))
}
