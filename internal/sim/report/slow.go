package report

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// faultAftermath is how long after a fault's start or end a slow connect is attributed to it.
const faultAftermath = 3 * time.Second

// SlowCause is the first circumstance, in the order of the constants, that applies to a slow connect.
type SlowCause string

// The causes. They say where to look, and prove nothing.
const (
	causeFailed          SlowCause = "failed"
	causeGeneratorLag    SlowCause = "generator_lag"
	causeDeadHostRepeat  SlowCause = "repeat_for_dead_host"
	causeOtherRepeat     SlowCause = "other_repeat"
	causeLogin           SlowCause = "login_and_lookup"
	causeReconnect       SlowCause = "reconnect"
	causeRouterFault     SlowCause = "router_fault"
	causeControllerFault SlowCause = "controller_fault"
	causeOther           SlowCause = "other"
)

func findSlowCause(connect history.Connect, faults []history.Fault) SlowCause {
	followsFault := func(isRelevant func(history.Fault) bool) bool {
		isNear := func(at time.Duration) bool {
			return connect.Start+connect.Latency >= at && connect.Start < at+faultAftermath
		}
		return slices.ContainsFunc(faults, func(fault history.Fault) bool { return isRelevant(fault) && (isNear(fault.Start) || isNear(fault.End)) })
	}
	switch {
	case getLatency(connect) == history.Forever:
		return causeFailed
	case 2*connect.Lag > connect.Latency:
		return causeGeneratorLag
	case connect.DeadHostRepeatCount > 0:
		return causeDeadHostRepeat
	case connect.RepeatCount > 0:
		return causeOtherRepeat
	case 2*connect.LookupLatency > connect.Latency:
		return causeLogin
	case !connect.Cold && connect.ConnectionAttempts > 0:
		return causeReconnect
	case followsFault(func(fault history.Fault) bool { return len(fault.Routers) > 0 }):
		return causeRouterFault
	case followsFault(func(fault history.Fault) bool { return len(fault.Controllers) > 0 }):
		return causeControllerFault
	}
	return causeOther
}

func countSlowCauses(recorded *history.History, window history.Window) map[SlowCause]int {
	counts := map[SlowCause]int{}
	for _, connect := range recorded.Connects {
		if isMeasured(connect) && connect.IsSlow() && window.Start <= connect.Start && connect.Start < window.End {
			counts[findSlowCause(connect, recorded.Faults)]++
		}
	}
	return counts
}

// slowGroup is one row of slow.txt.
type slowGroup struct {
	second time.Duration
	isCold bool
	cause  SlowCause
}

func (g slowGroup) describeKind() string {
	if g.isCold {
		return "cold"
	}
	return "warm"
}

// formatSlowTable returns the slow and the failed connects by second and cause, beside the state of the machines.
func formatSlowTable(recorded *history.History) ([]byte, error) {
	groups := map[slowGroup][]history.Connect{}
	for _, connect := range recorded.Connects {
		if isMeasured(connect) && connect.Start >= 0 && connect.IsSlow() {
			key := slowGroup{connect.Start.Truncate(time.Second), connect.Cold, findSlowCause(connect, recorded.Faults)}
			groups[key] = append(groups[key], connect)
		}
	}
	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Second\tConnects\tCause\tCount\tp50\tmax\tRegion\tShard\tService\tHost\tBusiest machine\tMost steal")
	for _, group := range slices.SortedFunc(maps.Keys(groups), func(a, b slowGroup) int {
		return cmp.Or(cmp.Compare(a.second, b.second), cmp.Compare(b.describeKind(), a.describeKind()), cmp.Compare(a.cause, b.cause))
	}) {
		connects := groups[group]
		var latencies []time.Duration
		for _, connect := range connects {
			latencies = append(latencies, connect.Latency)
		}
		row, machines := newDistribution(latencies), measureMachines(recorded.MachineSamples, group.second, group.second+time.Second)
		fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", group.second/time.Second, group.describeKind(), group.cause, row.Count, formatFigure(row.P50Ms), formatFigure(row.MaxMs),
			describeMode(connects, func(connect history.Connect) string { return findRegion(recorded.Regions, connect).Name }),
			describeMode(connects, func(connect history.Connect) int { return findRegion(recorded.Regions, connect).Shard }),
			describeMode(connects, func(connect history.Connect) uint32 { return uint32(connect.Service) }),
			describeMode(connects, func(connect history.Connect) uint32 { return uint32(connect.Host) }),
			describeWorstMachine(machines, func(machine Machine) float64 { return machine.BusyCores }),
			describeWorstMachine(machines, func(machine Machine) float64 { return machine.StealCores }))
	}
	err := table.Flush()
	return text.Bytes(), err
}

// describeMode returns the most frequent key of connects, which is not empty, and its share.
func describeMode[Key cmp.Ordered](connects []history.Connect, getKey func(history.Connect) Key) string {
	counts := map[Key]int{}
	for _, connect := range connects {
		counts[getKey(connect)]++
	}
	mode := slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b Key) int { return cmp.Compare(counts[a], counts[b]) })
	return fmt.Sprintf("%v %d%%", mode, 100*counts[mode]/len(connects))
}

func describeWorstMachine(machines []Machine, getCores func(Machine) float64) string {
	if len(machines) == 0 {
		return "-"
	}
	getShare := func(machine Machine) float64 { return getCores(machine) / float64(machine.ProcessorCount) }
	worst := slices.MaxFunc(machines, func(a, b Machine) int { return cmp.Compare(getShare(a), getShare(b)) })
	return fmt.Sprintf("%s %.0f%%", worst.Name, 100*getShare(worst))
}
