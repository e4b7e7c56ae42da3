package ownership

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// rerouteInterval is the least time between two requests for one circuit.
	rerouteInterval = 500 * time.Millisecond
	backupInterval  = 250 * time.Millisecond
	// backupRetryInterval applies while the owner's topology is unchanged.
	backupRetryInterval = 10 * time.Second
)

// rerouteRequest is pending while it is its circuit's repair.request.
type rerouteRequest struct {
	circuit  *ingressCircuit
	epoch    ids.Epoch
	keepPath bool
}

func (r *rerouteRequest) isPending() bool {
	return r.circuit.repair != nil && r.circuit.repair.request == r
}

// cancelReroute makes the table ignore the circuit's pending request and offer.
func (t *Ingress) cancelReroute(circuit *ingressCircuit) {
	if circuit.repair != nil {
		t.releaseTicket(circuit.repair.offer)
		circuit.repair = nil
	}
}

func (t *Ingress) queueReroute(now clock.Instant, circuit *ingressCircuit, keepPath bool) {
	if !circuit.owner.responsive {
		return
	}
	request := &rerouteRequest{circuit: circuit, epoch: circuit.epoch, keepPath: keepPath}
	circuit.repair.request, circuit.repair.requestedAt = request, now
	circuit.repair.requestCount++
	circuit.owner.reroutes = append(circuit.owner.reroutes, request)
	t.scheduleWake(now)
}

func (t *Ingress) recordMissingBackup(now clock.Instant, circuit *ingressCircuit) {
	if !needsBackup(circuit) {
		return
	}
	if len(t.unprotected) == 0 {
		// The jitter keeps the routers that saw one failure from asking together.
		t.backupAt = now.Add(t.drawJitter(backupInterval))
	}
	t.unprotected[circuit.sequence] = circuit
	t.scheduleBackups(now)
}

// scheduleBackups follows any change that may make a backup request due.
func (t *Ingress) scheduleBackups(now clock.Instant) {
	t.backupAt = min(t.backupAt, now.Add(backupInterval))
}

func (t *Ingress) requestBackups(now clock.Instant) {
	t.backupAt = now.Add(backupRetryInterval)
	for sequence, circuit := range iterateSorted(t.unprotected) {
		if !needsBackup(circuit) {
			delete(t.unprotected, sequence)
			continue
		}
		if isInOutage(circuit) || !circuit.acknowledged {
			continue
		}
		repair, topologyVersion := circuit.repair, circuit.owner.state.TopologyVersion
		if repair == nil {
			repair = new(repairState)
			circuit.repair = repair
		}
		interval := backupRetryInterval
		if repair.topologyVersion != topologyVersion {
			interval = repair.computeRetryInterval()
		}
		switch dueAt := repair.requestedAt.Add(interval); {
		case repair.request != nil:
		case repair.requestedAt != 0 && now < dueAt:
			t.backupAt = min(t.backupAt, max(dueAt, now.Add(backupInterval)))
		default:
			repair.topologyVersion = topologyVersion
			t.queueReroute(now, circuit, true)
		}
	}
}

func (t *Ingress) flushReroutes(now clock.Instant) {
	for _, owner := range t.owners {
		owner.reroutes = slices.DeleteFunc(owner.reroutes, func(request *rerouteRequest) bool { return !request.isPending() })
		for len(owner.reroutes) > 0 && owner.rerouteBatchCount < maxPendingBatches {
			size := min(len(owner.reroutes), batchSize)
			batch := owner.reroutes[:size:size]
			owner.reroutes = owner.reroutes[size:]
			message := &wirev1.RerouteRequest{AvoidLinks: t.listDownLinks(now)}
			for _, request := range batch {
				message.Circuits = append(message.Circuits, &wirev1.Reroute{
					Circuit: newRecord(request.circuit), EgressIncarnation: uint64(request.circuit.egressIncarnation), KeepPath: request.keepPath,
				})
			}
			owner.rerouteBatchCount++
			t.output.SendControl(owner.id, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Reroute{Reroute: message}},
				func(now clock.Instant, reply *wirev1.ControllerMessage) {
					owner.rerouteBatchCount--
					t.handleRerouteReply(now, owner, batch, reply.GetReroute())
					t.flushReroutes(now)
				})
		}
	}
}

func (t *Ingress) handleRerouteReply(now clock.Instant, sender *owner, batch []*rerouteRequest, reply *wirev1.RerouteReply) {
	t.HandleRevoke(now, sender.id, reply.GetRevoke())
	t.scheduleBackups(now)
	answered := len(reply.GetSealedTickets()) == len(batch)
	for index, request := range batch {
		circuit := request.circuit
		if circuit.state == stateClosed || answered && !t.admitCommand(circuit, sender.id, request.epoch) || !request.isPending() {
			continue
		}
		circuit.repair.request = nil
		switch {
		case !answered:
			// No topology has this version, so the request is repeated soon.
			circuit.repair.topologyVersion = ^sender.state.TopologyVersion
		case len(reply.SealedTickets[index]) > 0:
			t.finishInquiry(now, request, inquiryFoundPath)
			t.acceptReroute(now, request, reply.SealedTickets[index])
		case !request.keepPath && sender.state.CanLogin && t.isEgressUnreachable(now, circuit):
			// The stream can resume through the host's other router. Without
			// logins it might get no new circuit, so then it waits for this one.
			t.finishInquiry(now, request, inquiryFoundNone)
			t.abortCircuit(now, circuit, newLostReason("the egress is unreachable"))
		}
	}
}

func (t *Ingress) acceptReroute(now clock.Instant, request *rerouteRequest, sealed []byte) {
	circuit := request.circuit
	offer, _, err := t.acquireTicket(now, circuit.sequence, sealed)
	if err != nil {
		return
	}
	if offer.epoch != circuit.epoch || request.keepPath && !offer.containsPath(circuit.path) {
		t.releaseTicket(offer)
		return
	}
	if request.keepPath {
		// The egress sees this ticket with the next switch.
		t.releaseTicket(circuit.ticket)
		circuit.ticket = offer
		t.observe(EventCommandObeyed, circuit, circuit.owner.id, offer.epoch)
	} else {
		t.releaseTicket(circuit.repair.offer)
		circuit.repair.offer, circuit.repair.offerNonce = offer, t.lastNonce
	}
	// The owner may not know yet of the failure that caused the request, so a
	// probe decides, and a backup that turns out broken is replaced soon.
	circuit.repair.topologyVersion = ^circuit.owner.state.TopologyVersion
	for _, path := range offer.paths {
		switch {
		case path == circuit.path:
		case path.broken || !path.watched && !request.keepPath:
			t.probePath(now, path)
		case !path.watched:
			t.sendProbe(now, path, KindWatch)
		}
	}
	t.repairCircuit(now, circuit)
}
