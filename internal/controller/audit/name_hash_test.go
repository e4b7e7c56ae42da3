package audit

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestCircuitOfDiscardedHistoryNamesNoOtherObject(t *testing.T) {
	snapshot := buildSnapshot(t, &apiv1.Identity{Id: 1, Name: "scanner"}, &apiv1.Identity{Id: 2, Name: "server"}, &apiv1.Service{Id: 1, Name: "wms"})
	log := newLog()
	subscription := subscribe(t, log)
	log.RecordCircuits(snapshot, 1, 1, &wirev1.CircuitReport{Circuits: []*wirev1.CircuitRecord{{
		Sequence: 1, Access: &wirev1.Access{IdentityId: 1, ServiceId: 1, HostId: 2}, SourceAddress: "10.0.0.1:1",
		IdentityNameHash: protocol.HashName("printer"), ServiceNameHash: protocol.HashName("payroll"), HostNameHash: protocol.HashName("server"),
	}}})
	if event := subscription.Receive(t.Context())[0]; event.Identity != "#1" || event.Service != "#1" || event.Host != "server" {
		t.Errorf("event = %v, expected a name only for the host", event)
	}
}
