package ownership

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/route"
)

// When an egress's own links are down it has probably crashed. One circuit asks
// its owner for a path on behalf of all, which spares the controllers a reroute
// request for each circuit of a busy egress.

type inquiryState uint8

const (
	inquiryPending inquiryState = iota
	inquiryFoundPath
	inquiryFoundNone
)

type egressInquiry struct {
	state inquiryState
	// incarnation is that of the egress when the asking circuit was dialed.
	incarnation ids.Incarnation
	expiry      clock.Instant
}

func (t *Ingress) isEgressUnreachable(now clock.Instant, circuit *ingressCircuit) bool {
	return slices.ContainsFunc(circuit.ticket.paths, func(path *pathState) bool {
		length := path.route.Len()
		return length > 1 && t.isLinkDown(now, route.Link{From: path.route.At(length - 2), To: path.route.Destination()})
	})
}

func (t *Ingress) findInquiry(now clock.Instant, circuit *ingressCircuit) (egressInquiry, bool) {
	inquiry := t.egressInquiries[circuit.path.route.Destination()]
	return inquiry, now < inquiry.expiry && inquiry.incarnation == circuit.egressIncarnation
}

// awaitInquiry reports whether another circuit is asking about this one's
// egress. If none is, this circuit becomes the one.
func (t *Ingress) awaitInquiry(now clock.Instant, circuit *ingressCircuit) bool {
	if inquiry, found := t.findInquiry(now, circuit); found {
		return inquiry.state == inquiryPending
	}
	if circuit.owner.responsive && t.isEgressUnreachable(now, circuit) && now == circuit.repair.outageStart {
		t.egressInquiries[circuit.path.route.Destination()] = egressInquiry{inquiryPending, circuit.egressIncarnation, now.Add(rerouteInterval)}
	}
	return false
}

func (t *Ingress) finishInquiry(now clock.Instant, request *rerouteRequest, state inquiryState) {
	if circuit := request.circuit; !request.keepPath && t.isEgressUnreachable(now, circuit) {
		t.egressInquiries[circuit.path.route.Destination()] = egressInquiry{state, circuit.egressIncarnation, now.Add(failureMemory)}
		t.scheduleOutages(now)
	}
}

func (t *Ingress) isEgressLost(now clock.Instant, circuit *ingressCircuit) bool {
	inquiry, found := t.findInquiry(now, circuit)
	return found && inquiry.state == inquiryFoundNone && t.isEgressUnreachable(now, circuit)
}
