package endpoint

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

func TestKnownIssueStreamOutlastsAuditTimeout(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	n.run(time.Second)
	n.intercept = func(*testFrame) bool { return false }
	client.vanish()
	const reportDelay = 5 * time.Second
	n.scheduleLossReport(reportDelay)
	elapsed := n.runUntil(time.Hour, host.HasEnded)
	if elapsed != protocol.AuditTimeout+reportDelay {
		t.Fatalf("elapsed=%s, expected the known issue to add %s to %s", elapsed, reportDelay, protocol.AuditTimeout)
	}
	t.Skipf("expected failure: the host kept a stream for %s after its client and ingress had failed, over %s", elapsed, protocol.AuditTimeout)
}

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
