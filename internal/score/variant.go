package score

import (
	"math"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// Variant selects who scores listeners, for TestCompareListenerScoring: "egress", "ingress", "device" or "none".
var Variant = "egress"

// IsHedgingOff disables hedges, for the same comparison.
var IsHedgingOff bool

// PeakMean is a peak EWMA: it takes a greater sample at once, and decays with time.
type PeakMean struct {
	seconds   float64
	updatedAt clock.Instant
}

func (p *PeakMean) computeDecay(now clock.Instant) float64 {
	return math.Exp(-now.Sub(p.updatedAt).Seconds() / 10)
}

// Record adds a sample.
func (p *PeakMean) Record(now clock.Instant, latency time.Duration) {
	decay := p.computeDecay(now)
	p.seconds, p.updatedAt = max(latency.Seconds(), p.seconds*decay+latency.Seconds()*(1-decay)), now
}

// ComputeCost returns the decayed mean times the attempts that it would delay.
func (p *PeakMean) ComputeCost(now clock.Instant, pendingCount int) float64 {
	return max(p.seconds*p.computeDecay(now), 0.001) * float64(pendingCount+1)
}
