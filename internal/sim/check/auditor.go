package check

import (
	"fmt"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/ingress"
)

// OwnershipAuditor checks the events of one start of one ingress against its
// own record of each circuit's owner. The zero value is ready to use. It is not
// safe for concurrent use.
type OwnershipAuditor struct {
	circuits map[uint64]auditedCircuit
	// routed has a bit for each sequence that ever had an owner.
	routed       []uint64
	highestEpoch ids.Epoch
	// highestOwner owns every circuit of highestEpoch.
	highestOwner ids.Controller
}

type auditedCircuit struct {
	epoch ids.Epoch
	owner ids.Controller
	// confirmedOwner is the last owner that acknowledged the circuit.
	confirmedOwner ids.Controller
}

// Audit returns an error if event contradicts the earlier ones. It calls
// addLive whenever a controller's count of confirmed circuits changes.
func (a *OwnershipAuditor) Audit(event ingress.Event, addLive func(ids.Controller, int32)) error {
	if a.circuits == nil {
		a.circuits = map[uint64]auditedCircuit{}
	}
	sequence := event.Circuit.Sequence
	circuit, live := a.circuits[sequence]
	isOwner := live && circuit.owner == event.Controller && circuit.epoch == event.Epoch
	var problem string
	switch event.Kind {
	case ingress.EventDialAccepted:
		if a.markRouted(sequence) {
			problem = "was opened a second time, for"
			break
		}
		if !a.observeEpoch(event) {
			problem = "was opened under an old epoch, or with no owner or a second one:"
		}
		a.circuits[sequence] = auditedCircuit{event.Epoch, event.Controller, event.Controller}
		addLive(event.Controller, 1)
	case ingress.EventTakeoverStarted:
		if event.Epoch <= a.highestEpoch || !a.observeEpoch(event) {
			problem = "reused an epoch for a takeover by"
		}
	case ingress.EventOwnerChanged:
		if !live || event.Epoch <= circuit.epoch || !a.observeEpoch(event) {
			problem = "was delegated without a greater epoch to"
			break
		}
		a.circuits[sequence] = auditedCircuit{event.Epoch, event.Controller, circuit.confirmedOwner}
	case ingress.EventTakeoverAcknowledged:
		if !isOwner {
			problem = "was acknowledged by"
			break
		}
		addLive(circuit.confirmedOwner, -1)
		addLive(event.Controller, 1)
		a.circuits[sequence] = auditedCircuit{event.Epoch, event.Controller, event.Controller}
	case ingress.EventCommandObeyed:
		if !isOwner {
			problem = "obeyed"
		}
	case ingress.EventCommandRejected:
		if isOwner {
			problem = "rejected a command from"
		}
	case ingress.EventPathSwitched, ingress.EventClosed:
		if !isOwner {
			problem = "changed, without a takeover, to"
		}
		if live && event.Kind == ingress.EventClosed {
			delete(a.circuits, sequence)
			addLive(circuit.confirmedOwner, -1)
		}
	}
	if problem == "" {
		return nil
	}
	return fmt.Errorf("circuit %s with owner=%d epoch=%d %s controller %d at epoch %d",
		event.Circuit, circuit.owner, circuit.epoch, problem, event.Controller, event.Epoch)
}

// observeEpoch reports whether event names the ingress's one current owner, or an owner with a greater epoch.
func (a *OwnershipAuditor) observeEpoch(event ingress.Event) bool {
	if event.Epoch > a.highestEpoch {
		a.highestEpoch = event.Epoch
		a.highestOwner = event.Controller
	}
	return event.Controller != 0 && event.Epoch == a.highestEpoch && event.Controller == a.highestOwner
}

// markRouted reports whether sequence was already marked.
func (a *OwnershipAuditor) markRouted(sequence uint64) bool {
	word, bit := sequence/64, uint64(1)<<(sequence%64)
	for uint64(len(a.routed)) <= word {
		a.routed = append(a.routed, 0)
	}
	marked := a.routed[word]&bit != 0
	a.routed[word] |= bit
	return marked
}
