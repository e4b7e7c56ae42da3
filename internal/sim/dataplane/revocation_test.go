package dataplane

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestRevokedDeviceGainsNothingByReconnecting(t *testing.T) {
	runWithCacheOnAndOff(t, func(s *script) {
		opened := s.openStream(idlePattern)
		s.revoke(s.getDialPermission())
		s.expectReset(healthyRevocationBound, opened.client, opened.hosts[0])
		for _, conn := range s.client.connections {
			conn.peer.Close()
		}
		s.expectRefusal(apierror.PermissionDenied)
	})
}

// Another client keeps the service's ticket in the cache of both routers.
func TestRevokedDeviceGainsNothingByIngressRestart(t *testing.T) {
	s := newScript(t, func(s *script) { s.addDevice("", 1, 2) })
	s.openStream(idlePattern)
	s.revoke(s.getDialPermission())
	s.findRouter(1).crash(stateExited)
	s.findRouter(1).restart()
	s.runFor(5 * time.Second)
	if other := s.dialAndWait(s.clients[1], requestPattern); other.dialError != nil {
		t.Fatal(other.dialError)
	}
	s.crashControllers()
	for _, conn := range s.client.connections {
		conn.peer.Close()
	}
	s.expectRefusal(nil)
}

func TestEgressEnforcesRevocationForIngressWithoutController(t *testing.T) {
	s := newScript(t, func(s *script) { s.addDevice("beta", 3, 4) })
	opened := s.openStream(idlePattern)
	s.client.dial("beta", requestPattern)
	s.runFor(time.Second)
	s.cut(s.listRouters(1, 2), s.listProcesses(isController), false)
	s.revoke(s.getDialPermission())
	s.expectReset(healthyRevocationBound, opened.client, opened.hosts[0])
	s.expectRefusal(nil)
	allowed := s.client.dial("beta", requestPattern)
	s.waitUntil("the service that is still allowed answers", time.Second, func() bool { return allowed.client.hasReadEOF })
}

// restrictIfRouterIsRevoked keeps the client from moving to a router that stays permitted.
func restrictIfRouterIsRevoked(selectPermission func(*script) permission) func(*script) {
	return func(s *script) {
		if lost := selectPermission(s); lost.action == apiv1.Action_ACTION_USE_ROUTER {
			s.client.routerNames = []string{lost.target}
		}
	}
}

// The ingress and one egress reach only a controller that is behind.
func TestDenialOfOneEgressHoldsForTheOther(t *testing.T) {
	for name, selectPermission := range map[string]func(*script) permission{
		"dial":   (*script).getDialPermission,
		"router": func(s *script) permission { return permission{apiv1.Action_ACTION_USE_ROUTER, s.client, "router-1"} },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, restrictIfRouterIsRevoked(selectPermission))
			s.openStream(idlePattern)
			s.controllers[2].isolate()
			s.cut(s.listRouters(1, 4), s.listProcesses(isController)[:2], false)
			s.runFor(5 * time.Second)
			s.revoke(selectPermission(s))
			s.runFor(healthyRevocationBound)
			openedCount := s.counts["opened circuits"]
			s.expectRefusal(nil)
			if count := s.counts["opened circuits"] - openedCount; count > 0 {
				t.Errorf("the ingress opened %d circuits after the denial", count)
			}
		})
	}
}

// The second egress has restarted since the open, so it first sees the circuit with a pass that has expired.
func TestExpiredTicketAttachesOnlyAfterCheck(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		s := newScript(t, func(s *script) { s.limit = shortLimit })
		opened := s.openStream(idlePattern)
		first := s.findHop(opened, -1)
		second := s.findRouter(3 + 4 - int(first.id))
		s.cut(s.listRouters(1, 2), s.listProcesses(isController), false)
		s.runFor(2*shortLimit + time.Second)
		second.crash(stateExited)
		second.restart()
		s.runFor(2 * time.Second)
		// Neither end hears what the first egress says.
		first.crash(stateSilent)
		if isRevoked {
			s.revoke(s.getDialPermission())
			s.runFor(100 * time.Millisecond)
			opened.client.write(100)
			s.expectReset(healthyRevocationBound, opened.client, opened.hosts[0])
			if size := opened.hosts[0].readSize; size != 0 {
				t.Errorf("the host read %d bytes after the revocation", size)
			}
		} else {
			s.expectDelivery(opened.client, time.Second)
		}
	}
}

// The controller that is behind still lists the host, whose second egress reaches only that controller.
func TestStaleControllerDoesNotOverruleInformedOne(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.controllers[2].isolate()
	s.cut(s.listRouters(4), s.listProcesses(isController)[:2], false)
	s.runFor(5 * time.Second)
	s.revoke(permission{apiv1.Action_ACTION_BIND, s.host, "alpha"})
	s.runFor(healthyRevocationBound)
	s.expectRefusal(nil)
}

func TestNothingOpensAfterBothLimits(t *testing.T) {
	for name, selectPermission := range map[string]func(*script) permission{
		"dial":    (*script).getDialPermission,
		"bind":    func(s *script) permission { return permission{apiv1.Action_ACTION_BIND, s.host, "alpha"} },
		"ingress": func(s *script) permission { return permission{apiv1.Action_ACTION_USE_ROUTER, s.client, "router-1"} },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, func(s *script) { s.limit = shortLimit })
			s.controllers[2].isolate()
			s.cut(s.listProcesses(isRouter), s.listProcesses(isController)[:2], false)
			s.revoke(selectPermission(s))
			s.runFor(shortLimit / 2)
			s.expectRequest(time.Second)
			s.runFor(shortLimit * 3 / 2)
			s.expectRefusal(nil)
		})
	}
}

func TestRemovedControllersTicketsAreVoid(t *testing.T) {
	s := newScript(t)
	heal := s.cut(s.listRouters(1), s.listProcesses(isController)[:2], false)
	s.runFor(3 * time.Second)
	opened := s.openStream(idlePattern)
	heal()
	s.runFor(6 * time.Second)
	s.removeController(s.controllers[2])
	s.runFor(healthyRevocationBound)
	s.issuers = nil
	s.expectRequest(time.Second)
	s.expectDelivery(opened.client, time.Second)
	if len(s.issuers) != 1 || s.issuers[0] == 3 {
		t.Errorf("the issuers of the new circuits are %v, expected one member", s.issuers)
	}
	// Hosts learn the new key set, and the device replaces the token that the removed controller signed.
	s.runFor(protocol.KeySetRefreshInterval)
	s.expectRequest(time.Second)
}

func TestEgressRefusesRemovedControllersTickets(t *testing.T) {
	s := newScript(t)
	s.cut(s.listRouters(1, 2), s.listProcesses(isController)[:2], false)
	s.runFor(3 * time.Second)
	s.expectRequest(time.Second)
	s.removeController(s.controllers[2])
	s.runFor(healthyRevocationBound)
	s.expectRefusal(nil)
}

// What a lost member has issued keeps working, and is replaced before it expires.
func TestLostControllersTicketsExpire(t *testing.T) {
	s := newScript(t, func(s *script) { s.limit = shortLimit })
	s.expectRequest(time.Second)
	lost := s.issuers[0]
	s.controllers[lost-1].crash(stateSilent)
	for range 2 * shortLimit / time.Second {
		s.expectRequest(time.Second)
		s.runFor(time.Second)
	}
	if issuer := s.issuers[len(s.issuers)-1]; issuer == lost {
		t.Errorf("controller_id=%d still authorizes circuits", issuer)
	}
}

func TestGrantJustAfterLoginWorks(t *testing.T) {
	runWithCacheOnAndOff(t, func(s *script) {
		s.revoke(s.getDialPermission())
		s.runFor(time.Second)
		s.expectRefusal(apierror.PermissionDenied)
		token := s.client.token
		s.grant(s.getDialPermission())
		s.expectRequest(500 * time.Millisecond)
		if s.client.token != token {
			s.t.Error("the device logged in again, and so needed no grant")
		}
	})
}

// An open that is too large for both routes leaves the other egress with the denial from the block.
func TestLiftedBlockLeavesNothingAtEgress(t *testing.T) {
	s := newScript(t)
	blocked := s.openStream(idlePattern)
	heal := s.controllers[0].isolate()
	s.controllers[1].isolate()
	s.runFor(5 * time.Second)
	s.block(s.client, s.controllers[0])
	s.expectReset(healthyRevocationBound, blocked.client, blocked.hosts[0])
	heal()
	s.runFor(2 * time.Second)
	s.grant(permission{holder: s.client})
	// On a new connection the open waits for no controller, and so is not repeated on the other route.
	s.client.connections[0].peer.Close()
	s.runFor(5 * time.Second)
	opened := s.openStream(pattern{earlySize: 2 * protocol.MaxDuplicatedOpenSize, isKeptOpen: true})
	s.findHop(opened, -1).crash(stateSilent)
	s.expectDelivery(opened.client, time.Second)
}

func TestBlockWithoutQuorumClosesCircuits(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	for _, c := range s.controllers {
		c.isolate()
	}
	s.runFor(5 * time.Second)
	s.block(s.client, s.controllers[2])
	s.expectReset(healthyRevocationBound, opened.client, opened.hosts[0])
	s.crashControllers()
	s.expectRefusal(apierror.PermissionDenied)
}

// The ingress has the session and the ticket in its cache, and no egress has seen the client dial alpha.
func TestEgressRefusesFirstOpenOfRevokedAccess(t *testing.T) {
	for name, selectPermission := range map[string]func(*script) permission{
		"dial":   (*script).getDialPermission,
		"router": func(s *script) permission { return permission{apiv1.Action_ACTION_USE_ROUTER, s.client, "router-1"} },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, restrictIfRouterIsRevoked(selectPermission), func(s *script) { s.addDevice("beta", 3, 4) })
			s.client.dial("beta", requestPattern)
			s.runFor(time.Second)
			s.cut(s.listRouters(1, 2), s.listProcesses(isController), false)
			s.revoke(selectPermission(s))
			s.runFor(revocationBound)
			s.expectRefusal(nil)
		})
	}
}

// The egresses have checked the access under the host's previous bind, and so not at the revocation.
func TestEgressRefusesRevokedAccessAfterHostBindsAgain(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.runFor(time.Second)
	for _, conn := range slices.Clone(s.host.connections) {
		conn.peer.transmit(frame{kind: frameClose})
		conn.transmit(frame{kind: frameClose})
	}
	s.runFor(3 * time.Second)
	s.cut(s.listRouters(1, 2), s.listProcesses(isController), false)
	s.revoke(s.getDialPermission())
	s.runFor(revocationBound)
	s.expectRefusal(nil)
}

// A router may hear that a block has committed before it has checked the session and the tickets that it cached earlier.
func TestBlockLeavesNoGapWhenItCommits(t *testing.T) {
	for name, selectBlocked := range map[string]func(*script) *device{
		"client": func(s *script) *device { return s.client },
		"host":   func(s *script) *device { return s.host },
	} {
		t.Run(name, func(t *testing.T) {
			for delay := time.Duration(0); delay < protocol.HeartbeatInterval; delay += 100 * time.Millisecond {
				s := newScript(t)
				s.expectRequest(time.Second)
				s.runFor(delay)
				blocked, pool := selectBlocked(s), s.findRouter(1).node.Pool
				s.block(blocked, s.controllers[0])
				s.waitUntil("the ingress enforces the block", time.Second, func() bool { return pool.IsBlocked(blocked.id) })
				openedCount := s.counts["opened circuits"]
				// Other writes make the router offer the block at each heartbeat.
				for range 100 {
					s.commit(store.Put(s.findRouter(5).newObject(false)))
					s.client.dial("alpha", requestPattern)
					s.runFor(20 * time.Millisecond)
				}
				if count := s.counts["opened circuits"] - openedCount; count > 0 || pool.IsBlocked(blocked.id) {
					t.Errorf("delay=%s: the ingress opened %d circuits, expected none and a committed block", delay, count)
				}
			}
		})
	}
}

func TestLiftedBlockDeniesNothingInLaterOutage(t *testing.T) {
	s := newScript(t, func(s *script) { s.addDevice("beta", 3, 4) })
	blocked := s.openStream(idlePattern)
	heal := s.controllers[0].isolate()
	s.controllers[1].isolate()
	s.runFor(5 * time.Second)
	s.block(s.client, s.controllers[0])
	s.expectReset(healthyRevocationBound, blocked.client, blocked.hosts[0])
	heal()
	s.runFor(3 * time.Second)
	s.grant(permission{holder: s.client})
	s.runFor(time.Second)
	allowed := s.client.dial("beta", requestPattern)
	s.waitUntil("the other service answers", 2*time.Second, func() bool { return allowed.client.hasReadEOF })
	s.crashControllers()
	s.runFor(6 * time.Second)
	s.expectRequest(time.Second)
}

func TestStreamReturnsToRouterThatHasJustRefused(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, time.Second, 1800 * time.Millisecond} {
		s := newScript(t)
		opened := s.openStream(idlePattern)
		first, second := permission{apiv1.Action_ACTION_USE_ROUTER, s.client, "router-1"}, permission{apiv1.Action_ACTION_USE_ROUTER, s.client, "router-2"}
		s.runFor(2 * time.Second)
		s.revoke(first)
		s.waitUntil("the client moves", 2*time.Second, func() bool { return s.client.machine.Router() == "router-2" })
		s.runFor(delay)
		s.grant(first)
		s.revoke(second)
		s.runFor(3 * time.Second)
		if opened.client.err != nil {
			t.Fatalf("delay=%s: the stream ended with error=%v", delay, opened.client.err)
		}
		s.expectDelivery(opened.client, time.Second)
		s.revoke(first)
		s.expectReset(2*time.Second, opened.client)
	}
}

// Router 2 refuses again and again, and never carries a circuit.
func TestStreamFollowsAlternatingRouterPermissions(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, 8 * time.Second, 15 * time.Second} {
		s := newScript(t, func(s *script) { s.client = s.addDevice("", 1, 2, 3) })
		opened := s.openStream(idlePattern)
		useRouter := func(name string) permission { return permission{apiv1.Action_ACTION_USE_ROUTER, s.client, name} }
		permitted, forbidden := useRouter("router-1"), useRouter("router-3")
		s.revoke(useRouter("router-2"))
		s.revoke(forbidden)
		for edit := range 6 {
			permitted, forbidden = forbidden, permitted
			s.grant(permitted)
			s.revoke(forbidden)
			if s.runFor(interval); opened.client.err != nil {
				t.Fatalf("interval=%s edit=%d: the stream ended with error=%v", interval, edit, opened.client.err)
			}
			s.expectDelivery(opened.client, 2*time.Second)
		}
		// Each refusal now has a greater index than the last.
		s.revoke(permitted)
		for count := range 400 {
			s.schedule(time.Duration(count)*5*time.Millisecond, func() { s.commit(store.Put(&apiv1.Service{Name: fmt.Sprint("unused-", count)})) })
		}
		s.expectReset(time.Second, opened.client)
	}
}
