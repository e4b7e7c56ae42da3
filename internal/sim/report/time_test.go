package report

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/check"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

func TestTimeTables(t *testing.T) {
	const millisecond, second = time.Millisecond, time.Second
	h := newHistory()
	for index := range h.Connects {
		h.Connects[index].LeastRoundTrip, h.Connects[index].HostRoundTrip = 30*millisecond, 70*millisecond
	}
	h.Connects[999].Lag, h.Connects[999].OpenAttempts = 5*millisecond, 2
	h.Connects = append(h.Connects, history.Connect{Start: 31 * second, Latency: 400 * millisecond, Cold: true, Identity: 9, LeastRoundTrip: 30 * millisecond, ControllerRoundTrip: 40 * millisecond})
	h.Regions = []history.Region{{LastIdentity: 8, Shard: 1}, {FirstIdentity: 9, LastIdentity: 9, Shard: 2}}
	h.Ownerships = []history.Ownership{
		{At: second, Controller: 1, LiveChange: 1000},
		{At: 31 * second, Controller: 1, LiveChange: -500},
		{At: 32 * second, Controller: 1, LiveChange: -400},
		{At: 35 * second, Controller: 1, LiveChange: -100},
	}
	h.ProcessSamples = []history.ProcessSample{
		{At: 30 * second, Process: "access-1"},
		{At: 90 * second, Process: "access-1", CPU: 180 * second, KernelCPU: 60 * second, RunQueueWait: 30 * second},
	}
	h.MachineSamples = []history.MachineSample{
		{Start: 30 * second, End: 90 * second, Machine: "m2", Shard: 2, ProcessorCount: 10, Busy: 300 * second, Kernel: 120 * second, Steal: 60 * second, DiskWait: 6 * second},
	}
	text, err := formatTimeTables(check.Analyze(h))
	if err != nil {
		t.Fatal(err)
	}
	var rows []string
	for line := range strings.Lines(string(text)) {
		rows = append(rows, strings.Join(strings.Fields(line), " "))
	}
	for _, expected := range []string{
		"after_fire warm 1000 0 500 ms 30 ms 900 ms 30 ms 990 ms 30 ms 999 ms 30 ms 1000 ms",
		"after_fire cold 1 0 400 ms 70 ms 400 ms 70 ms 400 ms 70 ms 400 ms 70 ms 400 ms",
		"after_fire warm slowest 0.1% 1000.0 ms 5.0 ms 0.0 ms 30.0 ms 40.0 ms 925.0 ms 100%",
		"30s last slow connect 2 shards 0 ms 1400 ms 1400 ms 2 m2: 50%, 10%",
		"30s takeover 1000 circuits 1000 ms 2000 ms 5000 ms - -",
		"after_fire access 2.0 1.0 0.5",
		"after_fire busiest m2 30% 20% 1% 10% 39%",
	} {
		if !slices.Contains(rows, expected) {
			t.Errorf("no row %q in\n%s", expected, text)
		}
	}
}

func TestRecoveryIsMeasuredFromFirstPartOfFault(t *testing.T) {
	const millisecond = time.Millisecond
	recorded := &history.History{Faults: []history.Fault{{Start: 30510 * millisecond}, {Start: 30490 * millisecond}, {Start: 40600 * millisecond}}}
	if starts, expected := listFaultStarts(recorded), []time.Duration{30490 * millisecond, 40600 * millisecond}; !slices.Equal(starts, expected) {
		t.Errorf("starts=%v, expected %v", starts, expected)
	}
}
