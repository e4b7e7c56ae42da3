package gateway

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestLocalPathImportsNeitherConsensusNorStorage(t *testing.T) {
	dependencies := strings.Fields(string(must(exec.Command("go", "list", "-deps", ".").Output())))
	if !slices.Contains(dependencies, "github.com/wirrin-logistics/holdfast/internal/controller/decision") {
		t.Fatalf("dependencies = %v, expected the auth package among them", dependencies)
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
	_ = router.conn.Send(wire.FrameMessage, []byte{0xff})
	router.expectClose("malformed message", apierror.InvalidArgument)

	// The close discards unread bytes, so TCP may reset the connection before the reason arrives.
	router = f.connectRouter(ingressID)
	_ = router.conn.Send(wire.FrameMessage, make([]byte, maxFrameSize+1))
	router.receive(func(*wirev1.ControllerMessage) bool { return false })

	router = f.connectRouter(secondTransitID)
	f.apply(newDeletion(apiv1.Kind_KIND_ROUTER, "transit-2"))
	router.expectClose("deleted router", apierror.Unauthenticated)
}

func TestSilentConnectionIsClosed(t *testing.T) {
	f := newFixture(t)
	transport := must(wire.DialTLS(t.Context(), wire.TCP{}, f.address, f.routerKeys[ingressID].ClientTLS(wire.ProtocolControl, pki.RoleController)))
	conn := wire.NewConn(transport, wire.Limits{MaxQueueSize: maxQueueSize})
	defer conn.Close()
	_ = conn.SendMessage(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Hello{Hello: &wirev1.Hello{Incarnation: 1}}})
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
	if explanation := f.gateway.ExplainRoute([]ids.Router{ingressID}, serviceID); explanation.Err != nil || len(explanation.Path) != 3 || explanation.OnlineCount != 1 {
		t.Errorf("explanation = %+v", explanation)
	}
	records := f.gateway.ListProvisionalRecords(10)
	if len(records) != 1 || records[0].HostId != hostID {
		t.Fatalf("records = %v, expected the host's", records)
	}
	f.apply(store.Put(records[0]))
	if records = f.gateway.ListProvisionalRecords(10); len(records) != 0 {
		t.Errorf("records = %v, expected none after the commit", records)
	}
	f.apply(newDeletion(apiv1.Kind_KIND_POLICY, "bind"))
	f.expectError("explanation without a bind policy", f.gateway.ExplainRoute([]ids.Router{ingressID}, serviceID).Err, apierror.NoTerminator)
}
