package audit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/accesslog"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const nowMs = 1_800_000_000_000

func newLog() *Log {
	return New("c1", func() lease.Status { return lease.Status{ClusterTime: time.UnixMilli(nowMs)} })
}

// startLog runs the writers until the test ends.
func startLog(t testing.TB, fs vfs.FS, directory string, maxSize int64) *Log {
	log := newLog()
	if err := log.OpenStores(accesslog.Options{FS: fs, Directory: directory, MaxSize: maxSize, Logger: slog.New(slog.DiscardHandler)}); err != nil {
		t.Fatal(err)
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		log.RunWriters(t.Context())
	}()
	t.Cleanup(func() { <-ended })
	return log
}

func subscribe(t *testing.T, log *Log) *Subscription {
	subscription, err := log.Subscribe(nil)
	if err != nil {
		t.Fatal(err)
	}
	return subscription
}

func newEndedContext() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

func flush(t testing.TB, log *Log) {
	for !log.awaitWriters(t.Context()) {
		t.Log("the writers are still busy")
	}
}

func runQuery(t testing.TB, query *Query) (found []*apiv1.AuditEvent) {
	err := query.Run(t.Context(), func(events []*apiv1.AuditEvent) error {
		found = append(found, events...)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return found
}

// countEvents counts an event of type dropped as the events that it stands for.
func countEvents(events []*apiv1.AuditEvent) map[string]uint64 {
	counts := map[string]uint64{}
	for _, event := range events {
		counts[event.Type] += max(event.Count, 1)
	}
	return counts
}

func recordLargeEvents(log *Log, eventType string, count int) {
	detail := strings.Repeat("x", 64<<10)
	for range count {
		log.Record(&apiv1.AuditEvent{Type: eventType, Detail: detail}, nil)
	}
}

func TestStalledSubscriberIsToldItsDropCount(t *testing.T) {
	const eventCount = 300
	log := newLog()
	subscription := subscribe(t, log)
	recordLargeEvents(log, TypeWrite, eventCount)
	counts := countEvents(subscription.Receive(newEndedContext()))
	if dropped := counts[TypeDropped]; dropped == 0 || counts[TypeWrite]+dropped != eventCount || log.Stats().DropCount != dropped {
		t.Errorf("counts = %v, stats = %+v, expected %d in all, of which some are dropped", counts, log.Stats(), eventCount)
	}
	subscription.Close()
	recordLargeEvents(log, TypeWrite, 1)
	if events := subscription.Receive(newEndedContext()); events != nil {
		t.Errorf("%d events arrived after Close", len(events))
	}
}

type failingWriter struct{}

func (failingWriter) Write([]byte) (int, error) { return 0, errors.New("disk is full") }

func TestFailedWriteCountsAsDropped(t *testing.T) {
	log := newLog()
	subscription := subscribe(t, log)
	for range 3 {
		log.Record(&apiv1.AuditEvent{Type: TypeDenial}, apierror.PermissionDenied)
	}
	subscription.WriteLines(newEndedContext(), failingWriter{}, slog.New(slog.DiscardHandler))
	if count := log.Stats().DropCount; count != 3 {
		t.Errorf("DropCount = %d, expected 3", count)
	}
}

func TestStalledDiskBlocksNoRecordAndItsDropsAreCounted(t *testing.T) {
	const eventCount = 100
	var isStalled atomic.Bool
	stalled, resumed := make(chan struct{}), make(chan struct{})
	log := startLog(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		if isStalled.CompareAndSwap(true, false) {
			close(stalled)
			<-resumed
		}
		return nil
	})), "log", 1<<30)
	log.mutex.Lock()
	log.accessWriter.queue.capacity = 1 << 20
	log.mutex.Unlock()
	isStalled.Store(true)
	recordLargeEvents(log, TypeDenial, 1)
	<-stalled
	recordLargeEvents(log, TypeDenial, eventCount-1)
	events := runQuery(t, log.NewQuery(nil, 0, nil))
	close(resumed)
	if len(events) != 2 || !strings.Contains(events[1].Detail, "wait for the disk") {
		t.Errorf("a search during the stall found %d events, expected the first and a notice", len(events))
	}
	// The first flush makes the writer queue its count.
	flush(t, log)
	flush(t, log)
	counts := countEvents(runQuery(t, log.NewQuery(&apiv1.AuditFilter{Types: []string{TypeDenial}}, 0, nil)))
	if dropped := counts[TypeDropped]; dropped == 0 || counts[TypeDenial]+dropped != eventCount || log.Stats().LostCount != dropped {
		t.Errorf("counts = %v, stats = %+v, expected %d in all, of which some are dropped", counts, log.Stats(), eventCount)
	}
}

func TestTrafficDisplacesNoChange(t *testing.T) {
	log := startLog(t, vfs.NewMem(), "log", 1<<20)
	log.Record(&apiv1.AuditEvent{Type: TypeWrite, Target: "put service wms, put identity scanner"}, nil)
	recordLargeEvents(log, TypeDenial, 100)
	flush(t, log)
	query := log.NewQuery(&apiv1.AuditFilter{Subject: "wms"}, 0, nil)
	if events := runQuery(t, query); len(events) != 1 || events[0].Type != TypeWrite || query.FindDeletion() != nowMs {
		t.Errorf("events = %v, deletion = %d, expected the write, and deleted denials", events, query.FindDeletion())
	}
	if untilMs := log.NewQuery(&apiv1.AuditFilter{Types: []string{TypeWrite}}, 0, nil).FindDeletion(); untilMs != 0 {
		t.Errorf("writes are deleted until %d, expected none", untilMs)
	}
}

func TestQueryEndsWhereItsSubscriptionStarts(t *testing.T) {
	log := startLog(t, vfs.NewMem(), "log", 1<<30)
	record := func(actor string) { log.Record(&apiv1.AuditEvent{Type: TypeDenial, Actor: actor}, nil) }
	record("first")
	afterFirst := log.NewQuery(nil, 0, nil).Sequence()
	record("second")
	subscription := subscribe(t, log)
	record("third")
	flush(t, log)
	stored, followed := runQuery(t, log.NewQuery(nil, afterFirst, subscription)), subscription.Receive(t.Context())
	if len(stored) != 1 || stored[0].Actor != "second" || len(followed) != 1 || followed[0].Actor != "third" {
		t.Errorf("stored = %v, followed = %v, expected second and third", stored, followed)
	}
}

func buildSnapshot(t testing.TB, bodies ...proto.Message) *store.Snapshot {
	snapshot := store.Empty()
	for start := 0; start < len(bodies); start += 50_000 {
		var err error
		if snapshot, _, err = snapshot.Apply(snapshot.Index()+1, store.Put(bodies[start:min(start+50_000, len(bodies))]...)); err != nil {
			t.Fatal(err)
		}
	}
	return snapshot
}

func TestRecordCircuits(t *testing.T) {
	snapshot := buildSnapshot(t, &apiv1.Identity{Id: 1, Name: "scanner"}, &apiv1.Identity{Id: 2, Name: "server"},
		&apiv1.Service{Id: 1, Name: "wms"}, &apiv1.Router{Id: 1, Name: "edge-1"}, &apiv1.Router{Id: 2, Name: "edge-2"})
	log := newLog()
	subscription := subscribe(t, log)
	access := &wirev1.Access{IdentityId: 1, ServiceId: 1, HostId: 2, Index: 7}
	log.RecordCircuits(snapshot, 1, 0xab, &wirev1.CircuitReport{
		Circuits: []*wirev1.CircuitRecord{
			{Sequence: 1, Access: access, OpenedAtMs: nowMs - 500, SourceAddress: "10.0.0.1:1\xff"},
			// A circuit that is only delegated has been logged before.
			{Sequence: 2, Access: access},
		},
		Ended: []*wirev1.EndedCircuit{{
			Circuit:    &wirev1.CircuitRecord{Sequence: 3, Access: &wirev1.Access{IdentityId: 9, ServiceId: 1}, Path: []uint32{1, 2}, OpenedAtMs: nowMs - 900, SourceAddress: "10.0.0.2:1"},
			DurationMs: 100, SentBytes: 5, Reason: apiv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
		}},
		DroppedCount: 4,
	})
	expected := []*apiv1.AuditEvent{
		{TimeMs: nowMs - 500, Type: TypeCircuit, Phase: PhaseOpen, Circuit: "1-ab-1", Identity: "scanner", Service: "wms", Host: "server", SourceAddress: "10.0.0.1:1\uFFFD", Index: 7},
		{
			TimeMs: nowMs - 800, Type: TypeCircuit, Phase: PhaseEnd, Circuit: "1-ab-3", Identity: "#9", Service: "wms", Host: "edge-2", SourceAddress: "10.0.0.2:1",
			DurationMs: new(uint64(100)), SentBytes: new(uint64(5)), ReceivedBytes: new(uint64(0)), Reason: "PERMISSION_DENIED",
		},
		{TimeMs: nowMs, Type: TypeDropped, Count: 4, Detail: "the router's queue of ended circuits was full"},
	}
	events := subscription.Receive(t.Context())
	if len(events) != len(expected) || log.Stats().LostCount != 4 {
		t.Fatalf("events = %v, stats = %+v, expected %d events and 4 lost", events, log.Stats(), len(expected))
	}
	for index, event := range expected {
		event.Controller = "c1"
		event.Router = "edge-1"
		event.Sequence = events[0].Sequence + uint64(index)
		if !proto.Equal(events[index], event) {
			t.Errorf("event %d = %v, expected %v", index, events[index], event)
		}
	}
}

// BenchmarkAccessLog records circuits of 300,000 devices to 2,000 services through 4,000 routers, 15,000
// to a second of cluster time. It then searches what the default size has kept.
func BenchmarkAccessLog(b *testing.B) {
	const deviceCount, serviceCount, routerCount, reportLength = 300_000, 2000, 4000, 4
	var bodies []proto.Message
	for id := uint32(1); id <= deviceCount; id++ {
		bodies = append(bodies, &apiv1.Identity{Id: id, Name: fmt.Sprintf("scanner-%06d", id)})
		if id <= routerCount {
			bodies = append(bodies, &apiv1.Router{Id: id, Name: fmt.Sprintf("edge-%04d", id)})
		}
		if id <= serviceCount {
			bodies = append(bodies, &apiv1.Service{Id: id, Name: fmt.Sprintf("service-%04d", id)})
		}
	}
	snapshot, log := buildSnapshot(b, bodies...), startLog(b, vfs.Default, b.TempDir(), 1<<30)
	random := rand.New(rand.NewPCG(1, 2))
	b.Run("record", func(b *testing.B) {
		report := &wirev1.CircuitReport{}
		for range reportLength {
			report.Ended = append(report.Ended, &wirev1.EndedCircuit{Circuit: &wirev1.CircuitRecord{Access: &wirev1.Access{}}})
		}
		for count := 0; count < b.N; count += reportLength {
			router := random.Uint32N(routerCount)
			for _, ended := range report.Ended {
				device, service := router+routerCount*random.Uint32N(deviceCount/routerCount), random.Uint32N(serviceCount)
				ended.Circuit.Sequence = uint64(count/routerCount) + random.Uint64N(reportLength)
				ended.Circuit.OpenedAtMs = nowMs - int64(b.N-count)/15 - 1000
				ended.Circuit.SourceAddress = fmt.Sprintf("10.%d.%d.%d:%d", device>>16, byte(device>>8), byte(device), 32768+device*7919%28000)
				ended.Circuit.Access.IdentityId = device + 1
				ended.Circuit.Access.ServiceId = service + 1
				ended.Circuit.Access.HostId = service + 1
				ended.DurationMs = random.Uint64N(400)
				ended.SentBytes = 500 + random.Uint64N(2000)
				ended.ReceivedBytes = 1000 + random.Uint64N(20_000)
			}
			log.RecordCircuits(snapshot, ids.Router(router+1), ids.Incarnation(uint64(router+1)*0x9e3779b97f4a7c15), report)
			if count%500_000 == 0 {
				flush(b, log)
			}
		}
		flush(b, log)
		b.ReportMetric(float64(log.Stats().StoredSize)/float64(b.N), "stored_B/op")
		b.ReportMetric(float64(log.Stats().LostCount), "dropped")
	})
	for name, filter := range map[string]*apiv1.AuditFilter{
		"device": {Subject: "scanner-123456"}, "device_10_minutes": {Subject: "scanner-123456", SinceMs: 600_000}, "device_newest": {Subject: "scanner-123456", Limit: 50},
		"absent": {Subject: "absent"}, "service_minute": {Subject: "service-0007", SinceMs: 60_000}, "service": {Subject: "service-0007"}, "denials": {Types: []string{TypeDenial}},
		"circuits_minute": {Types: []string{TypeCircuit}, SinceMs: 60_000},
	} {
		b.Run(name, func(b *testing.B) {
			startedAt := time.Now()
			events := runQuery(b, log.NewQuery(filter, 0, nil))
			b.ReportMetric(float64(time.Since(startedAt).Nanoseconds()), "ns/op")
			b.ReportMetric(float64(len(events)), "events")
		})
	}
}

func TestFilterSelectsCircuitsByID(t *testing.T) {
	log, report := startLog(t, vfs.NewMem(), "log", 1<<20), &wirev1.CircuitReport{}
	for sequence := range uint64(3) {
		report.Ended = append(report.Ended, &wirev1.EndedCircuit{Circuit: &wirev1.CircuitRecord{Sequence: sequence + 1}})
	}
	log.RecordCircuits(store.Empty(), 1, 1, report)
	id := ids.Circuit{Ingress: 1, Incarnation: 1, Sequence: 2}.String()
	if found := runQuery(t, log.NewQuery(&apiv1.AuditFilter{Circuits: []string{id, "absent"}}, 0, nil)); len(found) != 1 || found[0].Circuit != id {
		t.Errorf("events = %v, expected only circuit %s", found, id)
	}
}

func TestResumedQueryFindsDeletion(t *testing.T) {
	log := startLog(t, vfs.NewMem(), "log", 1<<20)
	first := log.NewQuery(nil, 0, nil).Sequence()
	for log.NewQuery(nil, 0, nil).FindDeletion() == 0 {
		recordLargeEvents(log, TypeDenial, 100)
		flush(t, log)
	}
	last := log.NewQuery(nil, 0, nil).Sequence()
	if early, late := log.NewQuery(nil, first, nil).FindDeletion(), log.NewQuery(nil, last, nil).FindDeletion(); early == 0 || late != 0 {
		t.Errorf("FindDeletion = %d after the first sequence and %d after the last, expected a time and 0", early, late)
	}
}

func TestRepeatedOpenOfAResetCircuitIsStored(t *testing.T) {
	log := newLog()
	subscription := subscribe(t, log)
	log.RecordCircuits(buildSnapshot(t), 1, 1, &wirev1.CircuitReport{Ended: []*wirev1.EndedCircuit{
		{Circuit: &wirev1.CircuitRecord{Sequence: 1, OpenedAtMs: nowMs - 800, IsOpenRepeated: true}, DurationMs: 600, Reason: apiv1.ErrorCode_ERROR_CODE_INTERNAL},
	}})
	if events := subscription.Receive(t.Context()); len(events) != 2 || events[0].Phase != PhaseOpen || events[1].Reason != "RESET" {
		t.Errorf("events = %v, expected an open, and an end with reason RESET", events)
	}
}

func TestLongCircuitThatEndedUnreportedHasOpenEvent(t *testing.T) {
	log := newLog()
	subscription := subscribe(t, log)
	log.RecordCircuits(buildSnapshot(t), 1, 1, &wirev1.CircuitReport{Ended: []*wirev1.EndedCircuit{
		{Circuit: &wirev1.CircuitRecord{Sequence: 1, OpenedAtMs: nowMs - 900}, DurationMs: 10, IsOpenUnreported: true},
		{Circuit: &wirev1.CircuitRecord{Sequence: 2, OpenedAtMs: nowMs - 800}, DurationMs: 600, IsOpenUnreported: true},
	}})
	events := subscription.Receive(t.Context())
	if len(events) != 3 || events[0].Phase != PhaseOpen || events[0].TimeMs != nowMs-800 || events[0].Circuit != events[2].Circuit {
		t.Errorf("events = %v, expected the open of the second circuit, and two ends", events)
	}
}

func TestDialedHostNameIsRecordedAsValidText(t *testing.T) {
	event := &apiv1.AuditEvent{Type: "denial", Host: "scanner\xff"}
	if newLog().Record(event, nil); event.Host != "scanner\uFFFD" {
		t.Errorf("host=%q, expected a replacement character", event.Host)
	}
}
