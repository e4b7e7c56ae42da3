package ownership

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// openTimeout is well inside a ticket's opening deadline.
	openTimeout = 3 * time.Second
	// switchTimeout ends a circuit whose egress answers probes but not a switch,
	// as it does for the ticket of a removed controller.
	switchTimeout = 5 * time.Second
	// outageTimeout is how long a circuit stays in the table with no working path.
	outageTimeout = 30 * time.Second
	// minHedgeDelay is added to the expected time of an acknowledgment.
	minHedgeDelay = 40 * time.Millisecond
	// wakeGranularity lets nearby deadlines share one Wake.
	wakeGranularity = 5 * time.Millisecond
)

// repairState exists while a circuit lacks a working path or a backup.
type repairState struct {
	// outageStart is 0 while the circuit has a working path.
	outageStart clock.Instant
	// request is the reroute that the owner has not answered yet.
	request      *rerouteRequest
	requestedAt  clock.Instant
	requestCount int
	// topologyVersion is the owner's when it was last asked for a backup.
	topologyVersion uint64
	// offer is a reroute that waits for the answer to a probe above offerNonce.
	offer      ticket
	offerNonce uint64
}

// computeRetryInterval grows with the requests that did not help, so that
// circuits that cannot be repaired do not load the owner.
func (r *repairState) computeRetryInterval() time.Duration {
	return rerouteInterval * time.Duration(min(max(r.requestCount-1, 1), 3))
}

// Wake handles due retries and broken paths.
func (t *Ingress) Wake(now clock.Instant) {
	t.wakeAt = never
	if t.pathsChanged {
		t.pathsChanged = false
		t.classifyCircuits(now)
		t.outagesAt = now
	}
	for _, circuit := range iterateSorted(t.urgent) {
		t.repairCircuit(now, circuit)
	}
	if now >= t.outagesAt {
		t.outagesAt = now.Add(probeInterval)
		for _, circuit := range iterateSorted(t.outages) {
			t.repairCircuit(now, circuit)
		}
	}
	t.scheduleOutages(t.outagesAt)
	t.flushReroutes(now)
}

func (t *Ingress) scheduleOutages(deadline clock.Instant) {
	if len(t.outages) > 0 {
		t.outagesAt = min(t.outagesAt, deadline)
		t.scheduleWake(t.outagesAt)
	}
}

// classifyCircuits finds the circuits that newly broken paths affect.
func (t *Ingress) classifyCircuits(now clock.Instant) {
	var idle []*ingressCircuit
	for sequence, circuit := range t.circuits {
		switch {
		case circuit.state == stateDialing || circuit.deferred || t.urgent[sequence] != nil || isInOutage(circuit):
		case !circuit.path.broken:
			t.recordMissingBackup(now, circuit)
		case now.Sub(circuit.activeAt) >= idleTime:
			idle = append(idle, circuit)
		default:
			t.urgent[sequence] = circuit
		}
	}
	t.deferRepairs(now, idle)
}

func (t *Ingress) scheduleWake(deadline clock.Instant) {
	if deadline.Add(wakeGranularity) < t.wakeAt {
		t.wakeAt = deadline
		t.output.WakeAt(deadline)
	}
}

// repairCircuit takes the next step toward an acknowledged, working path. It is
// level-triggered, so it may be called at any time after the dial.
func (t *Ingress) repairCircuit(now clock.Instant, circuit *ingressCircuit) {
	if circuit.deferred {
		circuit.deferred = false
		if !circuit.path.broken {
			// The path has recovered, but the host's segments may have been lost.
			t.switchPath(now, circuit, circuit.path)
		}
	}
	if circuit.state == stateOpening {
		t.repairOpening(now, circuit)
	} else {
		t.repairEstablished(now, circuit)
	}
	switch {
	case circuit.state == stateClosed:
	case isInOutage(circuit):
		delete(t.urgent, circuit.sequence)
		t.outages[circuit.sequence] = circuit
		t.scheduleOutages(now.Add(probeInterval))
	case !circuit.acknowledged:
		t.urgent[circuit.sequence] = circuit
		t.scheduleWake(max(circuit.retryAt, now.Add(wakeGranularity)))
	default:
		delete(t.urgent, circuit.sequence)
		t.recordMissingBackup(now, circuit)
	}
}

func isInOutage(circuit *ingressCircuit) bool {
	return circuit.repair != nil && circuit.repair.outageStart != 0
}

// needsBackup reports whether the current path has a transit router, and the
// ticket has no working path that avoids all of them.
func needsBackup(circuit *ingressCircuit) bool {
	current := circuit.path.route
	return current.Len() > 2 && !slices.ContainsFunc(circuit.ticket.paths, func(other *pathState) bool {
		for index := 1; index < current.Len()-1; index++ {
			if other.route.Index(current.At(index)) >= 0 {
				return false
			}
		}
		return !other.broken
	})
}

// repairOpening repeats an unacknowledged open, on the other path if there is
// one. With no path left, a new dial is as quick as a reroute.
func (t *Ingress) repairOpening(now clock.Instant, circuit *ingressCircuit) {
	if !circuit.path.broken && now < circuit.retryAt {
		return
	}
	backup := circuit.ticket.findBackup(circuit.path)
	switch {
	case now.Sub(circuit.dial.openedAt) >= openTimeout || circuit.path.broken && backup == nil:
		t.abortCircuit(now, circuit, newLostReason("the egress did not answer the opening frame"))
	case backup != nil:
		t.switchPath(now, circuit, backup)
	default:
		t.announcePath(now, circuit)
	}
}

func (t *Ingress) repairEstablished(now clock.Instant, circuit *ingressCircuit) {
	backup := circuit.ticket.findBackup(circuit.path)
	switch {
	case !circuit.path.broken && isInOutage(circuit):
		t.switchPath(now, circuit, circuit.path)
	case !circuit.path.broken && (circuit.acknowledged || now < circuit.retryAt):
	case !circuit.path.broken && now.Sub(circuit.announcedAt) >= switchTimeout:
		t.abortCircuit(now, circuit, newLostReason("the egress did not accept the ticket"))
	case !circuit.path.broken:
		t.probePath(now, circuit.path)
		t.sendAnnouncement(now, circuit)
	case backup != nil:
		t.switchPath(now, circuit, backup)
	default:
		t.handleOutage(now, circuit)
	}
}

// handleOutage looks for a path for a circuit that has none: an old path may
// answer a probe again, or the owner may know a new one.
func (t *Ingress) handleOutage(now clock.Instant, circuit *ingressCircuit) {
	if !isInOutage(circuit) {
		t.cancelReroute(circuit)
		circuit.repair = &repairState{outageStart: now}
	}
	repair := circuit.repair
	if now.Sub(repair.outageStart) >= outageTimeout {
		t.abortCircuit(now, circuit, newLostReason("no path to the egress"))
		return
	}
	for _, path := range repair.offer.paths {
		if !path.broken && path.acknowledgedNonce > repair.offerNonce {
			t.releaseTicket(circuit.ticket)
			circuit.ticket, repair.offer = repair.offer, ticket{}
			t.observe(EventCommandObeyed, circuit, circuit.owner.id, circuit.ticket.epoch)
			t.switchPath(now, circuit, path)
			return
		}
		t.probePath(now, path)
	}
	if t.isEgressLost(now, circuit) {
		t.abortCircuit(now, circuit, newLostReason("the egress is unreachable"))
		return
	}
	if repair.requestedAt == 0 && t.awaitInquiry(now, circuit) {
		return
	}
	// If the egress has probably crashed, the owner's answer comes before any probe is due.
	if now != repair.outageStart || !circuit.owner.responsive || !t.isEgressUnreachable(now, circuit) {
		for _, path := range circuit.ticket.paths {
			t.probePath(now, path)
		}
	}
	offerWorks := repair.offer.findBackup(nil) != nil
	if repair.request == nil && !offerWorks && (repair.requestedAt == 0 || now.Sub(repair.requestedAt) >= repair.computeRetryInterval()) {
		t.queueReroute(now, circuit, false)
	}
}

// switchPath moves the circuit to path, which its ticket lists.
func (t *Ingress) switchPath(now clock.Instant, circuit *ingressCircuit, path *pathState) {
	t.cancelReroute(circuit)
	delete(t.outages, circuit.sequence)
	circuit.path = path
	t.observe(EventPathSwitched, circuit, circuit.owner.id, circuit.epoch)
	t.queueDelegation(circuit)
	t.announcePath(now, circuit)
	circuit.device.sendPathChanged(circuit.channel)
}

// announcePath starts a new path version and sends it to the egress.
func (t *Ingress) announcePath(now clock.Instant, circuit *ingressCircuit) {
	circuit.frameEpoch, circuit.acknowledged = circuit.ticket.epoch, false
	circuit.version++
	circuit.announcedAt = now
	t.sendAnnouncement(now, circuit)
}

func (t *Ingress) recordOpenLatency(excess time.Duration) {
	t.queueingDelay += (min(max(excess, 0), openTimeout) - t.queueingDelay) / 8
}

func (t *Ingress) computeHedgeDelay(path *pathState) time.Duration {
	return path.roundTrip*3/2 + minHedgeDelay + 3*t.queueingDelay
}

func (t *Ingress) sendAnnouncement(now clock.Instant, circuit *ingressCircuit) {
	delay := t.computeHedgeDelay(circuit.path)
	frame := t.newFrame(circuit, KindSwitch, nil)
	if circuit.state == stateOpening {
		frame.Kind, frame.Payload = KindOpen, circuit.dial.request.Segment
		delay = max(delay, now.Sub(circuit.dial.openedAt)/2)
	} else {
		delay += probeInterval
	}
	frame.Ticket = circuit.ticket.sealed
	circuit.retryAt = now.Add(delay)
	t.sendFrame(now, circuit.path, frame)
}
