package dataplane

import (
	"testing"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestDeniedHostBindsJustAfterItsGrant(t *testing.T) {
	s := newScript(t)
	bind := permission{apiv1.Action_ACTION_BIND, s.host, "alpha"}
	for _, lost := range []permission{bind, {holder: s.host}} {
		if lost == bind {
			s.revoke(bind)
		} else {
			s.block(s.host, s.controllers[0])
		}
		s.runFor(70 * time.Second)
		s.grant(lost)
		s.runFor(2 * time.Second)
		s.expectRequest(time.Second)
	}
}

func TestNewGrantWorksWithNoController(t *testing.T) {
	s := newScript(t, addBetaHost)
	s.revoke(s.getDialPermission())
	s.runFor(time.Second)
	s.warmCache()
	s.grant(s.getDialPermission())
	s.runFor(5 * time.Second)
	s.crashControllers()
	s.runFor(5 * time.Second)
	s.expectRequest(time.Second)
	s.findRouter(1).crash(stateExited)
	s.expectRequest(2 * time.Second)
}
