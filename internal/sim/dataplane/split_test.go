package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// restartHostBesideMinority leaves the host's routers only a controller that misses the revocation of lost.
func (s *script) restartHostBesideMinority(lost ...permission) {
	s.expectRequest(time.Second)
	s.controllers[2].isolate()
	s.cut(s.listRouters(3, 4), s.listProcesses(isController)[:2], false)
	s.runFor(10 * time.Second)
	for _, each := range lost {
		s.revoke(each)
	}
	s.runFor(time.Second)
	s.host.crash(stateExited)
	s.host.restart()
	s.runFor(3 * time.Second)
}

func TestRevocationHidesNoHostBesideMinority(t *testing.T) {
	runWithCacheOnAndOff(t, func(s *script) {
		s.restartHostBesideMinority(permission{apiv1.Action_ACTION_DIAL, s.client, "beta"})
		s.expectRequest(time.Second)
		s.runFor(time.Minute)
		before := s.countWork()
		s.runFor(10 * time.Second)
		s.expectWork(before, workCounts{})
		s.expectRequest(time.Second)
	})
}

func TestLiftedDenialHidesNoHostBesideMinority(t *testing.T) {
	for name, findLost := range map[string]func(s *script) permission{
		"blocked host":   func(s *script) permission { return permission{holder: s.host} },
		"blocked client": func(s *script) permission { return permission{holder: s.client} },
		"bind":           func(s *script) permission { return permission{apiv1.Action_ACTION_BIND, s.host, "alpha"} },
		"dial":           (*script).getDialPermission,
		"host's router":  func(s *script) permission { return permission{apiv1.Action_ACTION_USE_ROUTER, s.host, "router-3"} },
		"client's router": func(s *script) permission {
			return permission{apiv1.Action_ACTION_USE_ROUTER, s.client, "router-1"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, func(s *script) { s.client.routerNames, s.host.routerNames = []string{"router-1"}, []string{"router-3"} })
			s.restartHostBesideMinority()
			lost := findLost(s)
			s.withdrawAtLeader(lost)
			s.runFor(3 * time.Second)
			s.expectRefusal(nil)
			s.grant(lost)
			restartProcess(s.host.process)
			restartProcess(s.client.process)
			s.runFor(3 * time.Second)
			s.expectRequest(time.Second)
			s.runFor(time.Minute)
			s.expectRequest(time.Second)
		})
	}
}

// withdrawAtLeader revokes lost, or commits a block of its holder.
func (s *script) withdrawAtLeader(lost permission) {
	if lost.action == apiv1.Action_ACTION_UNSPECIFIED {
		s.recordRevocation(lost, s.commit(store.Put(lost.holder.newIdentity(true))))
	} else {
		s.revoke(lost)
	}
}

// The client's routers restart without their disks, so that no remembered denial hides the listener.
func TestMinorityOffersNoRevokedHost(t *testing.T) {
	for name, listLost := range map[string]func(host *device) []permission{
		"bind": func(host *device) []permission { return []permission{{apiv1.Action_ACTION_BIND, host, "alpha"}} },
		"use_router": func(host *device) []permission {
			return []permission{{apiv1.Action_ACTION_USE_ROUTER, host, "router-3"}, {apiv1.Action_ACTION_USE_ROUTER, host, "router-4"}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCacheOnAndOff(t, func(s *script) {
				s.restartHostBesideMinority(listLost(s.host)...)
				s.expectRefusal(nil)
				for _, restarted := range s.listRouters(1, 2) {
					restarted.crash(stateExited)
					restarted.router.disk = nil
					restarted.restart()
				}
				s.runFor(3 * time.Second)
				s.expectRefusal(nil)
				s.expectRefusal(nil)
			})
		})
	}
}

// The block reaches the informed controller while the minority's answer is on its way to the ingress.
func TestPendingBlockLiftsNoDenialOfHost(t *testing.T) {
	for delay := 20 * time.Millisecond; delay <= 120*time.Millisecond; delay += 25 * time.Millisecond {
		s := newScript(t)
		s.restartHostBesideMinority(permission{apiv1.Action_ACTION_BIND, s.host, "alpha"})
		s.getNearestController().isolate()
		s.runFor(5 * time.Second)
		s.client.dial("alpha", requestPattern)
		s.runFor(delay)
		s.block(s.host, s.getNearestController())
		s.runFor(3 * time.Second)
		host := controllers.Party{Identity: s.host.id, KeyPrefix: token.KeyPrefix(s.host.credentials.PublicKey())}
		if _, isDenied := s.findRouter(1).node.Pool.FindDenial(controllers.Access{Party: host, IsHost: true, Service: 1}, 1); !isDenied {
			t.Errorf("delay=%s: the ingress has lifted the denial of the host's bind", delay)
		}
	}
}

// changeSettingsBeyondMinority applies settings to the preferred host, which then restarts beside a minority that misses them.
// It returns how many of 20 new streams that host accepts. Another host is beside the majority.
func changeSettingsBeyondMinority(t *testing.T, settings *apiv1.HostSettings) (acceptedCount int) {
	s := newScript(t, func(s *script) { s.addDevice("alpha", 1, 2) })
	settings.Service, settings.Host = "alpha", s.host.name
	s.commit(store.Put(&apiv1.HostSettings{Service: "alpha", Host: s.host.name, Precedence: apiv1.Precedence_PRECEDENCE_PREFERRED}))
	s.runFor(time.Second)
	s.schedule(8*time.Second, func() { s.commit(store.Put(settings)) })
	s.restartHostBesideMinority()
	s.runFor(10 * time.Second)
	for range 20 {
		if s.openStream(requestPattern).hosts[0].owner == s.host {
			acceptedCount++
		}
		s.runFor(time.Second)
	}
	return acceptedCount
}

func TestMinorityEnablesNoDisabledHost(t *testing.T) {
	if acceptedCount := changeSettingsBeyondMinority(t, &apiv1.HostSettings{Disabled: true}); acceptedCount > 0 {
		t.Errorf("the disabled host has accepted_count=%d, expected 0", acceptedCount)
	}
}

func TestMinorityRanksNoRestartedHost(t *testing.T) {
	for name, settings := range map[string]*apiv1.HostSettings{"precedence": {Precedence: apiv1.Precedence_PRECEDENCE_STANDBY}, "cost": {Cost: 500}} {
		if acceptedCount := changeSettingsBeyondMinority(t, settings); acceptedCount > 0 {
			t.Errorf("after a change of its %s the host has accepted_count=%d, expected 0", name, acceptedCount)
		}
	}
	stillPreferred := &apiv1.HostSettings{Precedence: apiv1.Precedence_PRECEDENCE_PREFERRED, Cost: 500}
	if acceptedCount := changeSettingsBeyondMinority(t, stillPreferred); acceptedCount != 20 {
		t.Errorf("the preferred host has accepted_count=%d, expected 20", acceptedCount)
	}
}
