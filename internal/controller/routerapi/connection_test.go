package routerapi

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestLocalPathImportsNeitherConsensusNorStorage(t *testing.T) {
	dependencies := strings.Fields(string(must(exec.Command("go", "list", "-deps", ".").Output())))
	if !slices.Contains(dependencies, "github.com/wirrin-logistics/holdfast/internal/controller/decision") {
		t.Fatalf("dependencies = %v, expected the decision package among them", dependencies)
	}
	for _, dependency := range dependencies {
		for _, forbidden := range []string{"controller/consensus", "proto/holdfast/peer", "go.etcd.io/", "cockroachdb/pebble"} {
			if strings.Contains(dependency, forbidden) {
				t.Errorf("gateway imports %s, but a login or a dial must not depend on a disk or a peer", dependency)
			}
		}
	}
}

func TestConnectionRefusals(t *testing.T) {
	f := newFixture(t)
	connectAs := func(role pki.Role, id uint32) *testRouter {
		return f.openConnection(must(f.controller.IssueCredentials(role, id, "intruder", pki.GenerateKey(), testTime)), 1)
	}
	connectAs(pki.RoleRouter, 99).expectClose("unenrolled router", apierror.Unauthenticated)
	connectAs(pki.RoleRouter, ingressID).expectClose("uncommitted key", apierror.Unauthenticated)
	connectAs(pki.RoleIdentity, ingressID).expectClose("device certificate", apierror.Unauthenticated)

	router := f.connectRouter(ingressID)
	_ = router.conn.Send(nil, protocol.Flow{}, protocol.FrameMessage, 0, []byte{0xff})
	router.expectClose("malformed message", apierror.InvalidArgument)

	// The close discards unread bytes, so TCP may reset the connection before the reason arrives.
	router = f.connectRouter(ingressID)
	_ = router.conn.Send(nil, protocol.Flow{}, protocol.FrameMessage, 0, make([]byte, maxFrameSize+1))
	router.receive(func(*wirev1.ControllerMessage) bool { return false })

	router = f.connectRouter(secondTransitID)
	f.apply(newDeletion(apiv1.Kind_KIND_ROUTER, "transit-2"))
	router.expectClose("deleted router", apierror.Unauthenticated)
}

func TestSilentConnectionIsClosed(t *testing.T) {
	f := newFixture(t)
	secured := must(transport.DialTLS(t.Context(), transport.TCP{}, f.address, f.routerKeys[ingressID].ClientTLS(protocol.Control, pki.RoleController)))
	conn := transport.NewConn(secured, transport.Limits{MaxQueueSize: maxQueueSize})
	defer conn.Close()
	_ = conn.SendMessage(nil, protocol.Flow{}, protocol.FlagUrgent, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Hello{Hello: &wirev1.Hello{Incarnation: 1}}})
	f.connectRouter(egressID)
	f.waitUntil("both routers are connected", func() bool { return f.gateway.Stats().ConnectedRouters == 2 })
	f.waitUntil("only the silent router is disconnected", func() bool {
		routers := f.gateway.ListRouters()
		return !routers[0].Connected && routers[1].Connected
	})
}

func TestRoutersWitnessWhileNotReady(t *testing.T) {
	f := newFixture(t)
	f.status.Store(&lease.Status{})
	unknown := f.openConnection(must(f.controller.IssueCredentials(pki.RoleRouter, 99, "new", pki.GenerateKey(), testTime)), 1)
	status := unknown.receive(func(message *wirev1.ControllerMessage) bool { return message.GetStatus() != nil }).GetStatus()
	if status.Ready || status.CanLogin || status.CanDial || status.AgeMs != -1 || status.DiskCounter.Counter != 5 {
		t.Errorf("status = %v", status)
	}
	_, err := unknown.sendLogin(&wirev1.LoginRequest{})
	f.expectError("request of a witness", err, apierror.NotReady)

	router := f.connectRouter(ingressID)
	f.mutex.Lock()
	if len(f.witnessed) != 2 || f.witnessed[0].Counter != 9 {
		t.Errorf("witnessed = %v, expected both counters", f.witnessed)
	}
	f.mutex.Unlock()
	f.waitUntil("a router witnesses cluster time", func() bool {
		result := make(chan map[ids.Router]*wirev1.WitnessReport)
		go func() { result <- f.gateway.QueryWitnesses(t.Context()) }()
		nonce := router.receive(func(message *wirev1.ControllerMessage) bool { return message.GetWitness() != nil }).GetWitness().Nonce
		for _, report := range []*wirev1.WitnessReport{{Nonce: nonce + 1, TimeMs: 1}, {Nonce: nonce, TimeMs: testTime.UnixMilli()}} {
			router.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Witness{Witness: report}})
		}
		return (<-result)[ingressID].GetTimeMs() == testTime.UnixMilli()
	})
	if slices.ContainsFunc(router.skipped, isConfig) {
		t.Error("a controller that is not ready sent a configuration")
	}
	f.setLease(0, 0)
	router.receive(isConfig)
	unknown.expectClose("unknown witness", apierror.Unauthenticated)
}

func isConfig(message *wirev1.ControllerMessage) bool { return message.GetConfig() != nil }

func TestConfigIsPushedOnlyWhenItChanges(t *testing.T) {
	f := newFixture(t)
	ingress := f.connectRouter(ingressID)
	if config := ingress.receive(isConfig).GetConfig(); len(config.Peers) != 2 || !config.Peers[0].Dial || config.Peers[0].Address != "" || len(config.Roots) == 0 {
		t.Errorf("config = %v, expected two uplinks without addresses", config)
	}
	egress := f.connectRouter(egressID)
	if config := egress.receive(isConfig).GetConfig(); len(config.Hosted) != 1 || len(config.Controllers) != 1 {
		t.Errorf("config = %v, expected one hosted terminator and one controller", config)
	}
	f.apply(newDeletion(apiv1.Kind_KIND_TERMINATOR, "legacy-1"))
	if config := egress.receive(isConfig).GetConfig(); len(config.Hosted) != 0 || config.Index != 2 {
		t.Errorf("config = %v, expected no hosted terminator at index 2", config)
	}
	f.connectRouter(firstTransitID)
	// Neither the connection of the egress nor its terminator concerned the ingress.
	config := ingress.receive(isConfig).GetConfig()
	if !slices.ContainsFunc(config.Peers, func(peer *wirev1.LinkPeer) bool { return peer.Address == "transit-1:1" }) {
		t.Errorf("config = %v, expected the address of transit-1", config)
	}
}

func TestViews(t *testing.T) {
	f := newFixture(t)
	f.connectNetwork()
	if links := f.gateway.ListLinks(); len(links) != 5 || !links[0].Up {
		t.Errorf("links = %+v, expected 5 that are up", links)
	}
	if path, err := f.gateway.FindPath(ingressID, serviceID, ""); err != nil || len(path) != 3 {
		t.Errorf("path = %v, error = %v, expected 3 routers", path, err)
	}
	records := f.gateway.BuildRecordBatch(10).Puts
	if len(records) != 1 || records[0].GetTerminatorRecord().HostId != hostID {
		t.Fatalf("records = %v, expected the host's", records)
	}
	committed := records[0]
	f.apply(store.Put(committed))
	if records = f.gateway.BuildRecordBatch(10).Puts; len(records) != 0 {
		t.Errorf("records = %v, expected none after the commit", records)
	}
	f.apply(newDeletion(apiv1.Kind_KIND_TERMINATOR_RECORD, store.ObjectName(committed)))
	if records = f.gateway.BuildRecordBatch(10).Puts; len(records) != 1 {
		t.Errorf("records = %v, expected the deleted one again", records)
	}
	f.apply(newDeletion(apiv1.Kind_KIND_POLICY, "bind"))
	_, err := f.gateway.FindPath(ingressID, serviceID, "")
	f.expectError("path without a bind policy", err, apierror.NoTerminator)
}

func TestRecordsOfOneHostAreBounded(t *testing.T) {
	f := newFixture(t)
	_, egress := f.connectNetwork()
	countRecords := func() int {
		f.apply(f.gateway.BuildRecordBatch(1000))
		return f.store.Current().Count(apiv1.Kind_KIND_TERMINATOR_RECORD)
	}
	for i := range maxRecordsPerHost - 1 {
		egress.announce(f.newPresence(fmt.Sprint("instance-", i)))
	}
	countRecords()
	withdrawn := f.newPresence("a")
	withdrawn.Online = false
	egress.announce(withdrawn, f.newPresence("b"), f.newPresence("c"))
	if count := countRecords(); count != maxRecordsPerHost || f.store.Current().HasTerminatorRecord(serviceID, hostID, egressID, "a") {
		t.Errorf("record_count=%d, expected %d without the withdrawn instance", count, maxRecordsPerHost)
	}
	if transaction := f.gateway.BuildRecordBatch(1000); len(transaction.Puts) != 0 {
		t.Errorf("at the limit, transaction = %v", transaction)
	}
}

func TestDuplicateRouterIsRefusedAndNamed(t *testing.T) {
	f := newFixture(t)
	original := f.connectRouter(ingressID)
	original.answersWitness.Store(true)
	// A busy machine may delay the original's heartbeat or answer. It then reconnects, as a real router does.
	f.waitUntil("the duplicate is refused", func() bool {
		clone := f.openConnection(f.routerKeys[ingressID], 5)
		first := clone.receive(func(message *wirev1.ControllerMessage) bool { return message.GetWitness() == nil })
		if first.GetError() == nil {
			original = f.connectRouter(ingressID)
			original.answersWitness.Store(true)
			return false
		}
		f.expectError("duplicate", apierror.FromProto(first.GetError()), apierror.Conflict)
		return true
	})
	original.synchronize()
	if status := f.gateway.ListRouters()[0]; status.Incarnation != ingressID*incarnationMultiplier || len(f.gateway.ListWarnings()) != 1 {
		t.Errorf("status = %+v, warnings = %q, expected the original and one warning", status, f.gateway.ListWarnings())
	}
	original.answersWitness.Store(false)
	f.openConnection(f.routerKeys[ingressID], 6).synchronize()
}

func TestBlocksTravelThroughRouters(t *testing.T) {
	f := newFixture(t)
	ingress, egress := f.connectRouter(ingressID), f.connectRouter(egressID)
	signed := &wirev1.RelayedBlock{IdentityId: deviceID, SignedBlock: must((&apiv1.PendingBlock{IdentityId: deviceID, Signature: []byte{1}}).MarshalVT())}
	offered := &wirev1.BlockList{Blocks: []*wirev1.RelayedBlock{
		signed,
		{IdentityId: hostID, SignedBlock: must((&apiv1.PendingBlock{IdentityId: hostID}).MarshalVT())},
		{IdentityId: otherID, SignedBlock: signed.SignedBlock},
	}}
	expected := &wirev1.BlockList{Blocks: offered.Blocks[:1], Index: 1}
	if reply := must(ingress.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Blocks{Blocks: offered}})).GetBlocks(); !reply.EqualVT(expected) {
		t.Errorf("reply = %v, expected only the signed block", reply)
	}
	for _, router := range []*testRouter{egress, f.connectRouter(firstTransitID)} {
		if pushed := router.receive(func(message *wirev1.ControllerMessage) bool { return message.GetBlocks() != nil }).GetBlocks(); !pushed.EqualVT(expected) {
			t.Errorf("router %d received %v, expected %v", router.id, pushed, expected)
		}
	}
}

func TestDirectoryThroughARouter(t *testing.T) {
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	lookUp := func(identity uint32) *apiv1.Directory {
		request := &wirev1.LookupRequest{Device: f.describeDevice(identity), Directory: true}
		reply, directory := must(ingress.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Lookup{Lookup: request}})).GetLookup(), &apiv1.Directory{}
		if err := directory.UnmarshalVT(reply.View); err != nil {
			t.Fatal(err)
		}
		return directory
	}
	directory := lookUp(deviceID)
	if hosts := lookUp(hostID); len(directory.Routers) != 1 || directory.Routers[0].Address != "ingress:1" || len(hosts.Routers) != 2 {
		t.Errorf("the device has %v and the host %v, expected only the routers that each may use", directory.Routers, hosts.Routers)
	}
	f.apply(newDeletion(apiv1.Kind_KIND_POLICY, "use-ingress"))
	if directory = lookUp(deviceID); len(directory.Routers) != 0 || len(directory.Controllers) != 1 {
		t.Errorf("without a policy, directory = %v", directory)
	}
}

func TestFirstReadyStatusHasBeacon(t *testing.T) {
	f := newFixture(t)
	f.status.Store(&lease.Status{})
	f.gateway.RefreshBeacon()
	f.setLease(0, 0)
	state := f.gateway.ReadState()
	if status := f.gateway.buildStatus(&state); !status.CanLogin || status.Beacon == nil {
		t.Errorf("status = %v, expected can_login and a beacon", status)
	}
}
