package routerapi

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// newRecord describes the circuit that an ingress would open to the first listener of reply.
func newRecord(sequence uint64, dial *wirev1.DialRequest, reply *wirev1.DialReply) *wirev1.CircuitRecord {
	listener := reply.Ticket.Listeners[0]
	return &wirev1.CircuitRecord{Sequence: sequence, Path: reply.Routes[0].Routes[0].Routers, SourceAddress: "192.0.2.1:1", Access: &wirev1.Access{
		IdentityId: dial.Device.IdentityId, IdentityKeyPrefix: token.KeyPrefix(dial.Device.PublicKey), IngressId: ingressID, Index: reply.Index,
		ServiceId: reply.Ticket.ServiceId, HostId: listener.HostId, HostKeyPrefix: listener.HostKeyPrefix, TerminatorId: listener.TerminatorId,
	}}
}

func (r *testRouter) sendReport(report *wirev1.CircuitReport) (*wirev1.CircuitReply, error) {
	reply, err := r.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Circuits{Circuits: report}})
	return reply.GetCircuits(), err
}

// openCircuit dials, and reports the circuit at epoch 1.
func (r *testRouter) openCircuit(sequence uint64, service string) (*wirev1.DialRequest, *wirev1.CircuitRecord) {
	r.t.Helper()
	dial := r.newDialRequest(deviceID, service)
	record := newRecord(sequence, dial, must(r.sendDial(dial)))
	r.digest += protocol.HashCircuit(sequence)
	if reply := must(r.sendReport(&wirev1.CircuitReport{Epoch: 1, Circuits: []*wirev1.CircuitRecord{record}, Digest: r.digest})); reply.SizeVT() != 0 {
		r.t.Fatalf("reply = %v to the report of an allowed circuit", reply)
	}
	return dial, record
}

func (r *testRouter) receiveRevoke() *wirev1.Revoke {
	return r.receive(func(message *wirev1.ControllerMessage) bool { return message.GetRevoke() != nil }).GetRevoke()
}

func TestReportsKeepTheRecordsEqualToTheIngress(t *testing.T) {
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	_, first := ingress.openCircuit(1, "wms")
	_, second := ingress.openCircuit(2, "legacy")
	ended := &wirev1.CircuitReport{Epoch: 1, Digest: protocol.HashCircuit(2), Ended: []*wirev1.EndedCircuit{
		{Circuit: first}, {Circuit: &wirev1.CircuitRecord{Sequence: 3}, IsOpenUnreported: true},
	}}
	if must(ingress.sendReport(ended)).IsDigestWrong || !must(ingress.sendReport(&wirev1.CircuitReport{Epoch: 1})).IsDigestWrong {
		t.Error("expected the digest of the second circuit alone")
	}
	if circuits := slices.Collect(f.gateway.Circuits()); len(circuits) != 1 || circuits[0].ID.Sequence != 2 || circuits[0].Epoch != 1 || f.gateway.Stats().OpenedCircuits != 3 {
		t.Errorf("circuits = %+v, opened_count=%d", circuits, f.gateway.Stats().OpenedCircuits)
	}
	f.waitUntil("a heartbeat with another owner's epoch deletes the records", func() bool {
		ingress.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Heartbeat{Heartbeat: &wirev1.Heartbeat{Epoch: 2}}})
		return f.gateway.Stats().Circuits == 0
	})
	must(ingress.sendReport(&wirev1.CircuitReport{Epoch: 1, Circuits: []*wirev1.CircuitRecord{second}}))
	if count := f.gateway.Stats().Circuits; count != 0 {
		t.Errorf("circuit_count=%d after a late report, expected 0", count)
	}
}

func TestEpochIsPendingUntilNewConnectionStatesIt(t *testing.T) {
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	findEpoch := func() IngressEpoch {
		epochs := f.gateway.ListIngressEpochs()
		return epochs[slices.IndexFunc(epochs, func(epoch IngressEpoch) bool { return epoch.Router == ingressID })]
	}
	ingress.openCircuit(1, "wms")
	if epoch := findEpoch(); epoch.Epoch != 1 || epoch.IsPending {
		t.Errorf("epoch = %+v after a report, expected Epoch=1 and IsPending=false", epoch)
	}
	previous := f.gateway.findConnection(ingressID)
	current := must(f.gateway.Accept(previous.peer, previous.hello, discardingWire{}, previous.executor))
	defer current.Release()
	if epoch := findEpoch(); !epoch.IsPending {
		t.Errorf("epoch = %+v on a new connection, expected IsPending=true", epoch)
	}
	f.waitUntil("a heartbeat states the epoch", func() bool {
		current.observeEpoch(2)
		epoch := findEpoch()
		return epoch.Epoch == 2 && !epoch.IsPending
	})
}

type discardingWire struct{}

func (discardingWire) SendMessage(*transport.Batch, protocol.Flow, protocol.Flags, protocol.Message) error {
	return nil
}
func (discardingWire) QueueSize() int                { return 0 }
func (discardingWire) LastReceived() clock.Instant   { return clock.ReadProcessClock() }
func (discardingWire) CloseAfterFlush(time.Duration) {}
func (discardingWire) Close()                        {}

// Each change must reach the owner's sweep, a dial, a takeover, the egress's check and the routers' caches.
func TestEveryEvaluationAgreesOnARevocation(t *testing.T) {
	applyChange := func(transaction *apiv1.Transaction) func(*fixture) { return func(f *fixture) { f.apply(transaction) } }
	newKey := getPublicKey(pki.GenerateKey())
	replacement := store.Put(&apiv1.Terminator{Name: "legacy-2", Service: "legacy", Router: "egress", Target: "127.0.0.1:2"})
	replacement.Deletes = newDeletion(apiv1.Kind_KIND_TERMINATOR, "legacy-1").Deletes
	for name, testCase := range map[string]struct {
		service     string
		revoke      func(*fixture)
		isResumable bool
	}{
		"deleted identity":    {"wms", applyChange(newDeletion(apiv1.Kind_KIND_IDENTITY, "device")), false},
		"deleted host":        {"wms", applyChange(newDeletion(apiv1.Kind_KIND_IDENTITY, "host")), false},
		"deleted service":     {"wms", applyChange(newDeletion(apiv1.Kind_KIND_SERVICE, "wms")), false},
		"replaced terminator": {"legacy", applyChange(replacement), false},
		"dial policy":         {"wms", applyChange(newDeletion(apiv1.Kind_KIND_POLICY, "dial")), false},
		"bind policy":         {"wms", applyChange(newDeletion(apiv1.Kind_KIND_POLICY, "bind")), false},
		"ingress policy":      {"wms", applyChange(newDeletion(apiv1.Kind_KIND_POLICY, "use-ingress")), true},
		"egress policy":       {"wms", applyChange(newDeletion(apiv1.Kind_KIND_POLICY, "use-egress")), true},
		"lost attribute":      {"wms", applyChange(store.Put(&apiv1.Identity{Name: "device"})), false},
		"new device key":      {"wms", applyChange(store.Put(&apiv1.Identity{Name: "device", Attributes: []string{"device"}, PublicKey: newKey})), false},
		"new host key":        {"wms", applyChange(store.Put(&apiv1.Identity{Name: "host", Attributes: []string{"host"}, PublicKey: newKey})), false},
		"committed block":     {"wms", applyChange(store.Put(&apiv1.Identity{Name: "device", Attributes: []string{"device"}, Blocked: new(true)})), false},
		"uncommitted block":   {"wms", func(f *fixture) { f.gateway.SetBlocks([]ids.Identity{deviceID}) }, false},
		"blocked host":        {"wms", func(f *fixture) { f.gateway.SetBlocks([]ids.Identity{hostID}) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			ingress, egress := f.connectNetwork()
			dial, record := ingress.openCircuit(1, testCase.service)
			revalidate := func() *wirev1.RevalidateReply {
				request := &wirev1.RevalidateRequest{Accesses: []*wirev1.Access{record.Access}}
				return must(egress.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Revalidate{Revalidate: request}})).GetRevalidate()
			}
			if len(revalidate().Denied) != 0 {
				t.Fatal("revalidation denied an authorized circuit")
			}
			testCase.revoke(f)
			expected := &wirev1.Revoke{Index: f.store.Current().Index(), Epoch: 1, Sequences: []uint64{1}}
			if testCase.isResumable {
				expected.Sequences, expected.ResumableSequences = nil, expected.Sequences
			}
			if slices.Contains([]string{"deleted host", "replaced terminator", "bind policy", "new host key", "blocked host"}, name) {
				expected.HostSequences = expected.Sequences
			}
			if revoke := ingress.receiveRevoke(); !revoke.EqualVT(expected) {
				t.Errorf("revoke = %v, expected %v", revoke, expected)
			}
			if _, err := ingress.sendDial(dial); err == nil {
				t.Error("a new dial succeeded")
			}
			expected.Epoch = 2
			if revoke := must(ingress.sendReport(&wirev1.CircuitReport{Epoch: 2, Circuits: []*wirev1.CircuitRecord{record}})).Revoke; !revoke.EqualVT(expected) {
				t.Errorf("after a takeover, revoke = %v, expected %v", revoke, expected)
			}
			if reply := revalidate(); len(reply.Denied) != 1 || (len(reply.RouterForbidden) == 1) != testCase.isResumable {
				t.Errorf("revalidation = %v", reply)
			}
			if expected.Index == 1 {
				return
			}
			changes := egress.receiveChanges(func(changes *wirev1.Changes) bool { return changes.GetRevocationIndex() == expected.Index })
			namesIdentity := slices.Contains(changes.Identities, deviceID) || slices.Contains(changes.Identities, record.Access.HostId)
			if !changes.Everything && !namesIdentity && !slices.Contains(changes.Services, record.Access.ServiceId) && !slices.Contains(changes.Routers, ingressID) {
				t.Errorf("changes = %v name no part of %v", changes, record.Access)
			}
		})
	}
}

func TestStatusNamesWhatARouterMissed(t *testing.T) {
	f := newFixture(t)
	f.apply(store.Put(&apiv1.Service{Name: "wms", CloseOnSessionExpiry: true}))
	f.apply(newDeletion(apiv1.Kind_KIND_IDENTITY, "other"))
	ingress, egress := f.connectNetwork()
	first := ingress.receive(func(message *wirev1.ControllerMessage) bool { return message.GetStatus() != nil }).GetStatus().Changes
	if first.Everything || !slices.Equal(first.Identities, []uint32{otherID}) || !slices.Equal(first.Services, []uint32{serviceID}) || first.RevocationIndex != 3 {
		t.Errorf("changes = %v, expected those after index 1", first)
	}
	egress.announce(f.newPresence("b"))
	ticket := ingress.fetchTickets(serviceID).Tickets[0]
	if !ticket.CloseOnSessionExpiry || len(ticket.Listeners) != 2 {
		t.Errorf("ticket = %v, expected the new setting and both listeners", ticket)
	}
	ingress.receiveChanges(func(changes *wirev1.Changes) bool {
		return slices.ContainsFunc(changes.GetPresence(), func(change *wirev1.ServiceChange) bool { return change.PresenceDigest == ticket.PresenceDigest })
	})
}

func TestRevokeRepeatsUntilTheCircuitEnds(t *testing.T) {
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	ingress.openCircuit(1, "legacy")
	_, record := ingress.openCircuit(2, "wms")
	f.apply(newDeletion(apiv1.Kind_KIND_POLICY, "bind"))
	ingress.receiveRevoke()
	ingress = f.connectRouter(ingressID, firstTransitID)
	if revoked := ingress.receiveRevoke().Sequences; !slices.Equal(revoked, []uint64{2}) {
		t.Errorf("after a reconnect, revoked = %v, expected circuit 2", revoked)
	}
	if must(ingress.sendReport(&wirev1.CircuitReport{Epoch: 1, Ended: []*wirev1.EndedCircuit{{Circuit: record}}, Digest: protocol.HashCircuit(1)})).IsDigestWrong {
		t.Error("expected only the unaffected circuit to remain")
	}
}

func TestOwnerThatIsBehindClosesOnlyAfterCatchingUp(t *testing.T) {
	f := newFixture(t)
	ingress := f.connectRouter(ingressID)
	record := &wirev1.CircuitRecord{Sequence: 9, Path: []uint32{ingressID}, Access: &wirev1.Access{IdentityId: 50, ServiceId: 50, HostId: 51, Index: 2}}
	if reply := must(ingress.sendReport(&wirev1.CircuitReport{Epoch: 3, Circuits: []*wirev1.CircuitRecord{record}})); reply.Revoke != nil {
		t.Fatalf("revoke = %v", reply.Revoke)
	}
	f.apply(store.Put(&apiv1.Identity{Name: "unrelated"}))
	if revoke := ingress.receiveRevoke(); !slices.Equal(revoke.Sequences, []uint64{9}) || revoke.Epoch != 3 {
		t.Errorf("after catching up, revoke = %v", revoke)
	}
}

func TestInvalidReportsAreRefused(t *testing.T) {
	f := newFixture(t)
	ingress := f.connectRouter(ingressID)
	access := &wirev1.Access{IdentityId: deviceID}
	for name, records := range map[string][]*wirev1.CircuitRecord{
		"no path":         {{Access: access}},
		"another ingress": {{Access: access, Path: []uint32{egressID}}},
		"no egress":       {{Access: access, Path: []uint32{ingressID, 0}}},
		"long path":       {{Access: access, Path: slices.Repeat([]uint32{ingressID}, 17)}},
		"no access":       {{Path: []uint32{ingressID}}},
		"large batch":     slices.Repeat([]*wirev1.CircuitRecord{{Access: access, Path: []uint32{ingressID}}}, maxCircuitCount+1),
	} {
		_, err := ingress.sendReport(&wirev1.CircuitReport{Epoch: 1, Circuits: records})
		f.expectError(name, err, apierror.InvalidArgument)
	}
}

func TestRecordsEndWithTheirIngress(t *testing.T) {
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	_, record := ingress.openCircuit(1, "wms")
	ingress.conn.Close()
	ingress = f.openConnection(f.routerKeys[ingressID], 5)
	if must(ingress.sendReport(&wirev1.CircuitReport{Epoch: 1})).IsDigestWrong {
		t.Error("a record survived a restart of its ingress")
	}
	must(ingress.sendReport(&wirev1.CircuitReport{Epoch: 1, Circuits: []*wirev1.CircuitRecord{record}}))
	ingress.conn.Close()
	f.waitUntil("the ingress is disconnected", func() bool { return f.gateway.Stats().ConnectedRouters == 3 })
	if count := f.gateway.Stats().Circuits; count != 1 {
		t.Errorf("circuit count = %d, expected 1", count)
	}
	f.waitUntil("the records expire", func() bool {
		f.gateway.dropExpiredIngresses(clock.ReadProcessClock().Add(recordRetention))
		return f.gateway.Stats().Circuits == 0
	})
}
