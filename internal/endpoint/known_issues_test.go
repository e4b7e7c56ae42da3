package endpoint

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

func TestKnownIssueLostLastAcknowledgmentResetsDeliveredStream(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	n.intercept = func(frame *testFrame) bool {
		return frame.direction != toHost || frame.header.Kind != protocol.KindSegment
	}
	must(host.Write(n.now, []byte("reply")))
	host.Close(n.now)
	n.runUntil(time.Hour, host.HasEnded)
	if reply := n.readAll(client.Stream); reply != "reply" || host.Err() == nil {
		t.Fatalf("reply=%q error = %v, expected the whole reply and the known issue's reset", reply, host.Err())
	}
	t.Skip("expected failure: the host reports a reset although its client has received everything")
}
