package ownership

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	batchSize         = 512
	maxPendingBatches = 4
	// maxReleaseCount bounds the releases that wait for a silent controller.
	maxReleaseCount = 1 << 14
	// maxIndexLag is how long an owner may stay behind another controller. It
	// bounds how long a revocation that any reachable controller knows is unenforced.
	maxIndexLag = 5 * time.Second
	// digestInterval is the time between two comparisons with one controller.
	digestInterval = 15 * time.Second
	// releaseInterval lets closed circuits share one message.
	releaseInterval    = 500 * time.Millisecond
	delegateRetryDelay = 200 * time.Millisecond
	// maxTakeoverDelay spreads the delegations of the routers that lost one
	// controller, so that they do not queue ahead of dials at its successor.
	maxTakeoverDelay = time.Second
)

// ControllerState is the router's view of a responsive controller.
type ControllerState struct {
	ID ids.Controller
	// Connection is nonzero, and changes with each new control connection, after which the
	// controller may have lost records.
	Connection uint64
	// Fresh is false if the controller missed five lease renewals while another is current.
	Fresh           bool
	CanLogin        bool
	Index           uint64
	TopologyVersion uint64
}

// owner is what the ingress keeps for each controller.
type owner struct {
	id           ids.Controller
	state        ControllerState
	responsive   bool
	circuitCount int
	// The controller has been behind lagIndex since lagStart.
	lagIndex uint64
	lagStart clock.Instant

	delegations        []*ingressCircuit
	delegateBatchCount int
	reroutes           []*rerouteRequest
	rerouteBatchCount  int
	releases           []*wirev1.CircuitEpoch
	// releasedBelow is the greatest below_epoch sent in a Release.
	releasedBelow ids.Epoch
	// mayHoldRecords is false if the controller is known to hold none.
	mayHoldRecords bool

	delegateAt, releaseAt, digestAt clock.Instant
}

func (t *Ingress) findOwner(id ids.Controller) *owner {
	index, found := slices.BinarySearchFunc(t.owners, id, func(candidate *owner, id ids.Controller) int { return cmp.Compare(candidate.id, id) })
	if !found {
		t.owners = slices.Insert(t.owners, index, &owner{id: id})
	}
	return t.owners[index]
}

// release queues the deletion of a record.
func (o *owner) release(sequence uint64, epoch ids.Epoch) {
	o.mayHoldRecords = true
	if !o.responsive && len(o.releases) >= maxReleaseCount {
		o.requireRebuild()
	}
	if o.responsive || o.state.Connection != 0 {
		o.releases = append(o.releases, &wirev1.CircuitEpoch{Sequence: sequence, Epoch: uint64(epoch)})
	}
}

// requireRebuild makes a silent controller's records be deleted by epoch when it returns.
func (o *owner) requireRebuild() { o.state.Connection, o.releases = 0, nil }

// admitCommand is the ownership rule: only the current owner, at the current
// epoch, commands a circuit.
func (t *Ingress) admitCommand(circuit *ingressCircuit, sender ids.Controller, epoch ids.Epoch) bool {
	if circuit.owner.id == sender && circuit.epoch == epoch {
		return true
	}
	t.observe(EventCommandRejected, circuit, sender, epoch)
	return false
}

// HandleRevoke closes the listed circuits that sender owns at the listed epoch.
func (t *Ingress) HandleRevoke(now clock.Instant, sender ids.Controller, command *wirev1.Revoke) {
	for _, entry := range command.GetCircuits() {
		circuit, epoch := t.circuits[entry.Sequence], ids.Epoch(entry.Epoch)
		switch {
		case circuit == nil:
		case circuit.state == stateDialing:
			// The command overtook the reply that it revokes.
			if slices.Contains(circuit.dial.attempts, dialAttempt{sender, epoch}) {
				t.failCircuit(circuit, newRevokedReason(command.Index))
			}
		case t.admitCommand(circuit, sender, epoch):
			t.observe(EventCommandObeyed, circuit, sender, epoch)
			t.abortCircuit(now, circuit, newRevokedReason(command.Index))
		}
	}
}

func (t *Ingress) superviseOwners(now clock.Instant, controllers []ControllerState) {
	var highestIndex uint64
	for _, state := range controllers {
		t.findOwner(state.ID)
		highestIndex = max(highestIndex, state.Index)
	}
	var returned []*owner
	for _, owner := range t.owners {
		index := slices.IndexFunc(controllers, func(state ControllerState) bool { return state.ID == owner.id })
		if index < 0 {
			owner.responsive = false
			continue
		}
		state := controllers[index]
		if owner.state.Connection != state.Connection {
			returned = append(returned, owner)
		}
		if owner.state.TopologyVersion != state.TopologyVersion {
			t.scheduleBackups(now)
		}
		owner.state, owner.responsive = state, true
		if state.Index >= owner.lagIndex {
			owner.lagIndex, owner.lagStart = highestIndex, now
		}
		owner.lagIndex = min(owner.lagIndex, highestIndex)
	}
	successor := t.selectSuccessor(now, controllers)
	for _, owner := range t.owners {
		unfit := !owner.responsive || owner.isLagging(now) || successor != nil && successor.state.Fresh && !owner.state.Fresh
		if unfit && successor != nil && successor != owner && owner.circuitCount > 0 {
			if !owner.responsive && len(successor.delegations) == 0 {
				successor.delegateAt = now.Add(t.drawJitter(maxTakeoverDelay))
			}
			t.takeOver(owner, successor)
		} else if slices.Contains(returned, owner) && (owner.mayHoldRecords || owner.circuitCount > 0) {
			t.takeOver(owner, owner)
		}
	}
	for _, owner := range t.owners {
		if owner.responsive {
			t.flushDelegations(now, owner)
			if now >= owner.releaseAt {
				t.flushReleases(now, owner)
			}
			t.compareDigest(now, owner)
		}
	}
}

func (o *owner) isLagging(now clock.Instant) bool { return now.Sub(o.lagStart) >= maxIndexLag }

// selectSuccessor returns the most preferred controller that is not lagging,
// a fresh one if possible, or nil.
func (t *Ingress) selectSuccessor(now clock.Instant, controllers []ControllerState) *owner {
	var successor *owner
	for _, state := range controllers {
		candidate := t.findOwner(state.ID)
		if !candidate.isLagging(now) && (successor == nil || state.Fresh && !successor.state.Fresh) {
			successor = candidate
		}
	}
	return successor
}

// takeOver delegates every circuit of previous to successor under a new epoch.
// The two are equal when a controller's records have to be rebuilt.
func (t *Ingress) takeOver(previous, successor *owner) {
	t.lastEpoch++
	previous.mayHoldRecords = !previous.responsive
	if previous.responsive {
		previous.releasedBelow, previous.releases = t.lastEpoch, nil
		t.sendRelease(previous, &wirev1.Release{BelowEpoch: uint64(t.lastEpoch)})
	} else {
		previous.requireRebuild()
	}
	for _, circuit := range previous.delegations {
		circuit.queued = false
	}
	previous.delegations = nil
	if previous.circuitCount == 0 {
		return
	}
	t.observer(Event{Kind: EventTakeoverStarted, Controller: successor.id, Previous: previous.id, Epoch: t.lastEpoch, Count: previous.circuitCount})
	for _, circuit := range iterateSorted(t.circuits) {
		if circuit.owner == previous {
			circuit.takenOver = true
			t.changeOwner(circuit, successor)
		}
	}
	// Circuits without a path go first, as reroute requests.
	t.scheduleOutages(0)
	t.backupAt = 0
}

// changeOwner moves the circuit to successor at the epoch that was issued last.
func (t *Ingress) changeOwner(circuit *ingressCircuit, successor *owner) {
	circuit.owner.circuitCount--
	successor.circuitCount++
	circuit.owner, circuit.epoch = successor, t.lastEpoch
	if repair := circuit.repair; repair != nil {
		t.cancelReroute(circuit)
		circuit.repair = &repairState{outageStart: repair.outageStart}
	}
	t.queueDelegation(circuit)
	t.observe(EventOwnerChanged, circuit, successor.id, circuit.epoch)
}

func (t *Ingress) queueDelegation(circuit *ingressCircuit) {
	if !circuit.queued {
		circuit.queued = true
		circuit.owner.delegations = append(circuit.owner.delegations, circuit)
	}
}

func newRecord(circuit *ingressCircuit) *wirev1.CircuitRecord {
	return &wirev1.CircuitRecord{
		Sequence: circuit.sequence, Epoch: uint64(circuit.epoch),
		Access: circuit.access.toProto(), Path: circuit.path.route.IDs(),
	}
}

func (t *Ingress) flushDelegations(now clock.Instant, target *owner) {
	for len(target.delegations) > 0 && target.delegateBatchCount < maxPendingBatches && now >= target.delegateAt {
		size := min(len(target.delegations), batchSize)
		message := new(wirev1.DelegateRequest)
		for _, circuit := range target.delegations[:size] {
			circuit.queued = false
			if circuit.state != stateClosed {
				message.Circuits = append(message.Circuits, newRecord(circuit))
			}
		}
		target.delegations = slices.Delete(target.delegations, 0, size)
		target.delegateBatchCount++
		t.output.SendControl(target.id, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Delegate{Delegate: message}},
			func(now clock.Instant, reply *wirev1.ControllerMessage) {
				target.delegateBatchCount--
				t.handleDelegateReply(now, target, message.Circuits, reply.GetDelegate())
				t.flushDelegations(now, target)
			})
	}
}

func (t *Ingress) handleDelegateReply(now clock.Instant, sender *owner, records []*wirev1.CircuitRecord, reply *wirev1.DelegateReply) {
	takenOverCount := 0
	for _, record := range records {
		circuit := t.circuits[record.Sequence]
		switch {
		case circuit == nil || circuit.epoch != ids.Epoch(record.Epoch):
		case reply == nil:
			t.queueDelegation(circuit)
		case circuit.takenOver:
			circuit.takenOver = false
			takenOverCount++
		}
	}
	if reply == nil {
		sender.delegateAt = now.Add(delegateRetryDelay)
	}
	if takenOverCount > 0 {
		t.observer(Event{Kind: EventTakeoverAcknowledged, Controller: sender.id, Count: takenOverCount})
	}
	t.HandleRevoke(now, sender.id, reply.GetRevoke())
}

func (t *Ingress) flushReleases(now clock.Instant, target *owner) {
	for batch := range slices.Chunk(target.releases, 8*batchSize) {
		t.sendRelease(target, &wirev1.Release{Circuits: batch})
	}
	target.releases, target.releaseAt = nil, now.Add(releaseInterval)
}

func (t *Ingress) sendRelease(target *owner, release *wirev1.Release) {
	t.output.SendControl(target.id, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Release{Release: release}}, nil)
}

// compareDigest rebuilds the controller's records if they differ from the table.
func (t *Ingress) compareDigest(now clock.Instant, target *owner) {
	if now < target.digestAt || len(target.delegations) > 0 || target.delegateBatchCount > 0 {
		return
	}
	target.digestAt = now.Add(digestInterval)
	if target.circuitCount == 0 && !target.mayHoldRecords {
		return
	}
	t.flushReleases(now, target)
	belowEpoch := t.lastEpoch + 1
	for _, circuit := range t.circuits {
		if circuit.state == stateDialing && len(circuit.dial.attempts) > 0 {
			belowEpoch = min(belowEpoch, circuit.dial.attempts[0].epoch)
		}
	}
	var expected uint64
	for _, circuit := range t.circuits {
		if circuit.owner == target && circuit.epoch < belowEpoch {
			expected += wire.HashCircuit(circuit.sequence, uint64(circuit.epoch))
		}
	}
	target.mayHoldRecords = belowEpoch <= t.lastEpoch
	request := &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Digest{Digest: &wirev1.DigestRequest{BelowEpoch: uint64(belowEpoch)}}}
	t.output.SendControl(target.id, request, func(_ clock.Instant, reply *wirev1.ControllerMessage) {
		if reply.GetDigest() == nil {
			target.mayHoldRecords = true
		} else if reply.GetDigest().Digest != expected {
			t.takeOver(target, target)
		}
	})
}
