package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// The first reply is lost with its route. The host must not send the second one there too.
func TestReplyFollowsRepeatedReply(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	s.runFor(time.Second)
	s.expectDelivery(opened.client, time.Second)
	s.findHop(opened, 1).crash(stateSilent)
	s.expectDelivery(opened.hosts[0], 250*time.Millisecond)
	s.expectDelivery(opened.hosts[0], 2*s.regionLatency)
}

// A repair makes the ingress suspect the route that it did not take, which may be idle and healthy.
func TestIdleRouteIsNotTakenForFailed(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	s.runFor(time.Second)
	s.findHop(opened, 1).filter = func(conn *connection, sent frame) {
		if sent.kind == protocol.FrameRouted {
			sent.flags |= protocol.FlagRepair
		}
		conn.queue(sent)
	}
	var hints []uint32
	s.findRouter(1).filter = func(conn *connection, sent frame) {
		message := new(wirev1.RouterMessage)
		if conn.peer.owner.controller != nil && message.UnmarshalVT(sent.payload) == nil {
			hints = append(hints, message.GetRoutes().GetAvoidRouters()...)
		}
		conn.queue(sent)
	}
	s.expectDelivery(opened.hosts[0], time.Second)
	s.runFor(5 * time.Second)
	if len(hints) > 0 {
		t.Errorf("the ingress asked to avoid the routers %v, expected none", hints)
	}
}
