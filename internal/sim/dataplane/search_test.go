package dataplane

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
)

// addDistantClient makes the script's client one whose second router is in the other region, and so no standby.
func addDistantClient(s *script) {
	s.client = s.addDevice("", 1, 3)
	s.client.hasRegion = true
}

// partition cuts inside off from every other controller and router.
func (w *world) partition(inside ...*process) (undo func()) {
	undos := []func(){w.cut(inside, w.listProcesses(func(p *process) bool { return !isDevice(p) && !slices.Contains(inside, p) }), false)}
	for _, p := range inside {
		if isController(p) {
			undos = append(undos, p.controller.isolate())
		}
	}
	return func() {
		for _, run := range undos {
			run()
		}
	}
}

// Router 3 has not yet noticed the silence when the client asks it.
func TestClientKeepsIngressThatHoldsItsSession(t *testing.T) {
	s := newScript(t, addDistantClient)
	s.expectRequest(time.Second)
	s.runFor(20 * time.Second)
	s.cut(s.listRouters(1), s.listProcesses(isController), false)
	s.runFor(5 * time.Second)
	s.crashControllers()
	s.client.dial("beta", requestPattern)
	for range 15 {
		s.runFor(time.Second)
		s.expectRequest(time.Second)
	}
}

func TestClientLeavesIngressWhoseControllerHasNoLease(t *testing.T) {
	s := newScript(t, addDistantClient, func(s *script) { s.limit = shortLimit })
	s.expectRequest(time.Second)
	s.controllers[2].isolate()
	s.cut(s.listRouters(1), s.listProcesses(isController)[:2], false)
	s.runFor(3 * shortLimit)
	s.expectRequest(time.Second)
}

func TestClientLeavesPartitionedIngress(t *testing.T) {
	for _, hasController := range []bool{false, true} {
		startPartition := func(t *testing.T, shape pattern) (*script, *transfer) {
			s := newScript(t, addDistantClient)
			opened := s.openStream(shape)
			s.runFor(10 * time.Second)
			inside := s.listRouters(1, 5)
			if hasController {
				inside = append(inside, s.controllers[1].process)
			}
			s.partition(inside...)
			s.runFor(time.Minute)
			return s, opened
		}
		t.Run(fmt.Sprintf("a dial, has_controller=%t", hasController), func(t *testing.T) {
			s, _ := startPartition(t, requestPattern)
			s.expectRequest(4 * time.Second)
		})
		t.Run(fmt.Sprintf("an idle stream, has_controller=%t", hasController), func(t *testing.T) {
			s, opened := startPartition(t, idlePattern)
			s.expectDelivery(opened.hosts[0], time.Second)
		})
	}
}

func TestClientFindsHostAmongIsolatedRouters(t *testing.T) {
	s := newScript(t, addDistantClient)
	s.expectRequest(time.Second)
	s.cut(s.listRouters(3, 4), s.listRouters(5, 6, 7), false)
	s.runFor(6 * time.Second)
	s.cut(s.listRouters(1, 2), s.listRouters(5, 6, 7), false)
	s.runFor(10 * time.Second)
	s.expectRequest(4 * time.Second)
}

func TestServiceThatDiesAndReturnsMovesNoClient(t *testing.T) {
	s := newScript(t, addClients(10))
	s.expectRequest(time.Second)
	s.host.crash(stateExited)
	s.runFor(20 * time.Second)
	for range 20 {
		for _, client := range s.clients {
			if failed := s.dialAndWait(client, requestPattern); !errors.Is(failed.dialError, apierror.NoTerminator) || failed.dialedAt.Sub(failed.startedAt) > time.Second {
				t.Fatalf("error=%v after %s, expected NO_TERMINATOR within 1 s", failed.dialError, failed.dialedAt.Sub(failed.startedAt))
			}
		}
	}
	s.host.restart()
	for _, client := range s.clients {
		client.dial("alpha", requestPattern)
		s.runFor(20 * time.Millisecond)
	}
	s.runFor(5 * time.Second)
	for _, client := range s.clients {
		if stats := client.machine.Stats(); stats.IngressChanges != 0 {
			t.Errorf("%s has stats=%+v, expected no change of ingress", client.name, stats)
		}
	}
}

// No router has a link, and each service is at another of the client's routers.
func TestClientReachesServicesInSeveralPartitions(t *testing.T) {
	services := []string{"alpha", "beta", "gamma"}
	var lateHost *device
	s := newScript(t, func(s *script) {
		s.client = s.addDevice("", 1, 2, 3)
		s.addDevice("beta", 1)
		lateHost = s.addDevice("beta", 2)
		lateHost.service = "gamma"
	})
	s.commit(store.Put(&apiv1.Service{Name: "gamma"}, permission{apiv1.Action_ACTION_DIAL, s.client, "gamma"}.newPolicy(), permission{apiv1.Action_ACTION_BIND, lateHost, "gamma"}.newPolicy()))
	s.runFor(5 * time.Second)
	s.expectRequest(time.Second)
	s.cut(s.listRouters(1, 2, 3, 4), s.listRouters(5, 6, 7), false)
	s.cut(s.listRouters(1), s.listRouters(2), false)
	s.runFor(10 * time.Second)
	var requests []*transfer
	for range 300 {
		requests = append(requests, s.client.dial(drawItem(s.world, services...), pattern{replySize: 64}))
		s.runFor(s.drawDuration(0, 400*time.Millisecond))
	}
	s.runFor(connectBound)
	for _, each := range requests {
		if duration := each.dialedAt.Sub(each.startedAt); !each.client.hasReadEOF || duration > connectBound {
			t.Fatalf("stream %d to %s: error=%v after %s", each.number, each.service, each.dialError, duration)
		}
	}
}

// The client moves out of router 1's partition, where its stream stays. Later that stream's connection or host fails.
func TestAbsenceAtNewIngressStartsNoTimeout(t *testing.T) {
	for _, routerIDs := range [][]int{{1}, {1, 5}} {
		leavePartition := func(t *testing.T) (*script, *transfer) {
			s := newScript(t, addDistantClient, func(s *script) { s.addDevice("beta", 1) })
			opened := s.client.dial("beta", idlePattern)
			s.runFor(10 * time.Second)
			s.partition(append(s.listRouters(routerIDs...), s.controllers[1].process)...)
			s.runFor(6 * time.Second)
			s.expectRequest(4 * time.Second)
			for range 20 {
				s.expectDelivery(opened.client, time.Second)
				s.runFor(time.Second)
			}
			return s, opened
		}
		t.Run(fmt.Sprint("the connection fails, router_ids=", routerIDs), func(t *testing.T) {
			s, opened := leavePartition(t)
			opened.client.write(100)
			s.dropNetwork(s.client, 10*time.Second)
			s.expectDelivery(opened.client, 10*time.Second)
		})
		t.Run(fmt.Sprint("the host fails, router_ids=", routerIDs), func(t *testing.T) {
			s, opened := leavePartition(t)
			opened.hosts[0].owner.crash(stateSilent)
			opened.client.write(100)
			s.expectReset(30*time.Second, opened.client)
		})
	}
}

// Each device would otherwise ask its standby about each dead listener, all within one second.
func TestIdleStreamsOfOfflineHostCauseNoResolve(t *testing.T) {
	f := newFireScript(t, addClients(19))
	streams := f.openIdleStreams(3)
	f.runFor(15 * time.Second)
	countResolves := func() (resolveCount uint64) {
		for _, client := range f.clients {
			resolveCount += client.machine.Stats().Resolves
		}
		return resolveCount
	}
	initialCount := countResolves()
	f.burnDataCenter()
	// One survivor stalls while the ingress tells its devices.
	stalled := f.listProcesses(func(p *process) bool { return isController(p) && p.region == 1 })[0]
	f.schedule(2500*time.Millisecond, stalled.pause)
	f.schedule(6*time.Second, stalled.resume)
	f.runFor(22 * time.Second)
	if resolveCount := countResolves() - initialCount; resolveCount != 0 {
		t.Errorf("resolve_count=%d after the fire, expected 0", resolveCount)
	}
	for _, each := range streams {
		if each.hosts[0].owner == f.nearHost && !errors.Is(each.client.err, apierror.NoTerminator) {
			t.Errorf("stream %d: error = %v, expected NO_TERMINATOR", each.number, each.client.err)
		}
	}
}

// The ingress and the standby each keep half of their links, so only their controllers show the partition.
func TestIdleStreamMovesToStandbyWithOtherControllers(t *testing.T) {
	var local *device
	s := newScript(t, func(s *script) {
		s.addRouter(lastTransitID)
		s.client, local = s.addDevice("", 1, 2), s.addDevice("alpha", 1)
		s.client.hasRegion = true
	})
	opened := s.openStreamToRemoteHost(local)
	s.runFor(2 * time.Second)
	s.partition(append(s.listRouters(1, 5, 6), s.controllers[1].process)...)
	s.runFor(8 * time.Second)
	if changeCount := s.client.machine.Stats().IngressChanges; changeCount != 0 {
		t.Fatalf("ingress_change_count=%d before the late round, expected 0", changeCount)
	}
	s.runFor(22 * time.Second)
	s.expectDelivery(opened.hosts[0], time.Second)
}

// partitionBesideStandby returns an idle stream 30 s after a partition. The client's standby has kept a path to the host
// through routers 7 and 8, which no controller hears. prepare runs before the stream opens.
func partitionBesideStandby(t *testing.T, prepare func(s *script)) (*script, *transfer) {
	var local *device
	s := newScript(t, func(s *script) {
		s.addRouter(lastTransitID)
		s.client, local = s.addDevice("", 1, 2), s.addDevice("alpha", 1)
		s.client.hasRegion = true
	})
	s.cut(s.listRouters(7), s.listRouters(3, 4), false)
	s.cut(s.listRouters(2), s.listRouters(8), false)
	prepare(s)
	opened := s.openStreamToRemoteHost(local)
	s.runFor(2 * time.Second)
	s.cut(slices.Concat(s.listRouters(1, 5, 6), s.listProcesses(isController)), s.listRouters(3, 4, 7, 8), false)
	s.runFor(30 * time.Second)
	return s, opened
}

// Without its link to router 6, one of the standby's two routes crosses router 7.
func TestIdleStreamMovesToStandbyWithLinkThatIngressHasLost(t *testing.T) {
	s, opened := partitionBesideStandby(t, func(s *script) { s.cut(s.listRouters(2), s.listRouters(6), false) })
	s.expectDelivery(opened.client, time.Second)
}
