package gateway

import (
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// The table's mutex stands for any delay of a takeover.
func TestLoginDoesNotWaitBehindTakeover(t *testing.T) {
	const circuitCount = 200
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	dial := ingress.newDialRequest(deviceID, "wms")
	granted, report := must(ingress.sendDial(dial)), &wirev1.CircuitReport{Epoch: 1}
	for sequence := uint64(1); sequence <= circuitCount; sequence++ {
		report.Circuits = append(report.Circuits, newRecord(sequence, dial, granted))
		report.Digest += protocol.HashCircuit(sequence)
	}
	if size := report.SizeVT(); size > maxInlineSize {
		t.Fatalf("size=%d, expected a report that is small enough for the reader", size)
	}
	func() {
		table := &f.gateway.findConnection(ingressID).ingress.mutex
		table.Lock()
		defer table.Unlock()
		ingress.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Circuits{Circuits: report}})
		must(ingress.sendLogin(ingress.newLoginRequest(deviceID)))
	}()
	f.waitUntil("the report is applied", func() bool { return f.gateway.Stats().Circuits == circuitCount })
}

func TestDirectoryNamesRoutersWithUnknownAddress(t *testing.T) {
	f := newFixture(t)
	f.connectRouter(ingressID)
	state := f.gateway.ReadState()
	directory := f.gateway.BuildDirectory(&state, hostID, nil)
	if len(directory.Routers) != 1 || !slices.Equal(directory.UnknownRouters, []string{"egress"}) {
		t.Errorf("directory = %v, expected the address of the one connected router, and the name of the other", directory)
	}
}
