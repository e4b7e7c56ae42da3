package check

import (
	"maps"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/ingress"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

func newEvent(kind ingress.EventKind, sequence uint64, controller ids.Controller, epoch ids.Epoch) ingress.Event {
	return ingress.Event{Kind: kind, Circuit: ids.Circuit{Sequence: sequence}, Controller: controller, Issuer: controller, Epoch: epoch}
}

// takeoverEvents move circuits 1 to 3 from controller 1 to controller 2. Circuit
// 1 closes meanwhile, and only circuit 2 is acknowledged.
var takeoverEvents = []ingress.Event{
	newEvent(ingress.EventDialAccepted, 1, 1, 2),
	newEvent(ingress.EventDialAccepted, 2, 1, 2),
	newEvent(ingress.EventDialAccepted, 3, 1, 3),
	{Kind: ingress.EventTakeoverStarted, Previous: 1, Controller: 2, Epoch: 4, Count: 3},
	newEvent(ingress.EventOwnerChanged, 1, 2, 4),
	newEvent(ingress.EventOwnerChanged, 2, 2, 4),
	newEvent(ingress.EventOwnerChanged, 3, 2, 4),
	newEvent(ingress.EventCommandRejected, 1, 1, 1),
	newEvent(ingress.EventCommandObeyed, 1, 2, 4),
	newEvent(ingress.EventClosed, 1, 2, 4),
	newEvent(ingress.EventTakeoverAcknowledged, 2, 2, 4),
}

func monitorEvents(t *testing.T, stop bool, events ...ingress.Event) (live map[ids.Controller]int32, violationCount int) {
	directory := t.TempDir()
	recorder, err := history.NewRecorder(directory, "worker", time.Now())
	if err != nil {
		t.Fatal(err)
	}
	history.Append(recorder, history.Run{})
	monitor := NewOwnershipMonitor(recorder)
	observer := monitor.NewObserver()
	for _, event := range append(takeoverEvents[:len(takeoverEvents):len(takeoverEvents)], events...) {
		observer.Observe(event)
	}
	if stop {
		observer.Stop()
	}
	monitor.Close()
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	recorded, err := history.Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	live = map[ids.Controller]int32{}
	for _, summary := range recorded.Ownerships {
		live[summary.Controller] += summary.LiveChange
	}
	return live, len(recorded.OwnershipViolations)
}

func TestMonitorCountsAcknowledgedOwners(t *testing.T) {
	for stop, expected := range map[bool]map[ids.Controller]int32{false: {1: 1, 2: 1}, true: {1: 0, 2: 0}} {
		if live, violationCount := monitorEvents(t, stop); violationCount != 0 || !maps.Equal(live, expected) {
			t.Errorf("stop=%t: live = %v with %d violations, expected %v with none", stop, live, violationCount, expected)
		}
	}
}

func TestMonitorCountsAcknowledgmentsInAnyOrder(t *testing.T) {
	live, violationCount := monitorEvents(t, false,
		ingress.Event{Kind: ingress.EventTakeoverStarted, Previous: 2, Controller: 3, Epoch: 5, Count: 2},
		newEvent(ingress.EventOwnerChanged, 2, 3, 5),
		newEvent(ingress.EventOwnerChanged, 3, 3, 5),
		newEvent(ingress.EventTakeoverAcknowledged, 3, 3, 5),
		newEvent(ingress.EventClosed, 2, 3, 5))
	if expected := (map[ids.Controller]int32{1: 0, 2: 0, 3: 1}); violationCount != 0 || !maps.Equal(live, expected) {
		t.Errorf("live = %v with %d violations, expected %v with none", live, violationCount, expected)
	}
}

func TestMonitorRecordsViolations(t *testing.T) {
	for name, event := range map[string]ingress.Event{
		"obeys the old owner":        newEvent(ingress.EventCommandObeyed, 2, 1, 2),
		"obeys an old epoch":         newEvent(ingress.EventCommandObeyed, 2, 2, 3),
		"old owner acknowledges":     newEvent(ingress.EventTakeoverAcknowledged, 3, 1, 3),
		"obeys after close":          newEvent(ingress.EventCommandObeyed, 1, 2, 4),
		"rejects the owner":          newEvent(ingress.EventCommandRejected, 2, 2, 4),
		"opens a circuit twice":      newEvent(ingress.EventDialAccepted, 2, 3, 5),
		"reopens a closed circuit":   newEvent(ingress.EventDialAccepted, 1, 3, 5),
		"gives one epoch two owners": newEvent(ingress.EventOwnerChanged, 2, 3, 4),
		"changes owner unannounced":  newEvent(ingress.EventPathSwitched, 2, 3, 4),
		"opens under an old epoch":   newEvent(ingress.EventDialAccepted, 4, 1, 3),
		"opens for a second owner":   newEvent(ingress.EventDialAccepted, 4, 3, 4),
		"opens with no owner":        newEvent(ingress.EventDialAccepted, 4, 0, 5),
		"reuses an epoch":            {Kind: ingress.EventTakeoverStarted, Previous: 2, Controller: 3, Epoch: 4},
	} {
		if _, violationCount := monitorEvents(t, false, event); violationCount != 1 {
			t.Errorf("%s: %d violations, expected 1", name, violationCount)
		}
	}
}
