package report

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/check"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// formatTimeTables returns time.txt, which says where the time of each window and of each recovery went.
func formatTimeTables(analysis *check.Analysis) ([]byte, error) {
	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	samples := listConnectSamples(analysis.History)
	for _, write := range []func(){
		func() { writeLimits(table, samples) },
		func() { writeConnectParts(table, samples) },
		func() { writeRecoveries(table, analysis) },
		func() { writeRoleTimes(table, analysis.History) },
		func() { writeMachineTimes(table, analysis.History) },
	} {
		write()
		fmt.Fprintln(table)
	}
	err := table.Flush()
	return text.Bytes(), err
}

// connectSample has the measured connects of one window and kind, in order of latency, with the failed ones last.
type connectSample struct {
	window, kind string
	connects     []*history.Connect
}

func listConnectSamples(recorded *history.History) (samples []connectSample) {
	for _, window := range recorded.Run().Windows {
		byKind := map[bool][]*history.Connect{}
		for index := range recorded.Connects {
			if connect := &recorded.Connects[index]; isMeasured(*connect) && window.Start <= connect.Start && connect.Start < window.End {
				byKind[connect.Cold] = append(byKind[connect.Cold], connect)
			}
		}
		for _, isCold := range []bool{false, true} {
			if connects := byKind[isCold]; len(connects) > 0 {
				slices.SortFunc(connects, func(a, b *history.Connect) int { return cmp.Compare(getLatency(*a), getLatency(*b)) })
				samples = append(samples, connectSample{window.Name, slowGroup{isCold: isCold}.describeKind(), connects})
			}
		}
	}
	return samples
}

// writeLimits compares the latency with one round trip to the nearest running host, and for a cold connect one more to a controller.
func writeLimits(table io.Writer, samples []connectSample) {
	fmt.Fprintln(table, "Window\tConnects\tCount\tFailed\tp50\tlimit\tp90\tlimit\tp99\tlimit\tp99.9\tlimit\tmax")
	for _, sample := range samples {
		var latencies, limits []time.Duration
		for _, connect := range sample.connects {
			latencies, limits = append(latencies, getLatency(*connect)), append(limits, connect.LeastRoundTrip+connect.ControllerRoundTrip)
		}
		slices.Sort(limits)
		fmt.Fprintf(table, "%s\t%s\t%d\t%d", sample.window, sample.kind, len(latencies), newDistribution(latencies).Failed)
		for _, perMille := range []int{500, 900, 990, 999} {
			fmt.Fprintf(table, "\t%s\t%s", formatDuration(findPercentile(latencies, perMille)), formatDuration(findPercentile(limits, perMille)))
		}
		fmt.Fprintf(table, "\t%s\n", formatDuration(findPercentile(latencies, 1000)))
	}
}

// writeConnectParts divides the mean latency of the successful connects. The last part is what the others leave:
// the hops inside a region, computing, queues, and the timeouts of attempts that got no answer.
func writeConnectParts(table io.Writer, samples []connectSample) {
	fmt.Fprintln(table, "Window\tConnects\tShare\tMean\tGenerator lag\tLogin and lookup\tNearest host\tFarther host\tHops, queues, timeouts\tWith a second attempt")
	for _, sample := range samples {
		succeeded := slices.DeleteFunc(slices.Clone(sample.connects), func(connect *history.Connect) bool { return getLatency(*connect) == history.Forever })
		count := len(succeeded)
		for _, share := range []struct {
			name     string
			connects []*history.Connect
		}{
			{"fastest 90%", succeeded[:count*9/10]},
			{"slowest 1%", succeeded[count-count/100:]},
			{"slowest 0.1%", succeeded[count-count/1000:]},
		} {
			if len(share.connects) > 0 {
				fmt.Fprintf(table, "%s\t%s\t%s", sample.window, sample.kind, share.name)
				writeMeanParts(table, share.connects)
			}
		}
	}
}

func writeMeanParts(table io.Writer, connects []*history.Connect) {
	var sums [6]time.Duration
	repeatedCount := 0
	for _, connect := range connects {
		rest := connect.Latency - connect.Lag - connect.LookupLatency - connect.HostRoundTrip
		for index, part := range [len(sums)]time.Duration{
			connect.Latency, connect.Lag, connect.LookupLatency, connect.LeastRoundTrip, connect.HostRoundTrip - connect.LeastRoundTrip, rest,
		} {
			sums[index] += part
		}
		if connect.OpenAttempts > 1 {
			repeatedCount++
		}
	}
	for _, sum := range sums {
		fmt.Fprintf(table, "\t%.1f ms", toMilliseconds(sum)/float64(len(connects)))
	}
	fmt.Fprintf(table, "\t%d%%\n", 100*repeatedCount/len(connects))
}

func writeRoleTimes(table io.Writer, recorded *history.History) {
	fmt.Fprintln(table, "Window\tRole\tCores in user code\tCores in the kernel\tThreads waiting for a core")
	intervals := listCPUIntervals(recorded.ProcessSamples)
	for _, window := range recorded.Run().Windows {
		used := averageIntervals(intervals, window.Start, window.End, func(interval cpuInterval) time.Duration { return interval.used })
		kernel := averageIntervals(intervals, window.Start, window.End, func(interval cpuInterval) time.Duration { return interval.kernel })
		waiting := averageIntervals(intervals, window.Start, window.End, func(interval cpuInterval) time.Duration { return interval.runQueueWait })
		for _, role := range slices.Sorted(maps.Keys(used)) {
			fmt.Fprintf(table, "%s\t%s\t%.1f\t%.1f\t%.1f\n", window.Name, role, used[role]-kernel[role], kernel[role], waiting[role])
		}
	}
}

// writeMachineTimes shows the machines at three ranks of the share of their time that was not idle.
func writeMachineTimes(table io.Writer, recorded *history.History) {
	fmt.Fprintln(table, "Window\tMachine\tName\tUser code\tKernel\tDisk\tSteal\tIdle")
	for _, window := range recorded.Run().Windows {
		machines := measureMachines(recorded.MachineSamples, window.Start, window.End)
		if len(machines) == 0 {
			continue
		}
		slices.SortStableFunc(machines, func(a, b Machine) int { return cmp.Compare(b.computeIdleShare(), a.computeIdleShare()) })
		for _, rank := range []struct {
			name     string
			perMille int
		}{{"median", 500}, {"p90", 900}, {"busiest", 1000}} {
			machine := findPercentile(machines, rank.perMille)
			fmt.Fprintf(table, "%s\t%s\t%s", window.Name, rank.name, machine.Name)
			for _, cores := range []float64{machine.BusyCores - machine.KernelCores, machine.KernelCores, machine.DiskWaitCores, machine.StealCores} {
				fmt.Fprintf(table, "\t%.0f%%", 100*cores/float64(machine.ProcessorCount))
			}
			fmt.Fprintf(table, "\t%.0f%%\n", 100*machine.computeIdleShare())
		}
	}
}

func (m *Machine) computeIdleShare() float64 {
	return max(0, 1-(m.BusyCores+m.DiskWaitCores+m.StealCores)/float64(m.ProcessorCount))
}

func formatDuration(duration time.Duration) string { return formatFigure(toFigure(duration)) }
