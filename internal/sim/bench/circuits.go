package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	circuitEpoch = 1
	// One circuit in forbiddenDialInterval must be denied, as in the reference scenario.
	forbiddenDialInterval = 750
	sourceAddress         = "198.51.100.17:49152"
)

// circuit holds no pointer, so the generator's collector does not scan the live ones.
type circuit struct {
	// device and service are indexes into the fleet's devices and the plan's services.
	device, service int32
}

// circuitLedger is an ingress's side of ownership. The router's mutex guards it.
type circuitLedger struct {
	// live holds the reported circuits, oldest first, with consecutive sequences after endedCount.
	// Those beyond target end in the next report.
	live       []circuit
	endedCount uint64
	target     int
	digest     uint64
	// unreported holds the circuits of the next report.
	unreported []unreportedCircuit
	// accesses holds those that the router will have checked as an egress.
	accesses []*wirev1.Access
}

type unreportedCircuit struct {
	circuit
	// started has no recorder if the circuit's dial has already been measured.
	started operation
	// dueAt is when the router's timer found the circuit.
	dueAt clock.Instant
}

// newCircuitStream opens circuits. A miss of the ticket cache is measured by its dial. Any other
// circuit waits for no controller, and is measured by the acknowledgment of its report.
func (f *fleet) newCircuitStream(missShare float64) stream {
	return func(random *rand.Rand, started operation) {
		index := random.IntN(len(f.devices))
		member := &f.devices[index]
		opened := circuit{int32(index), int32(f.cluster.plan.DrawService(member.Device, random))}
		if isForbidden := random.IntN(forbiddenDialInterval) == 0; isForbidden || random.Float64() < missShare {
			request, verify := f.buildDial(opened, isForbidden, random)
			member.startRequest(kindDial, request, verify, started.markMiss())
		} else {
			f.openCircuit(opened, started)
		}
	}
}

func (f *fleet) openCircuit(opened circuit, started operation) {
	ingress := f.devices[opened.device].router
	ingress.mutex.Lock()
	ingress.unreported = append(ingress.unreported, unreportedCircuit{circuit: opened, started: started})
	ingress.mutex.Unlock()
	// At worst every circuit is a new access at its egress.
	egress, access := f.describeAccess(opened)
	access.IngressId = ingress.id()
	egress.mutex.Lock()
	egress.accesses = append(egress.accesses, access)
	egress.mutex.Unlock()
}

func (f *fleet) describeAccess(described circuit) (egress *router, access *wirev1.Access) {
	member, service := &f.devices[described.device], &f.cluster.plan.Services[described.service]
	host := &f.cluster.plan.Nodes[service.Hosts[0]]
	return f.findRouter(host.Routers[int(described.device)%len(host.Routers)]), &wirev1.Access{
		IdentityId:        uint32(member.Identity),
		IdentityKeyPrefix: token.KeyPrefix(member.getPublicKey()),
		ServiceId:         uint32(service.ID),
		HostId:            host.ObjectID,
		HostKeyPrefix:     f.services[described.service].hostKeyPrefix,
		Index:             f.configurationIndex,
	}
}

func (r *router) describeCircuit(sequence uint64, described circuit, address string) *wirev1.CircuitRecord {
	egress, access := r.fleet.describeAccess(described)
	return &wirev1.CircuitRecord{
		Sequence:      sequence,
		Access:        access,
		Path:          []uint32{r.id(), r.peers[0].id(), egress.peers[0].id(), egress.id()},
		OpenedAtMs:    r.fleet.beacon.Load().GetTimeMs(),
		SourceAddress: address,
	}
}

// buildReport opens circuits, and ends as many of the oldest as exceed the target. The caller holds mutex.
func (r *router) buildReport(opened []unreportedCircuit, address string) *wirev1.RouterMessage {
	report := &wirev1.CircuitReport{Epoch: circuitEpoch}
	for _, next := range opened {
		r.live = append(r.live, next.circuit)
		sequence := r.endedCount + uint64(len(r.live))
		r.digest += protocol.HashCircuit(sequence)
		report.Circuits = append(report.Circuits, r.describeCircuit(sequence, next.circuit, address))
	}
	for len(r.live) > r.target {
		r.endedCount++
		r.digest -= protocol.HashCircuit(r.endedCount)
		report.Ended = append(report.Ended, &wirev1.EndedCircuit{
			Circuit: r.describeCircuit(r.endedCount, r.live[0], address), DurationMs: 138_000, SentBytes: 400, ReceivedBytes: 1100,
		})
		r.live = r.live[1:]
	}
	report.Digest = r.digest
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Circuits{Circuits: report}}
}

func verifyReport(reply *wirev1.ControllerMessage, err error) error {
	if err == nil && (reply.GetCircuits() == nil || reply.GetCircuits().SizeVT() > 0) {
		return fmt.Errorf("reply=%v to a report of allowed circuits with the right digest", reply)
	}
	return err
}

// noteWrongAnswer makes verifyRecords fail, in case no measured operation does.
func (f *fleet) noteWrongAnswer(cause error) error {
	err := fmt.Errorf("%w: %w", errWrongAnswer, cause)
	f.wrongAnswer.CompareAndSwap(nil, &err)
	return err
}

// delegateCircuits makes about circuitCount circuits live, as a takeover would.
func (f *fleet) delegateCircuits(ctx context.Context, circuitCount int) error {
	p := f.cluster.plan
	return f.forEachRouter(ctx, func(ctx context.Context, r *router) error {
		random := p.NewRandom("circuits", int(r.id()))
		delegated := make([]unreportedCircuit, (circuitCount*len(r.devices)+random.IntN(len(f.devices)))/len(f.devices))
		for i := range delegated {
			index := r.devices[random.IntN(len(r.devices))]
			delegated[i].circuit = circuit{index, int32(p.DrawService(f.devices[index].Device, random))}
		}
		for batch := range slices.Chunk(delegated, maxReportLength) {
			r.mutex.Lock()
			r.target = len(delegated)
			report := r.buildReport(batch, "")
			r.mutex.Unlock()
			if err := verifyReport(r.call(ctx, report)); err != nil {
				return fmt.Errorf("%w: takeover of router %s: %w", errWrongAnswer, r.node.Name, err)
			}
		}
		return nil
	})
}

// verifyRecords checks that the controller records exactly the reported circuits.
func (f *fleet) verifyRecords(ctx context.Context) error {
	err := f.forEachRouter(ctx, func(ctx context.Context, r *router) error {
		// The lock keeps the router's timer from reporting between the digest and its request.
		r.reportMutex.Lock()
		defer r.reportMutex.Unlock()
		r.mutex.Lock()
		report := r.buildReport(nil, "")
		r.mutex.Unlock()
		if err := verifyReport(r.call(ctx, report)); err != nil {
			return fmt.Errorf("%w: digest of router %s: %w", errWrongAnswer, r.node.Name, err)
		}
		return nil
	})
	if noted := f.wrongAnswer.Load(); noted != nil {
		return *noted
	}
	return err
}

// resumptionInterval makes one dial in ten name its listener, as a resuming stream does.
const resumptionInterval = 10

func (f *fleet) buildDial(opened circuit, isForbidden bool, random *rand.Rand) (*wirev1.RouterMessage, verifier) {
	p, member := f.cluster.plan, &f.devices[opened.device]
	if isForbidden {
		opened.service = int32(p.DrawForbiddenService(member.Device, random))
	}
	dial := &wirev1.DialRequest{Device: f.describeDevice(member), Token: member.token, Service: p.Services[opened.service].Name, MinIndex: f.configurationIndex}
	if random.IntN(resumptionInterval) == 0 {
		dial.Binding = f.services[opened.service].presence.Binding
	}
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Dial{Dial: dial}}, func(reply *wirev1.ControllerMessage, err error) error {
		switch {
		case isForbidden && errors.Is(err, apierror.PermissionDenied):
			return nil
		case isForbidden:
			return fmt.Errorf("reply=%v, expected PERMISSION_DENIED for service %s", reply, dial.Service)
		case err != nil:
			return err
		}
		answer := reply.GetDial()
		if f.subscription == nil && !slices.Contains(answer.GetConfirmation().GetServiceIds(), uint32(p.Services[opened.service].ID)) {
			return fmt.Errorf("confirmation=%v lacks service %s", answer.GetConfirmation(), dial.Service)
		}
		if err := f.verifyTicket(member.router, int(opened.service), answer.Ticket, answer.Routes); err != nil {
			return err
		}
		f.openCircuit(opened, operation{})
		return nil
	}
}
