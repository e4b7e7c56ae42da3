package dataplane

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

// The client keeps its permission throughout, so no dial may be told that it lacks one.
func TestRevocationOfOnlyHostDeniesNoDial(t *testing.T) {
	informedNodes := map[string]func(s *script){
		"every node": func(*script) {},
		"only the egresses": func(s *script) {
			s.controllers[2].isolate()
			s.cut(s.listRouters(1, 2), s.listProcesses(isController)[:2], false)
		},
		"only one egress": func(s *script) {
			s.controllers[2].isolate()
			s.cut(s.listRouters(1, 2, 4), s.listProcesses(isController)[:2], false)
		},
	}
	for _, revocation := range []string{"blocked host", "deleted host", "bind policy"} {
		for informed, partition := range informedNodes {
			t.Run(revocation+", known to "+informed, func(t *testing.T) {
				s := newScript(t)
				s.expectRequest(time.Second)
				partition(s)
				s.runFor(8 * time.Second)
				var dials []*transfer
				for step := range 250 {
					if step == 50 {
						definiteRevocations[revocation](s)
					}
					dials = append(dials, s.client.dial("alpha", requestPattern), s.client.dial("alpha", pattern{replySize: 1000}))
					s.runFor(2 * time.Millisecond)
				}
				s.runFor(time.Minute)
				for index, each := range dials {
					if errors.Is(each.dialError, apierror.PermissionDenied) {
						t.Fatalf("dial %d: error = %v, expected no denial", index, each.dialError)
					}
				}
				if last := dials[len(dials)-1]; last.dialError == nil {
					t.Error("the last dial has no error, expected that it finds no host")
				}
			})
		}
	}
}
