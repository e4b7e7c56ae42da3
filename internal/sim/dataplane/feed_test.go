package dataplane

import (
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// newAttributeScript has a second client. Every permission comes from the attribute red.
func newAttributeScript(t *testing.T) *script {
	s := newScript(t, addClients(1), addBetaHost)
	s.commit(s.replaceNamedPolicies())
	s.runFor(3 * time.Second)
	return s
}

// stopSurvivor stops the controller that will outlive the others, and the clients, so that no router holds an answer about them.
func (s *script) stopSurvivor() *controller {
	survivor := s.getNearestController()
	survivor.crash(stateExited)
	for _, client := range s.clients {
		client.crash(stateExited)
	}
	s.runFor(3 * time.Second)
	return survivor
}

// startClientsAt leaves only survivor, and starts the clients.
func (s *script) startClientsAt(survivor *controller) {
	s.leaveOnly(survivor)
	for _, client := range s.clients {
		client.restart()
	}
	s.runFor(5 * time.Second)
}

func (s *script) expectDial(client *device, service string) {
	s.t.Helper()
	started := client.dial(service, requestPattern)
	s.waitUntil("a request of "+client.name+" is answered", time.Second, func() bool { return started.client.hasReadEOF })
}

// createIdentities returns the deletion of count new identities with keys.
func (s *script) createIdentities(count int) *apiv1.Transaction {
	creation, deletion := new(apiv1.Transaction), new(apiv1.Transaction)
	for index := range count {
		name := fmt.Sprint("bulk-", index)
		creation.Puts = append(creation.Puts, store.NewObject(&apiv1.Identity{Name: name, PublicKey: fmt.Appendf(nil, "%-32d", index)}))
		deletion.Deletes = append(deletion.Deletes, &apiv1.Reference{Kind: apiv1.Kind_KIND_IDENTITY, Name: name})
	}
	s.commit(creation)
	s.runFor(3 * time.Second)
	return deletion
}

func (s *script) removeDialAttribute() *apiv1.Transaction {
	return store.Put(newPolicy(editActions[0].String(), editActions[0], selectAny("blue"), selectAny("red")), s.clients[1].newIdentityWith("blue", "red"))
}

func TestRemovalOfOverHundredThousandIdentitiesIsComplete(t *testing.T) {
	if testing.Short() {
		t.Skip("takes over 5 s")
	}
	s := newAttributeScript(t)
	deletion := s.createIdentities(100_000)
	survivor := s.stopSurvivor()
	s.commit(newDeletion(apiv1.Kind_KIND_IDENTITY, s.client.name))
	s.commit(deletion)
	s.runFor(10 * time.Second)
	s.startClientsAt(survivor)
	s.expectRefusal(nil)
	s.expectDial(s.clients[1], "alpha")
}

// Each of 5,000 sites loses every service but its own, and so another set. The client keeps beta.
func TestRemovalThatSeparatesFiveThousandSitesIsComplete(t *testing.T) {
	s := newAttributeScript(t)
	all, dial := &apiv1.Selector{All: true}, apiv1.Action_ACTION_DIAL
	sites := store.Put(newPolicy("broad", dial, selectAny("site"), all), &apiv1.Service{Name: "beta", Attributes: []string{"own", "red"}})
	for index := range 5000 {
		name := fmt.Sprint("site-", index)
		sites.Puts = append(sites.Puts, store.Put(
			&apiv1.Identity{Name: name, Attributes: []string{name, "site"}}, &apiv1.Service{Name: name, Attributes: []string{name}}, newPolicy(name, dial, selectAny(name), selectAny(name)),
			&apiv1.Service{Name: name + "-shared", Attributes: []string{"shared"}},
		).Puts...)
	}
	sites.Puts = append(sites.Puts, store.Put(
		newPolicy("shared", dial, all, selectAny("shared")), newPolicy("zone", dial, selectAny("red"), selectAny("red")), newPolicy(dial.String(), dial, selectAny("red"), selectAny("own")),
	).Puts...)
	s.commit(sites)
	s.runFor(5 * time.Second)
	survivor := s.stopSurvivor()
	deletion := newDeletion(apiv1.Kind_KIND_POLICY, "broad")
	deletion.Deletes = append(deletion.Deletes, newDeletion(apiv1.Kind_KIND_POLICY, "zone").Deletes...)
	s.commit(deletion)
	s.runFor(10 * time.Second)
	s.startClientsAt(survivor)
	s.expectRefusal(apierror.PermissionDenied)
	s.expectDial(s.client, "beta")
}

// The controllers that know of the edit fail just after its first status, and before any page.
func TestUnsentChangesAreNotLostWithControllers(t *testing.T) {
	for name, revoke := range map[string]func(s *script) *apiv1.Transaction{
		"deleted client": func(s *script) *apiv1.Transaction { return newDeletion(apiv1.Kind_KIND_IDENTITY, s.client.name) },
		"lost attribute": func(s *script) *apiv1.Transaction { return store.Put(s.client.newIdentityWith()) },
		"dial policy":    (*script).removeDialAttribute,
	} {
		t.Run(name, func(t *testing.T) {
			s := newAttributeScript(t)
			deletion := s.createIdentities(20_000)
			deletion.Puts = store.Put(newLargePolicy(0)).Puts
			survivor := s.stopSurvivor()
			s.setBackgroundDelay(time.Minute)
			s.commit(revoke(s))
			index := s.commit(deletion)
			ingress := s.findRouter(1).node.Pool
			s.waitUntil("the ingress has a status", time.Second, func() bool { return ingress.HasIndex(index) })
			s.runFor(s.regionLatency)
			survivor.backgroundDelay = 0
			if s.startClientsAt(survivor); ingress.Feed.Index() >= index {
				t.Fatalf("the ingress has got the pages of index=%d", index)
			}
			s.expectRefusal(nil)
		})
	}
}

func TestSurvivorLeavesAccessThatEditHasLeft(t *testing.T) {
	for name, isAtomic := range map[string]bool{"one transaction": true, "two transactions": false} {
		t.Run(name, func(t *testing.T) {
			s := newAttributeScript(t)
			survivor := s.stopSurvivor()
			edit := s.removeDialAttribute()
			if !isAtomic {
				s.commit(&apiv1.Transaction{Puts: edit.Puts[1:]})
				s.runFor(time.Second)
			}
			s.commit(edit)
			s.runFor(2 * time.Second)
			s.restartRouters(1, 2, 3, 4)
			s.startClientsAt(survivor)
			s.expectRefusal(apierror.PermissionDenied)
			s.expectDial(s.clients[1], "alpha")
		})
	}
}

// The survivor's messages have none of the feed's fields, as if it were of v0.4.1.
func TestTokenSuppliesRecordThatControllerOmits(t *testing.T) {
	s := newAttributeScript(t)
	survivor := s.stopSurvivor()
	survivor.filter = func(conn *connection, sent frame) {
		message := new(wirev1.ControllerMessage)
		check(message.UnmarshalVT(sent.payload))
		if message.Identities = nil; message.GetStatus() != nil {
			message.GetStatus().Feed = nil
		}
		sent.payload = encode(message)
		conn.queue(sent)
	}
	s.commit(s.removeDialAttribute())
	s.runFor(2 * time.Second)
	s.restartRouters(1, 2, 3, 4)
	s.oracle.hasHistoryGap = true
	s.startClientsAt(survivor)
	s.expectRefusal(apierror.PermissionDenied)
	s.expectDial(s.clients[1], "alpha")
}

// announceAndFail commits edit, and cuts off the controllers once the routers with informedIDs have its status. No controller closes a circuit.
func (s *script) announceAndFail(edit *apiv1.Transaction, informedIDs ...int) {
	for _, c := range s.controllers {
		c.filter = func(conn *connection, sent frame) {
			message := new(wirev1.ControllerMessage)
			if check(message.UnmarshalVT(sent.payload)); message.GetStatus() != nil {
				conn.queue(sent)
			}
		}
	}
	index := s.commit(edit)
	for _, id := range informedIDs {
		s.waitUntil("a router has the edit", time.Second, func() bool { return s.findRouter(id).node.Pool.Feed.Index() >= index })
	}
	s.crashControllers()
}

func TestRouterEndsStreamThatNoControllerEnds(t *testing.T) {
	for name, routerIDs := range map[string][2][]int{"ingress": {{1, 2}, {3, 4}}, "egress": {{3, 4}, {1, 2}}} {
		t.Run(name, func(t *testing.T) {
			s := newAttributeScript(t)
			revoked, kept := s.openStream(idlePattern), s.dialAndWait(s.clients[1], idlePattern)
			s.runFor(2 * time.Second)
			s.cut(s.listRouters(routerIDs[1]...), s.listProcesses(isController), false)
			s.announceAndFail(s.removeDialAttribute(), routerIDs[0]...)
			s.expectReset(5*time.Second, revoked.client, revoked.hosts[0])
			s.runFor(10 * time.Second)
			s.expectDelivery(kept.client, time.Second)
		})
	}
}

// The egresses have had their only verdict 45 minutes earlier.
func TestEgressEndsOldStreamThatNoControllerEnds(t *testing.T) {
	s := newAttributeScript(t)
	revoked := s.openStream(idlePattern)
	s.runFor(time.Minute)
	s.commit(store.Put(s.clients[1].newIdentityWith("green", "red")))
	s.runFor(44 * time.Minute)
	s.cut(s.listRouters(1, 2), s.listProcesses(isController), false)
	s.announceAndFail(s.removeDialAttribute(), 3, 4)
	s.expectReset(5*time.Second, revoked.client, revoked.hosts[0])
}

// The egresses have heard of the edit and have never seen the clients. The ingress has not heard of it, and no controller is left.
func TestEgressGetsRecordFromIngress(t *testing.T) {
	s := newAttributeScript(t)
	s.restartRouters(3, 4)
	s.runFor(rebindBound)
	for _, client := range s.clients {
		client.dial("missing", requestPattern)
	}
	s.runFor(5 * time.Second)
	s.cut(s.listRouters(1, 2), s.listProcesses(isController), false)
	s.announceAndFail(s.removeDialAttribute(), 3, 4)
	s.runFor(10 * time.Second)
	openedCount := s.counts["opened circuits"]
	if s.expectRefusal(nil); s.counts["opened circuits"] == openedCount {
		t.Fatal("the ingress has refused the dial itself")
	}
	s.expectDial(s.clients[1], "alpha")
}
