package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
)

// suspectDevice opens a stream, and removes an attribute of suspected that no policy uses. The informed
// controllers fail once the routers with informedIDs have the edit's losses, and before any page.
func (s *script) suspectDevice(suspected *device, informedIDs ...int) (opened *transfer, survivor *controller) {
	s.commit(store.Put(suspected.newIdentityWith("red", "unused")))
	s.runFor(3 * time.Second)
	opened, survivor = s.openStream(idlePattern), s.getNearestController()
	survivor.crash(stateExited)
	s.runFor(3 * time.Second)
	s.setBackgroundDelay(time.Minute)
	if informedIDs[0] != 1 {
		s.cut(s.listRouters(1, 2), s.listProcesses(isController), false)
	}
	index := s.commit(store.Put(newLargePolicy(0), suspected.newIdentityWith("red")))
	for _, id := range informedIDs {
		feed := s.findRouter(id).node.Pool.Feed
		s.waitUntil("a router has the losses", time.Second, func() bool { return feed.LossIndex() >= index })
		if feed.Index() >= index {
			s.t.Fatalf("router_id=%d has got the pages of index=%d", id, index)
		}
	}
	survivor.backgroundDelay = 0
	return opened, survivor
}

// The survivor answers the logins and binds that renew a session or a listener.
func TestSuspicionEndsNoStreamAtRenewal(t *testing.T) {
	for _, name := range []string{"client", "host"} {
		t.Run(name, func(t *testing.T) {
			s := newAttributeScript(t)
			opened, survivor := s.suspectDevice(map[string]*device{"client": s.client, "host": s.host}[name], 1, 2, 3, 4)
			s.leaveOnly(survivor)
			s.expectRefusal(nil)
			for range 15 {
				s.runFor(time.Minute)
				s.expectDelivery(opened.client, time.Second)
			}
		})
	}
}

// The ingress has not heard of the edit, so it sends the open.
func TestSuspicionAtEgressRefusesOnlyNewStream(t *testing.T) {
	for name, hasSurvivor := range map[string]bool{"survivor": true, "no controller": false} {
		t.Run(name, func(t *testing.T) {
			s := newAttributeScript(t)
			opened, survivor := s.suspectDevice(s.client, 3, 4)
			if s.crashControllers(); hasSurvivor {
				survivor.restart()
			}
			s.runFor(8 * time.Second)
			openedCount := s.counts["opened circuits"]
			refused := s.client.dial("alpha", requestPattern)
			for range 40 {
				s.runFor(time.Second)
				s.expectDelivery(opened.client, time.Second)
			}
			if s.counts["opened circuits"] == openedCount || len(refused.hosts) > 0 || refused.dialError == nil {
				t.Errorf("error=%v host_count=%d, expected an open that reaches no host", refused.dialError, len(refused.hosts))
			}
		})
	}
}
