package ownership

import (
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/route"
)

// EventKind says what happened to a circuit at its ingress.
type EventKind uint8

const (
	// EventDialAccepted: Controller's route was accepted, so it owns the circuit at Epoch.
	EventDialAccepted EventKind = iota + 1
	// EventOwnerChanged: the circuit was delegated to Controller at Epoch.
	EventOwnerChanged
	// EventCommandObeyed: a revocation or reroute from Controller at Epoch took effect.
	EventCommandObeyed
	// EventCommandRejected: a revocation or reroute from Controller at Epoch was ignored.
	EventCommandRejected
	// EventTakeoverStarted: Count circuits move from Previous to Controller. Circuit is unset.
	EventTakeoverStarted
	// EventTakeoverAcknowledged: Controller confirmed Count more circuits of a takeover. Circuit is unset.
	EventTakeoverAcknowledged
	// EventPathSwitched: the circuit now uses Path.
	EventPathSwitched
	// EventClosed: the circuit left the table.
	EventClosed
)

// Event is one step in the life of a circuit. Its kind says which fields are set.
type Event struct {
	Kind       EventKind
	Circuit    ids.Circuit
	Controller ids.Controller
	Previous   ids.Controller
	Epoch      ids.Epoch
	Count      int
	// Path is set in EventDialAccepted and EventPathSwitched.
	Path route.Path
}

// Observer receives the events of one ingress in order. It must not block or
// call the router.
type Observer func(Event)
