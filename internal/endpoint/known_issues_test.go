package endpoint

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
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

// See journal/bugs/restored-attribute-reset-stream.md.
func TestKnownIssueLateStatementResetsStreamWithRestoredAttribute(t *testing.T) {
	const lossIndex, restorationIndex = 7, 8
	n := newNetwork(t, 1, Config{})
	credentials := clientCredentials[0]
	late := token.Encode(token.SignAttributeStatement(n.key.SigningKey, credentials.ClusterID, &wirev1.AttributeStatement{IdentityId: credentials.ID, Index: lossIndex}))
	// The ingress has confirmed the session since the attribute returned. The token is older than the loss.
	n.intercept = func(frame *testFrame) bool {
		frame.header.Index = restorationIndex
		return true
	}
	_, host := n.connect(DialOptions{})
	conn := NewConn(new(driver.Driver), host)
	_, conn.presentedMask, _ = n.host.splitAttributes(host.Caller())
	if index := host.Side.(*hostEnd).index; index != restorationIndex || conn.presentedMask == 0 {
		t.Fatalf("index=%d presented_mask=%b, expected index=%d and an attribute", index, conn.presentedMask, restorationIndex)
	}
	n.sendMessage(protocol.RouteFirst, &wirev1.CircuitMessage{AttributeStatement: late})
	n.run(time.Second)
	if errors.Is(host.Err(), errAttributeRemoved) {
		t.Skip("expected failure: a statement from before an attribute's restoration resets a stream that was dialed after it")
	}
	t.Errorf("the known issue no longer shows: error = %v", host.Err())
}

// See journal/bugs/shutdown-reports-delivered-upload.md.
func TestKnownIssueOutageAfterDeliveryFailsShutdown(t *testing.T) {
	if shutDownAfterOutage(t, 40*time.Second) == nil {
		t.Fatal("the known issue no longer shows")
	}
	t.Skip("expected failure: the client reports a reset, because the host has forgotten the completed stream")
}
