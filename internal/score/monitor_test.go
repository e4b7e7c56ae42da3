package score

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// prober follows the schedule of a Monitor, and probes every 3 s while that asks for nothing.
type prober struct {
	Monitor
	now        clock.Instant
	random     *rand.Rand
	probeCount int
}

func newProber() *prober {
	return &prober{now: clock.Instant(time.Hour), random: rand.New(rand.NewPCG(1, 1))}
}

func (p *prober) probe(delay time.Duration) {
	sentAt := min(p.DrawProbeTime(p.now, p.random), p.now.Add(3*time.Second))
	p.now = sentAt.Add(delay)
	p.probeCount++
	p.RecordProbe(p.now, sentAt, 0)
}

func TestOnePauseIsOneSample(t *testing.T) {
	var m Monitor
	answeredAt := clock.Instant(time.Minute)
	for age := 5 * time.Second; age > 0; age -= time.Second {
		m.RecordProbe(answeredAt, answeredAt.Add(-age), 0)
	}
	if m.IsAvoided() || !m.IsInBurst() {
		t.Errorf("is_avoided=%t is_in_burst=%t, expected only a burst", m.IsAvoided(), m.IsInBurst())
	}
}

func TestSeparateOutagesAvoidNothing(t *testing.T) {
	p := newProber()
	for range 20 {
		for p.probe(3 * time.Second); p.IsInBurst(); {
			p.probe(0)
		}
		if p.IsAvoided() {
			t.Fatalf("avoided after probe_count=%d", p.probeCount)
		}
	}
}

func TestJitterCausesBoundedProbes(t *testing.T) {
	const duration = 10 * time.Minute
	p := newProber()
	for end := p.now.Add(duration); p.now < end; {
		p.probe(time.Duration(p.random.Int64N(int64(LateDelay / 2))))
	}
	if limit := int(duration/(3*time.Second)) + 1; p.IsAvoided() || p.probeCount > limit {
		t.Errorf("is_avoided=%t probe_count=%d, expected no more than the %d of a keepalive", p.IsAvoided(), p.probeCount, limit)
	}
}

func TestAvoidedChoiceIsProbedUntilItRecovers(t *testing.T) {
	p := newProber()
	for range 30 {
		p.probe(time.Second)
	}
	if p.AvoidedDelayMs() == 0 {
		t.Fatal("late answers have not avoided the choice")
	}
	for recoveredAt := p.now; p.IsAvoided(); p.probe(0) {
		if p.now.Sub(recoveredAt) > 30*time.Second {
			t.Fatal("the choice is still avoided after 30 s of answers in time")
		}
	}
	if next := p.DrawProbeTime(p.now, p.random); next != clock.Never || p.AvoidedDelayMs() != 0 {
		t.Errorf("next probe = %v, delay_ms = %d, expected neither", next, p.AvoidedDelayMs())
	}
}
