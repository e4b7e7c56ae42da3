package liveness

import "github.com/wirrin-logistics/holdfast/internal/clock"

// SegmentsPerProbe is the number of useful segments that earn one probe.
const SegmentsPerProbe = 4

// Credit bounds probes by a share of the useful traffic, so that lateness causes little load. The zero value has no debt.
type Credit struct {
	// debt counts the probes that were sent and are not yet earned, as of updatedAt. Savings make it negative.
	debt      float64
	updatedAt clock.Instant
}

// RecordSegment earns part of a probe, and saves at most maxSavings of them.
func (c *Credit) RecordSegment(maxSavings float64) {
	c.debt = max(c.debt-1.0/SegmentsPerProbe, -maxSavings)
}

// RecordProbe adds a probe to the debt. rate is as in ComputeDebt.
func (c *Credit) RecordProbe(now clock.Instant, rate float64) {
	c.debt, c.updatedAt = c.ComputeDebt(now, rate)+1, now
}

// ComputeDebt returns the debt if each second repays rate probes. Time earns no savings.
func (c *Credit) ComputeDebt(now clock.Instant, rate float64) float64 {
	return max(c.debt-now.Sub(c.updatedAt).Seconds()*rate, min(c.debt, 0))
}
