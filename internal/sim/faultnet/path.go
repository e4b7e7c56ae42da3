package faultnet

import (
	"math"
	"math/rand/v2"
	"time"
)

// These are Linux's values on an Ethernet path.
const (
	packetSize            = 1448
	minRetransmitTimeout  = 200 * time.Millisecond
	initialConnectTimeout = time.Second
)

// maxRetransmitTimeout is far below Linux's 120 s, so that a healed cut ends
// close to the time that the scenario states.
const maxRetransmitTimeout = time.Second

// path is the condition of one direction between two nodes during a phase.
type path struct {
	delay, jitter time.Duration
	loss          float64
	// blocked means that a Cut or Silence drops every packet.
	blocked bool
}

func (f *Fabric) getPath(current *phase, from, to NodeID) path {
	var result path
	if f.options.RoundTrip != nil {
		result.delay = f.options.RoundTrip(from, to) / 2
		result.jitter = time.Duration(float64(result.delay) * f.options.Jitter)
	}
	for _, fault := range current.active {
		switch {
		case fault.Kind == Silence:
			result.blocked = result.blocked || fault.Nodes(from) || fault.Nodes(to)
		case fault.Kind == Cut && fault.coversPath(from, to):
			result.blocked = true
		case fault.Kind == Degrade && fault.coversPath(from, to):
			result.delay += fault.Delay
			result.loss = 1 - (1-result.loss)*(1-fault.Loss)
		}
	}
	result.blocked = result.blocked || result.loss >= 1
	return result
}

// drawDelay returns the time until all of size bytes have arrived. A lost
// packet costs a retransmission timeout, which doubles if it is lost again.
func (p path) drawDelay(size int, timeout time.Duration, random *rand.PCG) time.Duration {
	delay := p.delay
	if p.jitter > 0 {
		delay += time.Duration(drawFraction(random) * float64(p.jitter))
	}
	if p.loss == 0 || p.blocked {
		return delay
	}
	loss := 1 - math.Pow(1-p.loss, float64(size/packetSize+1))
	for timeout += 2 * p.delay; drawFraction(random) < loss; loss = p.loss {
		delay += timeout
		timeout = max(timeout, min(2*timeout, maxRetransmitTimeout))
	}
	return delay
}

func drawFraction(random *rand.PCG) float64 { return float64(random.Uint64()>>11) / (1 << 53) }

// getPauseEnd returns when node's current Pause ends, and whether there is one.
func (p *phase) getPauseEnd(node NodeID) (time.Duration, bool) {
	for _, fault := range p.active {
		if fault.Kind == Pause && fault.Nodes(node) {
			return p.until, true
		}
	}
	return 0, false
}
