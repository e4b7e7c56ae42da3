package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// An ingress claims its replica's index, so an egress relies on it for every edit up to that index. In these
// tests the ingress has an edit from the feed alone, and no ticket or statement that reflects it.

// The ingress gets its first ticket of the service from a controller that has missed the edit.
func TestIngressTakesCloseOnSessionExpiryFromReplica(t *testing.T) {
	for name, isSetByEdit := range map[string]bool{"set": true, "cleared": false} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, func(s *script) { s.limit = time.Minute })
			s.commit(store.Put(&apiv1.Service{Name: "alpha", CloseOnSessionExpiry: !isSetByEdit}))
			s.runFor(2 * time.Second)
			survivor := s.getNearestController()
			survivor.crash(stateExited)
			s.client.crash(stateExited)
			s.commit(store.Put(&apiv1.Service{Name: "alpha", CloseOnSessionExpiry: isSetByEdit}))
			s.runFor(2 * time.Second)
			s.restartRouters(1, 2)
			s.leaveOnly(survivor)
			s.client.restart()
			s.runFor(2 * time.Second)
			opened := s.openStream(idlePattern)
			s.runFor(2 * s.limit)
			if opened.client.isOpen() == isSetByEdit {
				t.Errorf("is_open=%t after the session has expired, with close_on_session_expiry=%t", opened.client.isOpen(), isSetByEdit)
			}
		})
	}
}

// The client's token has an attribute that it lost while it was disconnected. Only the host's routers reach a controller.
func TestEgressTellsHostOfLostAttributeThatIngressCannotProve(t *testing.T) {
	s := newAttributeScript(t)
	s.commit(store.Put(s.client.newIdentityWith("green", "red")))
	restartProcess(s.client.process)
	s.expectRequest(time.Second)
	heal := s.cut([]*process{s.client.process}, s.listRouters(1, 2), false)
	// The routers forget the client's connections and accesses.
	s.runFor(2 * time.Minute)
	s.commit(store.Put(s.client.newIdentityWith("red")))
	s.runFor(15 * time.Second)
	s.cut(s.listRouters(1, 2), s.listProcesses(isController), false)
	s.runFor(5 * time.Second)
	input := s.observeHostInput()
	heal()
	if s.expectRequest(recoveryBound); input.earlyOpenCount > 0 {
		t.Errorf("early_open_count=%d, expected that the statement precedes each open", input.earlyOpenCount)
	}
}

// No router sees which token a device gives to the host, so a new one at the ingress replaces no statement.
func TestStatementOfLostAttributePrecedesOpenWithNewToken(t *testing.T) {
	s := newAttributeScript(t)
	s.commit(store.Put(s.client.newIdentityWith("green", "red")))
	s.expectRequest(time.Second)
	s.client.crash(stateExited)
	s.runFor(2 * time.Minute)
	s.commit(store.Put(s.client.newIdentityWith("red")))
	s.runFor(15 * time.Second)
	// The open overtakes the ingress's check of the identity.
	for _, ingress := range s.listRouters(1, 2) {
		ingress.filter = func(conn *connection, sent frame) {
			message := new(wirev1.RouterMessage)
			if conn.peer.owner.controller == nil || message.UnmarshalVT(sent.payload) != nil || message.GetRevalidate() == nil {
				conn.queue(sent)
			}
		}
	}
	input := s.observeHostInput()
	s.client.restart()
	if s.expectRequest(time.Second); input.earlyOpenCount > 0 {
		t.Errorf("early_open_count=%d, expected that the statement precedes each open", input.earlyOpenCount)
	}
}

// The one edit that the owner has missed replaces an attribute of the client with that which may dial.
func TestOwnerBehindLostAttributeResetsNoStream(t *testing.T) {
	s := newAttributeScript(t)
	s.commit(s.removeDialAttribute())
	s.commit(store.Put(s.client.newIdentityWith("green", "red")))
	s.runFor(2 * time.Second)
	survivor := s.getNearestController()
	survivor.crash(stateExited)
	s.commit(store.Put(s.client.newIdentityWith("blue", "red")))
	s.runFor(5 * time.Second)
	s.expectRequest(time.Second)
	s.leaveOnly(survivor)
	// The ingress forgets its statement with the client's connection.
	s.dropNetwork(s.client, time.Minute)
	s.runFor(recoveryBound)
	opened := s.openStream(idlePattern)
	s.runFor(recoveryBound)
	s.expectDelivery(opened.client, time.Second)
}
