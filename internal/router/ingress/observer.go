package ingress

import (
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// EventKind says what happened to a circuit at its ingress.
type EventKind uint8

const (
	// EventDialAccepted: the circuit opened, and Controller owns it at Epoch.
	EventDialAccepted EventKind = iota + 1
	// EventOwnerChanged: the circuit was delegated to Controller at Epoch.
	EventOwnerChanged
	// EventCommandObeyed: a revocation from Controller at Epoch took effect.
	EventCommandObeyed
	// EventCommandRejected: a revocation from Controller at Epoch was ignored.
	EventCommandRejected
	// EventTakeoverStarted: Count circuits move from Previous to Controller. Circuit is unset.
	EventTakeoverStarted
	// EventTakeoverAcknowledged: Controller has confirmed the delegated circuit at Epoch.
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
	// Issuer is set in EventDialAccepted, to the controller whose ticket authorized the open.
	Issuer ids.Controller
	Epoch  ids.Epoch
	Count  int
	// Path is set in EventDialAccepted and EventPathSwitched.
	Path protocol.Path
}

// Observer receives the events of one ingress in order. It must not block or
// call the router.
type Observer func(Event)
