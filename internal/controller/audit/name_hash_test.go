package audit

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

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

func TestCircuitOfLaterStateIsFoundAndNamed(t *testing.T) {
	log := startLog(t, vfs.NewMem(), "log", 16<<20)
	log.RecordCircuits(buildSnapshot(t), 1, 1, &wirev1.CircuitReport{Circuits: []*wirev1.CircuitRecord{{
		Sequence: 1, Access: &wirev1.Access{IdentityId: 1, ServiceId: 1}, SourceAddress: "10.0.0.1:1",
		IdentityNameHash: protocol.HashName("scanner"), ServiceNameHash: protocol.HashName("payroll"),
	}}})
	checkSearch := func(subject, identity, service string) {
		t.Helper()
		flush(t, log)
		found := runQuery(t, log.NewQuery(&apiv1.AuditFilter{Subject: subject}, 0, nil))
		if len(found) != 1 || found[0].Identity != identity || found[0].Service != service {
			t.Errorf("events of subject=%s = %v, expected one with identity=%s service=%s", subject, found, identity, service)
		}
	}
	checkSearch("scanner", "#1", "#1")
	// The size falls when the segment is sealed, and the next search then uses its Bloom filter.
	for size := int64(0); log.Stats().StoredSize > size && size < 4<<20; flush(t, log) {
		size = log.Stats().StoredSize
		recordLargeEvents(log, TypeDenial, 100)
	}
	snapshot := buildSnapshot(t, &apiv1.Identity{Id: 1, Name: "scanner"}, &apiv1.Service{Id: 1, Name: "payroll"})
	if err := log.LoadNames(filepath.Join(t.TempDir(), "names"), snapshot); err != nil {
		t.Fatal(err)
	}
	checkSearch("payroll", "scanner", "payroll")
}

func TestHostingRouterOfLaterStateIsFoundAndNamed(t *testing.T) {
	log := startLog(t, vfs.NewMem(), "log", 16<<20)
	log.RecordCircuits(buildSnapshot(t), 1, 1, &wirev1.CircuitReport{Circuits: []*wirev1.CircuitRecord{{
		Sequence: 1, Path: []uint32{1, 2}, SourceAddress: "10.0.0.1:1", HostNameHash: protocol.HashName("edge-2"),
	}}})
	checkSearch := func(host string, nameHash uint32) {
		t.Helper()
		flush(t, log)
		if found := runQuery(t, log.NewQuery(&apiv1.AuditFilter{Subject: "edge-2"}, 0, nil)); len(found) != 1 || found[0].Host != host || found[0].HostNameHash != nameHash {
			t.Errorf("events = %v, expected one with host=%s host_name_hash=%d", found, host, nameHash)
		}
	}
	checkSearch("#2", protocol.HashName("edge-2"))
	if err := log.LoadNames(filepath.Join(t.TempDir(), "names"), buildSnapshot(t, &apiv1.Router{Id: 2, Name: "edge-2"})); err != nil {
		t.Fatal(err)
	}
	checkSearch("edge-2", 0)
}

func TestKnownIssueAuditFileOfLaggingControllerShowsIDs(t *testing.T) {
	log := newLog()
	subscription := subscribe(t, log)
	log.RecordCircuits(buildSnapshot(t), 1, 1, &wirev1.CircuitReport{Circuits: []*wirev1.CircuitRecord{{
		Sequence: 1, Access: &wirev1.Access{IdentityId: 1, ServiceId: 1}, SourceAddress: "10.0.0.1:1",
		IdentityNameHash: protocol.HashName("scanner"), ServiceNameHash: protocol.HashName("payroll"),
	}}})
	var file bytes.Buffer
	subscription.WriteLines(newEndedContext(), &file, discardLogger)
	var event apiv1.AuditEvent
	if err := json.Unmarshal(file.Bytes(), &event); err != nil {
		t.Fatalf("line %q: %v", file.String(), err)
	}
	if event.Identity == "#1" && event.Service == "#1" {
		t.Skip("expected failure: audit_file gets identity=#1 service=#1 from a controller that has not yet applied their creation")
	}
	t.Errorf("the known issue no longer shows: %s", file.String())
}
