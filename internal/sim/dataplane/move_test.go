package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// countDeviceChecks counts the dials and session checks that r sends to controllers from now on.
func countDeviceChecks(r *router) *int {
	count := new(int)
	r.filter = func(conn *connection, sent frame) {
		message := new(wirev1.RouterMessage)
		if conn.peer.owner.controller != nil && sent.kind == protocol.FrameMessage && message.UnmarshalVT(sent.payload) == nil {
			*count += len(message.GetConfirm().GetSessions())
			if message.GetDial() != nil {
				*count++
			}
		}
		conn.queue(sent)
	}
	return count
}

func TestNewConnectionIsConfirmedOnce(t *testing.T) {
	s := newScript(t, func(s *script) {
		s.client = s.addDevice("", 1)
		s.addDevice("beta", 3, 4)
	})
	streams := []*transfer{s.client.dial("alpha", idlePattern), s.client.dial("beta", idlePattern)}
	s.runFor(2 * time.Second)
	checkCount := countDeviceChecks(s.findRouter(1))
	s.client.connections[0].Close()
	for _, each := range streams {
		each.client.write(100)
	}
	for _, each := range streams {
		s.expectDelivery(each.client, time.Second)
	}
	if s.runFor(time.Second); *checkCount != 1 {
		t.Errorf("check_count=%d for a connection with streams to 2 services, expected 1", *checkCount)
	}
}
