package routerapi

import (
	"bytes"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestControllerThatLoadedASnapshotCorrectsOnlyOutdatedTokens(t *testing.T) {
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	tokens := map[uint32]string{}
	for _, id := range []uint32{deviceID, otherID} {
		tokens[id] = must(ingress.sendLogin(ingress.newLoginRequest(id))).Token
	}
	f.apply(store.Put(&apiv1.Identity{Name: "device"}, &apiv1.Identity{Name: "other", Attributes: []string{"added", "other"}}))
	var stream bytes.Buffer
	restarted := store.New()
	must(f.store.Current().WriteTo(&stream))
	if err := restarted.Restore(&stream); err != nil {
		t.Fatal(err)
	}
	restarted.Publish(f.store.Current().Index())
	authority := decision.New(f.controller, restarted, f)
	state := authority.ReadState()
	for id, sessionToken := range tokens {
		confirmation := must(authority.ConfirmSession(&state, ingressID, &wirev1.SessionCheck{Device: f.describeDevice(id), Token: sessionToken}))
		if hasStatement := len(confirmation.AttributeStatement) > 0; hasStatement != (id == deviceID) {
			t.Errorf("identity_id=%d has a statement=%t, expected one only for the identity that lost an attribute", id, hasStatement)
		}
	}
}

func TestEgressLearnsOfAnAttributeLostBeforeALoadedSnapshot(t *testing.T) {
	f := newFixture(t)
	ingress, egress := f.connectNetwork()
	_, record := ingress.openCircuit(1, "wms")
	f.apply(store.Put(&apiv1.Identity{Name: "device"}))
	var stream bytes.Buffer
	index := f.store.Current().Index()
	must(f.store.Current().WriteTo(&stream))
	if err := f.store.Restore(&stream); err != nil {
		t.Fatal(err)
	}
	f.store.Publish(index)
	request := &wirev1.RevalidateRequest{Accesses: []*wirev1.Access{record.Access}}
	if reply := must(egress.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Revalidate{Revalidate: request}})); reply.GetRevalidate().AttributeStatements[deviceID] == nil {
		t.Errorf("reply = %v, expected a statement of the device's attributes", reply)
	}
}

func TestStatementListsRestoredAttribute(t *testing.T) {
	f := newFixture(t)
	ingress, egress := f.connectNetwork()
	_, record := ingress.openCircuit(1, "wms")
	original, _ := f.store.Current().Identity(deviceID)
	request := &wirev1.RevalidateRequest{Accesses: []*wirev1.Access{record.Access}}
	for _, expected := range [][]string{nil, original.Attributes} {
		f.apply(store.Put(&apiv1.Identity{Name: "device", Attributes: expected}))
		reply := must(egress.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Revalidate{Revalidate: request}}))
		statement := new(wirev1.AttributeStatement)
		if err := statement.UnmarshalVT(must(token.ParseSigned(reply.GetRevalidate().AttributeStatements[deviceID])).Content); err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(statement.Attributes, expected) {
			t.Errorf("attributes=%v, expected %v", statement.Attributes, expected)
		}
	}
}
