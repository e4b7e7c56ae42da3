package check

import (
	"maps"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/ownership"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

func newEvent(kind ownership.EventKind, sequence uint64, controller ids.Controller, epoch ids.Epoch) ownership.Event {
	return ownership.Event{Kind: kind, Circuit: ids.Circuit{Sequence: sequence}, Controller: controller, Epoch: epoch}
}

// takeoverEvents move circuits 1 to 3 from controller 1 to controller 2. Circuit
// 1 closes meanwhile, and only circuit 2 is acknowledged.
var takeoverEvents = []ownership.Event{
	newEvent(ownership.EventDialAccepted, 1, 1, 1),
	newEvent(ownership.EventDialAccepted, 2, 1, 2),
	newEvent(ownership.EventDialAccepted, 3, 1, 3),
	{Kind: ownership.EventTakeoverStarted, Previous: 1, Controller: 2, Epoch: 4, Count: 3},
	newEvent(ownership.EventOwnerChanged, 1, 2, 4),
	newEvent(ownership.EventOwnerChanged, 2, 2, 4),
	newEvent(ownership.EventOwnerChanged, 3, 2, 4),
	newEvent(ownership.EventCommandRejected, 1, 1, 1),
	newEvent(ownership.EventCommandObeyed, 1, 2, 4),
	newEvent(ownership.EventClosed, 1, 2, 4),
	{Kind: ownership.EventTakeoverAcknowledged, Controller: 2, Count: 1},
}

func monitorEvents(t *testing.T, stop bool, events ...ownership.Event) (live map[ids.Controller]int32, violationCount int) {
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

func TestMonitorRecordsViolations(t *testing.T) {
	for name, event := range map[string]ownership.Event{
		"obeys the old owner":         newEvent(ownership.EventCommandObeyed, 2, 1, 2),
		"obeys an old epoch":          newEvent(ownership.EventCommandObeyed, 2, 2, 3),
		"obeys after close":           newEvent(ownership.EventCommandObeyed, 1, 2, 4),
		"rejects the owner":           newEvent(ownership.EventCommandRejected, 2, 2, 4),
		"accepts a hedged reply too":  newEvent(ownership.EventDialAccepted, 2, 3, 5),
		"accepts a reply after close": newEvent(ownership.EventDialAccepted, 1, 3, 5),
		"gives one epoch two owners":  newEvent(ownership.EventOwnerChanged, 2, 3, 4),
		"changes owner unannounced":   newEvent(ownership.EventPathSwitched, 2, 3, 4),
		"reuses an epoch":             {Kind: ownership.EventTakeoverStarted, Previous: 2, Controller: 3, Epoch: 4},
	} {
		if _, violationCount := monitorEvents(t, false, event); violationCount != 1 {
			t.Errorf("%s: %d violations, expected 1", name, violationCount)
		}
	}
}
