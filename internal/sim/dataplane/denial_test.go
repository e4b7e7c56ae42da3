package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// leaveOnly crashes the other controllers, and starts survivor if it is down.
func (s *script) leaveOnly(survivor *controller) {
	for _, c := range s.controllers {
		if c != survivor {
			c.crash(stateSilent)
		}
	}
	survivor.restart()
	s.runFor(8 * time.Second)
}

// definiteRevocations holds each way to end the script's circuit that is definite for some router.
var definiteRevocations = map[string]func(s *script){
	"blocked client":  func(s *script) { s.block(s.client, s.findLeader()) },
	"blocked host":    func(s *script) { s.block(s.host, s.findLeader()) },
	"deleted service": func(s *script) { s.deleteWithPolicies(apiv1.Kind_KIND_SERVICE, "alpha") },
	"deleted client":  func(s *script) { s.deleteWithPolicies(apiv1.Kind_KIND_IDENTITY, s.client.name) },
	"deleted host":    func(s *script) { s.deleteWithPolicies(apiv1.Kind_KIND_IDENTITY, s.host.name) },
	"rekeyed client": func(s *script) {
		rekeyed := s.client.newIdentity(false)
		rekeyed.PublicKey = s.credentials.issued["device-9"].PublicKey()
		s.commit(store.Put(rekeyed))
	},
	"dial policy": func(s *script) { s.revoke(s.getDialPermission()) },
	"bind policy": func(s *script) { s.revoke(permission{apiv1.Action_ACTION_BIND, s.host, "alpha"}) },
}

func (s *script) deleteWithPolicies(kind apiv1.Kind, name string) {
	transaction := new(apiv1.Transaction)
	for _, held := range s.permissions {
		if held.target == name || held.holder.name == name {
			transaction.Deletes = append(transaction.Deletes, &apiv1.Reference{Kind: apiv1.Kind_KIND_POLICY, Name: held.String()})
		}
	}
	transaction.Deletes = append(transaction.Deletes, &apiv1.Reference{Kind: kind, Name: name})
	s.commit(transaction)
}

func TestStaleControllerReadmitsNobody(t *testing.T) {
	for name, revoke := range definiteRevocations {
		t.Run(name, func(t *testing.T) {
			runWithCacheOnAndOff(t, func(s *script) {
				opened := s.openStream(idlePattern)
				stale := s.getNearestController()
				stale.crash(stateExited)
				s.runFor(3 * time.Second)
				revoke(s)
				s.expectReset(healthyRevocationBound, opened.client, opened.hosts[0])
				s.runFor(2 * time.Second)
				s.leaveOnly(stale)
				s.expectRefusal(nil)
				// New processes have no memory of their own.
				restartProcess(s.client.process)
				restartProcess(s.host.process)
				s.runFor(5 * time.Second)
				s.expectRefusal(nil)
			})
		})
	}
}

// Router 3 alone hears of the revocation. The ingress and router 4 reach only a controller that is behind.
func TestRevokedHostBindsThroughNoOtherRouter(t *testing.T) {
	for _, name := range []string{"deleted host", "bind policy"} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			opened := s.openStream(idlePattern)
			s.controllers[2].isolate()
			s.cut(s.listRouters(1, 2, 4), s.listProcesses(isController)[:2], false)
			s.runFor(8 * time.Second)
			definiteRevocations[name](s)
			s.expectReset(healthyRevocationBound, opened.hosts[0])
			s.runFor(revocationBound)
			s.expectRefusal(nil)
			restartProcess(s.host.process)
			s.runFor(revocationBound)
			s.expectRefusal(nil)
		})
	}
}

// The stale controller went down with a pending block, which the others have since committed and lifted.
func TestLiftedBlockDoesNotReturn(t *testing.T) {
	for name, hasSeenBlock := range map[string]bool{"the routers saw it end": true, "a survivor saw it end": false} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			stale := s.getNearestController()
			stale.isolate()
			s.block(s.host, stale)
			s.runFor(500 * time.Millisecond)
			stale.crash(stateSilent)
			s.runFor(3 * time.Second)
			s.grant(permission{holder: s.host})
			s.runFor(time.Second)
			if !hasSeenBlock {
				for _, r := range s.routers {
					restartProcess(r.process)
				}
			}
			restartProcess(s.host.process)
			s.runFor(5 * time.Second)
			opened := s.openStream(idlePattern)
			s.controllers[0].crash(stateSilent)
			if hasSeenBlock {
				s.controllers[2].crash(stateSilent)
			}
			s.runFor(6 * time.Second)
			stale.restart()
			s.expectRequests(15, 200*time.Millisecond)
			s.expectDelivery(opened.client, 200*time.Millisecond)
		})
	}
}

// A controller that is behind issues a token that lacks the latest grant.
func TestStaleControllerShortensNoToken(t *testing.T) {
	s := newScript(t, func(s *script) { s.recordRevocation(s.getDialPermission(), 1) })
	stale := s.getNearestController()
	stale.isolate()
	s.grant(s.getDialPermission())
	s.runFor(5 * time.Second)
	s.expectRequest(time.Second)
	token := s.client.token
	s.openStream(idlePattern)
	s.leaveOnly(stale)
	s.runFor(6 * time.Minute)
	if s.client.token == token {
		t.Fatal("the client has not logged in again")
	}
	s.expectRequest(200 * time.Millisecond)
}

// The nearest controller answers the ingress, and hears neither of the host's routers, which hear no informed controller.
func TestHostIsRevokedByControllerThatDoesNotHearIt(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.cut(s.listRouters(3, 4), s.listProcesses(isController), false)
	restartProcess(s.getNearestController().process)
	s.runFor(8 * time.Second)
	s.editServiceAt(0)
	s.expectRequests(2, 200*time.Millisecond)
	definiteRevocations["bind policy"](s)
	s.runFor(healthyRevocationBound)
	openedCount := s.counts["opened circuits"]
	s.expectRefusal(apierror.NoTerminator)
	if count := s.counts["opened circuits"] - openedCount; count > 0 {
		t.Errorf("the ingress opened %d circuits after the revocation", count)
	}
}

// The leader announces revocations that no survivor has applied, and burns. They hold until a forced recovery undoes them.
func TestRevocationFromLostRegionHoldsUntilRecovery(t *testing.T) {
	s := newScript(t, addClients(1), addBetaHost)
	blocked, unaffected, revokedHost := s.client, s.clients[1], s.hosts[1]
	opened := s.openStream(idlePattern)
	kept := unaffected.dial("alpha", idlePattern)
	unaffected.dial("beta", requestPattern)
	s.cutNearestController(3, 4)
	s.runFor(8 * time.Second)

	east, survivors := s.controllers[0], s.controllers[1:]
	for _, c := range survivors {
		c.isLagging = true
	}
	s.commit(store.Put(blocked.newIdentity(true), revokedHost.newIdentity(true)))
	// This notice denies nothing.
	s.editServiceAt(0)
	s.waitUntil("the ingress has the notice", time.Second, func() bool { return s.findRouter(1).node.Pool.IsOutdatedAnswer(1) })
	s.runFor(2 * s.regionLatency)
	east.crash(stateSilent)
	s.expectReset(revocationBound, opened.client, opened.hosts[0])

	dialAs := func(client *device, service string) *transfer {
		started := client.dial(service, requestPattern)
		s.waitUntil("the dial ends", dialTimeout+time.Second, func() bool { return started.dialedAt != 0 })
		return started
	}
	for range 3 {
		s.runFor(time.Minute)
		if len(dialAs(blocked, "alpha").hosts)+len(dialAs(unaffected, "beta").hosts) > 0 {
			t.Fatal("a survivor's allow has overridden the denial")
		}
		if err := dialAs(unaffected, "alpha").dialError; err != nil {
			t.Fatalf("the dial between parties that nothing denies: %v", err)
		}
	}

	s.forceRecovery(survivors...)
	s.runFor(rebindBound)
	if blockedError, hostError := dialAs(blocked, "alpha").dialError, dialAs(unaffected, "beta").dialError; blockedError != nil || hostError != nil {
		t.Errorf("after the recovery has undone the blocks: errors = %v and %v", blockedError, hostError)
	}
	s.expectDelivery(kept.client, 200*time.Millisecond)
}

// A notice that outdates everything still names the identities that were disabled.
func TestDenialIsKnownBesideWideRevocation(t *testing.T) {
	for name, restartsRouters := range map[string]bool{"announced together": false, "the routers restart later": true} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			wide := &apiv1.Policy{Name: "wide", Action: apiv1.Action_ACTION_DIAL, Identities: &apiv1.Selector{AnyOf: []string{"visitor"}}, Services: &apiv1.Selector{All: true}}
			s.commit(store.Put(wide))
			stale := s.getNearestController()
			s.runFor(time.Second)
			stale.crash(stateExited)
			s.runFor(3 * time.Second)
			s.commit(newDeletion(apiv1.Kind_KIND_POLICY, wide.Name))
			s.commit(store.Put(s.client.newIdentity(true)))
			s.runFor(2 * time.Second)
			if restartsRouters {
				for _, r := range s.routers {
					restartProcess(r.process)
				}
				s.runFor(5 * time.Second)
			}
			s.leaveOnly(stale)
			s.expectRefusal(nil)
		})
	}
}

// The egress hears no notice of the revocation, and the host does not act on the refusal of its repeated bind.
func TestRefusedBindEndsExistingTerminator(t *testing.T) {
	s := newScript(t, func(s *script) { s.host = s.addDevice("beta", 3) })
	s.expectSiteRequest(time.Second)
	hasRefused := false
	for _, c := range s.controllers {
		c.filter = func(conn *connection, sent frame) {
			message := new(wirev1.ControllerMessage)
			check(message.UnmarshalVT(sent.payload))
			if message.GetStatus() != nil {
				message.GetStatus().Changes = nil
			} else if hasRefused || message.GetRevoke() != nil || message.GetTickets() != nil {
				return
			}
			sent.payload = encode(message)
			conn.queue(sent)
		}
	}
	s.findRouter(3).filter = func(conn *connection, sent frame) {
		message := new(wirev1.EdgeMessage)
		if conn.peer.owner == s.host.process && sent.kind == protocol.FrameMessage && message.UnmarshalVT(sent.payload) == nil && message.GetError() != nil {
			hasRefused = true
		} else {
			conn.queue(sent)
		}
	}
	s.runFor(2 * time.Minute)
	s.commit(newDeletion(apiv1.Kind_KIND_POLICY, permission{apiv1.Action_ACTION_BIND, s.host, "beta"}.String()))
	s.waitUntil("a repeated bind is refused", protocol.KeySetRefreshInterval, func() bool { return hasRefused })
	refused := s.client.dial("beta", requestPattern)
	if s.runFor(time.Second); len(refused.hosts) > 0 {
		t.Error("the open reached a host whose bind the egress has seen refused")
	}
}
