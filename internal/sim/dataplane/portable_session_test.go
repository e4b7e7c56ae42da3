package dataplane

import (
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestSiteWithoutControllerServesNewClient(t *testing.T) {
	s, opened, _ := openStreamToLastSite(t)
	s.partition(s.listRouters(3, 4)...)
	s.expectDelivery(opened.client, moveBound)
}

// The client has never been at the host's routers. It comes to them after its own have failed, with no controller left.
func TestUnusedRouterServesOnlyValidTokenThatPolicyAllows(t *testing.T) {
	for name, testCase := range map[string]struct {
		beforeOutage func(s *script)
		outage       time.Duration
		isServed     bool
	}{
		"valid token":        {func(*script) {}, time.Minute, true},
		"expired token":      {func(*script) {}, token.MaxSessionLifetime, false},
		"revoked dial":       {func(s *script) { s.revoke(s.getDialPermission()) }, time.Minute, false},
		"blocked identity":   {func(s *script) { s.block(s.client, s.findLeader()) }, time.Minute, false},
		"pending block":      {func(s *script) { s.blockWithoutQuorum(s.client) }, time.Minute, false},
		"later edit of host": {func(s *script) { s.commit(store.Put(s.host.newIdentityWith("green"))) }, time.Minute, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, func(s *script) { s.client = s.addDevice("", 1, 3) })
			unused := s.findRouter(3)
			heal := s.cut([]*process{s.client.process}, s.listRouters(3), false)
			s.client.crash(stateExited)
			s.client.restart()
			s.expectRequest(5 * time.Second)
			testCase.beforeOutage(s)
			s.startFullOutage()
			s.runFor(testCase.outage)
			s.findRouter(1).crash(stateExited)
			heal()
			s.runFor(time.Minute)
			request := s.dialAndWait(s.client, requestPattern)
			openedCount := unused.node.Ingress.Stats().CacheHitCount
			if (request.dialError == nil) != testCase.isServed || (openedCount > 0) != testCase.isServed {
				t.Errorf("error = %v, opened_count=%d, expected is_served=%t", request.dialError, openedCount, testCase.isServed)
			}
		})
	}
}

// Neither end asks a controller about a client that it knows, whichever edits come between its connects.
func TestWarmConnectAsksNoController(t *testing.T) {
	s := newAttributeScript(t)
	s.expectRequest(time.Second)
	s.runFor(5 * time.Second)
	var counts []*int
	for _, edge := range s.listRouters(1, 2, 3, 4) {
		counts = append(counts, countDeviceChecks(edge.router))
	}
	for index := range 10 {
		s.commit(store.Put(&apiv1.Service{Name: fmt.Sprint("other-", index)}))
		s.commit(newDeletion(apiv1.Kind_KIND_SERVICE, fmt.Sprint("other-", index)))
		s.expectRequest(time.Second)
		s.runFor(300 * time.Millisecond)
	}
	for index, count := range counts {
		if *count > 0 {
			t.Errorf("router_id=%d has asked about %d dials and accesses, expected none", index+1, *count)
		}
	}
}
