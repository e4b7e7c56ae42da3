package dataplane

import (
	"slices"
	"testing"
	"time"
)

// cutLine separates the routers with routerIDs from every other router and every controller. They keep their devices.
func (s *script) cutLine(routerIDs ...int) (undo func()) {
	isRemote := func(p *process) bool {
		return isController(p) || isRouter(p) && !slices.Contains(routerIDs, int(p.router.id))
	}
	return s.cut(s.listRouters(routerIDs...), s.listProcesses(isRemote), false)
}

// Controllers have found the host's routers lost, and none is left to announce their return.
func TestLostListenerReturnsWithoutAnnouncement(t *testing.T) {
	for name, impairControllers := range map[string]func(s *script){
		"no controller":              (*script).crashControllers,
		"half-connected controllers": func(s *script) { s.cut(s.listRouters(3, 4, 5, 6, 7), s.listProcesses(isController), false) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			opened := s.openStream(idlePattern)
			restoreLine := s.cutLine(3, 4)
			s.expectReset(time.Minute, opened.client, opened.hosts[0])
			impairControllers(s)
			s.runFor(10 * time.Second)
			restoreLine()
			s.runFor(20 * time.Second)
			s.expectRequests(3, 500*time.Millisecond)
		})
	}
}

// The host restarts while the ingress reaches no controller that hears it. Without its checkpoint it has no predecessor.
func TestListenerIsFoundAfterMissedAnnouncement(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.cutNearestController(3, 4)
	heal := s.cut(s.listRouters(1, 2), []*process{s.controllers[0].process, s.controllers[2].process}, false)
	s.runFor(10 * time.Second)
	s.host.checkpoint = nil
	restartProcess(s.host.process)
	s.runFor(3 * time.Second)
	s.expectRefusal(nil)
	heal()
	s.runFor(20 * time.Second)
	s.expectRequest(500 * time.Millisecond)
}
