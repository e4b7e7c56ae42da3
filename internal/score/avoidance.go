package score

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// MaxAvoidanceCount bounds the avoidances that one heartbeat reports.
const MaxAvoidanceCount = 64

// Describe returns the report of a score that IsAvoided.
func (s *Score) Describe(now clock.Instant, kind wirev1.AvoidedKind, id uint32, reason wirev1.AvoidanceReason) *wirev1.Avoidance {
	return &wirev1.Avoidance{Kind: kind, Id: id, Reason: reason, AgeMs: uint64(now.Sub(s.changedAt).Milliseconds()), DelayMs: uint32(s.delay.Milliseconds())}
}
