package ownership

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Limits for one device.
const (
	maxFirstSegmentSize = 32 << 10
	maxDialingCount     = 1024
	maxDialedCount      = 1 << 18
)

// dialState is what a circuit needs until the egress has acknowledged it.
type dialState struct {
	request  *wirev1.OpenChannel
	attempts []dialAttempt
	// droppedSegment says that the device sent data before there was a path.
	droppedSegment bool
	openedAt       clock.Instant
}

type dialAttempt struct {
	controller ids.Controller
	epoch      ids.Epoch
}

// BeginDial names a new circuit and keeps request. The caller then makes
// attempts with NewAttempt, and ends with AcceptRoute or FailDial. If the dial
// is refused, BeginDial has told the device and returns false.
func (t *Ingress) BeginDial(device *Device, request *wirev1.OpenChannel) (sequence uint64, ok bool) {
	var refusal error
	switch {
	case device.dialed[request.Channel] != nil:
		return 0, false
	case request.Channel%2 == 0 || len(request.Segment) > maxFirstSegmentSize:
		refusal = apierror.New(apierror.InvalidArgument, "channel=%d must be odd, and segment size=%d at most %d",
			request.Channel, len(request.Segment), maxFirstSegmentSize)
	case device.dialingCount >= maxDialingCount || len(device.dialed) >= maxDialedCount:
		refusal = apierror.New(apierror.Overloaded, "the device has %d pending dials (limit %d) and %d circuits (limit %d)",
			device.dialingCount, maxDialingCount, len(device.dialed), maxDialedCount)
	}
	if refusal != nil {
		device.SendClose(request.Channel, apierror.ToProto(refusal))
		return 0, false
	}
	t.lastSequence++
	circuit := &ingressCircuit{sequence: t.lastSequence, device: device, channel: request.Channel, dial: &dialState{request: request}}
	if device.dialed == nil {
		device.dialed = map[uint64]*ingressCircuit{}
	}
	device.dialed[request.Channel] = circuit
	device.dialingCount++
	t.circuits[circuit.sequence] = circuit
	return circuit.sequence, true
}

// NewAttempt returns the request to send to controller, under a new epoch and
// without its Device field. It returns nil if the dial has ended.
func (t *Ingress) NewAttempt(now clock.Instant, sequence uint64, controller ids.Controller) *wirev1.DialRequest {
	circuit := t.findDialing(sequence)
	if circuit == nil {
		return nil
	}
	t.lastEpoch++
	circuit.dial.attempts = append(circuit.dial.attempts, dialAttempt{controller, t.lastEpoch})
	request := circuit.dial.request
	return &wirev1.DialRequest{
		Token: request.Token, Service: request.Service,
		Sequence: sequence, Epoch: uint64(t.lastEpoch),
		HostId: request.HostId, Binding: request.Binding,
		AvoidLinks: t.listDownLinks(now), AvoidEgresses: request.AvoidEgresses, AvoidBindings: request.AvoidBindings,
	}
}

// FailDial ends a dial that no controller granted.
func (t *Ingress) FailDial(sequence uint64, reason *apiv1.Error) {
	if circuit := t.findDialing(sequence); circuit != nil {
		t.failCircuit(circuit, reason)
	}
}

// AcceptRoute makes controller the owner and opens the circuit. It ignores
// every reply but the first, and any after close. clusterTime is this router's estimate.
func (t *Ingress) AcceptRoute(now clock.Instant, clusterTime time.Time, sequence uint64, controller ids.Controller, sealedTicket []byte) {
	circuit := t.findDialing(sequence)
	if circuit == nil {
		return
	}
	accepted, content, err := t.acquireTicket(now, sequence, sealedTicket)
	if err != nil {
		t.failCircuit(circuit, apierror.ToProto(err))
		return
	}
	for _, path := range accepted.paths {
		trustOffer(now, path)
	}
	t.finishDial(circuit, accepted.epoch)
	circuit.state, circuit.dial.openedAt, circuit.activeAt = stateOpening, now, now
	circuit.access, circuit.egressIncarnation = readAccess(content), ids.Incarnation(content.EgressIncarnation)
	circuit.owner, circuit.epoch = t.findOwner(controller), accepted.epoch
	circuit.owner.circuitCount++
	circuit.ticket, circuit.path = accepted, accepted.paths[0]
	if backup := accepted.findBackup(circuit.path); circuit.path.broken && backup != nil {
		circuit.path = backup
		t.queueDelegation(circuit)
	}
	if content.SessionExpiryMs != 0 {
		t.sessionLimits[sequence] = now.Add(time.UnixMilli(content.SessionExpiryMs).Sub(clusterTime))
	}
	t.observe(EventDialAccepted, circuit, controller, circuit.epoch)
	if circuit.epoch < circuit.owner.releasedBelow {
		// The owner has deleted, or will delete, the record of this attempt.
		t.lastEpoch++
		t.changeOwner(circuit, circuit.owner)
	}
	circuit.device.Endpoint.SendMessage(&wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Routed{Routed: &wirev1.Routed{
		Channel: circuit.channel, HostId: content.HostId, Binding: content.Binding, EgressId: content.EgressId,
		Path: circuit.path.route.IDs(), Sequence: sequence, Index: content.Index,
		AnswerTimeoutMs: uint32((2 * t.computeHedgeDelay(circuit.path)).Milliseconds()),
	}}})
	t.announcePath(now, circuit)
	if circuit.dial.droppedSegment {
		circuit.device.sendPathChanged(circuit.channel)
	}
	t.repairCircuit(now, circuit)
}

func (t *Ingress) findDialing(sequence uint64) *ingressCircuit {
	if circuit := t.circuits[sequence]; circuit != nil && circuit.state == stateDialing {
		return circuit
	}
	return nil
}

// finishDial releases the record of every attempt but the accepted one.
func (t *Ingress) finishDial(circuit *ingressCircuit, accepted ids.Epoch) {
	circuit.device.dialingCount--
	var winner ids.Controller
	for _, attempt := range circuit.dial.attempts {
		if attempt.epoch == accepted {
			winner = attempt.controller
		}
	}
	for _, attempt := range circuit.dial.attempts {
		if attempt.controller != winner {
			t.findOwner(attempt.controller).release(circuit.sequence, attempt.epoch)
		}
	}
}

func (t *Ingress) expireSessions(now clock.Instant) {
	for sequence, expiry := range iterateSorted(t.sessionLimits) {
		if circuit := t.circuits[sequence]; now >= max(expiry, circuit.device.sessionExpiry) {
			t.abortCircuit(now, circuit, newReason(apierror.Unauthenticated, "the session expired and the service sets close_on_session_expiry"))
		}
	}
}
