package dataplane

import (
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

// moveBound is how long a stream may stall if another of its client's routers reaches its host.
const moveBound = 4 * time.Second

func (s *script) partitionFirstRouter() (undo func()) {
	return s.partition(append(s.listRouters(1, 5), s.controllers[1].process)...)
}

func TestFirstDialReachesHostThroughDistantRouter(t *testing.T) {
	s := newScript(t, addDistantClient, func(s *script) { s.regionLatency = 125 * time.Millisecond })
	s.host.crash(stateExited)
	s.runFor(20 * time.Second)
	s.expectRefusal(apierror.NoTerminator)
	s.runFor(10 * time.Second)
	s.partitionFirstRouter()
	s.host.restart()
	s.runFor(2 * time.Minute)
	s.expectRequest(2 * time.Second)
}

func TestPartitionCostsIdleClientOneConnection(t *testing.T) {
	s := newScript(t, addDistantClient)
	s.expectRequest(time.Second)
	s.runFor(20 * time.Second)
	before := s.client.machine.Stats()
	heal := s.partitionFirstRouter()
	s.runFor(3 * time.Minute)
	heal()
	s.runFor(time.Minute)
	if after := s.client.machine.Stats(); after.ConnectionAttempts != before.ConnectionAttempts+1 || after.IngressChanges != 0 {
		t.Errorf("stats=%+v after %+v, expected one connection attempt and no change of ingress", after, before)
	}
	if deviceCount := s.findRouter(3).node.Devices.Len(); deviceCount != 1 {
		t.Errorf("router 3 has device_count=%d after the partition, expected only the host", deviceCount)
	}
}

// openStreamToRemoteHost returns a stream to the script's host. The client's offer then lists local too.
func (s *script) openStreamToRemoteHost(local *device) *transfer {
	local.crash(stateExited)
	s.runFor(time.Second)
	opened := s.openStream(idlePattern)
	local.restart()
	s.runFor(10 * time.Second)
	for range 12 {
		s.expectRequest(time.Second)
	}
	return opened
}

func TestStreamLeavesMinorityThatReachesAnotherHost(t *testing.T) {
	for _, routerID := range []int{2, 3} {
		t.Run(fmt.Sprint("second_router_id=", routerID), func(t *testing.T) {
			var local *device
			s := newScript(t, func(s *script) {
				s.client, local = s.addDevice("", 1, routerID), s.addDevice("alpha", 1)
				s.client.hasRegion = true
			})
			opened := s.openStreamToRemoteHost(local)
			s.partitionFirstRouter()
			s.expectDelivery(opened.client, moveBound)
		})
	}
}

// openStreamToLastSite gives the client six routers, of which the stream's host has the last two. Another host is at the ingress.
func openStreamToLastSite(t *testing.T) (s *script, opened *transfer, local *device) {
	s = newScript(t, func(s *script) {
		for id := lastTransitID; id <= maxRouterCount; id++ {
			s.addRouter(id)
		}
		s.client, local = s.addDevice("", 1, 2, 9, 10, 3, 4), s.addDevice("alpha", 1)
	})
	return s, s.openStreamToRemoteHost(local), local
}

func TestStreamFindsCutOffSiteAmongManyRouters(t *testing.T) {
	for _, hasOtherHost := range []bool{false, true} {
		t.Run(fmt.Sprint("has_other_host=", hasOtherHost), func(t *testing.T) {
			s, opened, local := openStreamToLastSite(t)
			if !hasOtherHost {
				local.crash(stateExited)
				s.runFor(10 * time.Second)
			}
			s.partition(append(s.listRouters(3, 4), s.controllers[0].process)...)
			s.expectDelivery(opened.client, moveBound)
		})
	}
}

func TestSiteReachesHostThatRestartedJustBeforeCut(t *testing.T) {
	var local *device
	s := newScript(t, func(s *script) { local = s.addDevice("alpha", 1, 2) })
	s.expectRequest(time.Second)
	s.runFor(90 * time.Second)
	local.crash(stateExited)
	s.runFor(time.Second)
	local.restart()
	s.runFor(time.Second)
	s.partition(s.listRouters(1, 2)...)
	s.runFor(5 * time.Second)
	s.expectRequest(time.Second)
}

// dialAfterCutAtBind restarts a host at the client's site, and cuts the site's line within 5 ms of the bind.
func dialAfterCutAtBind(t *testing.T, prepare func(*script)) (*script, error) {
	var local *device
	s := newScript(t, func(s *script) { local = s.addDevice("alpha", 1, 2) })
	prepare(s)
	s.expectRequest(time.Second)
	s.runFor(90 * time.Second)
	local.crash(stateExited)
	s.runFor(time.Second)
	local.restart()
	s.waitUntil("the host has bound", time.Second, func() bool { return local.listener != nil })
	s.partition(s.listRouters(1, 2)...)
	s.runFor(5 * time.Second)
	return s, s.dialAndWait(s.client, requestPattern).dialError
}

func TestSiteReachesHostThatBoundAtCutWithNearController(t *testing.T) {
	if _, err := dialAfterCutAtBind(t, func(*script) {}); err != nil {
		t.Errorf("dial: error = %v, expected the host at the client's router", err)
	}
}

// The host learns of the removal through router 3, and logs in through router 1, which reaches only the removed controller.
func TestTokenOfRemovedControllerCausesNoLoginLoop(t *testing.T) {
	var host *device
	s := newScript(t, func(s *script) { host = s.addDevice("beta", 1, 3) })
	s.partition(append(s.listRouters(1, 2, 5, 6), s.controllers[1].process)...)
	s.runFor(5 * time.Second)
	host.crash(stateExited)
	host.restart()
	s.runFor(5 * time.Second)
	s.removeController(s.controllers[1])
	s.runFor(time.Second)
	before := s.countWork()
	s.runFor(20 * time.Second)
	if requestCount := s.countWork().deviceRequests - before.deviceRequests; requestCount > 40 {
		t.Errorf("devices sent request_count=%d, expected at most 40", requestCount)
	}
}

// The ingress keeps two of its three links, and the standby the third.
func TestStreamMovesToStandbyOnSmallerSideOfPartition(t *testing.T) {
	var local *device
	s := newScript(t, func(s *script) {
		s.client, local = s.addDevice("", 1, 2), s.addDevice("alpha", 1)
		s.client.hasRegion = true
	})
	opened := s.openStreamToRemoteHost(local)
	s.partition(append(s.listRouters(1, 5, 6), s.controllers[1].process)...)
	s.expectDelivery(opened.client, moveBound)
}
