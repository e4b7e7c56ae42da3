package ownership

import (
	"math"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/route"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// never is later than every deadline.
const never = clock.Instant(math.MaxInt64)

// ReplyHandler receives a controller's reply, or nil if the request was lost.
type ReplyHandler func(now clock.Instant, reply *wirev1.ControllerMessage)

// IngressOutput performs the I/O of an Ingress.
type IngressOutput interface {
	// SendFrame may drop the frame. It returns false if the first link is down.
	SendFrame(path route.Path, frame Frame) bool
	// SendControl sends message to controller. If handle is not nil, message is
	// a request, and handle is called exactly once, later, like a method of the table.
	SendControl(controller ids.Controller, message *wirev1.RouterMessage, handle ReplyHandler)
	// WakeAt asks for a call of Ingress.Wake, and replaces the previous request.
	WakeAt(deadline clock.Instant)
}

type circuitState uint8

const (
	stateDialing circuitState = iota
	stateOpening
	stateEstablished
	stateClosed
)

// ingressCircuit is the authoritative record of a circuit.
// Invariants: epoch and (frameEpoch, version) never decrease, and each epoch
// has one owner.
type ingressCircuit struct {
	sequence uint64
	device   *Device
	channel  uint64
	state    circuitState
	// dial is nil once the circuit is established.
	dial              *dialState
	access            access
	egressIncarnation ids.Incarnation

	owner *owner
	epoch ids.Epoch
	// queued says that the circuit is in its owner's delegation queue, and
	// takenOver that the owner has not confirmed the takeover yet.
	queued, takenOver bool

	ticket ticket
	// path is one of ticket.paths.
	path       *pathState
	frameEpoch ids.Epoch
	version    uint32
	// acknowledged says that the egress confirmed version.
	acknowledged         bool
	announcedAt, retryAt clock.Instant
	// activeAt is when the circuit last carried a segment.
	activeAt clock.Instant
	// deferred says that the circuit waits in a deferralQueue.
	deferred bool
	// repair is nil while the circuit has a working path and a backup.
	repair *repairState
}

// Ingress is the table of the circuits that start at this router.
type Ingress struct {
	self        ids.Router
	incarnation ids.Incarnation
	output      IngressOutput
	observer    Observer

	lastSequence uint64
	lastEpoch    ids.Epoch
	lastNonce    uint64
	circuits     map[uint64]*ingressCircuit
	// urgent holds the circuits that wait for an acknowledgment.
	urgent map[uint64]*ingressCircuit
	// outages holds the circuits that wait for a path, which are visited at outagesAt.
	outages   map[uint64]*ingressCircuit
	outagesAt clock.Instant
	// egressInquiries holds the egresses whose own links are down.
	egressInquiries map[ids.Router]egressInquiry
	// deferralQueues holds the idle circuits on broken paths, which are repaired from deferredAt on.
	deferralQueues map[ids.Router]*deferralQueue
	deferredAt     clock.Instant
	// unprotected holds the circuits that may lack a backup path.
	unprotected map[uint64]*ingressCircuit
	// sessionLimits holds the circuits that end with their device's session.
	sessionLimits map[uint64]clock.Instant

	paths map[route.Path]*pathState
	// probing holds the paths that may have an unanswered probe.
	probing   []*pathState
	downLinks []downLink
	// pathsChanged says that a path broke since the last scan of all circuits.
	pathsChanged bool
	// unwatched holds, oldest first, the paths that may need a probe to be watched.
	unwatched []*pathState
	// owners is sorted by ID.
	owners []*owner

	// queueingDelay estimates by how much acknowledgments exceed their paths' round trips.
	queueingDelay time.Duration

	wakeAt, backupAt, sweepAt, checkAt clock.Instant
}

// NewIngress returns an empty table. observer may be nil.
func NewIngress(self ids.Router, incarnation ids.Incarnation, output IngressOutput, observer Observer) *Ingress {
	if observer == nil {
		observer = func(Event) {}
	}
	return &Ingress{
		self: self, incarnation: incarnation, output: output, observer: observer,
		circuits:        map[uint64]*ingressCircuit{},
		urgent:          map[uint64]*ingressCircuit{},
		egressInquiries: map[ids.Router]egressInquiry{},
		outages:         map[uint64]*ingressCircuit{},
		deferralQueues:  map[ids.Router]*deferralQueue{},
		unprotected:     map[uint64]*ingressCircuit{},
		sessionLimits:   map[uint64]clock.Instant{},
		paths:           map[route.Path]*pathState{},
		wakeAt:          never,
	}
}

// Tick performs periodic work, and is due about every 100 ms. controllers lists
// the responsive controllers, most preferred first.
func (t *Ingress) Tick(now clock.Instant, controllers []ControllerState) {
	t.superviseOwners(now, controllers)
	t.superviseProbes(now)
	t.repairDeferred(now)
	if now >= t.backupAt {
		t.requestBackups(now)
	}
	if now >= t.sweepAt {
		t.sweepAt = now.Add(backupInterval)
		t.watchBackups(now)
		t.expireSessions(now)
	}
	if t.checkAt == 0 {
		t.checkAt = now.Add(t.drawJitter(checkInterval))
	}
	if now >= t.checkAt {
		t.checkAt = now.Add(checkInterval)
		t.checkEgresses(now)
	}
}

// drawJitter returns a delay below limit that differs between routers.
func (t *Ingress) drawJitter(limit time.Duration) time.Duration {
	return time.Duration(wire.HashCircuit(uint64(t.incarnation), t.lastSequence) % uint64(limit))
}

// SendSegment forwards a segment from the device.
func (t *Ingress) SendSegment(now clock.Instant, device *Device, channel uint64, segment []byte) {
	circuit := device.dialed[channel]
	switch {
	case circuit == nil:
	case circuit.state == stateDialing:
		circuit.dial.droppedSegment = true
	default:
		circuit.activeAt = now
		if circuit.deferred {
			t.repairCircuit(now, circuit)
		}
		if circuit.state != stateClosed {
			t.sendFrame(now, circuit.path, t.newFrame(circuit, KindData, segment))
		}
	}
}

// CloseChannel closes a circuit at the device's request.
func (t *Ingress) CloseChannel(now clock.Instant, device *Device, channel uint64, reason *apiv1.Error) {
	if circuit := device.dialed[channel]; circuit != nil {
		t.closeEgress(now, circuit, reason)
		t.removeCircuit(circuit)
	}
}

// DetachDevice closes the circuits of a device that disconnected. Their streams can resume.
func (t *Ingress) DetachDevice(now clock.Instant, device *Device) {
	for channel := range iterateSorted(device.dialed) {
		t.CloseChannel(now, device, channel, newLostReason("the client disconnected from its router"))
	}
}

// ExtendSession records that the device holds a session until expiry.
func (t *Ingress) ExtendSession(device *Device, expiry clock.Instant) {
	device.sessionExpiry = max(device.sessionExpiry, expiry)
}

// HandleFrame processes a frame of a return kind that arrived over arrival.
func (t *Ingress) HandleFrame(now clock.Instant, arrival route.Path, frame Frame) {
	if frame.Incarnation != t.incarnation {
		return
	}
	path := t.paths[arrival.Reverse()]
	if path == nil {
		return
	}
	switch frame.Kind {
	case KindProbeAck, KindWatchAck:
		t.handleProbeAck(now, path, frame.Sequence)
	case KindMismatch:
		t.sendInventory(now, path)
	case KindMissing:
		t.closeMissing(path, parseSequences(frame.Payload))
	default:
		if circuit := t.circuits[frame.Sequence]; circuit != nil && circuit.ticket.containsPath(path) {
			t.handleCircuitFrame(now, circuit, frame)
		}
	}
}

func (t *Ingress) handleCircuitFrame(now clock.Instant, circuit *ingressCircuit, frame Frame) {
	switch frame.Kind {
	case KindAck, KindReturnData:
		if circuit.state == stateOpening && frame.Version == 1 {
			t.recordOpenLatency(now.Sub(circuit.dial.openedAt) - circuit.path.roundTrip)
		}
		circuit.state, circuit.dial = stateEstablished, nil
		if !circuit.acknowledged && frame.Version == circuit.version {
			circuit.acknowledged, circuit.path.watched = true, !circuit.path.broken
			t.repairCircuit(now, circuit)
			t.advanceDeferralQueue(now, circuit.path.route.Destination())
		}
		if frame.Kind == KindReturnData {
			circuit.activeAt = now
			circuit.device.Endpoint.SendSegment(circuit.channel, frame.Payload)
		}
	case KindReturnClose:
		t.failCircuit(circuit, decodeReason(frame.Payload))
	case KindReset:
		// Data of an earlier version can overtake a repeated open.
		if circuit.state == stateEstablished && frame.Version == circuit.version {
			t.failCircuit(circuit, newLostReason("the egress does not know the circuit"))
		}
	}
}

// Len returns the number of circuits, including those that are being dialed.
func (t *Ingress) Len() int { return len(t.circuits) }

func (t *Ingress) newFrame(circuit *ingressCircuit, kind Kind, payload []byte) Frame {
	return Frame{
		Kind: kind, Incarnation: t.incarnation, Sequence: circuit.sequence,
		Epoch: circuit.frameEpoch, Version: circuit.version, Payload: payload,
	}
}

func (t *Ingress) sendFrame(now clock.Instant, path *pathState, frame Frame) {
	if !t.output.SendFrame(path.route, frame) && !path.broken {
		t.HandleLinkDown(now, route.Link{From: t.self, To: path.route.At(1)})
	}
}

// closeEgress sends a close frame. If that is lost, reconciliation removes the circuit.
func (t *Ingress) closeEgress(now clock.Instant, circuit *ingressCircuit, reason *apiv1.Error) {
	if circuit.state == stateDialing {
		return
	}
	path, frame := circuit.path, t.newFrame(circuit, KindClose, encodeReason(reason))
	if backup := circuit.ticket.findBackup(path); path.broken && backup != nil {
		path = backup
	}
	if path.broken && t.isEgressLost(now, circuit) {
		return
	}
	if path != circuit.path || !circuit.acknowledged {
		frame.Epoch, frame.Version, frame.Ticket = circuit.ticket.epoch, circuit.version+1, circuit.ticket.sealed
	}
	t.sendFrame(now, path, frame)
}

// failCircuit removes the circuit and tells the device why.
func (t *Ingress) failCircuit(circuit *ingressCircuit, reason *apiv1.Error) {
	circuit.device.SendClose(circuit.channel, reason)
	t.removeCircuit(circuit)
}

// abortCircuit closes the circuit at both ends.
func (t *Ingress) abortCircuit(now clock.Instant, circuit *ingressCircuit, reason *apiv1.Error) {
	t.closeEgress(now, circuit, reason)
	t.failCircuit(circuit, reason)
}

func (t *Ingress) removeCircuit(circuit *ingressCircuit) {
	if circuit.state == stateDialing {
		t.finishDial(circuit, 0)
	} else {
		circuit.owner.circuitCount--
		circuit.owner.release(circuit.sequence, circuit.epoch)
		t.cancelReroute(circuit)
		t.releaseTicket(circuit.ticket)
		t.observe(EventClosed, circuit, circuit.owner.id, circuit.epoch)
	}
	circuit.state, circuit.deferred = stateClosed, false
	delete(circuit.device.dialed, circuit.channel)
	delete(t.circuits, circuit.sequence)
	delete(t.urgent, circuit.sequence)
	delete(t.outages, circuit.sequence)
	delete(t.unprotected, circuit.sequence)
	delete(t.sessionLimits, circuit.sequence)
}

func (t *Ingress) observe(kind EventKind, circuit *ingressCircuit, controller ids.Controller, epoch ids.Epoch) {
	t.observer(Event{
		Kind:       kind,
		Circuit:    ids.Circuit{Ingress: t.self, Incarnation: t.incarnation, Sequence: circuit.sequence},
		Controller: controller, Epoch: epoch, Path: circuit.path.route,
	})
}
