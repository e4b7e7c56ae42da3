package dataplane

import (
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

func TestAbortReachesHostAfterOutage(t *testing.T) {
	stopRouters := func(state processState, routerIDs ...int) func(s *script) func() {
		return func(s *script) func() {
			for _, stopped := range s.listRouters(routerIDs...) {
				stopped.crash(state)
			}
			return func() {
				for _, stopped := range s.listRouters(routerIDs...) {
					stopped.restart()
				}
			}
		}
	}
	for name, test := range map[string]struct {
		startOutage   func(s *script) (end func())
		resumeTimeout time.Duration
	}{
		"ingresses exit":                   {stopRouters(stateExited, 1, 2), protocol.MaxResumeTimeout},
		"ingresses exit, default timeout":  {stopRouters(stateExited, 1, 2), 0},
		"all routers exit":                 {stopRouters(stateExited, 1, 2, 3, 4, 5, 6, 7), protocol.MaxResumeTimeout},
		"connections are dropped silently": {func(s *script) func() { s.client.dropConnectionsSilently(); return func() {} }, protocol.MaxResumeTimeout},
		"no network":                       {func(s *script) func() { return sleepModes["no network"](s.client) }, protocol.MaxResumeTimeout},
		"no fault":                         {func(*script) func() { return func() {} }, protocol.MaxResumeTimeout},
	} {
		for _, delay := range []time.Duration{0, 500 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " delay=", delay), func(t *testing.T) {
				s := newScript(t)
				opened := s.openResumableStream(test.resumeTimeout)
				endOutage := test.startOutage(s)
				s.runFor(delay)
				opened.isAborted = true
				s.client.runStep(opened.client.stream.Abort)
				s.runFor(time.Second)
				endOutage()
				bound := recoveryBound
				if test.resumeTimeout == 0 && delay == 0 {
					// The client has not noticed the outage, and leaves the reset to the host's default timeout.
					bound = protocol.AuditTimeout
				}
				s.expectReset(bound, opened.hosts[0])
				s.waitUntil("the client has the host's answer", time.Second, opened.channel.Stream().HasEnded)
				s.runFor(time.Minute)
				s.expectNoCircuit()
			})
		}
	}
}

func TestAbortIsRepeatedOnlyWhileStreamCouldResume(t *testing.T) {
	s := newScript(t)
	opened := s.openResumableStream(protocol.MaxResumeTimeout)
	s.host.crash(stateExited)
	opened.isAborted = true
	s.client.runStep(opened.client.stream.Abort)
	s.waitUntil("the client gives up", time.Minute, opened.channel.Stream().HasEnded)
	s.runFor(time.Second)
	s.expectNoCircuit()
}
