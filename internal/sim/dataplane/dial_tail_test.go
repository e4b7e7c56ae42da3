package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// The host replies on the short route, whose transit router dies after it has passed on the open. The other route takes 140 ms.
func TestDialRecoversReplyThatDeadTransitRouterLost(t *testing.T) {
	s := newScript(t, func(s *script) {
		s.regionLatency = 35 * time.Millisecond
		s.addDevice("alpha", 2)
	})
	transit := s.findHop(s.openStream(idlePattern), 1)
	s.runFor(3 * time.Second)
	transit.filter = func(conn *connection, sent frame) {
		conn.queue(sent)
		var header protocol.Header
		if _, err := header.Parse(sent.payload); sent.kind == protocol.FrameRouted && err == nil && header.Kind == protocol.KindOpen {
			s.schedule(time.Millisecond, func() { transit.crash(stateSilent) })
		}
	}
	started := s.client.dial("alpha", pattern{earlySize: 256, replySize: 1000, isKeptOpen: true})
	isAnswered := func() bool {
		return started.dialedAt != 0 && len(started.hosts) == 1 && len(started.hosts[0].unread) == 0
	}
	if elapsed := s.waitUntil("the request is answered", 400*time.Millisecond, isAnswered); elapsed < 200*time.Millisecond {
		t.Errorf("elapsed=%s, expected the loss of the first reply", elapsed)
	}
}

// The host's audit waits at a surviving transit router, and leaves with the answer to the ingress's probe.
func TestBackgroundFrameOfDeadHostDelaysNoDial(t *testing.T) {
	f := newFireScript(t, func(s *script) { s.client = s.addDevice("", 1) })
	f.openStream(idlePattern)
	isQueued := false
	for _, transit := range f.listRouters(7, 8) {
		transit.filter = func(conn *connection, sent frame) {
			var header protocol.Header
			if _, err := header.Parse(sent.payload); sent.kind == protocol.FrameRouted && err == nil && header.IsReturn {
				isQueued = isQueued || sent.flags&protocol.FlagBackground != 0 && header.Binding != 0
			}
			conn.queue(sent)
		}
	}
	f.waitUntil("an audit waits at a transit router of region 1", 3*protocol.AuditInterval, func() bool { return isQueued })
	f.burnDataCenter()
	f.request(f.client, 260*time.Millisecond)
}
