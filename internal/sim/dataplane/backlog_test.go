package dataplane

import (
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestRouterHoldsFewLargeRequestsOfOneDevice(t *testing.T) {
	const requestCount, maxHeldCount = 1000, 5 << 20 / token.MaxSessionSize
	s := newScript(t)
	s.expectRequest(time.Second)
	refusedCount := 0
	s.findRouter(1).filter = func(conn *connection, sent frame) {
		reply := new(wirev1.EdgeMessage)
		if conn.peer.owner == s.client.process && reply.UnmarshalVT(sent.payload) == nil && apierror.Code(reply.GetError().GetCode()) == apierror.Overloaded {
			refusedCount++
		}
		conn.queue(sent)
	}
	lookup := &wirev1.LookupRequest{Token: strings.Repeat("x", token.MaxSessionSize)}
	payload := encode(&wirev1.DeviceMessage{RequestId: 1 << 40, Body: &wirev1.DeviceMessage_Lookup{Lookup: lookup}})
	for range requestCount {
		s.client.connections[0].queue(frame{kind: protocol.FrameMessage, payload: payload})
	}
	s.runFor(5 * time.Millisecond)
	if heldCount := requestCount - refusedCount; heldCount > maxHeldCount {
		t.Errorf("held_count=%d, expected at most %d", heldCount, maxHeldCount)
	}
}
