package ingress

import "github.com/wirrin-logistics/holdfast/internal/clock"

const (
	// A probe's frame is earned by segmentsPerProbe delivered segments, and probeRate of them by each second.
	segmentsPerProbe = 4
	probeRate        = 20
	// probeBurst lets an ingress test all the listeners of a lost region at once.
	probeBurst = 512
)

// probeCredit bounds an ingress's probes by a share of its useful traffic, so that lateness causes little load. The zero value is full.
type probeCredit struct {
	// debt counts the frames that were sent and are not yet earned, as of updatedAt.
	debt      float64
	updatedAt clock.Instant
}

func (c *probeCredit) recordSegment() { c.debt = max(0, c.debt-1.0/segmentsPerProbe) }

func (c *probeCredit) recordProbe(now clock.Instant) {
	c.debt, c.updatedAt = c.computeDebt(now)+1, now
}

func (c *probeCredit) computeDebt(now clock.Instant) float64 {
	return max(0, c.debt-now.Sub(c.updatedAt).Seconds()*probeRate)
}

// allowsProbe keeps half of the burst for the probes that a device waits for.
func (c *probeCredit) allowsProbe(now clock.Instant, isAwaited bool) bool {
	return c.computeDebt(now) < probeBurst/2 || isAwaited && c.computeDebt(now) < probeBurst
}
