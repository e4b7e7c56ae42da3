package console

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

type allowingJudge struct{}

func (allowingJudge) Recheck(*decision.Access) decision.Verdict { return decision.Allowed }

// buildTable has one circuit to the service with ID 1 for each of paths, which start at the same router.
func buildTable(t testing.TB, paths ...[]uint32) *circuit.Table {
	table, report := circuit.NewTable(ids.Router(paths[0][0]), 1), &wirev1.CircuitReport{}
	for index, path := range paths {
		report.Circuits = append(report.Circuits, &wirev1.CircuitRecord{Sequence: uint64(index + 1), Path: path, Access: &wirev1.Access{IdentityId: 1, ServiceId: 1}})
	}
	if _, err := table.Apply(report, allowingJudge{}); err != nil {
		t.Fatal(err)
	}
	return table
}

func TestLinkLoadsCountEveryHop(t *testing.T) {
	snapshot := buildSnapshot(t, newRouter(1, "core", "", true), newRouter(2, "dock", "", false), newRouter(3, "hall", "", false), newRouter(4, "yard", "", false))
	network := fakeNetwork{links: []routing.LinkStatus{{From: 2, To: 1, Up: true, RoundTrip: time.Millisecond}, {From: 3, To: 1, Up: true}, {From: 4, To: 1}}}
	for id := range ids.Router(4) {
		network.routers = append(network.routers, routing.RouterStatus{ID: id + 1, Alive: true, Connected: true})
	}
	usage := circuit.NewUsage()
	buildTable(t, []uint32{2, 1, 3}, []uint32{2, 1}, []uint32{2, 3}, []uint32{2}, []uint32{2, 99}).AddUsage(usage)
	buildTable(t, []uint32{3, 1, 2}).AddUsage(usage)
	var actual []string
	for _, load := range ListLinkLoads(newView(snapshot, network), usage) {
		actual = append(actual, fmt.Sprint(load.Link.Name, " ", load.CircuitCount, load.Link.Up, load.Link.RoundTripUs, load.IsDirect))
	}
	expected := []string{"core/dock 3 true 1000 false", "core/hall 2 true 0 false", "core/yard 0 false 0 false", "dock/hall 1 true 0 true"}
	if !slices.Equal(actual, expected) || usage.ByService[1] != 6 {
		t.Errorf("links = %q and services = %v, expected %q and 6 circuits", actual, usage.ByService, expected)
	}
}

func TestServiceCounterCountsEachConnectOnce(t *testing.T) {
	const fromMs = 10_000
	open := &apiv1.AuditEvent{Service: "wms", Circuit: "a", Phase: "open", TimeMs: fromMs}
	lost := &apiv1.AuditEvent{Service: "wms", Circuit: "a", Phase: "lost", TimeMs: fromMs + 1}
	newEnd := func(ageMs int64, durationMs uint64, reason string) *apiv1.AuditEvent {
		return &apiv1.AuditEvent{Service: "wms", Circuit: "a", Phase: "end", TimeMs: fromMs + ageMs, DurationMs: &durationMs, Reason: reason}
	}
	view := newView(buildSnapshot(t, &apiv1.Service{Id: 1, Name: "wms"}), fakeNetwork{})
	for _, testCase := range []struct {
		name                       string
		events                     []*apiv1.AuditEvent
		connectCount, abortedCount uint32
	}{
		{"an open that is reported twice", []*apiv1.AuditEvent{open, open}, 1, 0},
		{"a short circuit with both events", []*apiv1.AuditEvent{open, newEnd(5, 5, "CLOSED")}, 1, 0},
		{"a short circuit with only an end", []*apiv1.AuditEvent{newEnd(5, 5, "RESET")}, 1, 0},
		{"a short circuit from before the period", []*apiv1.AuditEvent{newEnd(5, 6, "CLOSED")}, 0, 0},
		{"an open at another controller", []*apiv1.AuditEvent{newEnd(9000, 5000, "CIRCUIT_LOST")}, 0, 1},
		{"a repeat after the end", []*apiv1.AuditEvent{open, newEnd(5, 5, "CIRCUIT_LOST"), open, newEnd(5, 5, "CIRCUIT_LOST")}, 1, 1},
		{"a circuit of a lost ingress", []*apiv1.AuditEvent{open, lost, lost}, 1, 1},
		{"a lost circuit that was closed", []*apiv1.AuditEvent{open, lost, newEnd(9000, 9000, "CLOSED")}, 1, 0},
	} {
		counter := NewServiceCounter(view, circuit.Usage{ByService: map[ids.Service]uint32{1: 3}}, fromMs)
		err := counter.AddEvents(testCase.events)
		expected := &apiv1.ServiceLoad{Name: "wms", CircuitCount: 3, ConnectCount: testCase.connectCount, AbortedCount: testCase.abortedCount}
		if loads := counter.ListLoads(); err != nil || len(loads) != 1 || !proto.Equal(loads[0], expected) {
			t.Errorf("%s: loads = %v, error = %v, expected %v", testCase.name, loads, err, expected)
		}
	}
}

func TestPageHasTheLaterEndsOfItsOpenCircuits(t *testing.T) {
	stored := []*apiv1.AuditEvent{
		{Circuit: "later", Phase: "end", TimeMs: 9}, {Circuit: "spanning", Phase: "end", TimeMs: 8},
		{Circuit: "closed", Phase: "end", TimeMs: 4}, {Circuit: "closed", Phase: "open", TimeMs: 3}, {Circuit: "spanning", Phase: "open", TimeMs: 2},
	}
	list := eventLister(func(_ context.Context, filter *apiv1.AuditFilter) (*apiv1.ListEventsResponse, error) {
		return &apiv1.ListEventsResponse{Events: slices.DeleteFunc(slices.Clone(stored), func(event *apiv1.AuditEvent) bool {
			return event.TimeMs < filter.FromMs || filter.Before != nil && event.TimeMs >= filter.Before.TimeMs
		})}, nil
	})
	response, err := list.listWithLaterEvents(t.Context(), &apiv1.AuditFilter{Before: &apiv1.EventCursor{TimeMs: 5}})
	if err != nil || !slices.Equal(response.Events, stored[2:]) || !slices.Equal(response.LaterEvents, stored[1:2]) {
		t.Errorf("response = %v, error = %v, expected 3 events, and the end of circuit spanning", response, err)
	}
}

// BenchmarkListLinkLoads has 4,000 routers, and one controller that owns 500 circuits of each edge router.
func BenchmarkListLinkLoads(b *testing.B) {
	snapshot, links := buildFleet(b, 3)
	var tables []*circuit.Table
	for pair := range slices.Chunk(links, 2) {
		paths := make([][]uint32, 500)
		for index := range paths {
			last := links[(int(pair[0].From)+31*index)%len(links)]
			paths[index] = []uint32{uint32(pair[0].From), uint32(pair[index%2].To), uint32(last.To), uint32(last.From)}
		}
		tables = append(tables, buildTable(b, paths...))
	}
	for b.Loop() {
		usage := circuit.NewUsage()
		for _, table := range tables {
			table.AddUsage(usage)
		}
		b.ReportMetric(float64(proto.Size(&apiv1.GetLoadResponse{Links: ListLinkLoads(newView(snapshot, fakeNetwork{links: links}), usage)})), "reply-bytes")
	}
}
