package dataplane

import (
	"testing"
	"time"
)

func TestClientWithoutControllerResetsStreamToSilentHostAfterOneMinute(t *testing.T) {
	for name, fail := range map[string]func(s *script){
		"silent host": func(s *script) { s.host.crash(stateSilent) },
		"exited egresses": func(s *script) {
			s.findRouter(3).crash(stateExited)
			s.findRouter(4).crash(stateExited)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			opened := s.openStream(idlePattern)
			s.crashControllers()
			s.runFor(5 * time.Second)
			fail(s)
			opened.client.write(100)
			if s.runFor(time.Minute - time.Millisecond); opened.client.err != nil {
				t.Fatalf("the client reset the stream within 60 s of its write: %v", opened.client.err)
			}
			s.expectReset(5*time.Second, opened.client)
		})
	}
}
