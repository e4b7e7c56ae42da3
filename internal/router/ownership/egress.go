package ownership

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/route"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxOpenWindow bounds how far ahead an opening deadline may be, and so the
	// lifetime of a tombstone.
	maxOpenWindow = time.Minute
	sweepInterval = 2 * time.Second
)

// EgressOutput performs the I/O of an Egress and supplies its outside facts.
type EgressOutput interface {
	// SendFrame may drop the frame.
	SendFrame(path route.Path, frame Frame) bool
	// VerifyTicket returns the content of a ticket that a member sealed for this router.
	VerifyTicket(sealed []byte) (*wirev1.Ticket, error)
	// ClusterTime returns the zero time while this router has no estimate.
	ClusterTime() time.Time
	// AnnouncePresence reports a terminator that came online or went offline.
	AnnouncePresence(presence *wirev1.Presence)
}

type ingressKey struct {
	router      ids.Router
	incarnation ids.Incarnation
}

// ingressPeer holds the circuits from one ingress incarnation.
type ingressPeer struct {
	key         ingressKey
	circuits    map[uint64]*egressCircuit
	digest      uint64
	confirmedAt clock.Instant
}

// egressCircuit invariant: (epoch, version) never decreases, and returnPath is
// the reverse of the path that announced it.
type egressCircuit struct {
	peer           *ingressPeer
	sequence       uint64
	device         *Device
	channel        uint64
	access         access
	returnPath     route.Path
	epoch          ids.Epoch
	version        uint32
	openDeadlineMs int64
	confirmedAt    clock.Instant
}

func (c *egressCircuit) id() ids.Circuit {
	return ids.Circuit{Ingress: c.peer.key.router, Incarnation: c.peer.key.incarnation, Sequence: c.sequence}
}

func compareCircuits(a, b *egressCircuit) int {
	left, right := a.id(), b.id()
	return cmp.Or(cmp.Compare(left.Ingress, right.Ingress), cmp.Compare(left.Incarnation, right.Incarnation), cmp.Compare(left.Sequence, right.Sequence))
}

// Egress is the table of the terminators at this router and of their circuits.
type Egress struct {
	self        ids.Router
	incarnation ids.Incarnation
	output      EgressOutput

	terminators  map[ids.Binding]*terminator
	ingresses    map[ingressKey]*ingressPeer
	circuitCount int
	// tombstones holds the opening deadline of each closed circuit, so that a
	// repeated opening frame cannot create the circuit again.
	tombstones map[ids.Circuit]int64
	// expiredThroughMs is the greatest cluster time seen. It keeps a deadline
	// expired when the estimate of cluster time moves back.
	expiredThroughMs int64
	sweepAt          clock.Instant
}

// NewEgress returns an empty table.
func NewEgress(self ids.Router, incarnation ids.Incarnation, output EgressOutput) *Egress {
	return &Egress{
		self: self, incarnation: incarnation, output: output,
		terminators: map[ids.Binding]*terminator{},
		ingresses:   map[ingressKey]*ingressPeer{},
		tombstones:  map[ids.Circuit]int64{},
	}
}

// Len returns the number of circuits.
func (t *Egress) Len() int { return t.circuitCount }

// Tick performs periodic work.
func (t *Egress) Tick(now clock.Instant) {
	if now < t.sweepAt {
		return
	}
	t.sweepAt = now.Add(sweepInterval)
	t.expireUnconfirmed(now)
	t.advanceClusterTime()
	for circuit, deadlineMs := range t.tombstones {
		if deadlineMs <= t.expiredThroughMs {
			delete(t.tombstones, circuit)
		}
	}
}

// advanceClusterTime updates expiredThroughMs. It follows a large step back,
// which only a cold start of the cluster makes, so that opens work after it.
func (t *Egress) advanceClusterTime() {
	estimate := t.output.ClusterTime()
	if nowMs := estimate.UnixMilli(); !estimate.IsZero() && (nowMs > t.expiredThroughMs || nowMs < t.expiredThroughMs-maxOpenWindow.Milliseconds()) {
		t.expiredThroughMs = nowMs
	}
}

// HandleFrame processes a frame of a forward kind that arrived over path.
func (t *Egress) HandleFrame(now clock.Instant, path route.Path, frame Frame) {
	switch frame.Kind {
	case KindProbe:
		t.output.SendFrame(path.Reverse(), frame.reply(KindProbeAck, nil))
	case KindWatch:
		t.output.SendFrame(path.Reverse(), frame.reply(KindWatchAck, nil))
	case KindCheck:
		t.handleCheck(now, path, frame)
	case KindInventory:
		t.handleInventory(now, path, frame)
	case KindOpen, KindSwitch, KindData, KindClose:
		var circuit *egressCircuit
		if peer := t.ingresses[ingressKey{path.Source(), frame.Incarnation}]; peer != nil {
			circuit = peer.circuits[frame.Sequence]
		}
		if circuit == nil {
			t.handleUnknownCircuit(now, path, frame)
		} else {
			t.handleCircuitFrame(now, circuit, path, frame)
		}
	}
}

func (t *Egress) handleCircuitFrame(now clock.Instant, circuit *egressCircuit, path route.Path, frame Frame) {
	order := cmp.Or(cmp.Compare(frame.Epoch, circuit.epoch), cmp.Compare(frame.Version, circuit.version))
	if order < 0 || order == 0 && path.Reverse() != circuit.returnPath || order > 0 && t.verifyTicket(path, frame) == nil {
		return
	}
	circuit.epoch, circuit.version, circuit.returnPath, circuit.confirmedAt = frame.Epoch, frame.Version, path.Reverse(), now
	switch frame.Kind {
	case KindData:
		circuit.device.Endpoint.SendSegment(circuit.channel, frame.Payload)
	case KindClose:
		t.failCircuit(circuit, decodeReason(frame.Payload))
	default:
		t.sendFrame(circuit, KindAck, nil)
		if order > 0 {
			circuit.device.sendPathChanged(circuit.channel)
		}
	}
}

// verifyTicket returns the frame's ticket if it is for this circuit, epoch,
// path and incarnation of the egress, and nil otherwise.
func (t *Egress) verifyTicket(path route.Path, frame Frame) *wirev1.Ticket {
	if len(frame.Ticket) == 0 {
		return nil
	}
	content, err := t.output.VerifyTicket(frame.Ticket)
	if err != nil ||
		ids.Router(content.IngressId) != path.Source() || ids.Incarnation(content.IngressIncarnation) != frame.Incarnation ||
		content.Sequence != frame.Sequence || ids.Epoch(content.Epoch) != frame.Epoch ||
		ids.Router(content.EgressId) != t.self || ids.Incarnation(content.EgressIncarnation) != t.incarnation {
		return nil
	}
	for _, listed := range content.Paths {
		if candidate, err := route.NewPath(listed.Routers...); err == nil && candidate == path {
			return content
		}
	}
	return nil
}

func (t *Egress) handleUnknownCircuit(now clock.Instant, path route.Path, frame Frame) {
	if frame.Kind == KindData || frame.Kind == KindSwitch {
		t.output.SendFrame(path.Reverse(), frame.reply(KindReset, nil))
		return
	}
	id := ids.Circuit{Ingress: path.Source(), Incarnation: frame.Incarnation, Sequence: frame.Sequence}
	content := t.verifyTicket(path, frame)
	if frame.Kind == KindClose {
		t.addTombstone(id, content.GetOpenDeadlineMs())
		return
	}
	// An earlier copy of this frame may have been delivered, so only the last
	// refusal can promise REJECTED.
	var refusal *apiv1.Error
	t.advanceClusterTime()
	target := t.terminators[ids.Binding(content.GetBinding())]
	switch {
	case content == nil:
		refusal = newLostReason("the ticket is not valid at this incarnation of the egress")
	case content.OpenDeadlineMs <= t.expiredThroughMs || content.OpenDeadlineMs > t.expiredThroughMs+maxOpenWindow.Milliseconds():
		refusal = newLostReason("the ticket is outside its opening window")
	case t.tombstones[id] != 0:
		refusal = newLostReason("the circuit is closed")
	case target == nil || target.presence.ServiceId != content.ServiceId || target.presence.HostId != content.HostId:
		t.addTombstone(id, content.OpenDeadlineMs)
		refusal = newReason(apierror.Rejected, "the terminator is offline")
	default:
		t.openCircuit(now, target.device, content, path, frame)
		return
	}
	t.output.SendFrame(path.Reverse(), frame.reply(KindReturnClose, encodeReason(refusal)))
}

func (t *Egress) openCircuit(now clock.Instant, device *Device, content *wirev1.Ticket, path route.Path, frame Frame) {
	key := ingressKey{path.Source(), frame.Incarnation}
	peer := t.ingresses[key]
	if peer == nil {
		peer = &ingressPeer{key: key, circuits: map[uint64]*egressCircuit{}, confirmedAt: now}
		t.ingresses[key] = peer
	}
	device.lastChannel += 2
	circuit := &egressCircuit{
		peer: peer, sequence: frame.Sequence, device: device, channel: device.lastChannel,
		access: readAccess(content), returnPath: path.Reverse(), epoch: frame.Epoch, version: frame.Version,
		openDeadlineMs: content.OpenDeadlineMs, confirmedAt: now,
	}
	if device.accepted == nil {
		device.accepted = map[uint64]*egressCircuit{}
	}
	device.accepted[circuit.channel] = circuit
	peer.circuits[circuit.sequence] = circuit
	peer.digest += hashSequence(circuit.sequence)
	t.circuitCount++
	t.sendFrame(circuit, KindAck, nil)
	device.Endpoint.SendMessage(&wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Incoming{Incoming: &wirev1.Incoming{
		Channel: circuit.channel, Binding: content.Binding,
		IdentityId: content.IdentityId, IdentityName: content.IdentityName, Segment: frame.Payload,
	}}})
}

// SendSegment forwards a segment from the host.
func (t *Egress) SendSegment(device *Device, channel uint64, segment []byte) {
	if circuit := device.accepted[channel]; circuit != nil {
		t.sendFrame(circuit, KindReturnData, segment)
	}
}

// CloseChannel closes a circuit at the host's request.
func (t *Egress) CloseChannel(device *Device, channel uint64, reason *apiv1.Error) {
	if circuit := device.accepted[channel]; circuit != nil {
		t.sendFrame(circuit, KindReturnClose, encodeReason(reason))
		t.removeCircuit(circuit)
	}
}

// DetachDevice withdraws the terminators of a host that disconnected and closes
// their circuits. The streams can resume.
func (t *Egress) DetachDevice(device *Device) {
	device.detached = true
	if device.terminatorCount > 0 {
		for binding := range iterateSorted(t.terminators) {
			t.Unbind(device, binding)
		}
	}
	reason := newLostReason("the host disconnected from its router")
	if device.ClosedByPeer {
		reason.Reason = apiv1.ErrorReason_ERROR_REASON_HOST_CLOSED
	}
	for channel := range iterateSorted(device.accepted) {
		t.CloseChannel(device, channel, reason)
	}
}

func (t *Egress) sendFrame(circuit *egressCircuit, kind Kind, payload []byte) {
	t.output.SendFrame(circuit.returnPath, Frame{
		Kind: kind, Incarnation: circuit.peer.key.incarnation, Sequence: circuit.sequence,
		Epoch: circuit.epoch, Version: circuit.version, Payload: payload,
	})
}

// failCircuit removes the circuit and tells the host why.
func (t *Egress) failCircuit(circuit *egressCircuit, reason *apiv1.Error) {
	circuit.device.SendClose(circuit.channel, reason)
	t.removeCircuit(circuit)
}

// abortCircuits closes circuits at both ends.
func (t *Egress) abortCircuits(circuits []*egressCircuit, reason *apiv1.Error) {
	slices.SortFunc(circuits, compareCircuits)
	for _, circuit := range circuits {
		t.sendFrame(circuit, KindReturnClose, encodeReason(reason))
		t.failCircuit(circuit, reason)
	}
}

func (t *Egress) removeCircuit(circuit *egressCircuit) {
	t.addTombstone(circuit.id(), circuit.openDeadlineMs)
	peer := circuit.peer
	delete(circuit.device.accepted, circuit.channel)
	delete(peer.circuits, circuit.sequence)
	peer.digest -= hashSequence(circuit.sequence)
	t.circuitCount--
	if len(peer.circuits) == 0 {
		delete(t.ingresses, peer.key)
	}
}

func (t *Egress) addTombstone(circuit ids.Circuit, deadlineMs int64) {
	if deadlineMs > t.expiredThroughMs {
		t.tombstones[circuit] = deadlineMs
	}
}
