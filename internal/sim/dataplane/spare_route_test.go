package dataplane

import (
	"fmt"
	"testing"
	"time"
)

// Each case leaves one of the four transit routers, and no controller.
func TestLossOfRegionAndOneMoreTransitRouterNeedsNoController(t *testing.T) {
	for _, lost := range [][]int{{5, 6, 7}, {5, 6, 8}, {5, 7, 8}, {6, 7, 8}} {
		for _, firstSender := range []string{"client", "host"} {
			t.Run(fmt.Sprintf("lost=%v first_sender=%s", lost, firstSender), func(t *testing.T) {
				f := newFireScript(t)
				f.crash(f.nearHost.process)
				f.runFor(30 * time.Second)
				opened := f.openStream(idlePattern)
				f.crashControllers()
				f.crash(f.listRouters(lost...)...)
				if firstSender == "host" {
					t.Log(f.expectDelivery(opened.hosts[0], 5*time.Second))
				}
				t.Log(f.expectDelivery(opened.client, 1500*time.Millisecond))
				f.expectRequests(3, 300*time.Millisecond)
			})
		}
	}
}

// No controller has yet given a route through the region that has returned.
func TestReturnedRegionServesAtOnceWithNoController(t *testing.T) {
	f := newFireScript(t)
	f.crash(append(f.listRouters(7, 8), f.host.process)...)
	f.runFor(30 * time.Second)
	opened := f.openStream(idlePattern)
	f.crashControllers()
	for _, absent := range f.listRouters(7, 8) {
		absent.restart()
	}
	f.waitUntil("the links return", 10*time.Second, func() bool { return len(f.findRouter(7).node.Links.ListUp()) == len(f.routers)-1 })
	f.crash(f.listRouters(5, 6, 8)...)
	f.expectDelivery(opened.client, 1500*time.Millisecond)
	f.expectRequests(3, 300*time.Millisecond)
}

// The links return while the ingress reaches only a controller that does not hear of them, so it never gets their announcement.
func TestRoutesRegainRedundancyAfterMissedAnnouncement(t *testing.T) {
	s := newScript(t)
	restoreLinks := s.cut(s.listRouters(3, 4), s.listRouters(6, 7), false)
	s.runFor(20 * time.Second)
	opened := s.openStream(idlePattern)
	s.runFor(20 * time.Second)
	s.cutNearestController(3, 4, 5, 6, 7)
	restoreControllers := s.cut(s.listRouters(1, 2), []*process{s.controllers[0].process, s.controllers[2].process}, false)
	s.runFor(8 * time.Second)
	restoreLinks()
	s.runFor(10 * time.Second)
	restoreControllers()
	s.runFor(40 * time.Second)
	s.crashControllers()
	s.findRouter(5).crash(stateSilent)
	s.expectRequest(200 * time.Millisecond)
	s.expectDelivery(opened.client, 600*time.Millisecond)
}

// The nearest controller remembers links of the egresses that have failed since it last heard either end.
func TestUnheardLinksReplaceNoWorkingRoute(t *testing.T) {
	for _, lost := range [][]int{{5, 6}, {5, 7}, {6, 7}} {
		t.Run(fmt.Sprint("lost=", lost), func(t *testing.T) {
			s := newScript(t, func(s *script) { s.host.routerNames = s.host.routerNames[:1] })
			s.expectRequest(time.Second)
			s.cutNearestController(append(lost, 3, 4)...)
			s.runFor(10 * time.Second)
			s.cut(s.listRouters(3, 4), s.listRouters(lost...), false)
			s.runFor(8 * time.Second)
			s.expectRequests(40, 500*time.Millisecond)
		})
	}
}
