package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

func TestClosedListenerEndsNoDialThatItsSuccessorCanServe(t *testing.T) {
	s := newScript(t)
	shape := requestPattern
	shape.earlySize, shape.failsOnRefusal = 0, true
	// The open stream keeps each closed listener answering.
	for delay := time.Duration(0); delay < 100*time.Millisecond; delay += 5 * time.Millisecond {
		s.openStream(pattern{isKeptOpen: true})
		s.host.runAfter(0, func(now clock.Instant) { s.host.listener.Close(now) })
		s.host.runAfter(delay, s.host.listen)
		if dialed := s.dialAndWait(s.client, shape); dialed.dialError != nil {
			t.Fatalf("delay=%s: %v", delay, dialed.dialError)
		}
		s.runFor(200 * time.Millisecond)
	}
}
