package ownership

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/route"
	"github.com/wirrin-logistics/holdfast/internal/token"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	oldOwner ids.Controller = 1
	newOwner ids.Controller = 2
)

// ingressFixture is an Ingress with one established circuit of oldOwner at epoch 1, and its IngressOutput.
type ingressFixture struct {
	table    *Ingress
	key      *token.TicketKey
	client   recordingEndpoint
	now      clock.Instant
	reroutes map[ids.Controller]ReplyHandler
	// probes holds the last nonce sent on each path.
	probes        map[route.Path]uint64
	rejectedCount int
}

func newIngressFixture() *ingressFixture {
	f := &ingressFixture{key: generateTicketKey(), reroutes: map[ids.Controller]ReplyHandler{}, probes: map[route.Path]uint64{}}
	f.table = NewIngress(ingressID, ingressIncarnation, f, func(event Event) {
		if event.Kind == EventCommandRejected {
			f.rejectedCount++
		}
	})
	f.advanceTime(oldOwner, newOwner)
	sequence, _ := f.table.BeginDial(&Device{Endpoint: &f.client}, &wirev1.OpenChannel{Channel: 1})
	attempt := f.table.NewAttempt(f.now, sequence, oldOwner)
	f.table.AcceptRoute(f.now, startTime, sequence, oldOwner, f.key.Seal(buildTicket(attempt.Epoch, primaryPath)))
	f.table.HandleFrame(f.now, primaryPath.Reverse(), Frame{Kind: KindAck, Incarnation: ingressIncarnation, Sequence: sequence, Version: 1})
	return f
}

func (f *ingressFixture) WakeAt(clock.Instant) {}

func (f *ingressFixture) SendFrame(path route.Path, frame Frame) bool {
	if frame.Kind == KindProbe || frame.Kind == KindWatch {
		f.probes[path] = frame.Sequence
	}
	return true
}

func (f *ingressFixture) SendControl(controller ids.Controller, message *wirev1.RouterMessage, handle ReplyHandler) {
	if message.GetReroute() != nil {
		f.reroutes[controller] = handle
	}
}

// advanceTime runs one tick in which only the listed controllers are responsive.
func (f *ingressFixture) advanceTime(responsive ...ids.Controller) {
	f.now = f.now.Add(100 * time.Millisecond)
	var states []ControllerState
	for _, id := range responsive {
		states = append(states, ControllerState{ID: id, Connection: 1, Fresh: true})
	}
	f.table.Tick(f.now, states)
	f.table.Wake(f.now)
}

func (f *ingressFixture) sendRevoke(sender ids.Controller, epoch ids.Epoch) {
	f.table.HandleRevoke(f.now, sender, &wirev1.Revoke{Circuits: []*wirev1.CircuitEpoch{{Sequence: 1, Epoch: uint64(epoch)}}})
}

// offerOtherPath answers a reroute request, and then any probe of the offered path.
func (f *ingressFixture) offerOtherPath(handle ReplyHandler, epoch ids.Epoch) {
	reply := &wirev1.RerouteReply{SealedTickets: [][]byte{f.key.Seal(buildTicket(uint64(epoch), otherPath))}}
	handle(f.now, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Reroute{Reroute: reply}})
	f.table.HandleFrame(f.now, otherPath.Reverse(), Frame{Kind: KindProbeAck, Incarnation: ingressIncarnation, Sequence: f.probes[otherPath]})
	f.table.Wake(f.now)
}

func TestRevokeNeedsCurrentOwnerAndEpoch(t *testing.T) {
	f := newIngressFixture()
	circuit := f.table.circuits[1]
	firstEpoch := circuit.epoch
	f.advanceTime(newOwner)
	secondEpoch := circuit.epoch
	f.sendRevoke(oldOwner, firstEpoch)
	f.sendRevoke(oldOwner, secondEpoch)
	f.sendRevoke(newOwner, firstEpoch)
	// The old owner regains the circuit, but not at its first epoch.
	f.advanceTime(oldOwner)
	f.sendRevoke(oldOwner, firstEpoch)
	f.sendRevoke(newOwner, secondEpoch)
	if f.rejectedCount != 5 || len(f.client.closes) != 0 {
		t.Fatalf("rejected_count=%d closes=%v, expected 5 and none", f.rejectedCount, f.client.closes)
	}
	if f.sendRevoke(oldOwner, circuit.epoch); f.table.Len() != 0 || len(f.client.closes) != 1 {
		t.Errorf("current owner: circuit_count=%d closes=%v, expected 0 and one", f.table.Len(), f.client.closes)
	}
}

func TestRerouteOfOldOwnerIsRejected(t *testing.T) {
	f := newIngressFixture()
	circuit := f.table.circuits[1]
	firstEpoch := circuit.epoch
	f.table.HandleLinkDown(f.now, route.Link{From: ingressID, To: primaryPath.At(1)})
	f.table.Wake(f.now)
	f.advanceTime(newOwner)
	if len(f.reroutes) != 2 {
		t.Fatalf("%d controllers were asked for a reroute, expected 2", len(f.reroutes))
	}
	f.offerOtherPath(f.reroutes[oldOwner], firstEpoch)
	if _, probed := f.probes[otherPath]; probed || f.rejectedCount != 1 || circuit.path.route != primaryPath {
		t.Fatalf("old owner: probed=%t rejected_count=%d path=%v, expected false, 1 and %v", probed, f.rejectedCount, circuit.path.route, primaryPath)
	}
	if f.offerOtherPath(f.reroutes[newOwner], circuit.epoch); circuit.path.route != otherPath {
		t.Errorf("new owner: path=%v, expected %v", circuit.path.route, otherPath)
	}
}
