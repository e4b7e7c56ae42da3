package endpoint

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestAuditAfterBindListsEveryStreamAtBoundedRate(t *testing.T) {
	const streamCount, ingressCount = 2000, 40
	n := newNetwork(t, 1, Config{})
	auditedCount := 0
	n.intercept = func(frame *testFrame) bool {
		if frame.direction == toHost {
			frame.header.Incarnation = ids.Incarnation(frame.header.Sequence % ingressCount)
		} else if message := new(wirev1.CircuitMessage); frame.header.Kind == protocol.KindMessage && message.UnmarshalVT(frame.body) == nil && message.GetAudit().GetIsForEgress() {
			auditedCount += len(message.GetAudit().Circuits)
			return false
		}
		return true
	}
	for range streamCount {
		n.dial(DialOptions{})
		n.run(time.Millisecond)
	}
	n.run(time.Second)
	const duration = streamCount * time.Second / routerAuditRate
	n.listener.AuditRouter(n.now, n.routes[0].path.Destination())
	if n.run(duration / 4); auditedCount == 0 || auditedCount > streamCount/2 {
		t.Errorf("audited_count=%d after %s, expected 1 to %d", auditedCount, duration/4, streamCount/2)
	}
	if n.run(duration); auditedCount != streamCount {
		t.Errorf("audited_count=%d, expected %d", auditedCount, streamCount)
	}
}
