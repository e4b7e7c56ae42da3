package routerapi

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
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
	directory := f.gateway.BuildDirectory(&state, DirectoryRequest{Identity: hostID})
	if len(directory.Routers) != 1 || !slices.Equal(directory.UnknownRouters, []string{"egress"}) {
		t.Errorf("directory = %v, expected the address of the one connected router, and the name of the other", directory)
	}
}

// The original has not reconnected to this controller, but a neighbor has a link to it.
func TestRefusedDuplicateIsNotAdmittedBeforeTheOriginal(t *testing.T) {
	f := newFixture(t)
	neighbor := f.connectRouter(firstTransitID, ingressID)
	f.expectError("duplicate", f.checkClone(), apierror.Conflict)
	neighbor.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Links{Links: &wirev1.LinkReport{Full: true}}})
	f.waitUntil("the duplicate may replace the ended original", func() bool { return f.checkClone() == nil })
}

// checkClone returns the answer to a second process of the ingress that has been refused before.
func (f *fixture) checkClone() error {
	credentials := f.routerKeys[ingressID]
	peer := pki.Peer{Role: pki.RoleRouter, ID: ingressID, Name: credentials.Name, PublicKey: credentials.PublicKey(), NotAfter: f.Status().ClusterTime.Add(time.Hour)}
	return f.gateway.checkDuplicate(peer, &wirev1.Hello{Incarnation: 5, IsDuplicate: true}, nil)
}

// The first transit router stays alive without a control connection, so it cannot report the end of the original.
func TestRememberedLinkDoesNotKeepDuplicateRefused(t *testing.T) {
	f := newFixture(t)
	neighbor := f.connectRouter(firstTransitID, ingressID, secondTransitID)
	f.connectRouter(secondTransitID, firstTransitID)
	f.expectError("duplicate", f.checkClone(), apierror.Conflict)
	neighbor.conn.Close()
	f.waitUntil("the duplicate may replace the ended original", func() bool { return f.checkClone() == nil })
}
