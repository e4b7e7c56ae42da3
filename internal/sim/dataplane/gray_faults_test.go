package dataplane

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// These are Linux's values on an Ethernet path.
const (
	packetSize           = 1448
	minRetransmitTimeout = 200 * time.Millisecond
)

// slowness is the share of the time for which a process runs, and the range of the stalls that take the rest.
type slowness struct {
	runningShare       float64
	minStall, maxStall time.Duration
}

// graySlowness is that of scenarios/gray-fire.yaml.
var graySlowness = slowness{runningShare: 0.2, minStall: 20 * time.Millisecond, maxStall: 700 * time.Millisecond}

// slowDown stalls the process again and again. Its timers stall too.
func (p *process) slowDown(rate slowness) (undo func()) {
	isOver := false
	p.slowdownCount++
	var startStall func()
	startStall = func() {
		if isOver {
			return
		}
		stall := p.drawDuration(rate.minStall, rate.maxStall)
		p.pause()
		p.counts["stalls"]++
		p.schedule(stall, func() {
			if !isOver {
				p.resume()
			}
		})
		p.schedule(time.Duration(float64(stall)/(1-rate.runningShare)), startStall)
	}
	startStall()
	return func() {
		isOver = true
		p.slowdownCount--
		p.resume()
	}
}

// isProgressing is also true during a stall of a slow process, whose short runs a periodic check can miss.
func (p *process) isProgressing() bool {
	return p.state == stateRunning || p.state == statePaused && p.slowdownCount > 0
}

// losePackets makes the line between p and each of peers lose a fraction of its packets, in both directions.
func (p *process) losePackets(fraction float64, peers []*process) (undo func()) {
	setLoss := func(fraction float64) {
		p.trace("the line of %s has packet_loss=%v", p.name, fraction)
		for _, peer := range peers {
			p.findCondition(p, peer).packetLoss = fraction
			p.findCondition(peer, p).packetLoss = fraction
		}
	}
	setLoss(fraction)
	return func() { setLoss(0) }
}

// delayForLoss returns the arrival time of a frame after TCP has repeated its lost packets.
// Each loss costs a timeout, which then doubles, and holds back every later frame, urgent or not.
// Fast retransmission is not modeled, so this is the cost on a sparse connection.
func (c *connection) delayForLoss(sent *frame) clock.Instant {
	if c.condition.packetLoss == 0 {
		return max(sent.arrivesAt, c.blockedUntil)
	}
	w, arrivesAt := c.owner.world, sent.arrivesAt
	timeout := minRetransmitTimeout + 2*w.findLatency(c.owner, c.peer.owner)
	loss := 1 - math.Pow(1-c.condition.packetLoss, float64(len(sent.payload)/packetSize+1))
	for ; w.random.Float64() < loss; loss, timeout = c.condition.packetLoss, 2*timeout {
		w.counts["retransmissions"]++
		arrivesAt = arrivesAt.Add(timeout)
		c.blockedUntil = max(c.blockedUntil, arrivesAt)
	}
	return max(arrivesAt, c.blockedUntil)
}

func (w *world) slowProcess() (undo func()) {
	rate := graySlowness
	rate.runningShare = drawItem(w, 0.1, 0.2, 0.5)
	return drawItem(w, w.processes...).slowDown(rate)
}

// degradeLine spares the connections between a router and its devices in half of the cases, as a site's LAN would.
func (w *world) degradeLine() (undo func()) {
	lossy, sparesDevices := drawItem(w, w.processes...), w.random.IntN(2) == 0
	peers := w.listProcesses(func(p *process) bool { return p != lossy && (!sparesDevices || !isDevice(p)) })
	return lossy.losePackets(drawItem(w, 0.01, 0.05, 0.2), peers)
}

// failGrayly promises no latency. Every check of safety applies, and those of liveness once the faults have ended.
func failGrayly(w *world, period time.Duration) {
	w.scheduleFaults(period, 1+w.random.IntN(4), w.slowProcess, w.degradeLine)
	w.scheduleFaults(period, w.random.IntN(4), w.stopController, w.stopRouter, w.revokePermission, w.blockDevice, w.replaceListener)
}

func TestSlowNodesAndLossyLinesBreakNoInvariant(t *testing.T) {
	runSeeds(t, []runKind{{failGrayly, mixedLimits, usualPeriods}}, 100, "stalls", "retransmissions", "successful dials", "surviving streams")
}

func TestSlowProcessRunsForItsShare(t *testing.T) {
	const sampleCount = 10_000
	s := newScript(t)
	undo, runningCount := s.host.slowDown(graySlowness), 0
	for range sampleCount {
		if s.runFor(3 * time.Millisecond); s.host.state == stateRunning {
			runningCount++
		}
	}
	if share := float64(runningCount) / sampleCount; math.Abs(share-graySlowness.runningShare) > 0.02 {
		t.Errorf("running_share = %.3f, expected %v", share, graySlowness.runningShare)
	}
	undo()
	s.expectRequest(time.Second)
}

func TestLossyLineDelaysDataAndLosesNone(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	measureDelays := func() (delays []time.Duration) {
		for range 100 {
			delays = append(delays, s.expectDelivery(opened.client, 30*time.Second))
		}
		return delays
	}
	before := slices.Max(measureDelays())
	s.client.losePackets(0.05, s.listProcesses(isRouter))
	if during := slices.Max(measureDelays()); before >= minRetransmitTimeout || during < minRetransmitTimeout {
		t.Errorf("the longest delay is %s without loss and %s with it, expected %s between them", before, during, minRetransmitTimeout)
	}
}
