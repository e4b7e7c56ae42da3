package dataplane

import (
	"fmt"
	"testing"
	"time"
)

func TestCutOffIngressReachesItsOwnHostThroughTheOtherRouter(t *testing.T) {
	for _, hasController := range []bool{false, true} {
		t.Run(fmt.Sprint("has_controller=", hasController), func(t *testing.T) {
			s := newScript(t, func(s *script) {
				s.client = s.addDevice("", 1)
				s.host = s.addDevice("beta", 1, 2)
				if hasController {
					s.cut(s.listRouters(1, 2), s.listRouters(5, 6, 7), false)
				}
			})
			s.expectSiteRequest(time.Second)
			if !hasController {
				s.cutSite()
			}
			s.runFor(10 * time.Second)
			s.cut([]*process{s.host.process}, s.listRouters(1), false)
			s.expectSiteRequest(3 * time.Second)
			s.runFor(time.Minute)
			s.expectSiteRequest(time.Second)
		})
	}
}
