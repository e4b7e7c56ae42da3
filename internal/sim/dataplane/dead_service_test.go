package dataplane

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

// The client still has the offer from before the failure, and its ingress has sent nothing to the listener since.
func TestDialOfLongDeadServiceFailsPromptly(t *testing.T) {
	for name, fail := range map[string]func(s *script){
		"host exits":     func(s *script) { s.host.crash(stateExited) },
		"host is silent": func(s *script) { s.host.crash(stateSilent) },
		"host and routers are silent": func(s *script) {
			for _, each := range append(s.listRouters(3, 4), s.host.process) {
				each.crash(stateSilent)
			}
		},
		"host and routers exit": func(s *script) {
			for _, each := range append(s.listRouters(3, 4), s.host.process) {
				each.crash(stateExited)
			}
		},
		"region is silent": func(s *script) {
			for _, each := range append(s.listRouters(3, 4, 7), s.host.process, s.controllers[0].process) {
				each.crash(stateSilent)
			}
		},
	} {
		for _, delay := range []time.Duration{30 * time.Second, 2 * time.Minute, 7 * time.Minute} {
			for _, shape := range []pattern{requestPattern, {replySize: 64}} {
				t.Run(fmt.Sprintf("%s, delay=%s, early_size=%d", name, delay, shape.earlySize), func(t *testing.T) {
					s := newScript(t, addClients(1))
					s.expectRequest(time.Second)
					s.runFor(5 * time.Second)
					fail(s)
					s.runFor(delay)
					for range 3 {
						for _, client := range s.clients {
							failed := s.dialAndWait(client, shape)
							if elapsed := failed.dialedAt.Sub(failed.startedAt); !errors.Is(failed.dialError, apierror.NoTerminator) || elapsed > time.Second {
								t.Errorf("%s: error=%v after %s, expected NO_TERMINATOR within 1 s", client.name, failed.dialError, elapsed)
							}
						}
						s.runFor(2 * time.Second)
					}
				})
			}
		}
	}
}
