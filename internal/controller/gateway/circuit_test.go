package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/gateway/schedule"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/token"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func newRecord(ticket *wirev1.Ticket, epoch uint64) *wirev1.CircuitRecord {
	return &wirev1.CircuitRecord{Sequence: ticket.Sequence, Epoch: epoch, Path: ticket.Paths[0].Routers, Access: &wirev1.Access{
		IdentityId: ticket.IdentityId, IdentityKeyPrefix: ticket.IdentityKeyPrefix, ServiceId: ticket.ServiceId, HostId: ticket.HostId, Index: ticket.Index,
	}}
}

func (r *testRouter) sendDelegate(records ...*wirev1.CircuitRecord) (*wirev1.Revoke, error) {
	reply, err := r.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Delegate{Delegate: &wirev1.DelegateRequest{Circuits: records}}})
	return reply.GetDelegate().GetRevoke(), err
}

func (r *testRouter) sendRelease(sequence, epoch uint64) {
	r.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Release{Release: &wirev1.Release{Circuits: []*wirev1.CircuitEpoch{{Sequence: sequence, Epoch: epoch}}}}})
}

func (r *testRouter) receiveRevoke() *wirev1.Revoke {
	return r.receive(func(message *wirev1.ControllerMessage) bool { return message.GetRevoke() != nil }).GetRevoke()
}

func TestDialRecordsACircuitUntilRelease(t *testing.T) {
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	ticket := must(ingress.sendDial(ingress.newDialRequest(deviceID, "wms")))
	if ticket.IngressIncarnation != ingressID*incarnationMultiplier || ticket.EgressIncarnation != egressID*incarnationMultiplier ||
		ticket.IdentityName != "device" || ticket.HostId != hostID || ticket.Binding != testBinding || ticket.SessionExpiryMs != 0 ||
		ticket.OpenDeadlineMs != testTime.Add(openTimeout).UnixMilli() || len(ticket.Paths) != 2 || ticket.Paths[0].Routers[1] == ticket.Paths[1].Routers[1] {
		t.Errorf("ticket = %v", ticket)
	}
	circuits := slices.Collect(f.gateway.Circuits())
	if len(circuits) != 1 || circuits[0].ID.Sequence != ticket.Sequence || ingress.readDigest() != wire.HashCircuit(ticket.Sequence, 1) {
		t.Fatalf("circuits = %+v", circuits)
	}
	must(ingress.sendDelegate(newRecord(ticket, 5)))
	ingress.sendRelease(ticket.Sequence, 4)
	if ingress.readDigest() != wire.HashCircuit(ticket.Sequence, 5) {
		t.Error("a release for an earlier epoch deleted the record")
	}
	ingress.sendRelease(ticket.Sequence, 5)
	if ingress.readDigest() != 0 {
		t.Error("the record outlived its release")
	}
	if hosted := must(ingress.sendDial(ingress.newDialRequest(deviceID, "legacy"))); hosted.HostId != 0 || hosted.SessionExpiryMs <= testTime.UnixMilli() {
		t.Errorf("ticket = %v, expected no host and a session expiry", hosted)
	}
}

func TestDialRefusals(t *testing.T) {
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	other := ingress.newDialRequest(otherID, "wms")
	reissue := func(dial *wirev1.DialRequest, keyID uint32, lifetime time.Duration) {
		session := must(token.ParseSession(dial.Token))
		session.ExpiresAt = testTime.Add(lifetime)
		dial.Token = must(token.IssueSession(token.SigningKey{ID: session.KeyID, Private: f.controller.SigningKey(keyID)}, session))
	}
	for name, testCase := range map[string]struct {
		alter    func(*wirev1.DialRequest)
		expected error
	}{
		"uncached token":    {func(d *wirev1.DialRequest) { reissue(d, 1, time.Minute) }, nil},
		"forged token":      {func(d *wirev1.DialRequest) { reissue(d, 2, time.Minute) }, apierror.Unauthenticated},
		"expired token":     {func(d *wirev1.DialRequest) { reissue(d, 1, 0) }, apierror.Unauthenticated},
		"distant expiry":    {func(d *wirev1.DialRequest) { reissue(d, 1, 601*time.Second) }, apierror.Unauthenticated},
		"token of another":  {func(d *wirev1.DialRequest) { d.Token = other.Token }, apierror.Unauthenticated},
		"no device":         {func(d *wirev1.DialRequest) { d.Device = nil }, apierror.Unauthenticated},
		"no dial policy":    {func(d *wirev1.DialRequest) { d.Device, d.Token = other.Device, other.Token }, apierror.PermissionDenied},
		"unknown service":   {func(d *wirev1.DialRequest) { d.Service = "absent" }, apierror.PermissionDenied},
		"present binding":   {func(d *wirev1.DialRequest) { d.HostId, d.Binding = hostID, testBinding }, nil},
		"withdrawn binding": {func(d *wirev1.DialRequest) { d.HostId, d.Binding = hostID, testBinding+1 }, apierror.NoTerminator},
	} {
		dial := ingress.newDialRequest(deviceID, "wms")
		testCase.alter(dial)
		_, err := ingress.sendDial(dial)
		f.expectError(name, err, testCase.expected)
	}
	cached := ingress.newDialRequest(deviceID, "wms")
	f.setLease(0, token.MaxSessionLifetime)
	_, err := ingress.sendDial(cached)
	f.expectError("cached token after its expiry", err, apierror.Unauthenticated)
}

func TestCachedDecisionsEndWithTheirCommit(t *testing.T) {
	for name, transaction := range map[string]*apiv1.Transaction{
		"dial policy":        newDeletion(apiv1.Kind_KIND_POLICY, "dial"),
		"ingress policy":     newDeletion(apiv1.Kind_KIND_POLICY, "use-ingress"),
		"deleted service":    newDeletion(apiv1.Kind_KIND_SERVICE, "legacy"),
		"identity attribute": store.Put(&apiv1.Identity{Name: "device", Attributes: []string{"retired"}}),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			ingress, _ := f.connectNetwork()
			// The first dials fill the caches.
			for range 50 {
				must(ingress.sendDial(ingress.newDialRequest(deviceID, "legacy")))
			}
			dial := ingress.newDialRequest(deviceID, "legacy")
			f.apply(transaction)
			_, err := ingress.sendDial(dial)
			f.expectError("dial after the commit", err, apierror.PermissionDenied)
		})
	}
}

func TestMissingPresenceAfterAStartIsRetryable(t *testing.T) {
	f := newFixture(t)
	f.gateway.startedAt = clock.ReadProcessClock().Add(testTimeout)
	ingress := f.connectRouter(ingressID)
	_, err := ingress.sendDial(ingress.newDialRequest(deviceID, "wms"))
	f.expectError("dial before the egress has connected", err, apierror.NotReady)
}

func TestRevocationOfLiveCircuits(t *testing.T) {
	applyChange := func(transaction *apiv1.Transaction) func(*fixture) { return func(f *fixture) { f.apply(transaction) } }
	newKey, blocked := getPublicKey(pki.GenerateKey()), true
	for name, testCase := range map[string]struct {
		service string
		revoke  func(*fixture)
	}{
		"deleted identity":   {"wms", applyChange(newDeletion(apiv1.Kind_KIND_IDENTITY, "device"))},
		"deleted host":       {"wms", applyChange(newDeletion(apiv1.Kind_KIND_IDENTITY, "host"))},
		"deleted service":    {"wms", applyChange(newDeletion(apiv1.Kind_KIND_SERVICE, "wms"))},
		"deleted terminator": {"legacy", applyChange(newDeletion(apiv1.Kind_KIND_TERMINATOR, "legacy-1"))},
		"dial policy":        {"wms", applyChange(newDeletion(apiv1.Kind_KIND_POLICY, "dial"))},
		"bind policy":        {"wms", applyChange(newDeletion(apiv1.Kind_KIND_POLICY, "bind"))},
		"ingress policy":     {"wms", applyChange(newDeletion(apiv1.Kind_KIND_POLICY, "use-ingress"))},
		"egress policy":      {"wms", applyChange(newDeletion(apiv1.Kind_KIND_POLICY, "use-egress"))},
		"lost attribute":     {"wms", applyChange(store.Put(&apiv1.Identity{Name: "device"}))},
		"new device key":     {"wms", applyChange(store.Put(&apiv1.Identity{Name: "device", Attributes: []string{"device"}, PublicKey: newKey}))},
		"new host key":       {"wms", applyChange(store.Put(&apiv1.Identity{Name: "host", Attributes: []string{"host"}, PublicKey: newKey}))},
		"committed block":    {"wms", applyChange(store.Put(&apiv1.Identity{Name: "device", Attributes: []string{"device"}, Blocked: &blocked}))},
		"uncommitted block":  {"wms", func(f *fixture) { f.gateway.SetBlocks([]ids.Identity{deviceID}) }},
		"blocked host":       {"wms", func(f *fixture) { f.gateway.SetBlocks([]ids.Identity{hostID}) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			ingress, egress := f.connectNetwork()
			dial := ingress.newDialRequest(deviceID, testCase.service)
			ticket := must(ingress.sendDial(dial))
			record := newRecord(ticket, 2)
			countDenied := func() int {
				request := &wirev1.RevalidateRequest{Accesses: []*wirev1.Access{record.Access}}
				return len(must(egress.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Revalidate{Revalidate: request}})).GetRevalidate().Denied)
			}
			if countDenied() != 0 {
				t.Fatal("revalidation denied an authorized circuit")
			}
			testCase.revoke(f)
			if revoked := ingress.receiveRevoke().GetCircuits(); len(revoked) != 1 || revoked[0].Sequence != ticket.Sequence || revoked[0].Epoch != 1 {
				t.Errorf("revoked = %v, expected sequence %d", revoked, ticket.Sequence)
			}
			if _, err := ingress.sendDial(dial); err == nil {
				t.Error("a new dial succeeded")
			}
			if must(ingress.sendDelegate(record)) == nil {
				t.Error("a takeover authorized the circuit")
			}
			// An egress does not name the ingress.
			if name != "ingress policy" && countDenied() != 1 {
				t.Error("revalidation allowed the circuit")
			}
		})
	}
}

func TestRevokeRepeatsUntilRelease(t *testing.T) {
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	kept := must(ingress.sendDial(ingress.newDialRequest(deviceID, "legacy")))
	ticket := must(ingress.sendDial(ingress.newDialRequest(deviceID, "wms")))
	f.apply(newDeletion(apiv1.Kind_KIND_POLICY, "bind"))
	ingress.receiveRevoke()
	ingress = f.connectRouter(ingressID, firstTransitID)
	if revoked := ingress.receiveRevoke().Circuits; len(revoked) != 1 {
		t.Errorf("after a reconnect, revoked = %v, expected one circuit", revoked)
	}
	ingress.sendRelease(ticket.Sequence, 1)
	if ingress.readDigest() != wire.HashCircuit(kept.Sequence, 1) {
		t.Error("expected only the unaffected circuit to remain")
	}
}

// Neither snapshot of the sweep has the access, so their difference is empty.
func TestAccessGrantedAndLostBetweenSweeps(t *testing.T) {
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	changes := newChangeTracker(f.gateway.authority)
	f.apply(store.Put(&apiv1.Identity{Name: "other", Attributes: []string{"other", "device"}}))
	record := newRecord(must(ingress.sendDial(ingress.newDialRequest(otherID, "wms"))), 1)
	f.apply(store.Put(&apiv1.Identity{Name: "other", Attributes: []string{"other"}}))
	after := f.gateway.authority.ReadState()
	table := circuit.NewTable(ingressID, 1)
	if err := table.Put(&circuit.Circuit{Access: decision.DecodeAccess(record.Access), Path: record.Path}, decision.Allowed); err != nil {
		t.Fatal(err)
	}
	if revoked, _ := table.CollectRevoked(changes.takeScope(), after.Snapshot.Index(), f.gateway.newAccessCheck(&after, ingressID)); len(revoked) != 1 {
		t.Errorf("revoked = %v, expected one circuit", revoked)
	}
}

func TestControllerThatIsBehindReroutesAndNeverCloses(t *testing.T) {
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	current := []uint32{ingressID, firstTransitID, egressID}
	record := &wirev1.CircuitRecord{Sequence: 9, Epoch: 3, Path: current, Access: &wirev1.Access{IdentityId: 50, ServiceId: 50, HostId: 51, Index: 2}}
	reroute := func(keepPath bool) *wirev1.Ticket {
		reply := must(ingress.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Reroute{Reroute: &wirev1.RerouteRequest{
			Circuits: []*wirev1.Reroute{{Circuit: record, EgressIncarnation: 8, KeepPath: keepPath}},
		}}})).GetReroute()
		if reply.Revoke != nil {
			t.Fatalf("revoke = %v", reply.Revoke)
		}
		return f.verifyTicket(reply.SealedTickets[0])
	}
	ticket := reroute(false)
	if ticket.OpenDeadlineMs != 0 || ticket.Epoch != 3 || ticket.EgressIncarnation != 8 || len(ticket.Paths) != 2 ||
		ticket.Paths[0].Routers[1] != secondTransitID || !slices.Equal(ticket.Paths[1].Routers, current) {
		t.Errorf("ticket = %v, expected the other transit router, then the current path", ticket)
	}
	if ticket = reroute(true); !slices.Equal(ticket.Paths[0].Routers, current) || ticket.Paths[1].Routers[1] != secondTransitID {
		t.Errorf("ticket = %v, expected the current path, then a backup", ticket)
	}
	f.apply(store.Put(&apiv1.Identity{Name: "unrelated"}))
	if revoked := ingress.receiveRevoke(); revoked.Circuits[0].Sequence != 9 {
		t.Errorf("after catching up, revoke = %v", revoked)
	}
}

func TestInvalidBatchesAreRefused(t *testing.T) {
	f := newFixture(t)
	ingress := f.connectRouter(ingressID)
	access := &wirev1.Access{IdentityId: deviceID}
	for name, records := range map[string][]*wirev1.CircuitRecord{
		"no path":         {{Access: access}},
		"another ingress": {{Access: access, Path: []uint32{egressID}}},
		"long path":       {{Access: access, Path: slices.Repeat([]uint32{ingressID}, 17)}},
		"no access":       {{Path: []uint32{ingressID}}},
		"large batch":     slices.Repeat([]*wirev1.CircuitRecord{{Access: access, Path: []uint32{ingressID}}}, maxBatchLength+1),
	} {
		_, err := ingress.sendDelegate(records...)
		f.expectError(name, err, apierror.InvalidArgument)
	}
	_, err := ingress.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Reroute{Reroute: &wirev1.RerouteRequest{Circuits: []*wirev1.Reroute{{}}}}})
	f.expectError("reroute without a circuit", err, apierror.InvalidArgument)
}

func TestRecordsEndWithTheirIngress(t *testing.T) {
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	record := newRecord(must(ingress.sendDial(ingress.newDialRequest(deviceID, "wms"))), 2)
	ingress = f.openConnection(f.routerKeys[ingressID], 5)
	if ingress.readDigest() != 0 {
		t.Error("a record survived a restart of its ingress")
	}
	must(ingress.sendDelegate(record))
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

// blockingTask holds a lane until it is closed.
type blockingTask chan struct{}

func (b blockingTask) Run()         { <-b }
func (b blockingTask) Refuse(error) {}

func TestDialOvertakesRepairsThatKeepTheirOrder(t *testing.T) {
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	delegated := newRecord(must(ingress.sendDial(ingress.newDialRequest(deviceID, "wms"))), 2)
	connections, blocker := f.gateway.listConnections(), make(blockingTask)
	conn := connections[slices.IndexFunc(connections, func(c *connection) bool { return c.id == ingressID })]
	f.gateway.scheduler.Submit(&conn.repairLane, schedule.Request{Task: blocker, Class: schedule.Reroute, Required: true})
	ingress.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Delegate{Delegate: &wirev1.DelegateRequest{Circuits: []*wirev1.CircuitRecord{delegated}}}})
	ingress.sendRelease(delegated.Sequence, 2)
	ticket := must(ingress.sendDial(ingress.newDialRequest(deviceID, "wms")))
	close(blocker)
	if ingress.readDigest() != wire.HashCircuit(ticket.Sequence, 1) {
		t.Error("expected only the circuit of the later dial")
	}
}
