package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// A listener with one egress has 0 as the second ID of its route key, which a forged path can name too.
func TestForgedPathFromRouterZeroCrashesNoIngress(t *testing.T) {
	s := newScript(t)
	s.findRouter(4).crash(stateExited)
	s.runFor(30 * time.Second)
	opened := s.openStream(idlePattern)
	transit := s.findHop(opened, 1)
	transit.filter = func(conn *connection, sent frame) {
		var header protocol.Header
		if body, err := header.Parse(sent.payload); sent.kind == protocol.FrameRouted && err == nil && header.IsReturn && header.Kind == protocol.KindSegment {
			routers := header.Path.IDs()
			routers[0] = 0
			header.Path = must(protocol.NewPath(routers...))
			sent.flags, sent.payload = sent.flags|protocol.FlagRepair, append(header.Append(nil), body...)
		}
		conn.queue(sent)
	}
	opened.hosts[0].write(100)
	s.runFor(time.Second)
	transit.filter = nil
	s.expectDelivery(opened.client, 5*time.Second)
}
