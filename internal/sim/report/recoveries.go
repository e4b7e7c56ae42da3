package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/check"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// faultPartInterval separates two faults. Records that start closer together are parts of one.
const faultPartInterval = 500 * time.Millisecond

// writeRecoveries says when half, 90% and all had recovered from each fault: the shards of devices, and the orphaned circuits.
func writeRecoveries(table io.Writer, analysis *check.Analysis) {
	fmt.Fprintln(table, "Fault at\tPhase\tOf\tHalf\t90%\tLast\tLast shard\tIts machine: busy, steal")
	for _, start := range listFaultStarts(analysis.History) {
		durations := measureShardRecoveries(analysis.History, start)
		if len(durations) == 0 {
			continue
		}
		shards := slices.SortedFunc(maps.Keys(durations), func(a, b int) int { return cmp.Or(cmp.Compare(durations[a], durations[b]), cmp.Compare(a, b)) })
		last := findPercentile(shards, 1000)
		fmt.Fprintf(table, "%s\tlast slow connect\t%d shards\t%s\t%s\t%s\t%d\t%s\n", start.Round(time.Millisecond), len(shards),
			formatDuration(durations[findPercentile(shards, 500)]), formatDuration(durations[findPercentile(shards, 900)]), formatDuration(durations[last]),
			last, describeShardMachine(analysis.History, last, start))
	}
	for _, takeover := range analysis.MeasureTakeovers() {
		fmt.Fprintf(table, "%s\ttakeover\t%d circuits\t%s\t%s\t%s\t-\t-\n", takeover.Start.Round(time.Millisecond), takeover.CircuitCount,
			formatDuration(takeover.HalfCompleted-takeover.Start), formatDuration(takeover.MostlyCompleted-takeover.Start), formatDuration(takeover.Completed-takeover.Start))
	}
}

func listFaultStarts(recorded *history.History) (starts []time.Duration) {
	for _, fault := range recorded.Faults {
		starts = append(starts, fault.Start)
	}
	slices.Sort(starts)
	// Each process records its own part of a fault, a little after the others.
	return slices.CompactFunc(starts, func(a, b time.Duration) bool { return (a - b).Abs() < faultPartInterval })
}

// measureShardRecoveries returns, for each shard with a connect in the faultAftermath from start, how long after start its last slow one ended.
func measureShardRecoveries(recorded *history.History, start time.Duration) map[int]time.Duration {
	durations := map[int]time.Duration{}
	for _, connect := range recorded.Connects {
		elapsed := connect.Start + connect.Latency - start
		if !isMeasured(connect) || elapsed < 0 || connect.Start >= start+faultAftermath {
			continue
		}
		if !connect.IsSlow() {
			elapsed = 0
		}
		shard := findRegion(recorded.Regions, connect).Shard
		durations[shard] = max(durations[shard], elapsed)
	}
	return durations
}

func describeShardMachine(recorded *history.History, shard int, start time.Duration) string {
	for _, machine := range measureMachines(recorded.MachineSamples, start, start+faultAftermath) {
		if machine.Shard == shard {
			return fmt.Sprintf("%s: %.0f%%, %.0f%%", machine.Name, 100*machine.BusyCores/float64(machine.ProcessorCount), 100*machine.StealCores/float64(machine.ProcessorCount))
		}
	}
	return "-"
}
