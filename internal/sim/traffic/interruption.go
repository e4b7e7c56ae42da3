package traffic

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
)

const (
	// pathLead is how long before a fault the probes' paths are read.
	pathLead = 50 * time.Millisecond
	// wakeDelay makes sure that a fault has begun before a probe tests it.
	wakeDelay = 3 * time.Millisecond
	// interruptionWindow is the time from a fault in which a message's wait counts toward the gap.
	interruptionWindow = time.Second
)

// listInterruptedRouters returns the object IDs of the routers whose traffic episode stops.
func listInterruptedRouters(p *plan.Plan, episode *timeline.Episode) map[uint32]bool {
	routers := map[uint32]bool{}
	if episode.IsOutage() || episode.Fault.Action == scenario.Cut {
		for _, id := range episode.Nodes {
			if node := &p.Nodes[id]; node.Role.IsRouter() {
				routers[node.ObjectID] = true
			}
		}
	}
	return routers
}

// wakeProbes makes the echo probes that a fault hits send a message at once.
// That message's delay is the data gap, whatever the probes' period.
func (d *Devices) wakeProbes(ctx context.Context, episode *timeline.Episode, routers map[uint32]bool) {
	if !d.child.SleepUntil(ctx, episode.Fault.At-pathLead) {
		return
	}
	hit := slices.DeleteFunc(slices.Clone(d.probes), func(candidate *probe) bool { return !candidate.tracker.addFault(episode, routers) })
	if !d.child.SleepUntil(ctx, episode.Fault.At+wakeDelay) {
		return
	}
	for _, current := range hit {
		select {
		case current.wake <- struct{}{}:
		default:
		}
	}
}

// interruptionTracker measures the data gaps of a probe's current stream.
type interruptionTracker struct {
	// mutex precedes the SDK's locks and the device's.
	mutex sync.Mutex
	// circuit has no conn between two streams.
	circuit idleCircuit
	// firstPath is the stream's path at its start, and nil once a fault has hit it.
	firstPath     []uint32
	interruptions []history.Interruption
	// lastSentAt is when the newest message that has arrived was sent.
	lastSentAt time.Duration
}

func (t *interruptionTracker) beginStream(circuit idleCircuit) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.circuit = circuit
	t.firstPath = circuit.conn.Route().Path
}

// addFault reports whether the stream's first or present path may hold one of routers.
func (t *interruptionTracker) addFault(episode *timeline.Episode, routers map[uint32]bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.circuit.conn == nil {
		return false
	}
	isHit := func(router uint32) bool { return routers[router] }
	path, at := t.circuit.conn.Route().Path, episode.Fault.At
	index := slices.IndexFunc(path, isHit)
	if index >= 0 && episode.EndsProcess() && t.circuit.isEligible(at, at+interruptionWindow) {
		position := history.Transit
		switch {
		case index == 0:
			position = history.Ingress
		case isHit(path[len(path)-1]):
			position = history.Egress
		}
		t.interruptions = append(t.interruptions, history.Interruption{At: at, Position: position, Silent: episode.Fault.Action == scenario.PowerOff})
	}
	if index >= 0 || slices.ContainsFunc(t.firstPath, isHit) {
		t.firstPath = nil
	}
	return t.firstPath == nil
}

// addMessage accounts for a message that arrived at now, after one that arrived at previousArrival.
func (t *interruptionTracker) addMessage(sentAt, previousArrival, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range t.interruptions {
		interruption := &t.interruptions[index]
		isFirstAfterFault := t.lastSentAt < interruption.At
		if now >= interruption.At && (isFirstAfterFault || sentAt <= interruption.At+interruptionWindow) {
			interruption.Gap = max(interruption.Gap, now-max(sentAt, previousArrival))
		}
	}
	t.lastSentAt = sentAt
}

func (t *interruptionTracker) endStream() []history.Interruption {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	ended := t.interruptions
	for index := range ended {
		if t.lastSentAt < ended[index].At {
			ended[index].Gap = history.Forever
		}
	}
	t.circuit = idleCircuit{}
	t.interruptions = nil
	return ended
}
