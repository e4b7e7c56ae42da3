package process

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

func TestFrequentMessageIsCountedAndDisplacesNoOther(t *testing.T) {
	var output strings.Builder
	start := time.Now()
	handler := newLogger(&output, NewRunClock(start), false).Handler()
	writeRecord := func(offset time.Duration, message string) {
		if err := handler.Handle(t.Context(), slog.NewRecord(start.Add(offset), slog.LevelInfo, message, 0)); err != nil {
			t.Fatal(err)
		}
	}
	for range logBurst + 1000 {
		writeRecord(0, "frequent")
	}
	writeRecord(0, "rare")
	writeRecord(time.Second, "frequent")
	if lineCount := strings.Count(output.String(), "\n"); lineCount != logBurst+2 {
		t.Errorf("the log has %d lines, expected %d", lineCount, logBurst+2)
	}
	for _, expected := range []string{"msg=rare\n", "msg=frequent dropped_count=1000\n"} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the log lacks %q", expected)
		}
	}
}

func TestProfileBoundariesCoverGapsAndOverlapsOfWindows(t *testing.T) {
	source := &scenario.Scenario{Duration: 9, Windows: []scenario.Window{{From: 5, Until: 9}, {From: 0, Until: 3}, {From: 2, Until: 3}}}
	if boundaries, expected := listProfileBoundaries(source), []time.Duration{0, 2, 3, 5, 9}; !slices.Equal(boundaries, expected) {
		t.Errorf("boundaries = %v, expected %v", boundaries, expected)
	}
}

func TestWindowThatStartsWithFaultHasProfileOfItsSurge(t *testing.T) {
	source := &scenario.Scenario{Duration: time.Minute, Windows: []scenario.Window{{From: time.Second, Until: time.Minute}}, Faults: []scenario.Fault{{At: time.Second}}}
	if boundaries, expected := listProfileBoundaries(source), []time.Duration{0, time.Second, time.Second + surgeDuration, time.Minute}; !slices.Equal(boundaries, expected) {
		t.Errorf("boundaries = %v, expected %v", boundaries, expected)
	}
}
