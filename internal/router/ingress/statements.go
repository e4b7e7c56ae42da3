package ingress

import (
	"bytes"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A host enforces its service's addresses and ports, and passes on its callers' attributes. Its own routers may
// reach no informed controller, so the ingress also gives it the controllers' signed statements of both.

// maxProbeOverhead bounds the other fields of a message that holds a statement.
const maxProbeOverhead = 32

// serviceStatement is the newest Ticket.service_statement of a service.
type serviceStatement struct {
	encoded []byte
	index   uint64
	// destinations is the token.HashDestinations of its addresses and ports.
	destinations []byte
	// requestID is that of the probes that carry it, or 0 if there is none.
	requestID uint64
}

// storeServiceStatement must follow the update of cached.listeners.
func (t *Ingress) storeServiceStatement(now clock.Instant, cached *service, index uint64, encoded []byte) {
	// The host learns of a statement that fits no frame from its own bind.
	fitsFrame := len(encoded) > 0 && len(encoded) <= protocol.MaxSegmentSize-maxProbeOverhead
	if !fitsFrame || index < cached.statement.index || bytes.Equal(encoded, cached.statement.encoded) {
		return
	}
	signed, err := token.ParseSigned(encoded)
	content := new(wirev1.ServiceStatement)
	if err != nil || content.UnmarshalVT(signed.Content) != nil {
		return
	}
	held, destinations := &cached.statement, token.HashDestinations(content.Addresses, content.Ports)
	isChanged := held.requestID == 0 || !bytes.Equal(destinations, held.destinations)
	held.encoded, held.index, held.destinations = encoded, index, destinations
	// Every answer may bring a new signature. One that only extends the same ranges travels with the next open or audit.
	if isChanged || len(content.Addresses)+len(content.Ports) > 0 {
		t.lastRequestID++
		held.requestID = t.lastRequestID
	}
	if isChanged {
		for _, target := range cached.listeners {
			t.announceStatements(now, target, nil)
		}
	}
}

// storeAttributeStatement tells the listeners that client has circuits to. Absence removes nothing.
func (t *Ingress) storeAttributeStatement(now clock.Instant, client *Client, index uint64, encoded []byte) {
	shared := client.shared
	if len(encoded) == 0 || index < shared.attributeIndex {
		return
	}
	isNew := !bytes.Equal(encoded, shared.attributeStatement)
	shared.attributeStatement = encoded
	shared.attributeIndex = index
	shared.attributeExpiresAt = now.Add(protocol.KeySetLifetime)
	if !isNew {
		return
	}
	isTold := map[*listener]bool{}
	for _, each := range shared.clients {
		for _, open := range each.circuits.Values() {
			if !isTold[open.listener] {
				isTold[open.listener] = true
				t.announceStatements(now, open.listener, shared)
			}
		}
	}
}

// announceStatements is sendStatements on each route to a listener that has circuits.
func (t *Ingress) announceStatements(now clock.Instant, target *listener, caller *identityState) {
	for _, current := range target.routes.routes {
		if target.circuitCount > 0 && current.path.Len() > 0 {
			t.sendStatements(now, 0, protocol.Header{Path: current.path, Incarnation: t.Incarnation, Binding: target.binding}, target, caller)
		}
	}
}

// sendStatements sends what target may lack, on the path and in the flow of header, so that it precedes
// an open with that header. caller may be nil.
func (t *Ingress) sendStatements(now clock.Instant, flags protocol.Flags, header protocol.Header, target *listener, caller *identityState) {
	header.Kind = protocol.KindMessage
	if held := &target.service.statement; held.requestID != target.acknowledgedStatement && held.requestID != 0 {
		probe := &wirev1.CircuitMessage_Probe{Probe: &wirev1.Probe{}}
		t.links.SendMessage(now, flags, new(header), &wirev1.CircuitMessage{RequestId: held.requestID, Body: probe, ServiceStatement: held.encoded})
	}
	if caller != nil && now < caller.attributeExpiresAt {
		t.links.SendMessage(now, flags, new(header), &wirev1.CircuitMessage{AttributeStatement: caller.attributeStatement})
	}
}
