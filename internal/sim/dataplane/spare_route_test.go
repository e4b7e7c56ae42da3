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

// The controllers fail first, so the ingress learns of the lost egress only from its own frames.
func TestLostEgressDoesNotPreventSpareRoute(t *testing.T) {
	for _, lost := range [][]int{{5, 6}, {5, 7}, {6, 7}} {
		for _, egress := range []int{3, 4} {
			for _, firstSender := range []string{"client", "host"} {
				t.Run(fmt.Sprintf("lost=%v egress=%d first_sender=%s", lost, egress, firstSender), func(t *testing.T) {
					s := newScript(t)
					opened := s.openStream(idlePattern)
					s.crashControllers()
					s.runFor(10 * time.Second)
					s.findRouter(egress).crash(stateSilent)
					if firstSender == "client" {
						s.expectRequests(10, time.Second)
					}
					for _, transit := range s.listRouters(lost...) {
						transit.crash(stateSilent)
					}
					if firstSender == "host" {
						t.Log(s.expectDelivery(opened.hosts[0], 10*time.Second))
					}
					t.Log(s.expectDelivery(opened.client, 1500*time.Millisecond))
					s.expectRequests(3, 300*time.Millisecond)
				})
			}
		}
	}
}

// The route to the egress that lacks the host keeps all of its links.
func TestEgressWithoutHostDoesNotPreventSpareRoute(t *testing.T) {
	for _, transit := range []int{5, 6, 7} {
		for _, egress := range []int{3, 4} {
			t.Run(fmt.Sprintf("transit=%d egress=%d", transit, egress), func(t *testing.T) {
				s := newScript(t)
				opened := s.openStream(idlePattern)
				s.crashControllers()
				s.cut([]*process{s.host.process}, s.listRouters(egress), false)
				s.findRouter(egress).crash(stateSilent)
				s.findRouter(egress).restart()
				s.runFor(10 * time.Second)
				s.findRouter(transit).crash(stateSilent)
				t.Log(s.expectDelivery(opened.client, 1500*time.Millisecond))
				s.expectRequests(3, 300*time.Millisecond)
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
